"""Runs both gateways against six replicas. `make gateways` builds them first."""

import json
import tempfile
import unittest
import uuid
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from local_scheme import STRANGER, Bank, Message, message, running

# No payment times out because the machine is slow. One that must time out is dated in the past.
TIMEOUT = 1000


class Gateways(unittest.TestCase):
    def setUp(self) -> None:
        stack = ExitStack()
        self.addCleanup(stack.close)
        self.home = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.payer, self.payee, self.command = stack.enter_context(running(self.home, TIMEOUT))

    def result(self, uetr: str) -> str:
        return self.payer.receive("pacs.002", uetr).result

    def time_out(self) -> dict[str, str]:
        """Makes payments with ever more time left, until one arrives in time. The payee must be down."""
        results: dict[str, str] = {}
        while "RJCT AB05" not in results.values():
            uetr = self.payer.pay(7, age_seconds=TIMEOUT - 2 ** (len(results) + 1))
            results[uetr] = self.result(uetr)
            self.assertIn(results[uetr], ("RJCT AB05", "RJCT TM01"))
        return results

    def why_bad(self, bank: Bank, contents: bytes) -> str:
        name = bank.put(contents)
        bank.wait_for("a bad message", (bank.home / "bad" / name).exists)
        return (bank.home / f"bad/{name}.why").read_text()

    def test_each_kind_of_message_gets_its_answer(self) -> None:
        payer, payee = self.payer, self.payee
        paid = str(uuid.uuid4())
        original = message("pacs.008", paid, 12_500)
        payer.put(original)
        self.assertEqual(self.result(paid), "ACSC")
        payee.receive("pacs.008", paid)
        self.assertEqual(payee.files("pacs.008", paid)[0].read_bytes(), original)
        self.assertEqual(self.result(payer.pay(900, STRANGER)), "RJCT AC01")
        self.assertEqual(self.result(payer.pay(10**12)), "RJCT AM23")
        self.assertEqual(self.result(payer.pay(5, age_seconds=TIMEOUT + 5)), "RJCT TM01")

        for encoding, declared in (("utf-8-sig", "UTF-8"), ("utf-16", "UTF-16"), ("latin-1", "ISO-8859-1")):
            uetr = str(uuid.uuid4())
            payer.put(message("pacs.008", uetr, 5).decode().replace("UTF-8", declared).encode(encoding))
            self.assertEqual(self.result(uetr), "ACSC")
        for old, new, why in (
            (b"125.00", b"1.00", "already used"),
            (b"125.00", b"1.001", "decimals"),
            (b"125.00", b"-1", "at least 1"),
            (b"125.00", b"much", "IntrBkSttlmAmt"),
            (b"<AccptncDtTm>", b"<AccptncDtTm>soon", "AccptncDtTm"),
            (b"PAYENL20", b"NONENL20", "NONENL20"),
            (b"</Document>", b"", "malformed"),
            (b"<Document", b"<!DOCTYPE d [<!ENTITY e 'e'>]><Document", "DOCTYPE"),
            (b"Payer GmbH", b"x" * 4096, "4,096"),
        ):
            self.assertIn(why, self.why_bad(payer, original.replace(old, new)))

        payee.put(message("pacs.004", paid, 2_500))
        self.assertEqual(payer.receive("pacs.004", paid), Message(paid, "FOCR", 2_500))
        payee.put(message("pacs.004", paid, 10_001))
        payee.wait_for("both returns' results", lambda: len(payee.files("pacs.002")) == 2)
        self.assertEqual({Message.read(it).result for it in payee.files("pacs.002")}, {"ACSC", "RJCT AM09"})
        self.assertIn("no payment", self.why_bad(payee, message("pacs.004", str(uuid.uuid4()), 1)))

        # A hold of one cent, whose message claims more.
        uetr = str(uuid.uuid4())
        (self.home / "lie.xml").write_bytes(message("pacs.008", uetr, 99_999))
        date = original.split(b"AccptncDtTm>")[1][:19].decode()
        flags = f"--firm --id={uetr} --created-at={date}Z --attachment=lie.xml"
        self.command("bank-1", f"hold --from=1 --to=2 --amount=1 {flags}")
        self.assertEqual(self.result(uetr), "RJCT FF01")

        payee.stop(kill=False)
        self.assertEqual(self.result(payer.pay(300)), "RJCT AB08")

    def test_the_banks_agree_although_each_gateway_is_killed_at_work(self) -> None:
        payer, payee = self.payer, self.payee
        expected: dict[str, str] = {}
        amounts: dict[str, int] = {}
        returns: list[str] = []

        def kill_at_work(bank: Bank) -> None:
            credited = [Message.read(it).uetr for it in payee.files("pacs.008")]
            seen = len(list(bank.home.glob("payments/*.xml")))
            for uetr in credited[:10]:
                returns.append(uetr)
                twice = message("pacs.004", uetr, 3)
                payee.put(twice)
                payee.put(twice)
            for nth in range(50):
                uetr = payer.pay(100 + nth)
                expected[uetr], amounts[uetr] = "ACSC", 100 + nth
                if nth % 5 == 0:
                    expected[payer.pay(1, STRANGER)] = "RJCT AC01"
            bank.wait_for("the first hold", lambda: len(list(bank.home.glob("payments/*.xml"))) > seen)
            bank.stop(kill=True)

        for turn, bank in enumerate([payer, payee] * 3):
            kill_at_work(bank)
            if turn == 3:
                expected |= self.time_out()
            if turn >= 4:
                # The worst crash for a cursor: everything is handled a second time.
                (bank.home / "cursor").unlink(missing_ok=True)
            bank.start()
            payee.wait_for("a first payment", lambda: payee.files("pacs.008"))

        payer.wait_for("every result", lambda: len(payer.files("pacs.002")) == len(expected))
        payer.wait_for("empty inboxes", lambda: not list(self.home.glob("paye?/in/*.xml")))
        # Feeds are in order, so both banks have handled everything once they have seen a last payment.
        last = payer.pay(1)
        expected[last], amounts[last] = "ACSC", 1
        payer.receive("pacs.002", last)
        payee.receive("pacs.008", last)

        def told(bank: Bank, kind: str) -> Counter[Message]:
            return Counter(map(Message.read, bank.files(kind)))

        self.assertTrue(returns)
        self.assertEqual(told(payer, "pacs.002"), Counter(Message(*it, 0) for it in expected.items()))
        self.assertEqual(told(payee, "pacs.008"), Counter(Message(uetr, "", it) for uetr, it in amounts.items()))
        self.assertEqual(told(payee, "pacs.002"), Counter(Message(uetr, "ACSC", 0) for uetr in returns))
        self.assertEqual(told(payer, "pacs.004"), Counter(Message(uetr, "FOCR", 3) for uetr in returns))
        account = json.loads(self.command("operator", "account show 1 --json"))
        self.assertEqual((account["balance"], account["held"]), (3 * len(returns) - sum(amounts.values()), 0))
