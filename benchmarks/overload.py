#!/usr/bin/env python3
"""What overload, a flooding client or a slow replica costs the other clients. See journal/overload.md."""

import collections
import http.client
import itertools
import multiprocessing
import signal
import statistics
import subprocess
import threading
import time
from pathlib import Path

import wire
from cluster import Cluster, latency, main, print_result, timed

# Loads that run at once cannot share accounts, since each checks its own balances.
SMALL_BANK = {"rate": 2000, "clients": 6, "threads": 1, "accounts": 1000, "first_account": 10**9}


def twice(batch=8000, clients=12, in_flight=2, threads=4, seconds=8, cores=0):
    """Finds the best rate, then offers twice that. A small bank's latency is measured before and afterwards.

    The load can offer twice the best rate of single transfers only if the replicas are confined to a few cores.
    """
    with Cluster(cores=cores) as cluster:
        flags = {"batch": batch, "clients": clients, "threads": threads, "duration": f"{seconds}s"}
        best = cluster.load(in_flight=in_flight, **flags).report()["rate"]
        peak_before = max(replica.memory_mib() for replica in cluster.replicas)
        view, entries = cluster.primary().status()["view"], cluster.entries()
        usual = latency(cluster.load(duration="3s", interval="250ms", **SMALL_BANK).report(), 1, 3)
        report = cluster.load(rate=int(2 * best), client_skew=0, **flags).report()
        after = cluster.load(duration="4s", interval="250ms", **SMALL_BANK).report()
        late = [it["from_s"] + 0.25 for it in after["timeline"] if it["wait_ms"]["p99"] > 2 * usual["worst_p99_ms"]]
        print_result(
            "offered twice the best rate",
            best=best,
            kept=sum(step["rate"] for step in report["timeline"]) / seconds / best,
            logged_for_each=(cluster.entries() - entries) / report["answered"],
            refusals=report["overloads"],
            never_sent=report["shed"],
            # The load's clients retry refused requests, so the overload lasts this much longer.
            drained_s=report["seconds"] - seconds,
            normal_after_s=max(late, default=0.0),
            small_bank={"before": usual, "after": latency(after, 0, 2)},
            peak_mib=[peak_before, max(replica.memory_mib() for replica in cluster.replicas)],
            view_changes=cluster.primary().status()["view"] - view,
        )


def twice_afresh(batch=8000, clients=12, in_flight=2, threads=4, seconds=8):
    """Like `twice`, but with a new cluster for each load, because a longer log is slower even with no overload."""
    flags = {"batch": batch, "clients": clients, "threads": threads, "duration": f"{seconds}s"}

    def served(**pace):
        with Cluster() as cluster:
            report = cluster.load(**flags, **pace).report()
            return sum(step["rate"] for step in report["timeline"][:seconds]) / seconds

    best = served(in_flight=in_flight)
    print_result("offered twice the best rate, afresh", best=best, kept=served(rate=int(2 * best), client_skew=0) / best)


def floods(seconds=6, connections=48, processes=4, only="", batch_rate=0):
    """A small bank's p99 while another client sends each request as soon as the last is answered or refused.

    With a batch rate, that client's new batches are limited to that many transfers a second.
    """
    with Cluster() as cluster:
        cluster.open_accounts()
        old_ids = [wire.new_ids(10_000) for _ in range(8)]
        huge = [wire.transfers(ids) for ids in old_ids]
        tiny = [wire.transfers(wire.new_ids(2)) for _ in range(500)]
        for request in huge + tiny:
            assert wire.attempt(cluster.replicas[0].address, "CreateTransfers", request) == "ok"
        cluster.bulk(3_000_000, 500_000)
        kinds = {
            "look-ups of one ID": ("GetTransfers", [wire.transfer_ids([id]) for id in old_ids[0]]),
            "look-ups of 10,000 IDs": ("GetTransfers", [wire.transfer_ids(ids) for ids in old_ids]),
            "look-ups of 10,000 accounts": ("GetAccounts", [wire.account_ids(range(1, 1_000_000, 100))]),
            "receipts": ("GetReceipt", [wire.message((1, position)) for position in range(1, 4_000_000, 397)]),
            "retries of 2 transfers": ("CreateTransfers", tiny),
            "retries of 10,000 transfers": ("CreateTransfers", huge),
            "batches of 10,000": None,
        }
        for kind, calls in kinds.items():
            if only not in kind:
                continue
            small = cluster.load(duration=f"{2 * seconds + 1}s", **SMALL_BANK)
            small.sleep_until(seconds + 1)
            if calls:
                answers = flood(cluster, *calls, seconds, connections, processes)
            else:
                pace = {"rate": batch_rate} if batch_rate else {"in_flight": 4}
                load = cluster.load(batch=10_000, clients=12, duration=f"{seconds}s", accounts=10_000, **pace)
                answers = {"transfers_a_second": load.report()["rate"]}
            report = small.report()
            usual, meanwhile = latency(report, 1, seconds + 1), latency(report, seconds + 1, 2 * seconds + 1)
            ratio = meanwhile["median_p99_ms"] / usual["median_p99_ms"]
            peak = max(replica.memory_mib() for replica in cluster.replicas)
            print_result(kind, ratio=ratio, usual=usual, meanwhile=meanwhile, flood=answers, peak_mib=peak)


def flood(cluster, method, bodies, seconds, connections, processes):
    addresses = list(itertools.islice(itertools.cycle(it.address for it in cluster.replicas), connections))
    shares = [(addresses[nth::processes], method, bodies, time.monotonic() + seconds) for nth in range(processes)]
    with multiprocessing.Pool(processes) as pool:
        flooding = pool.starmap_async(call_repeatedly, shares)
        page_ms = read_pages(addresses[0], flooding.ready)
        verdicts = sum(flooding.get(), collections.Counter())
        pool.close()
        pool.join()
    rates = {f"{verdict}_a_second": count // seconds for verdict, count in verdicts.items()}
    return {**rates, "a_statement_ms": round(page_ms, 1)}


def read_pages(address, is_over):
    """The median wait for a page of 100 from the small bank's statement."""
    page, waits = wire.message((1, SMALL_BANK["first_account"]), (3, 100)), []
    while not is_over():
        began = time.monotonic()
        assert wire.attempt(address, "GetStatement", page) in ("ok", "unavailable", "resource_exhausted")
        waits.append(1000 * (time.monotonic() - began))
        time.sleep(0.25)
    return statistics.median(waits)


def call_repeatedly(addresses, method, bodies, deadline):
    verdicts = []

    def keep_calling(address):
        connection = http.client.HTTPConnection(address)
        for body in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(bodies)):
            try:
                verdicts.append(wire.verdict(*wire.post(connection, f"LedgerService/{method}", body)))
            except OSError:
                verdicts.append("cut_off")
                connection.close()

    threads = [threading.Thread(target=keep_calling, args=[address]) for address in addresses]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return collections.Counter(verdicts)


def slow_disk(replica, delay_ms):
    """Delays each flush of the log and the superblock, until the returned process is terminated."""
    threads = Path(f"/proc/{replica.process.pid}/task").iterdir()
    flushers = [it.name for it in threads if (it / "comm").read_text().startswith(("log-", "superblock-"))]
    calls = "fdatasync,pwrite64,pwritev2"
    flags = ["-qq", "-o", "/dev/null", f"--trace={calls}", f"--inject={calls}:delay_exit={delay_ms * 500}"]
    return subprocess.Popen(["strace", *flags, "-p", ",".join(flushers)])


def slow(rate=60_000, delay_ms=50, seconds=10):
    """A frozen backup, a backup with a slow disk, and a primary with one. It needs strace."""
    with Cluster() as cluster:
        cluster.open_accounts()
        for what in ("a frozen backup", "a backup with a slow disk", "a primary with a slow disk"):
            primary = cluster.primary()
            victim = primary if "primary" in what else cluster.backup()
            # Give a frozen replica no clients, because their timeouts would hide the effect on everyone else.
            addresses = [it.address for it in cluster.replicas if it is not victim or "frozen" not in what]
            load = cluster.load(rate=rate, clients=900, duration=f"{3 * seconds}s", addresses=",".join(addresses))
            load.sleep_until(seconds)
            replaced = None
            if "frozen" in what:
                victim.process.send_signal(signal.SIGSTOP)
                load.sleep_until(2 * seconds)
                victim.process.send_signal(signal.SIGCONT)
            else:
                tracer = slow_disk(victim, delay_ms)
                if victim is primary:
                    replaced = timed(lambda: cluster.primary() is not victim or load.elapsed() > 2 * seconds)
                load.sleep_until(2 * seconds)
                tracer.terminate()
                tracer.wait()
            report = load.report()
            spans = {"before": (2, seconds), "meanwhile": (seconds, 2 * seconds), "after": (2 * seconds, 3 * seconds)}
            waits = {name: latency(report, *span) for name, span in spans.items()}
            peak = max(replica.memory_mib() for replica in cluster.replicas)
            print_result(what, **waits, new_primary=cluster.primary() is not primary, replaced_s=replaced, peak_mib=peak)


if __name__ == "__main__":
    main(__doc__, twice, twice_afresh, floods, slow)
