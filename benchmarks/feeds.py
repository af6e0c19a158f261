#!/usr/bin/env python3
"""Benchmarks of banks with their own certificates, which follow their feeds or flood the cluster. See journal/feeds.md."""

import signal
import statistics
import time

from cluster import Cluster, latency, main, print_result

# The replicas' processor time is measured after this much of a load, when all its connections are busy.
WARM_UP_S = 3
MAX_LAG_MS = 50
MAX_PROCESSOR_RATIO = 1.25


def run_banks(banks, rate, seconds, **flags):
    """One load from all the banks on a new cluster. Returns its report, and the cores that the replicas used."""
    with Cluster(banks=banks) as cluster:
        as_banks = {"banks": banks, "clients": banks, "bank_certs": cluster.certs}
        load = cluster.load(rate=rate, duration=f"{seconds}s", **as_banks, **flags)
        samples = []
        for second in (WARM_UP_S, seconds - 1):
            load.sleep_until(second)
            samples.append((load.elapsed(), sum(replica.cpu_seconds() for replica in cluster.replicas)))
        (start, used_at_start), (end, used_at_end) = samples
        report = load.report()
        report["peak_mib"] = max(replica.memory_mib() for replica in cluster.replicas)
        return report, (used_at_end - used_at_start) / (end - start)


def followers(banks=900, rate=150_000, seconds=20, runs=3):
    """The replicas' processor time with and without every bank following, and the feeds' lag.

    A run in which any follower does not get exactly its entries fails.
    """
    for _ in range(runs):
        alone, cores_alone = run_banks(banks, rate, seconds)
        followed, cores_followed = run_banks(banks, rate, seconds, followers=banks)
        feeds, ratio = followed["feeds"], cores_followed / cores_alone
        kept_up = min(alone["rate"], followed["rate"]) >= 0.98 * rate
        in_time = feeds["lag_ms"]["p99"] <= MAX_LAG_MS and feeds["cut_offs"] == 0
        print_result(
            f"{banks} followers",
            met=kept_up and in_time and ratio <= MAX_PROCESSOR_RATIO,
            processor_ratio=ratio,
            cores=[round(cores_alone, 2), round(cores_followed, 2)],
            rate=[alone["rate"], followed["rate"]],
            payments_p99_ms=[alone["wait_ms"]["p99"], followed["wait_ms"]["p99"]],
            peak_mib=[alone["peak_mib"], followed["peak_mib"]],
            entries=feeds["entries"],
            lag_ms=feeds["lag_ms"],
            cut_offs=feeds["cut_offs"],
        )


def settle(banks=900, rate=75_000, seconds=20):
    """Every payment is a hold that its payee posts on seeing it, so the log grows at twice the rate."""
    report, cores = run_banks(banks, rate, seconds, followers=banks, holds=1, payee_posts=True)
    print_result("from hold to settled", cores=cores, holds_ms=report["wait_ms"], **report["feeds"])


def catch_up(banks=900, rate=150_000, away=20, seconds=50):
    """All the banks stop reading their feeds for a time, and then catch up together while payments continue."""
    report, cores = run_banks(banks, rate, seconds, followers=banks, followers_away=f"{away}s")
    feeds = report["feeds"]
    print_result(
        f"{banks} followers come back after {away} s",
        caught_up_after_s=feeds["behind_until_s"] - away,
        cut_offs=feeds["cut_offs"],
        payments={"before": latency(report, WARM_UP_S, away), "after": latency(report, away, seconds)},
        cores=cores,
        peak_mib=report["peak_mib"],
    )


def flood(seconds=10, runs=3, clients=12, in_flight=4):
    """One bank floods with batches of 10,000: its rate and a small bank's p99, each alone and together."""

    def measure(*names):
        with Cluster(banks=2) as cluster:
            # Raise the flooding bank's rate limit, so that the cluster's capacity is what limits it.
            cluster.run("limits", "set", "--bank=2", "--in-advance", "--transfers-per-second=100000000")
            own = {"bank_certs": cluster.certs, "accounts": 10_000}
            small = {"first_bank": 1, "first_account": 10**9, "rate": 2000, "clients": 6, "threads": 1}
            large = {"first_bank": 2, "batch": 10_000, "clients": clients, "in_flight": in_flight}
            # The small bank starts first and ends last, so only its middle seconds overlap the flood.
            flags = {"small": {**small, "duration": f"{seconds + 2}s"}, "large": {**large, "duration": f"{seconds}s"}}
            loads = [cluster.load(**own, **flags[name]) for name in names]
            return [load.report() for load in loads]

    def rate(report):
        return statistics.mean(step["rate"] for step in report["timeline"][1:seconds])

    for _ in range(runs):
        [small_alone], [large_alone] = measure("small"), measure("large")
        small, large = measure("small", "large")
        alone, beside = latency(small_alone, 1, seconds), latency(small, 1, seconds)
        kept, rise = rate(large) / rate(large_alone), beside["worst_p99_ms"] - alone["worst_p99_ms"]
        print_result(
            "one bank floods with batches of 10,000",
            met=kept >= 0.7 and rise <= 20,
            flood_kept=kept,
            flood_rate=[round(rate(large_alone)), round(rate(large))],
            small_bank_p99_rise_ms=rise,
            small_bank={"alone": alone, "beside": beside},
        )


def stall(rate: int = 1_000_000, seconds: int = 12, stall_ms: int = 300) -> None:
    """One replica serves a quarter of 900 banks' feeds at the target's rate, and all the banks stop for a moment."""
    with Cluster(replicas=1, banks=900, in_memory=1) as cluster:
        traffic = {"rate": rate, "batch": 92, "holds": 0.75, "clients": 900, "client_skew": 0.5}
        load = cluster.load(duration=f"{seconds}s", banks=900, followers=225, bank_certs=cluster.certs, **traffic)
        replica = cluster.replicas[0]
        load.sleep_until(1)
        used = replica.cpu_seconds()
        load.sleep_until(5)
        cores = (replica.cpu_seconds() - used) / 4
        load.process.send_signal(signal.SIGSTOP)
        time.sleep(stall_ms / 1000)
        load.process.send_signal(signal.SIGCONT)
        report = load.report()
        p99s = [round(it["wait_ms"]["p99"]) for it in report["timeline"]]
        feeds = {name: report["feeds"][name] for name in ("lag_ms", "behind_until_s", "cut_offs")}
        print_result("stall", rate=report["rate"], cores=cores, peak_mib=replica.memory_mib(), p99s=p99s, **feeds)


def groups(rate: int = 1_000_000, away: str = "10s,11s,12s,13s,14s", seconds: int = 26) -> None:
    """One replica serves a quarter of 900 banks' feeds at the target's rate, and groups of them begin at different times."""
    with Cluster(replicas=1, banks=900, in_memory=1) as cluster:
        traffic = {"rate": rate, "batch": 200, "holds": 0.75, "clients": 900, "client_skew": 0.5}
        following = {"followers": 225, "followers_away": away}
        report = cluster.load(duration=f"{seconds}s", banks=900, bank_certs=cluster.certs, **traffic, **following).report()
        p99s = [round(it["wait_ms"]["p99"]) for it in report["timeline"]]
        print_result("groups", rate=report["rate"], p99s=p99s, behind_until_s=report["feeds"]["behind_until_s"])


if __name__ == "__main__":
    main(__doc__, followers, settle, catch_up, flood, stall, groups)
