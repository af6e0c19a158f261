#!/usr/bin/env python3
"""Measures how fast the state machine takes full batches, posts and expiries.

First run `cargo build --release --workspace --bin mendlog --example many_holds`.
MENDLOG names another binary, and DATA where the data goes.
"""

import argparse
import json
import subprocess
import time
import urllib.request
from typing import Any

from launch import HTTP_PORT, MENDLOG, TARGET, address, cluster, tls_flags

MANY_HOLDS = str(TARGET / "release/examples/many_holds")


def open_holds() -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://{address(HTTP_PORT)}/metrics", timeout=10).read().decode().splitlines()
    return next(int(line.split()[-1]) for line in lines if line.startswith("mendlog_open_holds{"))


def bench(addresses: str, *flags: str) -> "subprocess.Popen[bytes]":
    command = [MENDLOG, "bench", "--json", f"--addresses={addresses}", *flags]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def result_of(load: "subprocess.Popen[bytes]") -> Any:
    output = load.communicate()[0]
    assert load.returncode == 0, "the load failed, or got a wrong answer"
    return json.loads(output.splitlines()[-1])


def batches(options: argparse.Namespace) -> None:
    """Full batches of immediate transfers on one replica, with TLS."""
    with cluster(1, banks=1) as addresses:
        flags = f"--batch=8000 --clients=16 --in-flight=2 --accounts=1000000 --duration={options.seconds}s"
        result = result_of(bench(addresses, *flags.split(), *tls_flags("operator")))
        print(f"transfers: {result['rate']} a second")


def posts(options: argparse.Namespace) -> None:
    """One replica opens all the holds, and then posts a fifth of them."""
    with cluster(1) as addresses:
        subprocess.run([MANY_HOLDS, addresses, str(options.holds)], check=True)


def expiry(options: argparse.Namespace) -> None:
    """All the holds fall due together, beside 150,000 payments a second, in three distant sites."""
    with cluster(3, options.round_trip_ms) as addresses:
        deadline = int(time.time()) + options.due_in
        subprocess.run([MANY_HOLDS, addresses, str(options.holds), str(deadline)], check=True)
        time.sleep(max(0, deadline - 3 - time.time()))
        load = bench(addresses, "--rate=150000", "--batch=20", "--threads=2", f"--duration={options.seconds}s")
        while (left := open_holds()) and load.poll() is None:
            time.sleep(0.1)
        print(f"expired: {options.holds - left} in {time.time() - deadline:.1f} s")
        print("payments' p99 in each second, ms:", *(round(it["wait_ms"]["p99"]) for it in result_of(load)["timeline"]))


def main() -> None:
    cases = {it.__name__: it for it in (batches, posts, expiry)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    for name, usual in {"holds": 20_000_000, "seconds": 35, "round-trip-ms": 20, "due-in": 45}.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    options = parser.parse_args()
    cases[options.case](options)


if __name__ == "__main__":
    main()
