#!/usr/bin/env python3
"""Measures what receipts cost, by running one build at level 1, which has none, and at level 2."""

import statistics
from collections import Counter
from pathlib import Path

from cluster import Cluster, main, print_result


def cost(rate=150_000, batch=1, banks=900, accounts=1_000_000, seconds=20, pairs=3, in_memory=0):
    """Processor time, disk space and wait for each transfer, in alternating runs at the two levels.

    The tree is hashed on the background threads. On a busy machine, the growth in their time is a steadier figure
    than the growth in the total.
    """
    runs = {1: [], 2: []}
    for pair in range(pairs):
        for level in (1, 2) if pair % 2 == 0 else (2, 1):
            with Cluster(accounts=accounts, in_memory=in_memory, start_flags=[f"--max-level={level}"]) as cluster:
                load = cluster.load(rate=rate, batch=batch, clients=banks, holds=0.3, duration=f"{seconds + 4}s")
                load.sleep_until(3)
                entries, before = cluster.entries(), cpu_by_thread(cluster)
                load.sleep_until(3 + seconds)
                spent, entries = cpu_by_thread(cluster) - before, cluster.entries() - entries
                segment_bytes = cluster.replicas[0].disk_bytes().get("segment", 0) / cluster.entries()
                waits = load.report()["wait_ms"]
            per_replica = 1e6 / entries / len(cluster.replicas)
            run = {"us": sum(spent.values()) * per_replica, "background_us": spent["background"] * per_replica}
            runs[level].append(run)
            waits = {f"{name}_ms": waits[name] for name in ("p50", "p99")}
            print_result(f"level {level}", rate=entries // seconds, **run, **waits, segment_index_bytes=segment_bytes)

    def median(level, figure):
        return statistics.median(run[figure] for run in runs[level])

    def extra_percent(figure):
        return 100 * (median(2, figure) - median(1, figure)) / median(1, "us")

    print_result("receipts", extra_percent=extra_percent("us"), background_extra_percent=extra_percent("background_us"))


def cpu_by_thread(cluster):
    """The processor seconds of all replicas, by the first word of each thread's name."""
    seconds = Counter()
    for replica in cluster.replicas:
        for thread in Path(f"/proc/{replica.process.pid}/task").iterdir():
            name = (thread / "comm").read_text().strip().split("-")[0]
            seconds[name] += int((thread / "schedstat").read_text().split()[0]) / 1e9
    return seconds


if __name__ == "__main__":
    main(__doc__, cost)
