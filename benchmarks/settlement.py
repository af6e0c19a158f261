#!/usr/bin/env python3
"""Measures what net debit caps and settlement cycles cost, and how long a cycle's totals take to read."""

import statistics
import time

from cluster import Cluster, main, print_result


def cost(replicas=6, rate=150_000, banks=900, accounts=1_000_000, seconds=30, cycle_seconds=10, rounds=3):
    """Processor time for each transfer, with a cap on every bank and regular cycles, and with neither, in turn."""
    with Cluster(replicas, accounts) as cluster:
        flags = {"rate": rate, "clients": banks, "banks": banks, "holds": 0.3}
        cluster.load(**flags, duration="5s").report()
        costs = {False: [], True: []}
        for round in range(rounds):
            for is_capped in (False, True) if round % 2 == 0 else (True, False):
                cap = f"--amount={1 << 62}" if is_capped else "--none"
                cluster.run("bank", "cap", *map(str, range(1, banks + 1)), "--currency=XTS", cap)
                load = cluster.load(**flags, duration=f"{seconds}s")
                entries, cpu = cluster.entries(), cpu_seconds(cluster)
                for second in range(cycle_seconds // 2, seconds, cycle_seconds) if is_capped else ():
                    load.sleep_until(second)
                    cluster.run("cycle", "close")
                load.sleep_until(seconds)
                micros = (cpu_seconds(cluster) - cpu) * 1e6 / (cluster.entries() - entries)
                load.report()
                costs[is_capped].append(micros)
                print_result("run", caps_and_cycles=is_capped, cpu_us_per_entry=micros)
        ratio = statistics.median(costs[True]) / statistics.median(costs[False])
        print_result("cost", extra_percent=100 * (ratio - 1))

        load = cluster.load(**flags, duration="10s")
        cycles = rounds * len(range(cycle_seconds // 2, seconds, cycle_seconds))
        waits = sorted(read_ms(cluster, 1 + nth % cycles, 1 + nth % banks) for nth in range(100))
        load.report()
        print_result("mendlog cycle show, under load", median_ms=waits[len(waits) // 2], worst_ms=waits[-1])


def cpu_seconds(cluster):
    return sum(replica.cpu_seconds() for replica in cluster.replicas)


def read_ms(cluster, cycle, bank):
    """The time of a whole command, which includes starting a process and connecting."""
    began = time.monotonic()
    cluster.run("cycle", "show", str(cycle), f"--bank={bank}")
    return 1000 * (time.monotonic() - began)


if __name__ == "__main__":
    main(__doc__, cost)
