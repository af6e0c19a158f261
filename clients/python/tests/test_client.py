"""Tests of the installed package against real replicas."""

import itertools
import unittest
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP, Signals

from cluster import Cluster

import mendlog
from mendlog import Account, Client
from mendlog.v1 import ledger_pb2 as api

ACCOUNTS = [
    Account(id=1, bank=1, currency="GBP", overdraft_limit=10**9),
    Account(id=2, bank=2, currency="GBP"),
]
PAYMENTS = 600


class ClientTest(unittest.TestCase):
    def test_a_payment_is_held_posted_and_found(self) -> None:
        with Cluster() as cluster, Client(cluster.addresses, deadline=60) as client:
            client.create_accounts(ACCOUNTS)
            hold, spare = mendlog.hold(1, 2, 2_500, 600), mendlog.hold(1, 2, 7, 600)
            client.submit([hold, spare, mendlog.void(spare)])
            post = mendlog.post(hold, 2_000, reference="Invoice 88")
            position = client.pay(post)

            self.assertEqual(
                [(one.balance, one.held) for one in client.accounts([1, 2])], [(-2_000, 0), (2_000, 0)]
            )
            [entry] = client.transfers([post.id])
            self.assertEqual((entry.position, entry.transfer), (position, post))
            self.assertEqual(client.statement(2, limit=1).entries[0], entry)
            self.assertIn(entry, list(client.read_log()))

            with self.assertRaises(mendlog.Refused) as raised:
                client.pay(mendlog.transfer(2, 1, 2_001))
            self.assertEqual(raised.exception.outcome, api.OUTCOME_INSUFFICIENT_FUNDS)
            self.assertRaises(mendlog.Invalid, client.pay, mendlog.transfer(1, 1, 5))
            self.assertRaises(mendlog.NotFound, client.statement, 3)

    def test_a_banks_feed_reports_progress_only_after_its_entries_have_been_taken(self) -> None:
        with Cluster() as cluster, Client(cluster.addresses, deadline=60) as client:
            client.create_accounts([*ACCOUNTS, Account(id=3, bank=3, currency="GBP")])
            own = client.pay(mendlog.transfer(1, 3, 5))
            end = client.pay(mendlog.transfer(1, 2, 5))

            progress: list[int] = []
            feed = client.read_log(bank=3, on_progress=progress.append)
            self.assertEqual([next(feed).position, next(feed).position], [3, own])
            self.assertEqual(progress, [])
            self.assertEqual(list(feed), [])
            # A retry may have left placeholders after the last payment, and they have no outcome.
            placeholders = [entry.position for entry in client.read_log(end) if not entry.outcome]
            self.assertIn(progress, [[position] for position in (end, *placeholders)])

    def test_payments_run_once_and_a_feed_goes_on_while_the_primary_is_killed(self) -> None:
        self.pay_through(SIGKILL)

    def test_payments_run_once_and_a_feed_goes_on_while_the_primary_is_frozen(self) -> None:
        self.pay_through(SIGSTOP)

    def pay_through(self, fault: Signals) -> None:
        with Cluster() as cluster:
            primary = cluster.primary()
            payer, reader = (
                Client(cluster.addresses_from(primary), deadline=60, in_order=True) for _ in range(2)
            )
            payer.create_accounts(ACCOUNTS)
            feed = reader.read_log(follow=True)
            entries = [next(feed)]

            def pay(amount: int) -> int:
                if amount == PAYMENTS // 3:
                    cluster.signal(fault, primary)
                return payer.pay(mendlog.transfer(1, 2, amount))

            amounts = range(1, PAYMENTS + 1)
            with ThreadPoolExecutor(8) as pool:
                acknowledged = dict(zip(pool.map(pay, amounts), amounts))
            self.assertEqual(payer.accounts([2])[0].balance, sum(amounts))

            entries += itertools.islice(feed, max(acknowledged) - 1)
            feed.close()
            self.assertEqual([entry.position for entry in entries], list(range(1, max(acknowledged) + 1)))
            logged = {
                entry.position: entry.transfer.amount for entry in entries if entry.HasField("transfer")
            }
            self.assertEqual(logged, acknowledged)

    def test_a_write_without_a_quorum_is_unknown_until_it_is_resolved(self) -> None:
        with Cluster() as cluster, Client(cluster.addresses, deadline=60) as patient:
            patient.create_accounts(ACCOUNTS)
            cluster.signal(SIGSTOP, 3, 4, 5)
            with self.assertRaises(mendlog.OutcomeUnknown) as raised:
                Client(cluster.addresses, deadline=2, in_order=True).pay(mendlog.transfer(1, 2, 5))
            with self.assertRaises(mendlog.Unavailable):
                Client(cluster.addresses[3:], deadline=0.5).pay(mendlog.transfer(1, 2, 100))
            cluster.signal(SIGCONT, 3, 4, 5)

            [receipt] = patient.resolve(raised.exception)
            self.assertTrue(receipt.accepted)
            self.assertEqual(patient.resolve(raised.exception), [receipt])
            self.assertEqual(patient.accounts([2])[0].balance, 5)

    def test_a_bank_is_known_by_its_certificate(self) -> None:
        with Cluster(tls=True) as cluster:
            Client(cluster.addresses, tls=cluster.tls("operator"), deadline=60).create_accounts(ACCOUNTS)
            bank = Client(cluster.addresses, tls=cluster.tls("bank-1"), deadline=60)

            receipts = bank.submit([mendlog.transfer(1, 2, 5), mendlog.transfer(2, 1, 5)])
            self.assertEqual(
                [one.outcome for one in receipts], [api.OUTCOME_ACCEPTED, api.OUTCOME_NOT_PERMITTED]
            )
            [receipt] = bank.create_accounts([Account(id=3, bank=2, currency="GBP")])
            self.assertEqual(receipt.outcome, api.OUTCOME_NOT_PERMITTED)
            self.assertRaises(mendlog.Denied, bank.apply_controls, [mendlog.close_cycle(1)])
