"""Reads the files of `mendlog export` with DuckDB, on its default settings."""

import base64
import json
import os
import subprocess
import threading
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import duckdb
import mendlog
from cluster import Cluster
from mendlog import Client

CURRENCIES = ["GBP", "EUR"]
# Many pages of a list, and more than the rows from which DuckDB guesses a CSV file's types and quoting.
ACCOUNTS = 30_000
REFERENCES = ["=1+1", "007", 'a,"b"', "2027-01-02", "Zoë;@x", "line\nbreak", "true"]
ESCAPED = ["'=1+1", "'007", "'a,\"b\"", "'2027-01-02", "'Zoë\\u{3b}@x", "'line\\nbreak", "'true"]
ATTACHMENT = b"\xfb\x00<Document/>"


def rows(query: str) -> list[Any]:
    return duckdb.connect().sql(query).fetchall()


def open_accounts(client: Client, ids: range) -> None:
    for start in range(ids.start, ids.stop, 10_000):
        accounts = [
            mendlog.Account(id=it, bank=1 + it % 3, currency=CURRENCIES[it % 2], overdraft_limit=10**12)
            for it in range(start, min(start + 10_000, ids.stop))
        ]
        assert all(it.accepted for it in client.create_accounts(accounts))


def pay_across(client: Client, step: int) -> None:
    """Pays between accounts that are on different pages of the list."""
    debits = range(1 + step % 50, ACCOUNTS // 2, 75)
    transfers = [mendlog.transfer(it, it + ACCOUNTS // 2 - 2, it + step) for it in debits]
    assert all(it.accepted for it in client.submit(transfers))


def balances(client: Client) -> list[tuple[int, int]]:
    found: list[tuple[int, int]] = []
    while page := client.list_accounts(after=found[-1][0] if found else 0, limit=1000):
        found += [(it.account.id, it.balance) for it in page]
    return found


def close_cycle(client: Client, cycle: int) -> int:
    [receipt] = client.apply_controls([mendlog.close_cycle(cycle)])
    assert receipt.accepted
    return receipt.position


@contextmanager
def load(client: Client) -> Iterator[None]:
    stop = threading.Event()

    def run() -> None:
        step = 0
        while not stop.wait(0.01):
            pay_across(client, step := step + 1)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


class ExportTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(tls=True, replicas=3))
        certs = [os.environ["MENDLOG"], "certs", "--dir", str(self.cluster.home / "certs"), "--cluster", "test"]
        subprocess.check_output([*certs, "--issue", "auditor,operator-alice"])
        alice = self.cluster.tls("operator-alice")
        self.client = self.enterContext(Client(self.cluster.addresses, tls=alice, deadline=60))
        self.books = self.cluster.home / "books"
        open_accounts(self.client, range(1, ACCOUNTS + 1))

    def export(self, cycle: int, kind: str) -> str:
        """Returns the pattern of the files' names."""
        to = self.books / kind
        flags = ["--to", str(to), "--cycle", str(cycle), "--format", kind, "--deadline", "60s"]
        ran = self.cluster.command("auditor", "export", *flags)
        self.assertEqual(ran.returncode, 0, ran.stderr)
        return f"'{to}/cycle-{cycle}/%s.{kind}'"

    def test_the_balances_are_those_at_the_close_although_payments_go_on(self) -> None:
        closing: list[list[tuple[int, int]]] = [[]]
        # The second cycle is long, so the third's balances are found by undoing what follows it.
        for cycle, steps in enumerate([3, 500, 3], start=1):
            open_accounts(self.client, range(ACCOUNTS + cycle, ACCOUNTS + cycle + 1))
            for step in range(steps):
                pay_across(self.client, step)
            close_cycle(self.client, cycle)
            closing.append(balances(self.client))
        open_accounts(self.client, range(ACCOUNTS + 10, ACCOUNTS + 11))
        self.client.pay(mendlog.transfer(2, ACCOUNTS + 10, 5))

        with load(self.client):
            exports = [(cycle, self.export(cycle, kind)) for cycle in (3, 2, 1) for kind in ("parquet", "csv")]

        for cycle, files in exports:
            ended, entries, totals = (files % it for it in ("balances", "entries", "totals"))
            sums = rows(f"select currency, sum(balance), sum(opening_balance) from {ended} group by all order by 1")
            self.assertEqual(sums, [("EUR", 0, 0), ("GBP", 0, 0)])
            self.assertTrue(rows(f"select account, balance from {ended}") == closing[cycle], files)
            opening = rows(f"select account, opening_balance from {ended} where opening_balance != 0")
            self.assertTrue(opening == [it for it in closing[cycle - 1] if it[1]], files)
            sent = f"select debit_bank, currency, sum(moved), count(*) from {entries} where netted group by all"
            listed = f"select bank, currency, sent, sent_count from {totals} where sent > 0"
            self.assertEqual(sorted(rows(sent)), sorted(rows(listed)))
            self.assertEqual(rows(f"select sum(net) from {totals} group by currency"), [(0,), (0,)])

    def test_every_kind_of_entry_is_a_row_and_text_stays_text(self) -> None:
        client = self.client
        first = close_cycle(client, 1)
        for step in range(150):
            pay_across(client, step)
        paid = [client.pay(mendlog.transfer(2, 4, 10, reference=it)) for it in REFERENCES]
        client.pay(hold := mendlog.hold(2, 4, 100, timeout_seconds=600))
        client.pay(mendlog.post(hold, 60))
        client.pay(mendlog.pay_back(client.returnable(paid[0]), 3, reason="AC04"))
        client.pay(mendlog.note(2, 4, ATTACHMENT))
        receipt = client.signed_receipt(position=client.pay(mendlog.funding(2, 4, 900)))
        keys = mendlog.ReceiptKeys(self.cluster.receipt_keys())
        self.assertTrue(keys.verify_receipt(receipt).entry.transfer.funding)
        client.pay(mendlog.firm_hold(2, 4, 11, timeout_seconds=600))
        client.pay(mendlog.transfer(2, 8, 7))
        client.submit([mendlog.transfer(2, 3, 1)])
        last = close_cycle(client, 2)

        for kind, references, reason, attachment in [
            ("parquet", REFERENCES, "AC04", ATTACHMENT),
            ("csv", ESCAPED, "'AC04", "'" + base64.b64encode(ATTACHMENT).decode()),
        ]:
            entries = self.export(2, kind) % "entries"
            self.assertEqual(rows(f"select count(distinct position) from {entries}"), [(last - first,)])
            found = rows(f"select reference from {entries} where reference is not null")
            self.assertEqual([it for (it,) in found], references)
            columns = "kind, outcome, debit_bank, credit_bank, currency, amount, moved, netted, reason, attachment"
            found = rows(f"select {columns} from {entries} where position > {paid[-1]} and debit_account > 0")
            expected = [
                ("hold", "accepted", 3, 2, "GBP", 100, 0, False, None, None),
                ("post", "accepted", 3, 2, "GBP", 60, 60, True, None, None),
                ("return", "accepted", 2, 3, "GBP", 3, 3, True, reason, None),
                ("note", "accepted", 3, 2, "GBP", 0, 0, False, None, attachment),
                ("fund", "accepted", 3, 2, "GBP", 900, 900, False, None, None),
                ("hold", "accepted", 3, 2, "GBP", 11, 0, False, None, None),
                ("pay", "accepted", 3, 3, "GBP", 7, 7, False, None, None),
                ("pay", "currency_mismatch", 0, 0, None, 1, 0, False, None, None),
            ]
            self.assertEqual(found, expected)
            self.assertEqual(rows(f"select amount from {entries} where firm"), [(11,)])
            self.assertEqual(rows(f"select ltrim(operator_name, '''') from {entries} where kind = 'fund'"), [("alice",)])
            self.assertEqual(rows(f"select hold_id::varchar from {entries} where kind = 'post'"), [(hold.id,)])

    def test_a_follower_that_is_killed_again_and_again_writes_each_entry_once(self) -> None:
        own = self.cluster.tls("auditor")
        command = [os.environ["MENDLOG"], "export", "--follow", "--json", "--every", "20ms", "--to", str(self.books)]
        command += ["--addresses", ",".join(self.cluster.addresses), "--deadline", "60s"]
        command += ["--tls-ca", str(own.ca), "--tls-cert", str(own.cert), "--tls-key", str(own.key)]
        ends = []
        with load(self.client):
            for cycle in range(1, 9):
                ends.append((cycle, close_cycle(self.client, cycle)))
                with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
                    assert follower.stdout
                    has_passed = any(json.loads(it)["last_position"] > ends[-1][1] for it in follower.stdout)
                    follower.kill()
                self.assertTrue(has_passed)

        files = f"'{self.books}/log/*.parquet'"
        [(count, distinct, last)] = rows(f"select count(*), count(distinct position), max(position) from {files}")
        self.assertEqual((count, distinct), (last, last))
        self.assertEqual(rows(f"select cycle, max(position) from {files} group by 1 order by 1")[:-1], ends)
