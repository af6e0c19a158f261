#!/usr/bin/env python3
"""Payment latency: at several rates, during a failover or a rebuild, over a long run, and for each --linger.

Six replicas and `mendlog bench` share this machine. plot.py draws what the first three print.
"""

import os
import shutil
import signal

from cluster import Cluster, latency, main, print_result, until

BANKS = {"clients": 900, "holds": 0.3}


def timeline(report):
    return [[step["from_s"], step["wait_ms"]["p50"], step["wait_ms"]["p99"]] for step in report["timeline"]]


def load(rates="15000,60000,100000,150000,200000,250000", seconds=8):
    """Single transfers from 900 unequal banks, at each rate in turn."""
    with Cluster() as cluster:
        for rate in map(int, rates.split(",")):
            report = cluster.load(rate=rate, duration=f"{seconds}s", **BANKS).report()
            print_result("load", offered=rate, rate=report["rate"], **report["wait_ms"])


def failover(rate=150_000):
    """The primary is killed at second 2 and restarted at 4. The next primary is frozen from second 6 to 8."""
    with Cluster() as cluster:
        run = cluster.load(rate=rate, duration="10s", interval="200ms", **BANKS)
        primary = cluster.primary()
        run.sleep_until(2)
        primary.kill()
        run.sleep_until(4)
        primary.start()
        primary = cluster.primary()
        run.sleep_until(6)
        primary.process.send_signal(signal.SIGSTOP)
        run.sleep_until(8)
        primary.process.send_signal(signal.SIGCONT)
        events = {2: "primary killed", 4: "restarted", 6: "primary frozen", 8: "thawed"}
        print_result("failover", rate=rate, events=events, timeline=timeline(run.report()))


def catch_up(history=20_000_000, rate=60_000, seconds=30):
    """A backup is wiped, and at second 8 starts to rebuild under load."""
    with Cluster() as cluster:
        cluster.bulk(history, 1_000_000)
        backup = cluster.backup()
        backup.kill()
        shutil.rmtree(backup.data)
        run = cluster.load(rate=rate, duration=f"{seconds}s", **BANKS)
        run.sleep_until(8)
        backup.start()
        until(backup.has_caught_up)
        events = {8: "starts empty", round(run.elapsed(), 1): "whole"}
        print_result("catch-up", rate=rate, history=history, events=events, timeline=timeline(run.report()))


def steady(rate=150_000, minutes=10, accounts=40_000_000, in_memory=0):
    """A long run with no faults, in which the primary should never change. Ten minutes take some 14 GB for each replica."""
    with Cluster(accounts=accounts, in_memory=in_memory) as cluster:
        founded = cluster.primary().status()["view"]
        run = cluster.load(rate=rate, duration=f"{minutes}m", **BANKS)
        opened = cluster.primary().status()["view"]
        report = run.report()
        changes = {"while_opening": opened - founded, "since": cluster.primary().status()["view"] - opened}
        figures = {name: it for name, it in report.items() if name != "timeline"}
        print_result("steady", view_changes=changes, **latency(report, 0, 60 * minutes), **figures)


def linger(waits="200us,700us,1500us,4ms", rate=60_000, seconds=8):
    """Latency and log bytes for each entry, including padding, at several values of --linger."""
    for wait in waits.split(","):
        os.environ["MENDLOG_LINGER"] = wait
        with Cluster(accounts=10_000) as cluster:
            report = cluster.load(rate=rate, duration=f"{seconds}s", **BANKS).report()
            log_bytes = cluster.primary().disk_bytes()["log"] / cluster.entries()
            print_result("linger", linger=wait, log_bytes=log_bytes, p50=report["wait_ms"]["p50"], p99=report["wait_ms"]["p99"])


if __name__ == "__main__":
    main(__doc__, load, failover, catch_up, steady, linger)
