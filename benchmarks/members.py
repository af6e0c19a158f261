#!/usr/bin/env python3
"""Standbys and replacements under load, with TLS and an archive. `mendlog bench` checks every answer and balance."""

import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

from cluster import MENDLOG, Cluster, Replica, as_words, latency, main, print_result, until

Json = dict[str, Any]
BANKS = 100
SEATS = 6


@contextmanager
def cluster_with(standbys: int, accounts: int, in_memory: int) -> Iterator[Cluster]:
    """A cluster with whole standbys. The founders use the disk unless `in_memory` is 2, and the standbys if it is 0."""
    cluster = Cluster(accounts=accounts, banks=BANKS, in_memory=1)
    cluster.on_disk = [SEATS + standbys, SEATS, 0][in_memory]
    cluster.start_flags = [f"--archive=file://{cluster.ram_root}/archive"]
    with cluster:
        cluster.load(rate=100, duration="100ms", clients=1, banks=BANKS).report()
        for number in range(SEATS, SEATS + standbys):
            flags = {"dir": cluster.certs, "cluster": "bench", "issue": f"replica-{number}", "hosts": cluster.host}
            subprocess.run([MENDLOG, "certs", *as_words(flags)], check=True, capture_output=True)
            standby = Replica(cluster, number)
            ask(cluster, "member", "add", str(number), standby.peer_address)
            cluster.replicas.append(standby)
            standby.start()
        until(lambda: states(cluster).count("whole") == standbys)
        yield cluster


def ask(cluster: Cluster, *words: str) -> list[Json]:
    flags = {"addresses": ",".join(it.address for it in cluster.replicas), **cluster.tls("operator")}
    ran = subprocess.run([MENDLOG, *words, "--json", *as_words(flags)], capture_output=True, text=True, check=False)
    assert ran.returncode == 0 or words[0] == "status", ran.stderr
    return [json.loads(line) for line in ran.stdout.splitlines()]


def states(cluster: Cluster) -> list[str]:
    return [it["state"] for it in ask(cluster, "member", "list")[0]["members"]]


def replace(cluster: Cluster, *pairs: str) -> float:
    began = time.monotonic()
    ask(cluster, "member", "replace", *pairs, f"--proofs={cluster.root}")
    return time.monotonic() - began


def whole_copies(cluster: Cluster, rate: int) -> int:
    """How many members lack no block, and have flushed all but the last second of the log."""
    statuses = [it["status"] for it in ask(cluster, "status") if "status" in it]
    end = max(int(it.get("commitPosition", 0)) for it in statuses)
    intact = [it for it in statuses if not int(it.get("missingBlocks", 0)) + int(it.get("damagedBlocks", 0))]
    return sum(int(it.get("durablePosition", 0)) >= end - rate for it in intact)


def figures(report: Json) -> Json:
    assert report["checked"] and not report["wrong"]
    names = ("rate", "failed", "shed", "longest_pause_ms", "longest_pause_at_s")
    waits = {f"{name}_ms": report["wait_ms"][name] for name in ("p50", "p99", "max")}
    return {**{name: report[name] for name in names}, **waits, **latency(report, 2, report["seconds"] - 1)}


def lost_site(rate: int = 150_000, accounts: int = 1_000_000, clients: int = 300, in_memory: int = 1) -> None:
    """Two members are killed and replaced. Two more are killed, and then the first two return on their disks."""
    with cluster_with(2, accounts, in_memory) as cluster:
        load = cluster.load(rate=rate, clients=clients, duration="30s", followers=BANKS)
        load.sleep_until(5)
        first = cluster.primary().number // 2 * 2
        site = cluster.replicas[first : first + 2]
        for member in site:
            member.kill()
        load.sleep_until(8)
        seconds = replace(cluster, f"{first}=6", f"{first + 1}=7")
        primary = cluster.primary()
        for member in (primary, next(it for it in cluster.founders if it not in [primary, *site])):
            member.kill()
        load.sleep_until(18)
        for member in site:
            member.start()
        report = load.report()
        until(lambda: states(cluster).count("whole") == 2, timeout=60)
        p99s = [round(it["wait_ms"]["p99"]) for it in report["timeline"]]
        print_result("lost site", **figures(report), p99s=p99s, seconds_to_seat=seconds)


def move_all(rate: int = 150_000, accounts: int = 1_000_000, clients: int = 300, in_memory: int = 1) -> None:
    """All six members are replaced by one command, and then removed."""
    with cluster_with(SEATS, accounts, in_memory) as cluster, ThreadPoolExecutor() as pool:
        load = cluster.load(rate=rate, clients=clients, duration="30s", followers=BANKS)
        load.sleep_until(4)
        moving = pool.submit(replace, cluster, *(f"{it}={it + SEATS}" for it in range(SEATS)))
        copies = []
        while not moving.done():
            copies.append(whole_copies(cluster, rate))
            time.sleep(0.2)
        seconds = moving.result()
        ask(cluster, "member", "remove", *map(str, range(SEATS)))
        removed_at = load.elapsed()
        until(lambda: all(it.process.poll() is not None for it in cluster.founders), timeout=60)
        copies.append(whole_copies(cluster, rate))
        report = load.report()
        p99s = [round(it["wait_ms"]["p99"]) for it in report["timeline"]]
        results = {"removed_at_s": removed_at, "fewest_copies": min(copies), "seconds_to_move": seconds}
        print_result("move all", **figures(report), p99s=p99s, **results)


def reads(rate: int = 150_000, accounts: int = 1_000_000, clients: int = 300, in_memory: int = 1) -> None:
    """Payments alone, beside feeds and a flood of reads on two standbys, and beside the same on the voters."""
    with cluster_with(2, accounts, in_memory) as cluster:
        voters, standbys = (
            ",".join(it.address for it in some) for some in (cluster.founders, cluster.replicas[SEATS:])
        )
        flood = {"followers": BANKS, "readers": 128}
        loads: dict[str, Json] = {"none": {}, "standbys": {**flood, "read_addresses": standbys}, "voters": flood}
        for name in ("none", "standbys", "none", "voters"):
            flags = {"rate": rate, "clients": clients, "duration": "10s", "banks": BANKS, "addresses": voters}
            report = cluster.load(**flags, **loads[name]).report()
            print_result(f"reads on {name}", **figures(report), reads_a_second=report["reads"] // report["seconds"])


if __name__ == "__main__":
    main(__doc__, lost_site, move_all, reads)
