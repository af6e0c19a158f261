"""Tests of telling which entries moved money, and of the README's example of a payee."""

import logging
import sqlite3
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from cluster import Cluster

import mendlog
from mendlog import Account, Client
from mendlog.v1 import ledger_pb2 as api


def receive_from_readme() -> Any:
    readme = (Path(__file__).parent.parent / "README.md").read_text()
    names: dict[str, Any] = {"logging": logging, "mendlog": mendlog, "sqlite3": sqlite3}
    exec(readme.split("## Being paid")[1].split("```python")[1].split("```")[0], names)
    return names["receive"]


class BeingPaidTest(unittest.TestCase):
    def test_the_example_credits_each_payment_once_although_it_fails_after_a_post(self) -> None:
        receive, db = receive_from_readme(), sqlite3.connect(":memory:")
        with Cluster(tls=True, replicas=1) as cluster:
            operator, payer, payee = (
                Client(cluster.addresses, tls=cluster.tls(holder), deadline=60)
                for holder in ("operator", "bank-1", "bank-2")
            )
            operator.create_accounts(Account(id=n, bank=n, currency="GBP", overdraft_limit=1_000) for n in (1, 2))
            voided, partly_posted = mendlog.hold(1, 2, 300, 600), mendlog.hold(1, 2, 400, 600)
            payer.submit([mendlog.transfer(1, 2, 1), mendlog.hold(1, 2, 20, 600), mendlog.transfer(1, 2, 5_000)])
            payer.submit([voided, mendlog.void(voided), partly_posted, mendlog.post(partly_posted, 4)])
            payee.pay(mendlog.hold(2, 1, 7, 600))

            def pay_and_fail(transfer: api.Transfer) -> None:
                Client.pay(payee, transfer)
                raise KeyboardInterrupt

            with mock.patch.object(payee, "pay", pay_and_fail), self.assertRaises(KeyboardInterrupt):
                receive(payee, db, {2}, follow=False)
            for _ in range(2):
                receive(payee, db, {2}, follow=False)

            self.assertEqual(db.execute("SELECT amount FROM credits").fetchall(), [(1,), (4,), (20,)])
            [account] = payee.accounts([2])
            self.assertEqual((account.balance, account.held), (25, 7))
        db.close()

    def test_only_an_accepted_transfer_post_or_return_is_a_payment(self) -> None:
        def is_payment(kind: Any, outcome: api.Outcome = api.OUTCOME_ACCEPTED) -> bool:
            entry = api.Entry(outcome=outcome, transfer=api.Transfer(kind=kind, amount=5))
            return mendlog.payment_in(entry) is not None

        payments = [api.TRANSFER_KIND_IMMEDIATE, api.TRANSFER_KIND_POST, api.TRANSFER_KIND_RETURN]
        self.assertEqual(list(filter(is_payment, api.TransferKind.values())), payments)
        self.assertFalse(is_payment(api.TRANSFER_KIND_IMMEDIATE, api.OUTCOME_INSUFFICIENT_FUNDS))
        self.assertIsNone(mendlog.payment_in(api.Entry(outcome=api.OUTCOME_ACCEPTED, account=Account(id=1))))
        self.assertRaises(mendlog.Error, is_payment, 99)

    def test_the_manuals_sample_accepts_a_payments_receipt_and_no_other(self) -> None:
        page = (Path(__file__).parents[3] / "docs/receipts.md").read_text()
        sample = page.split("```python")[1].split("```")[0]

        def run_sample(payment: api.Transfer, logged: api.Transfer) -> None:
            names = {"mendlog": mendlog, "Path": mock.MagicMock(), "client": mock.Mock(), "payment": payment}
            with mock.patch("mendlog.ReceiptKeys") as keys:
                keys.return_value.verify_receipt.return_value.entry = api.Entry(
                    outcome=api.OUTCOME_ACCEPTED, transfer=logged
                )
                exec(sample, names)

        payment = mendlog.transfer(1, 2, 500)
        run_sample(payment, payment)
        swept = mendlog.up_to(payment)
        swept.amount = 300
        run_sample(mendlog.up_to(payment), swept)
        swept.up_to = 0  # as in a leaf from level 7
        run_sample(mendlog.up_to(payment), swept)
        for other in mendlog.transfer(1, 2, 500), mendlog.transfer(1, 2, 499, id=payment.id):
            self.assertRaises(ValueError, run_sample, payment, other)
