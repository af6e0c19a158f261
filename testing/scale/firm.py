#!/usr/bin/env python3
"""Measures how soon a payer knows the result of a firm payment, on six replicas with TLS in three sites.

First run `cargo build --release --workspace --bin mendlog --example firm_payments`.
MENDLOG names another binary, and DATA where the data goes.
"""

import argparse
import subprocess

from launch import MENDLOG, TARGET, cluster, tls_flags


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, usual in {"rate": 20_000, "seconds": 20, "banks": 30, "round-trip-ms": 10, "attachment": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    options = parser.parse_args()
    with cluster(6, options.round_trip_ms, options.banks, site_size=2) as addresses:
        flags = f"limits set --default --attachment-bytes-per-second=1000000000 --deadline=60s --addresses={addresses}"
        subprocess.run([MENDLOG, *flags.split(), *tls_flags("operator")], check=True, stdout=subprocess.DEVNULL)
        plan = [addresses, options.banks, options.rate, options.seconds, options.attachment]
        subprocess.run([TARGET / "release/examples/firm_payments", *map(str, plan)], check=True)


if __name__ == "__main__":
    main()
