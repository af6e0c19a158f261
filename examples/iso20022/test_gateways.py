"""Runs both gateways against six replicas. `make gateways` builds them first."""

import json
import os
import shutil
import signal
import tempfile
import unittest
import uuid
from collections import Counter
from contextlib import ExitStack, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest import mock
from xml.etree import ElementTree

from local_scheme import CUSTOMER, PATIENCE_SECONDS, STRANGER, Bank, Ledger, Message, message, running

# No payment times out because the machine is slow. One that must time out is dated in the past.
TIMEOUT = 1000


class SchemeCase(unittest.TestCase):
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

    def balance(self, account: int) -> int:
        return int(json.loads(self.command("operator", f"account show {account} --json"))["balance"])

    def last_position(self) -> int:
        return int(json.loads(self.command("operator", "log --json").splitlines()[-1])["position"])

    def settle(self, cents: int = 1) -> str:
        """Feeds are in order, so both gateways have handled all earlier entries when this returns."""
        uetr = self.payer.pay(cents)
        self.assertEqual(self.result(uetr), "ACSC")
        self.payee.receive("pacs.008", uetr)
        return uetr

    def go_back_to(self, position: int) -> None:
        """Restores the ledger to a position, and lets both gateways go on from there."""
        self.payer.stop()
        self.payee.stop()
        self.command.restore(position)
        for bank in (self.payer, self.payee):
            (bank.home / "cursor").write_text(f"{position} 0")
            bank.start()
        self.settle()

    def hold_directly(self, uetr: str, cents: int, attachment: bytes) -> None:
        (self.home / "attachment").write_bytes(attachment)
        flags = f"--id={uetr} --created-at={datetime.now(UTC).isoformat()} --attachment=attachment --timeout={TIMEOUT}s"
        self.command("bank-1", f"hold --firm --from=1 --to=2 --amount={cents} {flags}")

    def assert_stops(self, bank: Bank, why: str) -> None:
        with suppress(RuntimeError):
            bank.start()
        assert bank.process
        self.assertEqual(bank.process.wait(PATIENCE_SECONDS), 1)
        self.assertIn(why, (bank.home / "log").read_text())

    def planned(self, field: str) -> int:
        return int(json.loads(self.command.run(f"restore {self.command.archive} --json"))[field])

    def undo_restore(self) -> int:
        mistaken = self.planned("parent_incarnation")
        gone = ",".join(f"{replica}@{mistaken}" for replica in range(6))
        self.command.restore_with(f"--from-incarnation=0 --bring-back --gone={gone}")
        return mistaken


class Gateways(SchemeCase):
    def test_each_kind_of_message_gets_its_answer(self) -> None:
        payer, payee = self.payer, self.payee
        paid = str(uuid.uuid4())
        original = message("pacs.008", paid, 12_500)
        payer.put(original)
        self.assertEqual(self.result(paid), "ACSC")
        payee.receive("pacs.008", paid)
        self.assertEqual(payee.files("pacs.008", paid)[0].read_bytes(), original)
        post = json.loads(self.command("bank-2", f"lookup {paid} --json"))["hold"]["closed_by"]
        self.assertEqual(uuid.UUID(post["transfer"]["id"]).version, 7)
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

    def test_an_id_that_the_ledger_has_forgotten_is_not_paid_again(self) -> None:
        payer, payee = self.payer, self.payee
        paid = self.settle(500)
        kept = self.last_position()
        rejected = payer.pay(100, STRANGER)
        self.assertEqual(self.result(rejected), "RJCT AC01")
        returned = message("pacs.004", paid, 25)
        payee.put(returned)
        payee.receive("pacs.002", "")
        reused = self.settle(7)

        # A restore makes the ledger forget the paid IDs at once, as the end of its window does in a day.
        payer.stop()
        payee.stop()
        self.command.restore(kept)
        for bank in (payer, payee):
            (bank.home / "cursor").write_text(f"{kept} 0\n")
            shutil.rmtree(bank.home / "out")
            bank.start()
        self.assertIn("already used", self.why_bad(payer, message("pacs.008", rejected, 100)))
        self.assertIn("already used", self.why_bad(payee, returned.replace(b"<MsgId>", b"<MsgId>2")))
        self.assertEqual(self.balance(2), 500)

        self.settle()

        # The bank goes round its gateway. The second result must not take the name of the first.
        self.hold_directly(reused, 7, message("pacs.008", reused, 7))
        self.assertEqual(self.result(reused), "ACSC")
        self.assertEqual([it.name for it in payer.files("pacs.002", reused)], [f"{reused}.2.pacs.002.xml"])

    def test_a_message_that_misdescribes_its_entry_is_not_delivered(self) -> None:
        payer, payee = self.payer, self.payee
        for old, new in (
            (b"<IntrBkSttlmAmt", b'<IntrBkSttlmAmt Ccy="EUR">999.99</IntrBkSttlmAmt><IntrBkSttlmAmt'),
            (b"<SttlmInf>", b'<TtlIntrBkSttlmAmt Ccy="EUR">999.99</TtlIntrBkSttlmAmt><SttlmInf>'),
            (b">0.01<", b">999<x/>0.01<"),
            (b"PAYRDEF0", b"PAYENL20"),
            (b"PAYENL20", b"PAYRDEF0"),
        ):
            uetr = str(uuid.uuid4())
            self.hold_directly(uetr, 1, message("pacs.008", uetr, 1).replace(old, new))
        paid = self.settle(500)
        self.assertEqual(self.command("operator", "log --json").count('"FF01"'), 5)

        payee.stop()
        uetr = str(uuid.uuid4())
        self.hold_directly(uetr, 1, message("pacs.008", uetr, 99_999))
        self.command("operator", f"post {uetr} --sender=1")
        payee.start()
        (self.home / "lie.xml").write_bytes(message("pacs.004", paid, 2))
        self.command("bank-2", f"return {paid} --amount=2 --reason=AC04 --attachment=lie.xml")
        self.settle()
        self.assertEqual(payee.files("pacs.008", uetr) + payer.files("pacs.002", uetr) + payee.files("pacs.002"), [])
        for bank in (payer, payee):
            self.assertIn("POST of EUR 0.01", next(bank.home.glob(f"bad/{uetr}*.why")).read_text())
        self.assertEqual(payer.receive("pacs.004", paid), Message(paid, "AC04", 2))

    def test_a_return_is_reported_in_its_own_currency_under_its_payments_uetr(self) -> None:
        payer, payee = self.payer, self.payee
        self.command("bank-2", "bank firm-only --off")
        for bank in (1, 2):
            self.command("operator", f"account create 1{bank} --bank={bank} --currency=JPY --overdraft-limit=9000")
        yen = json.loads(self.command("bank-1", "pay --from=11 --to=12 --amount=900 --json"))["id"]
        self.command("bank-2", f"return {yen} --amount=100 --reason=FOCR")
        paid = self.settle(500)
        self.assertEqual(payer.files("pacs.004"), [])
        self.assertIn("this gateway's account", self.why_bad(payee, message("pacs.004", yen, 100)))
        self.assertEqual(self.balance(12), 800)

        post = json.loads(self.command("bank-2", f"lookup {paid} --json"))["hold"]["closed_by"]["position"]
        self.command("bank-2", f"return --position={post} --amount=25 --reason=FOCR")
        self.assertEqual(payer.receive("pacs.004", paid), Message(paid, "FOCR", 25))

    def test_the_payee_is_told_when_the_operator_takes_money_back(self) -> None:
        paid = self.settle(500)
        self.command("operator", f"return {paid} --sender=1 --amount=25 --reason=FRAD")
        self.settle()
        whys = [it.read_text() for it in self.payee.home.glob("bad/*.why")]
        self.assertEqual(len(whys), 1)
        self.assertRegex(whys[0], "RETURN of EUR 0.25 from account 2 to 1.*the operator made it")

    def test_a_refused_post_is_no_rejection(self) -> None:
        self.payee.stop()
        uetr = self.payer.pay(100)
        self.payer.wait_for("the hold", lambda: not list(self.payer.home.glob("in/*")))
        self.command("operator", "account freeze 2 --credits")
        self.payee.start()
        self.payee.wait_for("a refusal", lambda: "account_frozen" in self.command("operator", "log --json"))
        self.command("operator", "account unfreeze 2")
        self.settle()
        self.assertEqual(self.payer.files("pacs.002", uetr), [])
        self.command("operator", f"post {uetr} --sender=1")
        self.assertEqual(self.result(uetr), "ACSC")
        self.payee.receive("pacs.008", uetr)

    def test_a_gateway_does_not_start_in_a_currency_that_it_would_misreport(self) -> None:
        settings = self.payer.home / "gateway.properties"
        before = settings.read_text()
        for currency, why in (("XDR", "XDR no minor unit"), ("JPY", "no JPY account 1")):
            self.payer.stop()
            settings.write_text(before.replace("=EUR", f"={currency}"))
            self.assert_stops(self.payer, why)

    def test_a_restore_of_half_a_page_stops_the_gateway(self) -> None:
        payer, payee = self.payer, self.payee
        payee.stop()
        uetrs = [payer.pay(100), payer.pay(100)]
        payer.wait_for("both holds", lambda: len(list(payer.home.glob("payments/*.xml"))) == 2)
        payer.stop()
        kept = self.last_position()
        for uetr in uetrs:
            self.command("bank-2", f"post {uetr}")
        # A directory in the place of a file ends the gateway between the two posts.
        obstacle = payer.home / f"payments/{self.last_position()}.uetr"
        obstacle.mkdir()
        self.assert_stops(payer, obstacle.name)
        obstacle.rmdir()
        self.assertEqual([Message.read(it) for it in payer.files("pacs.002")], [Message(uetrs[0], "ACSC", 0)])
        self.command.restore(kept)
        self.assert_stops(payer, "StaleCursor")

    def test_the_step_after_a_restore_skips_no_entry(self) -> None:
        payer, payee = self.payer, self.payee
        payee.stop()
        uetrs = [payer.pay(100), payer.pay(100)]
        payer.wait_for("both holds", lambda: not list(payer.home.glob("in/*")))
        payer.stop()
        for uetr in uetrs:
            self.command("bank-2", f"post {uetr}")
        kept = self.last_position()
        self.command("bank-1", "note --from=1 --to=2")
        # A directory in the place of a file ends each gateway at the first post.
        for bank, name in ((payer, "pacs.002"), (payee, f"{kept - 1}.pacs.008")):
            obstacle = bank.home / f"told/{uetrs[0]}.{name}.xml"
            obstacle.mkdir()
            self.assert_stops(bank, "Is a directory")
            obstacle.rmdir()
        self.command.restore(kept)
        for bank in (payer, payee):
            self.assert_stops(bank, f"after position {kept},")
            (bank.home / "cursor").write_text(f"{kept} 0\n")
            bank.start()
        self.settle()
        for uetr in uetrs:
            self.assertEqual([Message.read(it).result for it in payer.files("pacs.002", uetr)], ["ACSC"])
            self.assertEqual([Message.read(it).cents for it in payee.files("pacs.008", uetr)], [100])

    def test_an_entry_at_a_position_that_was_given_up_gets_a_new_name(self) -> None:
        payer, payee = self.payer, self.payee
        paid = self.settle(500)
        kept = self.last_position()
        returned, refused = message("pacs.004", paid, 25), message("pacs.008", str(uuid.uuid4()), 10**12)

        def send_both() -> None:
            while self.last_position() < kept + 16:
                self.command("bank-1", "note --from=1 --to=2")
            for bank, contents in ((payee, returned), (payer, refused)):
                bank.put(contents)
                bank.wait_for("empty inboxes", lambda: not list(self.home.glob("paye?/in/*")))
            self.assertEqual(self.last_position(), kept + 18)
            self.settle()

        send_both()
        payer.stop()
        payee.stop()
        self.command.restore(kept)
        # The payer handles the entries that stand again, and they must keep their names.
        for bank, position in ((payer, 0), (payee, kept)):
            (bank.home / "cursor").write_text(f"{position} 0")
            bank.start()
            bank.wait_for("its cancellations and its mark", (bank.home / "reconciled").exists)
        send_both()
        self.assertEqual([len(payer.files(it, paid)) for it in ("pacs.002", "pacs.004")], [1, 2])
        self.assertEqual([len(payee.files(it)) for it in ("pacs.002", "pacs.008")], [2, 3])
        ids = {ElementTree.parse(it).findtext(".//{*}MsgId") or "" for it in payer.files("pacs.002")}
        self.assertEqual(len(ids), 5)
        self.assertLessEqual(max(map(len, ids)), 35)

    def settle_and_give_up(self) -> tuple[list[str], int]:
        """Settles two payments, and restores the ledger to the position between them."""
        standing = self.settle()
        kept = self.last_position()
        undone = self.settle(500)
        self.payer.stop()
        self.payee.stop()
        last = self.last_position()
        self.payee.wait_for("the archive", lambda: self.planned("kept_position") >= last)
        self.command.restore(kept)
        return [standing, undone], kept

    def assert_only_the_second_comes_again(self, uetrs: list[str]) -> None:
        self.payee.start()
        self.payer.start()
        self.settle()
        self.assertEqual([len(self.payee.files("pacs.008", it)) for it in uetrs], [1, 2])

    def test_an_entry_that_the_bank_has_undone_comes_back_under_a_new_name(self) -> None:
        uetrs, _ = self.settle_and_give_up()
        self.assert_stops(self.payee, "StaleCursor")
        (self.payee.home / "cursor").write_text("0 0")
        self.undo_restore()
        self.assert_only_the_second_comes_again(uetrs)

    def test_a_standing_entry_that_the_bank_is_told_to_undo_comes_back_under_a_new_name(self) -> None:
        uetrs, kept = self.settle_and_give_up()
        mistaken = self.undo_restore()
        # For this incarnation the ledger vouches for less than it has, as after a restore with too few witnesses.
        cursor = self.payee.home / "cursor"
        cursor.write_text(f"{cursor.read_text().split()[0]} {mistaken}")
        self.assert_stops(self.payee, f"after position {kept},")
        cursor.write_text(f"0 {mistaken}")
        self.assert_only_the_second_comes_again(uetrs)

    def test_a_hold_whose_answer_was_given_up_gets_the_same_answer(self) -> None:
        payer, payee = self.payer, self.payee
        payee.stop()
        uetrs = [payer.pay(100), payer.pay(20, STRANGER)]
        payer.wait_for("both holds", lambda: not list(payer.home.glob("in/*")))
        kept = self.last_position()
        payee.start()
        self.assertEqual([self.result(it) for it in uetrs], ["ACSC", "RJCT AC01"])
        (payee.home / "customers.txt").write_text(f"{CUSTOMER}\n{STRANGER}\n")
        self.go_back_to(kept)
        # The post waits for the payer's mark, so a later payment can overtake it.
        payer.wait_for("the second result", lambda: len(payer.files("pacs.002", uetrs[0])) > 1)
        results = [[Message.read(it).result for it in payer.files("pacs.002", uetr)] for uetr in uetrs]
        self.assertEqual(results, [["ACSC"] * 2, ["RJCT AC01"] * 2])
        self.assertEqual(self.balance(2), 101)

    def test_a_payment_that_could_not_be_checked_stays_rejected_after_a_restore(self) -> None:
        payer, payee = self.payer, self.payee
        payee.stop()
        settings = payee.home / "gateway.properties"
        whole = settings.read_text()
        settings.write_text(whole.replace("PAYRDEF0", "OTHRDEF0"))
        uetr = payer.pay(100)
        payer.wait_for("the hold", lambda: not list(payer.home.glob("in/*")))
        kept = self.last_position()
        payee.start()
        self.assertEqual(self.result(uetr), "RJCT FF01")
        settings.write_text(whole)
        self.go_back_to(kept)
        self.assertEqual([Message.read(it).result for it in payer.files("pacs.002", uetr)], ["RJCT FF01"] * 2)
        self.assertEqual(self.balance(2), 1)

    def test_a_name_in_out_is_not_given_again_although_told_lacks_it(self) -> None:
        payer, payee = self.payer, self.payee
        settled = payer.files("pacs.002", self.settle())[0].read_bytes()
        payee.stop()
        uetrs = [payer.pay(100), payer.pay(20, STRANGER)]
        payer.wait_for("both holds", lambda: not list(payer.home.glob("in/*")))
        for uetr in uetrs:
            (payer.home / f"out/{uetr}.pacs.002.xml").write_bytes(settled)
        payee.start()
        self.settle()
        results = [sorted(Message.read(it).result for it in payer.files("pacs.002", uetr)) for uetr in uetrs]
        self.assertEqual(results, [["ACSC"], ["ACSC", "RJCT AC01"]])

    def test_only_a_whole_line_names_a_customer(self) -> None:
        customers = self.payee.home / "customers.txt"
        self.payee.stop()
        customers.write_text(f"{CUSTOMER}\nclosed: {STRANGER}\n")
        self.assert_stops(self.payee, f"but has: closed: {STRANGER}")
        customers.write_text(f"{CUSTOMER[:4]} {CUSTOMER[4:]} # Ann\r\n\r\n# {STRANGER}\r\n", encoding="utf-8-sig")
        self.payee.start()
        self.settle()
        self.assertEqual(self.result(self.payer.pay(9, STRANGER)), "RJCT AC01")

    def test_a_gateway_with_a_stale_cursor_does_not_sign_on(self) -> None:
        self.payee.stop(kill=False)
        kept = self.last_position()
        self.payee.start()
        self.settle()
        self.payee.stop()
        self.payer.stop()
        self.command.restore(kept)
        self.assert_stops(self.payee, "StaleCursor")
        self.assertIn("signed off", self.command("bank-2", "bank show"))
        (self.payer.home / "cursor").write_text(f"{kept}\n")
        self.assert_stops(self.payer, "a position and an incarnation")
        (self.payer.home / "cursor").write_text(f"{kept} 0\r\n", encoding="utf-8-sig")
        self.payer.start()
        self.assertEqual(self.result(self.payer.pay(1)), "RJCT AB08")

    def test_a_gateway_does_not_sign_off_for_another(self) -> None:
        twin = Bank("Payee", self.payee.home)
        self.addCleanup(twin.stop)
        self.command("operator", "account create 12 --bank=2 --currency=JPY")
        yen = Bank("Payee", self.home / "yen")
        self.addCleanup(yen.stop)
        settings = (self.payee.home / "gateway.properties").read_text()
        (yen.home / "gateway.properties").write_text(settings + "currency=JPY\nPAYENL20.account=12\n")
        shutil.copy(self.payee.home / "customers.txt", yen.home)
        yen.start()
        yen.stop(kill=False)
        self.settle()
        self.assert_stops(twin, "another gateway is running")

        # This gateway started before the second account was opened.
        self.payee.stop(kill=False)
        self.assertNotIn("signed off", self.command("bank-2", "bank show"))
        self.payee.start()
        self.command("operator", "account close 12")
        self.settle()
        self.payee.stop(kill=False)
        self.assertEqual(self.result(self.payer.pay(1)), "RJCT AB08")

    def test_no_message_vanishes_in_a_restore(self) -> None:
        payer = self.payer
        self.settle()
        self.command.restore(self.last_position())
        self.settle()
        self.payee.stop()
        payer.stop()
        kept = self.last_position()
        (payer.home / "cursor").write_text(f"{kept} {(payer.home / 'cursor').read_text().split()[-1]}")

        # A pipe in the place of a file holds the feed up, while the senders go on.
        stuck = str(uuid.uuid4())
        pipe = payer.home / f"sent/{stuck}.xml"
        os.mkfifo(pipe)
        self.hold_directly(stuck, 1, message("pacs.008", stuck, 1))
        kept = self.last_position()
        payer.start()
        payer.wait_for("the first hold", lambda: list(payer.home.glob(f"payments/{stuck}*")))
        uetr = payer.pay(100)
        payer.wait_for("the second hold", lambda: uetr in self.command("bank-1", "holds --json"))
        payer.stop()
        pipe.unlink()
        self.command.restore(kept)
        payer.start()
        self.payee.start()
        self.assertEqual(self.result(uetr), "ACSC")
        self.assertEqual(self.result(stuck), "ACSC")
        self.assertEqual(self.balance(2), 103)

    def test_only_a_sign_off_that_may_be_its_own_is_undone(self) -> None:
        payee = self.payee
        self.settle()
        for replica in self.command.replicas:
            replica.send_signal(signal.SIGSTOP)
        payee.stop(kill=False)
        self.command.stop()
        self.command.start()
        payee.start()
        # This stands for the unanswered sign-off, arriving late.
        self.command("bank-2", "bank sign-off")
        payee.wait_for("its sign-on", lambda: not list(payee.home.glob("sign-offs/*")))
        self.settle()
        self.command("bank-2", "bank sign-off")
        self.assertEqual(self.result(self.payer.pay(1)), "RJCT AB08")

    def test_a_message_that_the_operator_sent_first_is_set_aside(self) -> None:
        uetr = str(uuid.uuid4())
        contents = message("pacs.008", uetr, 100).replace("Rechnung 88 für März".encode(), b"R88")
        (self.home / "attachment").write_bytes(contents)
        root = ElementTree.fromstring(contents)
        date, reference = (root.findtext(".//{*}" + name) for name in ("AccptncDtTm", "EndToEndId"))
        flags = f"--id={uetr} --created-at={date} --reference={reference} --attachment=attachment --timeout={TIMEOUT}s"
        self.command("operator", f"hold --firm --from=1 --to=2 --amount=100 {flags}")
        self.payee.receive("pacs.008", uetr)
        name = self.payer.put(contents)
        self.payer.wait_for("the message to go", lambda: not (self.payer.home / "in" / name).exists())
        self.assertIn("the operator has already sent it", (self.payer.home / f"bad/{name}.why").read_text())
        self.assertEqual(self.balance(2), 100)

        # A repeat of the bank's own message is not set aside.
        name = self.payer.put((self.payer.home / f"sent/{self.settle()}.xml").read_bytes())
        self.payer.wait_for("the repeat to go", lambda: not (self.payer.home / "in" / name).exists())
        self.assertFalse((self.payer.home / "bad" / name).exists())

    def test_an_answer_quotes_any_text_exactly(self) -> None:
        for text in ("\U00020bb7\u7530 88", "a\r\nb\tc", "<&>\"']]>", " x ", " ", "\x85\u2028", "&amp;&#65;"):
            uetr = str(uuid.uuid4())
            escaped = "".join(f"&#{ord(it)};" for it in text)
            self.payer.put(message("pacs.008", uetr, 1).replace("Rechnung 88 für März".encode(), escaped.encode()))
            self.assertEqual(self.result(uetr), "ACSC")
            answer = ElementTree.parse(self.payer.files("pacs.002", uetr)[0])
            self.assertEqual(answer.findtext(".//{*}OrgnlEndToEndId"), text)

    def test_a_malformed_message_is_not_paid_and_can_be_mended(self) -> None:
        uetr = str(uuid.uuid4())
        right = message("pacs.008", uetr, 12_500)
        for old, new, why in (
            (uetr.encode(), uetr[:-1].encode(), "UETR is malformed"),
            (b"125.00", b"1e2", "IntrBkSttlmAmt"),
            (b"PAYENL20", b"PAYRDEF0", "must differ"),
            (b"<NbOfTxs>1", b"<NbOfTxs>2", "NbOfTxs"),
            (b"<SttlmInf>", b"<CtrlSum>1</CtrlSum><SttlmInf>", "CtrlSum"),
            (b"<AccptncDtTm>2", b"<AccptncDtTm>9", "out of range"),
            (b"PAYRDEF0", b"PAYENL20", "DbtrAgt"),
            (b'version="1.0"', b'version="1.1"', "XML 1.0"),
            (b"UTF-8", b"none", "malformed"),
        ):
            self.assertIn(why, self.why_bad(self.payer, right.replace(old, new)))
        self.payer.put(right.replace(b"PAYRDEF0", b"PAYRDEF0XXX").replace(b"125.00", b" 1<!-- -->2<![CDATA[5]]>.0 "))
        self.assertEqual(self.result(uetr), "ACSC")
        self.assertEqual(self.balance(2), 12_500)

    def test_no_input_ends_the_process(self) -> None:
        payer = self.payer
        payer.stop()
        with mock.patch.dict(os.environ, LC_ALL="C"):
            payer.start()
        names = ["März.xml", "März.xml", os.fsdecode(b"\xff %41?#.xml"), "x" * 251 + ".xml"]
        (payer.home / "in/folder.xml").mkdir()
        for name in names:
            (payer.home / "next").write_text("<Document/>")
            (payer.home / "next").rename(payer.home / "in" / name)
            payer.wait_for("an empty inbox", lambda: not list(payer.home.glob("in/*")))
        self.assertEqual([len(list(payer.home.glob(f"bad/*.{it}"))) for it in ("xml", "why")], [5, 5])
        self.assertIn("not a pacs.008", (payer.home / f"bad/{names[2]}.why").read_text())

        self.payee.stop(kill=False)
        payer.stop()
        for nth in range(40):
            refused = message("pacs.008", str(uuid.uuid4()), 1)
            for copy in range(4):
                (payer.home / f"in/{nth}-{copy}.xml").write_bytes(refused)
        payer.start()
        payer.wait_for("an empty inbox", lambda: not list(payer.home.glob("in/*")))
        self.assertEqual([Message.read(it).result for it in payer.files("pacs.002")], ["RJCT AB08"] * 40)

    def test_a_directory_without_sent_keeps_its_payments(self) -> None:
        payer = self.payer
        self.payee.stop()
        payer.stop()
        uetr = str(uuid.uuid4())
        original = message("pacs.008", uetr, 100)
        self.hold_directly(uetr, 100, original)
        (payer.home / f"payments/{uetr}.xml").write_bytes(original)
        (payer.home / "cursor").write_text(f"{self.last_position()} 0")
        (payer.home / "finished").unlink()
        payer.start()
        self.payee.start()
        self.assertEqual(self.result(uetr), "ACSC")
        self.assertIn("by another message", self.why_bad(payer, message("pacs.008", uetr, 100)))


class LoadedLedger(SchemeCase):
    def setUp(self) -> None:
        self.uetr = str(uuid.uuid4())

        def load(ledger: Ledger) -> None:
            accounts = "id,bank,currency,overdraft_limit\n1,1,EUR,10000\n2,2,EUR,10000\n"
            hold = f"{self.uetr},1,2,1250,hold,900000,{(datetime.now(UTC) - timedelta(days=2)).isoformat()}"
            (ledger.home / "accounts.csv").write_text(accounts)
            (ledger.home / "history.csv").write_text(f"id,from,to,amount,kind,timeout_seconds,created_at\n{hold}\n")
            ledger("operator", "load accounts.csv history.csv")
            ledger("operator", "open")

        with mock.patch.object(Ledger, "open_accounts", load):
            super().setUp()

    def test_a_message_does_not_get_the_result_of_another_hold_with_its_uetr(self) -> None:
        self.assertIn("already used", self.why_bad(self.payer, message("pacs.008", self.uetr, 1250)))
        self.command("bank-2", f"post {self.uetr} --sender=1")
        self.settle()
        self.assertEqual(self.payer.files("pacs.002", self.uetr), [])
