#!/usr/bin/env python3
"""Times six replicas of mendlog and six of TigerBeetle in turn, each with its own load generator.

TIGERBEETLE names that system's binary. Both get a new ledger of 10,000 evenly used accounts, and a closed loop.
"""

import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cluster import DATA, Cluster, as_words, main, print_result

TIGERBEETLE = os.environ.get("TIGERBEETLE", "tigerbeetle")
ACCOUNTS = 10_000
REPLICAS = 6
# By default its primary pauses so that backups keep up, which lowers its rate in a short run.
NO_STALLS = ["--experimental", "--commit-stall-probability=0/100", "--commit-stall-lag-min=2000"]


@contextmanager
def tigerbeetle_cluster() -> Iterator[str]:
    """Runs a new cluster, and yields its addresses."""
    host = f"127.202.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    addresses = ",".join(f"{host}:{3000 + number}" for number in range(REPLICAS))
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bench-", dir=DATA)))
        for number in range(REPLICAS):
            identity = as_words({"cluster": 0, "replica": number, "replica_count": REPLICAS})
            subprocess.run([TIGERBEETLE, "format", *identity, root / str(number)], check=True, capture_output=True)
        for number in range(REPLICAS):
            flags = [f"--addresses={addresses}", "--cache-grid=1GiB", *NO_STALLS]
            start = [TIGERBEETLE, "start", *flags, str(root / str(number))]
            replica = stack.enter_context(subprocess.Popen(start, stderr=subprocess.DEVNULL))
            stack.callback(replica.kill)
        yield addresses


def time_tigerbeetle(batch: int, clients: int, ids: str, transfers: int) -> tuple[int, float]:
    """Returns its transfers a second, and its p99 in milliseconds."""
    load = {
        "account_count": ACCOUNTS,
        "transfer_count": transfers,
        "transfer_batch_count": batch,
        "clients": clients,
        "id_order": "random" if ids == "random" else "sequential",
        "no_history": True,
        "query_count": 0,
    }
    with tigerbeetle_cluster() as addresses:
        command = [TIGERBEETLE, "benchmark", *as_words({**load, "addresses": addresses})]
        report = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    rate = re.search(r"load accepted = (\d+)", report)
    p99 = re.search(r"batch latency p99 += (\d+)", report)
    assert rate and p99, report
    return int(rate[1]), float(p99[1])


def time_mendlog(batch: int, clients: int, ids: str, seconds: int) -> tuple[int, float]:
    """Returns its transfers a second, and its p99 in milliseconds."""
    kind = {"random_ids": True} if ids == "random" else {}
    with Cluster(replicas=REPLICAS, accounts=ACCOUNTS) as cluster:
        report = cluster.load(batch=batch, clients=clients, account_skew=0, duration=f"{seconds}s", **kind).report()
    return round(report["rate"]), report["wait_ms"]["p99"]


def compare(batch: int = 8189, clients: int = 2, ids: str = "ordered", transfers: int = 2_000_000) -> None:
    """One run of each. --ids is ordered or random. TigerBeetle is sent --transfers, and mendlog runs for 3 s."""
    assert ids in ("ordered", "random"), "--ids is ordered or random"
    load = {"batch": batch, "clients": clients, "ids": ids}
    rate, p99 = time_mendlog(batch, clients, ids, seconds=3)
    print_result("mendlog", **load, rate=rate, p99_ms=p99)
    rate, p99 = time_tigerbeetle(batch, clients, ids, transfers)
    print_result("tigerbeetle", **load, rate=rate, p99_ms=p99)


if __name__ == "__main__":
    main(__doc__, compare)
