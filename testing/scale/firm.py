#!/usr/bin/env python3
"""Measures how soon a payer knows the result of a firm payment, on six replicas with TLS in three sites.

First run `cargo build --release --workspace --bin mendlog --example firm_payments`.
MENDLOG names another binary, and DATA where the data goes.
"""

import argparse
import multiprocessing
import os
import subprocess
import tempfile
from contextlib import ExitStack

from apply import CLIENT_PORT, DELAYED_PORT, MENDLOG, PEER_PORT, TARGET, address, delay_link, tls_flags

REPLICAS = range(6)


def start_replica(stack: ExitStack, number: int, round_trip_ms: int) -> None:
    link = multiprocessing.Process(target=delay_link, args=(number, round_trip_ms / 2000))
    link.start()
    stack.callback(link.kill)
    who = [f"--data={number}", "--cluster=scale", f"--replica={number}"]
    subprocess.run([MENDLOG, "format", *who, "--replicas=6"], check=True, capture_output=True)
    peers = ",".join(address((PEER_PORT if it // 2 == number // 2 else DELAYED_PORT) + it) for it in REPLICAS)
    command = [MENDLOG, "start", *who, f"--peers={peers}", f"--listen={address(CLIENT_PORT + number)}"]
    command += [*tls_flags(f"replica-{number}"), "--log-level=error"]
    replica = stack.enter_context(subprocess.Popen(command, env={**os.environ, "MENDLOG_ALLOW_NO_ARCHIVE": "true"}))
    stack.callback(replica.kill)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, usual in {"rate": 20_000, "seconds": 20, "banks": 30, "round-trip-ms": 10, "attachment": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    options = parser.parse_args()
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory(dir=os.environ.get("DATA", TARGET))))
        flags = f"certs --dir=certs --cluster=scale --replicas=6 --hosts=127.0.0.1 --banks=1-{options.banks}"
        subprocess.run([MENDLOG, *flags.split()], check=True, capture_output=True)
        for number in REPLICAS:
            start_replica(stack, number, options.round_trip_ms)
        addresses = ",".join(address(CLIENT_PORT + it) for it in REPLICAS)
        flags = f"limits set --default --attachment-bytes-per-second=1000000000 --deadline=60s --addresses={addresses}"
        subprocess.run([MENDLOG, *flags.split(), *tls_flags("operator")], check=True, stdout=subprocess.DEVNULL)
        plan = [addresses, options.banks, options.rate, options.seconds, options.attachment]
        subprocess.run([TARGET / "release/examples/firm_payments", *map(str, plan)], check=True)


if __name__ == "__main__":
    main()
