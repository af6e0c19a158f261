"""Feeds and opening, on a real cluster that has been restored."""

import signal
import unittest

from cluster import REPLICAS, Cluster

import mendlog
from mendlog import Client


class RestoreTest(unittest.TestCase):
    def test_a_cursor_from_beyond_the_fork_is_refused(self) -> None:
        with Cluster() as old:
            with Client(old.addresses, deadline=60) as client:
                for number in (1, 2, 3):
                    client.create_accounts([mendlog.Account(id=number, bank=7, currency="GBP")])
                fork, lost = [entry.position for entry in client.read_log()][-2:]
            old.signal(signal.SIGKILL, *range(REPLICAS))
            for process in old.processes:
                process.wait()

            flags: list[object] = ["--to-position", fork, "--salvage", *old.directories()]
            with Cluster(restore=flags) as new, Client(new.addresses, deadline=60) as client:
                with self.assertRaisesRegex(mendlog.StaleCursor, f"after position {fork}"):
                    list(client.read_log(after=lost))

                told: list[int] = []
                [restored, record] = client.read_log(after=fork, on_incarnation=told.append)
                self.assertEqual(told, [restored.control.restored.incarnation])
                self.assertRegex(record.control.gave_up.token, "^[0-9a-f]{32}$")

                [receipt] = client.apply_controls([mendlog.open_ledger(told[0])])
                self.assertTrue(receipt.accepted)
                [repeated, opened] = client.read_log(after=lost, incarnation=told[0])
                self.assertEqual(repeated, record)
                self.assertEqual(opened.position, receipt.position)
