"""The IDs that the client makes."""

import time
import unittest
from uuid import UUID

import mendlog


class TransferIds(unittest.TestCase):
    def test_a_new_transfer_has_a_version_7_id_with_the_present_time(self) -> None:
        before = time.time_ns() // 10**6
        ids = {UUID(mendlog.transfer(1, 2, 5).id) for _ in range(100)}
        self.assertEqual(len(ids), 100)
        for made in ids:
            self.assertEqual(made.version, 7)
            self.assertTrue(before <= made.int >> 80 <= time.time_ns() // 10**6)
