#!/usr/bin/env python3
"""Sends a few payments through both gateways, and prints what comes back. `make gateways-demo` runs it."""

import tempfile
from pathlib import Path

from local_scheme import STRANGER, message, running

TIMEOUT_SECONDS = 10


def main() -> None:
    with tempfile.TemporaryDirectory() as home, running(Path(home), TIMEOUT_SECONDS) as (payer, payee, command):

        def show(what: str, uetr: str) -> None:
            print(f"{what}: ", end="", flush=True)
            print("pacs.002", payer.receive("pacs.002", uetr).result)

        paid = payer.pay(12_500)
        show("A pacs.008 for EUR 125.00", paid)
        print(payer.files("pacs.002", paid)[0].read_text(encoding="utf-8"))
        show("One for an account that the payee's bank does not have", payer.pay(900, STRANGER))

        payee.put(message("pacs.004", paid, 2_500))
        returned = payer.receive("pacs.004", paid)
        print(f"The payee's bank returns part of the first: pacs.004 {returned.result}, EUR {returned.cents / 100:.2f}")

        payee.stop(kill=True)
        show(f"One while the payee's gateway is dead, which takes {TIMEOUT_SECONDS} s", payer.pay(700))
        payee.start()
        payee.stop(kill=False)
        show("One after it has signed off", payer.pay(300))
        print("\n" + command("operator", "statement 1"), end="")


if __name__ == "__main__":
    main()
