"""Payments that are sent again under their stored IDs, by a new process, against real replicas."""

import subprocess
import sys
import unittest
from datetime import datetime, timedelta, timezone
from signal import SIGKILL
from uuid import UUID

from cluster import Cluster

import mendlog
from mendlog import Account, Client
from mendlog.v1 import ledger_pb2 as api

ACCOUNTS = [
    Account(id=1, bank=1, currency="GBP", overdraft_limit=1_000),
    Account(id=2, bank=2, currency="GBP"),
    Account(id=3, bank=1, currency="GBP"),
]

# Sends the request on its standard input, and dies before it can record the answer.
DYING_CLIENT = """
import os, signal, sys
import mendlog
from mendlog.v1.ledger_pb2 import CreateTransfersRequest

request = CreateTransfersRequest.FromString(sys.stdin.buffer.read())
mendlog.Client(sys.argv[1], deadline=60).submit(request.transfers)
os.kill(os.getpid(), signal.SIGKILL)
"""


def stored_id(number: int) -> str:
    """An ID in upper case, which the ledger returns in lower case."""
    return str(UUID(int=0xABC << 32 | number)).upper()


class IdempotencyTest(unittest.TestCase):
    def send_and_die(self, cluster: Cluster, transfers: list[api.Transfer]) -> None:
        request = api.CreateTransfersRequest(transfers=transfers).SerializeToString()
        command = [sys.executable, "-c", DYING_CLIENT, ",".join(cluster.addresses)]
        died = subprocess.run(command, input=request)
        self.assertEqual(died.returncode, -SIGKILL)

    def test_after_a_crash_the_same_payment_gets_its_first_outcome_and_another_a_conflict(self) -> None:
        payment = mendlog.transfer(1, 2, 100, id=stored_id(1))
        kept = mendlog.hold(1, 2, 30, 600, id=stored_id(2))
        dropped = mendlog.hold(1, 2, 7, 600, id=stored_id(3))
        too_much = mendlog.transfer(1, 2, 5_000, id=stored_id(4))
        chain = [
            mendlog.transfer(1, 2, 1, id=stored_id(5), linked=True),
            mendlog.transfer(1, 2, 2, id=stored_id(6)),
        ]
        closings = [mendlog.post(kept, 20, id=stored_id(7)), mendlog.void(dropped, id=stored_id(8))]
        stored = [payment, kept, dropped, too_much, *chain, *closings]

        with Cluster() as cluster, Client(cluster.addresses, deadline=60) as client:
            client.create_accounts(ACCOUNTS)
            self.send_and_die(cluster, stored)
            first = client.transfers(transfer.id for transfer in stored)

            self.assertEqual(client.pay(payment), first[0].position)
            *again, new = client.submit([*stored, mendlog.transfer(1, 2, 400)])
            self.assertEqual(again, [(entry.position, entry.outcome, True) for entry in first])
            self.assertEqual((new.accepted, new.earlier), (True, False))
            with self.assertRaises(mendlog.Refused) as refused:
                client.pay(too_much)
            self.assertEqual(refused.exception.outcome, api.OUTCOME_INSUFFICIENT_FUNDS)

            with self.assertRaises(mendlog.IdConflict) as conflict:
                client.pay(mendlog.transfer(1, 2, 101, id=payment.id))
            self.assertNotIsInstance(conflict.exception, mendlog.Refused)
            changed_chain = client.submit([chain[0], mendlog.transfer(1, 2, 3)])
            self.assertEqual(
                [receipt.outcome for receipt in changed_chain],
                [api.OUTCOME_DUPLICATE_ID, api.OUTCOME_CHAIN_FAILED],
            )
            self.assertEqual([(one.balance, one.held) for one in client.accounts([1])], [(-523, 0)])

    def test_a_bank_gets_its_own_first_outcome_whoever_else_used_the_id(self) -> None:
        with Cluster(tls=True) as cluster:
            operator, one, two = (
                Client(cluster.addresses, tls=cluster.tls(holder), deadline=60)
                for holder in ("operator", "bank-1", "bank-2")
            )
            operator.create_accounts(ACCOUNTS)
            payment = mendlog.transfer(1, 3, 100)
            for _ in range(2):
                with self.assertRaises(mendlog.Refused) as refused:
                    two.pay(payment)
                [first] = two.transfers([payment.id], sender="own")
                self.assertEqual(refused.exception.position, first.position)
                self.assertEqual(refused.exception.outcome, api.OUTCOME_NOT_PERMITTED)
            self.assertEqual(one.pay(payment), one.pay(payment))

            def senders(entries: list[api.Entry]) -> list[int]:
                return [entry.sender_bank for entry in entries]

            self.assertEqual(senders(operator.transfers([payment.id])), [2, 1])
            self.assertEqual(senders(operator.transfers([payment.id], sender=1)), [1])
            self.assertEqual(senders(operator.transfers([payment.id], sender="own")), [])
            self.assertEqual(senders(one.transfers([payment.id], sender="operator")), [])


class DatesTest(unittest.TestCase):
    def test_a_date_in_seconds_milliseconds_or_microseconds_is_invalid(self) -> None:
        seconds = 1_800_000_000
        for per_second in (1, 10**3, 10**6):
            self.assertRaises(mendlog.Invalid, mendlog.transfer, 1, 2, 5, created_at=seconds * per_second)
        self.assertEqual(mendlog.transfer(1, 2, 5, created_at=seconds * 10**9).created_at, seconds * 10**9)

    def test_a_query_with_a_time_in_seconds_milliseconds_or_microseconds_is_invalid(self) -> None:
        with Client(["127.0.0.1:1"], deadline=0.1) as client:
            for per_second in (1, 10**3, 10**6):
                time = 1_800_000_000 * per_second
                self.assertRaises(mendlog.Invalid, client.search_transfers, [stored_id(1)], until=time)
                self.assertRaises(mendlog.Invalid, client.statement, 1, since=time)
                self.assertRaises(mendlog.Invalid, client.read_log, until=time)
                self.assertRaises(mendlog.Invalid, client.position_at, time)

    def test_the_position_at_a_time_that_has_not_come_is_invalid(self) -> None:
        with Cluster() as cluster, Client(cluster.addresses, deadline=60) as client:
            client.create_accounts(ACCOUNTS)
            with self.assertRaises(mendlog.Invalid):
                client.position_at(datetime.now(timezone.utc) + timedelta(hours=1))

    def test_only_a_new_id_gets_todays_date_and_a_search_can_name_a_time(self) -> None:
        today = datetime.now(timezone.utc)
        self.assertAlmostEqual(mendlog.transfer(1, 2, 5).created_at / 1e9, today.timestamp(), delta=600)
        self.assertEqual(mendlog.transfer(1, 2, 5, id=stored_id(1)).created_at, 0)

        with Cluster() as cluster, Client(cluster.addresses, deadline=60) as client:
            client.create_accounts(ACCOUNTS)
            position = client.pay(mendlog.transfer(1, 2, 5, id=stored_id(1), created_at=today))
            self.assertEqual(client.pay(mendlog.transfer(1, 2, 5, id=stored_id(1))), position)
            with self.assertRaises(mendlog.TooOld):
                client.pay(mendlog.transfer(1, 2, 5, created_at=today + timedelta(days=1)))

            [entry] = client.search_transfers([stored_id(1)], since=today - timedelta(hours=1)).entries
            self.assertEqual(entry.transfer.created_at // 1000 % 10**6, today.microsecond)
            self.assertFalse(client.search_transfers([stored_id(1)], until=entry.time - 1).entries)
