#!/usr/bin/env python3
"""Injects one partial failure into a loaded cluster, and judges what clients saw. See README.md."""

import argparse
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import mean, median

from cases import CASES, Case
from sites import Sites

RATE = 60_000
# The seconds of load at which a site is lost, if one is, and at which the fault begins.
SITE_LOST_AT = 5
FAULT_AT = 8
# A second is normal if its p50 is within this multiple of the p50 before the fault.
NORMAL = 2


def measure(sites: Sites, case: Case) -> dict[str, float]:
    """Runs the load and the fault, and returns the figures that README.md describes."""
    load = [sites.binary, "bench", "--json", "--threads=2", "--accounts=100000"]
    history = ["--batch=4000", "--rate=200000", f"--duration={case.absence or 5}s"]
    if case.absence:
        absent = (sites.primaries()[-1] // 2 + 2) % 3
        for replica in (2 * absent, 2 * absent + 1):
            sites.running.pop(replica).kill()
    if sites.spawn(*load, *history, log="history").wait():
        sys.exit(f"could not give the ledger a history; see {sites.logs}")
    end = FAULT_AT + case.seconds
    shape = ["--batch=50", "--clients=90", "--holds=0.005", "--interval=1s"]
    bench = sites.spawn(*load, *shape, f"--rate={RATE}", f"--duration={end}s", log="bench")
    time.sleep(SITE_LOST_AT)
    before = sites.primaries()
    site = before[-1] // 2
    if case.site_down:
        sites.lose((site + 2) % 3)
    time.sleep(FAULT_AT - SITE_LOST_AT)
    case.inject(sites, before[-1], (site + 1) % 3)
    bench.wait()

    report = json.loads((sites.logs / "bench.out").read_text())
    seconds = report["timeline"][:end]
    p50, p99 = ([it["wait_ms"][rank] if it["rate"] else math.inf for it in seconds] for rank in ("p50", "p99"))
    control = slice(1, SITE_LOST_AT - 1)
    abnormal = [nth for nth, it in enumerate(p50[FAULT_AT:], 1) if it > NORMAL * median(p50[control])]
    return {
        "wrong": report["wrong"],
        "unchecked": int(not report["checked"]),
        "died": sum(replica.poll() is not None for replica in sites.running.values()),
        "failed": report["failed"],
        "view_changes": len(sites.primaries()) - len(before),
        "pause_ms": report["longest_pause_ms"],
        "unserved": max(0, 1 - mean(it["rate"] for it in seconds[FAULT_AT:]) / RATE),
        "p50_ms": median(p50[FAULT_AT:]),
        "p99_ms": median(p99[FAULT_AT:]),
        "p99_ratio": median(p99[FAULT_AT:]) / median(p99[control]),
        # The benchmark's clock starts a little after it does, so the fault begins in the second before.
        "worst_p99_ms": max(p99[FAULT_AT - 1 :]),
        "normal_after_s": max(abnormal, default=0),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.isolated:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--isolated"])
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    case = CASES[arguments.case]
    logs = Path(tempfile.mkdtemp(prefix="mendlog-gray-"))
    (logs / "memory").mkdir()
    sites = Sites(arguments.binary.resolve(), logs / "memory", logs)
    try:
        sites.start()
        figures = measure(sites, case)
    except subprocess.CalledProcessError as error:
        sys.exit(f"{error} The logs are in {logs}")
    finally:
        sites.close()
    limits = {"wrong": 0, "unchecked": 0, "died": 0, **case.limits}
    missed = [f"{name} is over {limit}" for name, limit in limits.items() if figures[name] > limit]
    print(f"{arguments.case}:", *(f"{name}={round(value, 2)}" for name, value in figures.items()))
    print(f"MISSED: {', '.join(missed)}." if missed else "Met.", f"The logs are in {logs}")
    return bool(missed)


if __name__ == "__main__":
    sys.exit(main())
