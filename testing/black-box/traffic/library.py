"""library.py SECONDS: pays through the Python client, and prints what each call said, for `blackbox check --reports`.

It takes the cluster and the certificates from the same variables as the `mendlog` command.
"""

import itertools
import json
import os
import random
import sys
import threading
import time

import mendlog

DEADLINE = 2.0
THREADS = 8
PAYER, PAYEE = 9_030_001, 9_040_001
NOT_RUN = (mendlog.Refused, mendlog.Invalid, mendlog.Denied, mendlog.Unavailable)
numbers = itertools.count()


def connect(deadline):
    files = [os.environ.get("MENDLOG_TLS_" + name) for name in ("CA", "CERT", "KEY")]
    tls = mendlog.Tls(*files) if files[0] else None
    return mendlog.Client(os.environ["MENDLOG_ADDRESSES"], tls=tls, deadline=deadline)


def report(transfer, began, said, position=0, detail=""):
    late_ms = int((time.monotonic() - began - DEADLINE) * 1000)
    line = dict(client="python", reference=transfer.reference, amount=transfer.amount, said=said, position=position)
    os.write(1, (json.dumps(line | dict(late_ms=late_ms, detail=repr(detail)[:150])) + "\n").encode())


def pay(client):
    transfer = mendlog.transfer(PAYER, PAYEE, random.randint(1, 1000), reference=f"python-{next(numbers)}")
    began = time.monotonic()
    try:
        report(transfer, began, "accepted", client.pay(transfer))
    except NOT_RUN as error:
        report(transfer, began, "not run", detail=error)
    except mendlog.Precondition as error:
        report(transfer, began, "fenced", detail=error)
    except mendlog.OutcomeUnknown as unknown:
        report(transfer, began, "unknown", detail=unknown)
        resolve(client, transfer, unknown)
    except (mendlog.TooOld, mendlog.IdConflict) as error:
        report(transfer, began, "unknown", detail=error)
    except Exception as error:
        report(transfer, began, "an error that is not documented", detail=error)


def resolve(client, transfer, unknown):
    began = time.monotonic()
    try:
        [receipt] = client.resolve(unknown)
        report(transfer, began, "accepted" if receipt.accepted else "unknown", receipt.position)
    except mendlog.Error as error:
        report(transfer, began, "unknown", detail=error)


def pay_and_close():
    """Shares a client among threads, and closes it as soon as a call stalls, as a service does that stops in an outage."""
    client, closing = connect(DEADLINE), threading.Event()
    waiting_since = {}

    def keep_paying(thread):
        while not closing.is_set():
            waiting_since[thread] = time.monotonic()
            pay(client)
            del waiting_since[thread]
            time.sleep(random.uniform(0, 0.2))

    threads = [threading.Thread(target=keep_paying, args=[thread]) for thread in range(THREADS)]
    for thread in threads:
        thread.start()
    time.sleep(random.uniform(0.5, 4))
    latest = time.monotonic() + 2
    while (now := time.monotonic()) < latest and all(now - since < 0.05 for since in list(waiting_since.values())):
        time.sleep(0.01)
    closing.set()
    client.close()
    for thread in threads:
        thread.join()


def main():
    end = time.monotonic() + float(sys.argv[1])
    with connect(60) as client:
        client.create_accounts(
            mendlog.Account(id=number, bank=number // 10_000, currency="XTS", overdraft_limit=10**12)
            for number in (PAYER, PAYEE)
        )
    while time.monotonic() < end - 6:
        pay_and_close()


main()
