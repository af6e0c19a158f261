"""The gateways through restores that lose failures. No invoice may be paid twice."""

import json
import subprocess
import time
import uuid

from local_scheme import STRANGER, Message, message
from test_gateways import SchemeCase


class Restores(SchemeCase):
    def lose_after(self, position):
        """Stops both gateways, loses the later entries and their refusals, and moves the cursors back."""
        for bank in (self.payer, self.payee):
            bank.stop()
        self.command.restore_with(f"--to-position={position} --forget-refusals")
        self.rewind(position)

    def rewind(self, position):
        for bank in (self.payer, self.payee):
            cursor = bank.home / "cursor"
            reached, incarnation = cursor.read_text().split() if cursor.exists() else (0, 0)
            cursor.write_text(f"{min(position, int(reached))} {incarnation}")

    def hand_in(self, bank, contents):
        name = bank.put(contents)
        bank.wait_for("the message to go", lambda: not (bank.home / "in" / name).exists())
        return name

    def place(self, cents, **fields):
        """Has the payer place a hold. The payee must be down."""
        uetr = str(uuid.uuid4())
        self.hand_in(self.payer, message("pacs.008", uetr, cents, **fields))
        return uetr

    def wait_for_log(self, bank, text):
        bank.wait_for(text, lambda: text in (bank.home / "log").read_text())

    def results(self, uetr):
        return {Message.read(it).result for it in self.payer.files("pacs.002", uetr)}

    def reject(self, count=1, age_seconds=0):
        """Has messages of 100 refused, because the payee has signed off."""
        self.payee.stop(kill=False)
        uetrs = [str(uuid.uuid4()) for _ in range(count)]
        messages = {uetr: message("pacs.008", uetr, 100, age_seconds=age_seconds) for uetr in uetrs}
        for contents in messages.values():
            self.payer.put(contents)
        self.assertEqual({self.result(uetr) for uetr in messages}, {"RJCT AB08"})
        return messages

    def assert_retries_are_not_paid(self, messages):
        self.payer.wait_for("an empty inbox", lambda: not list(self.payer.home.glob("in/*")))
        self.settle()
        for uetr in messages:
            self.assertNotIn("ACSC", self.results(uetr))
        self.assertEqual(self.balance(2), 1)

    def test_a_queued_retry_of_a_lost_refusal_is_not_paid_whatever_its_date(self):
        kept = self.last_position()
        messages = self.reject() | self.reject(age_seconds=-1800)
        self.lose_after(kept)
        for contents in messages.values():
            self.payer.put(contents)
        self.payee.start()
        self.payer.start()
        self.assert_retries_are_not_paid(messages)

    def test_a_gateway_is_killed_and_the_ledger_restored_again_between_two_cancellations(self):
        payer = self.payer
        kept = self.last_position()
        messages = self.reject(80)
        self.lose_after(kept)
        for contents in messages.values():
            payer.put(contents)
        self.payee.start()

        def records():
            return {it: it.read_text() for it in payer.home.glob("failed/*.txt")}

        for is_restored_again in (False, True):
            before = records()
            payer.start()
            payer.wait_for("a cancellation", lambda before=before: records() != before)
            payer.stop()
            self.assertFalse((payer.home / "reconciled").exists())
            if is_restored_again:
                self.lose_after(self.last_position() - 2)
                self.payee.start()
        payer.start()
        self.assert_retries_are_not_paid(messages)

    def test_the_payer_does_not_mark_itself_while_a_rejected_hold_is_open_again(self):
        payer, payee = self.payer, self.payee
        payee.stop()
        rejected = self.place(100, iban=STRANGER)
        # This hold's post waits for the payer's mark, which waits for the other's void.
        accepted = self.place(20)
        kept = self.last_position()
        payee.start()
        self.assertEqual([self.result(it) for it in (rejected, accepted)], ["RJCT AC01", "ACSC"])
        self.lose_after(kept)
        for _ in range(2):
            payer.stop()
            payer.start()
            self.wait_for_log(payer, "its hold is open again")
            with self.assertRaises(subprocess.CalledProcessError):
                self.command("operator", f"post {rejected} --sender=1")
        payee.start()
        self.settle()
        payee.wait_for("the second post", lambda: len(payee.files("pacs.008", accepted)) == 2)
        self.assertEqual(self.results(rejected), {"RJCT AC01"})
        self.assertEqual(self.balance(2), 21)

    def test_a_post_that_waits_for_a_late_payer_stops_no_other_and_survives_a_kill(self):
        payer, payee = self.payer, self.payee
        payee.stop()
        old = self.place(100)
        self.lose_after(self.last_position())
        for _ in range(2):
            payee.stop()
            payee.start()
            self.wait_for_log(payee, "until bank 1 has")
            # A version 7 ID shows that this hold is new.
            new = str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | uuid.uuid4().int & (1 << 64) - 1))
            self.hold_directly(new, 5, message("pacs.008", new, 5))
            payee.receive("pacs.008", new)
        self.assertEqual(self.balance(2), 10)
        payer.start()
        self.assertEqual(self.result(old), "ACSC")
        self.assertEqual(self.balance(2), 110)

    def test_a_gateway_that_may_not_be_the_only_sender_waits_for_its_banks_mark(self):
        payer = self.payer
        settings = payer.home / "gateway.properties"
        settings.write_text(settings.read_text().replace("only-sender=true", ""))
        self.lose_after(self.last_position())
        uetr = payer.pay(100, age_seconds=500)
        self.payee.start()
        payer.start()
        self.wait_for_log(payer, "until bank 1 has")
        self.command("bank-1", (payer.home / "log").read_text().split("`mendlog ")[1].split("`")[0])
        self.assertEqual(self.result(uetr), "ACSC")

    def test_a_rejected_return_is_not_paid_when_its_lost_payment_comes_back(self):
        payer, payee = self.payer, self.payee
        kept = self.last_position()
        paid = self.settle(500)
        self.hand_in(payee, message("pacs.004", paid, 400))
        rejected = message("pacs.004", paid, 200)
        self.hand_in(payee, rejected)
        self.assertIn("RJCT AM09", [Message.read(it).result for it in payee.files("pacs.002")])
        self.lose_after(kept)
        payee.start()
        payer.start()
        payer.put((payer.home / f"sent/{paid}.xml").read_bytes())
        payee.wait_for("the payment", lambda: len(payee.files("pacs.008", paid)) == 2)
        self.hand_in(payee, rejected)
        self.assertEqual(self.balance(2), 500)

    def test_a_rejection_that_an_undo_makes_a_payment_stops_its_replacement(self):
        payer, payee = self.payer, self.payee
        kept = self.last_position()
        first = self.settle(100)
        payer.stop()
        last = self.last_position()
        payee.wait_for("the archive", lambda: self.planned("kept_position") >= last)
        self.lose_after(kept)
        payee.start()
        payee.stop(kill=False)
        payer.start()
        self.hand_in(payer, (payer.home / f"sent/{first}.xml").read_bytes())
        self.assertEqual(self.results(first), {"ACSC", "RJCT AB08"})
        payee.start()
        replacement = self.settle(100)
        payer.stop()
        payee.stop()

        self.undo_restore()
        self.rewind(kept)
        payer.put((payer.home / f"sent/{replacement}.xml").read_bytes())
        payee.start()
        for _ in range(2):
            self.assert_stops(payer, f"{first} was rejected, but after the restore it stands as paid")
        (payer.home / f"failed/{first}.txt").rename(payer.home / f"failed/{replacement}.txt")
        payer.start()
        payer.wait_for("an empty inbox", lambda: not list(payer.home.glob("in/*")))
        self.settle()
        account = json.loads(self.command("operator", "account show 1 --json"))
        self.assertEqual((account["balance"], account["held"]), (-101, 0))
        self.assertEqual(self.results(replacement), {"ACSC", "RJCT MS03"})

    def test_a_replacement_that_is_withdrawn_before_it_is_sent_never_is(self):
        payer = self.payer
        kept = self.last_position()
        (rejected,) = self.reject()
        self.lose_after(kept)
        replacement = str(uuid.uuid4())
        (payer.home / f"failed/{rejected}.txt").rename(payer.home / f"failed/{replacement}.txt")
        payer.start()
        self.assertIn("withdrawn", self.why_bad(payer, message("pacs.008", replacement, 100)))
