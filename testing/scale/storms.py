#!/usr/bin/env python3
"""Measures storms of cold reads, and many banks with feeds, beside payments. docs/performance.md has the results.

First run `cargo build --release --workspace --bin mendlog --example read_storm`.
MENDLOG names another binary, and DATA where the data goes. Each result is a line of JSON.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from launch import DATA, MENDLOG, TARGET
from restart import Replica, report, timed

READ_STORM = str(TARGET / "release/examples/read_storm")
HTTP = "127.0.0.1:7600"
# A segment in memory, and one that is being written.
UNINDEXED_ENTRIES = 1_200_000


def metric(name: str) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://{HTTP}/metrics", timeout=10).read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"mendlog_{name}{{"))


def payments(replica: Replica, rate: float, seconds: float, *flags: str) -> Callable[[], Any]:
    """Starts single payments with `mendlog bench`, which checks every answer. The result waits for its report."""
    command = [MENDLOG, "bench", "--json", f"--addresses={replica.address}", f"--rate={rate:.0f}"]
    load = subprocess.Popen([*command, f"--duration={seconds:.0f}s", *flags], stdout=subprocess.PIPE)

    def result() -> Any:
        output = load.communicate()[0]
        assert load.returncode == 0, "the load failed, or got a wrong answer"
        return json.loads(output)

    return result


def waits(result: Any) -> dict[str, float]:
    """The whole run's p50 and p99, and the p99 of its median second."""
    usual = statistics.median(step["wait_ms"]["p99"] for step in result["timeline"])
    return {"p50": result["wait_ms"]["p50"], "p99": result["wait_ms"]["p99"], "usual_p99": usual}


@contextmanager
def one_replica() -> Iterator[Replica]:
    with tempfile.TemporaryDirectory(dir=DATA) as root:
        replica = Replica(Path(root), 0, 1)
        try:
            yield replica
        finally:
            replica.kill()


@contextmanager
def kept_cold(replica: Replica) -> Iterator[None]:
    """Drops the replica's files from the page cache three times a second, as if its history were far larger."""
    done = threading.Event()

    def evict() -> None:
        while not done.wait(0.3):
            with suppress(FileNotFoundError):
                replica.evict()

    threading.Thread(target=evict, daemon=True).start()
    yield
    done.set()


def bytes_read(replica: Replica) -> int:
    return int(Path(f"/proc/{replica.pid}/io").read_text().split("read_bytes:")[1].split()[0])


def storm(replica: Replica, options: argparse.Namespace, reads: list[str], case: str) -> None:
    """A case is `none`, `look-ups` or `statements`. A rate may follow, or 0 for a flood, and a number of readers: `statements:0:4000`."""
    kind, *rate = case.split(":")
    result = payments(replica, options.rate, options.seconds, "--threads=2", "--accounts=1000")
    before, refused = bytes_read(replica), metric("refusals_total")
    figures = {}
    if kind != "none":
        as_bank = os.environ | tls_settings(replica, "bank-1")
        answered = int(subprocess.check_output([*reads, kind, f"{options.seconds:.0f}", *rate], env=as_bank))
        figures = {"rate": answered, "kb": round((bytes_read(replica) - before) / answered / options.seconds / 1e3)}
        figures["refused"] = round((metric("refusals_total") - refused) / options.seconds)
    report(case, **figures, **waits(result()))


def reads(options: argparse.Namespace) -> None:
    """One bank's look-ups of random old IDs, or statements of 100 lines, 256 at a time."""
    with one_replica() as replica:
        start_with_tls(replica, 1, f"--http={HTTP}", *([f"--statement-index={options.index}"] if options.index else []))
        command = [READ_STORM, replica.address, f"{options.accounts:.0f}", f"{options.transfers:.0f}"]
        subprocess.run([*command, "fill"], check=True)
        if options.index:
            seconds = timed(lambda: metric("statement_index_entries") > options.transfers - UNINDEXED_ENTRIES)
            size = metric("statement_index_bytes") / metric("statement_index_entries")
            report("index", s=seconds, bytes_each=round(size))
        # Compactions and merges are over when the replica has stopped reading.
        last = 0
        while (read := bytes_read(replica)) - last > 50e6:
            last = read
            time.sleep(2)
        with kept_cold(replica):
            for case in options.cases or ["none", "look-ups", "statements"]:
                storm(replica, options, command, case)


def banks(options: argparse.Namespace) -> None:
    """A case is a number of banks, each with its own certificate, connection and feed."""
    cases = options.cases or ["150", "1500"]
    for count in cases:
        with one_replica() as replica:
            start_with_tls(replica, int(count))
            certs = replica.data.parent / "certs"
            flags = f"--bank-certs={certs} --banks={count} --clients={count} --followers={count} --accounts=900000"
            flags += " --account-skew=0 --deadline=30s"
            result = payments(replica, options.rate, options.seconds, *flags.split())()
            lag, late = result["feeds"]["lag_ms"]["p99"], result["own_delay_ms"]["p99"]
            report(f"{count} banks", **waits(result), lag_p99=lag, load_late_p99=late, mib=replica.peak_mib())


def tls_settings(replica: Replica, holder: str) -> dict[str, str]:
    files = {"CA": "ca.pem", "CERT": f"{holder}.pem", "KEY": f"{holder}.key"}
    return {f"MENDLOG_TLS_{kind}": str(replica.data.parent / "certs" / name) for kind, name in files.items()}


def start_with_tls(replica: Replica, bank_count: int, *flags: str) -> None:
    """Commands that are run after this call as the operator."""
    certs = f"certs --dir={replica.data.parent}/certs --cluster=scale --replicas=1 --hosts=127.0.0.1"
    subprocess.run([MENDLOG, *certs.split(), f"--banks=1-{bank_count}"], check=True, capture_output=True)
    os.environ.update(tls_settings(replica, "replica-0"))
    replica.start(*flags, security=())
    os.environ.update(tls_settings(replica, "operator"))


def main() -> None:
    tests = {it.__name__: it for it in (reads, banks)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("test", choices=tests)
    parser.add_argument("cases", nargs="*")
    for name, usual in {"accounts": 200e3, "transfers": 32e6, "seconds": 8, "rate": 25e3}.items():
        parser.add_argument(f"--{name}", type=float, default=usual)
    parser.add_argument("--index", metavar="SIZE", help="the replica's --statement-index")
    options = parser.parse_args()
    tests[options.test](options)


if __name__ == "__main__":
    main()
