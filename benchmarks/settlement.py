#!/usr/bin/env python3
"""Measures what net debit caps and settlement cycles cost, and how long a cycle's totals take to read."""

import statistics
import time

from cluster import Cluster, main, print_result


def cost(replicas=6, rate=150_000, banks=900, accounts=1_000_000, turn_seconds=10.0, pairs=6):
    """Processor time for each entry, in turns with a cap on every bank and one cycle closed, and turns with neither.

    On a busy machine, use many short turns. Cycles are then closed more often, which can only overstate their cost.
    """
    with Cluster(replicas, accounts) as cluster:
        span = f"{int(2 * pairs * (turn_seconds + 0.3)) + 15}s"
        load = cluster.load(rate=rate, clients=banks, banks=banks, holds=0.3, duration=span)
        load.sleep_until(5)
        costs = {False: [], True: []}
        for pair in range(pairs):
            for is_capped in (False, True) if pair % 2 == 0 else (True, False):
                cap = f"--amount={1 << 62}" if is_capped else "--none"
                cluster.run("bank", "cap", *map(str, range(1, banks + 1)), "--currency=XTS", cap)
                entries, cpu, began = cluster.entries(), cpu_seconds(cluster), load.elapsed()
                if is_capped:
                    cluster.run("cycle", "close")
                load.sleep_until(began + turn_seconds)
                costs[is_capped].append((cpu_seconds(cluster) - cpu) * 1e6 / (cluster.entries() - entries))
        extras = [100 * (capped / plain - 1) for plain, capped in zip(costs[False], costs[True])]
        print_result(
            "processor time of all replicas",
            plain_us_per_entry=statistics.median(costs[False]),
            capped_us_per_entry=statistics.median(costs[True]),
            median_extra_percent=statistics.median(extras),
            mean_extra_percent=statistics.mean(extras),
            standard_error=statistics.stdev(extras) / pairs**0.5,
        )

        # Each command starts a process and connects. `limits show` reads only memory, so it shows what that costs.
        for command in (["cycle", "show"], ["limits", "show"]):
            numbers = [[str(1 + nth % pairs)] if command[0] == "cycle" else [] for nth in range(50)]
            waits = sorted(run_ms(cluster, *command, *number, "--bank=1") for number in numbers)
            print_result(" ".join(command), median_ms=statistics.median(waits), worst_ms=waits[-1])
        load.report()


def cpu_seconds(cluster):
    return sum(replica.cpu_seconds() for replica in cluster.replicas)


def run_ms(cluster, *words):
    began = time.monotonic()
    cluster.run(*words)
    return 1000 * (time.monotonic() - began)


if __name__ == "__main__":
    main(__doc__, cost)
