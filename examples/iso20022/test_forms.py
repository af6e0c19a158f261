"""The forms that the schemas allow for a message, and the envelopes that it may come in."""

import json
import re
import tempfile
import unittest
import uuid
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path

from local_scheme import Message, message, running

PAYER = "<FinInstnId><BICFI>PAYRDEF0</BICFI></FinInstnId>"
AGENT = f"<InstdAgt>{PAYER}</InstdAgt>"
REASON = "<RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf>"
HEADER = '<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><BizMsgIdr>{}</BizMsgIdr></AppHdr>'
ENVELOPES = [
    '<Envelope xmlns="urn:swift:xsd:envelope">{header}{document}</Envelope>',
    "<RequestPayload>{header}{document}</RequestPayload>",
    '<s:DataPDU xmlns:s="urn:swift:saa:xsd:saa.2.0"><s:Header/><s:Body>{header}{document}</s:Body></s:DataPDU>',
    "<BizMsgEnvlp><Hdr>{header}</Hdr><Doc>{document}</Doc></BizMsgEnvlp>",
]


def text(kind, uetr, cents):
    return message(kind, uetr, cents).decode().split("?>")[1]


def edited(original, *changes):
    for pattern, replacement in changes:
        original, count = re.subn(pattern, replacement, original, flags=re.DOTALL)
        assert count, pattern
    return original


def without(name):
    return f"<{name}>.*</{name}>", ""


def wrapped(document, envelope=ENVELOPES[0], header=""):
    return envelope.format(header=HEADER.format(header or uuid.uuid4().hex), document=document)


class Forms(unittest.TestCase):
    def setUp(self):
        stack = ExitStack()
        self.addCleanup(stack.close)
        home = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.payer, self.payee, self.command = stack.enter_context(running(home, 200_000))

    def hand_in(self, bank, contents):
        """Returns the result of a message, or why it was set aside."""
        before = set(bank.files("pacs.002"))
        why = bank.home / f"bad/{bank.put(contents.encode())}.why"
        bank.wait_for("a result", lambda: why.exists() or set(bank.files("pacs.002")) - before)
        return why.read_text() if why.exists() else Message.read((set(bank.files("pacs.002")) - before).pop()).result

    def pay(self, *changes):
        return self.hand_in(self.payer, edited(text("pacs.008", str(uuid.uuid4()), 1), *changes))

    def paid(self):
        uetr = str(uuid.uuid4())
        self.assertEqual(self.hand_in(self.payer, text("pacs.008", uetr, 100)), "ACSC")
        self.payee.receive("pacs.008", uetr)
        return uetr

    def balance(self):
        return int(json.loads(self.command("operator", "account show 2 --json"))["balance"])

    def restart(self, bank, change):
        bank.stop()
        settings = bank.home / "gateway.properties"
        settings.write_bytes(change(settings.read_text(encoding="utf-8-sig")).encode())
        bank.start()

    def test_a_time_means_the_same_in_each_of_its_spellings(self):
        def accepted(text):
            return self.pay(("(?<=<AccptncDtTm>)[^<]*", text))

        for days in (0, 3):
            time = (datetime.now(UTC) - timedelta(days=days)).strftime("%Y-%m-%dT%H:%M:%S")
            plain = accepted(f"{time}Z")
            self.assertEqual(plain == "ACSC", days == 0)
            for spelling in ("\n  {}Z\n", "{}.5Z ", "{}.123456789012Z", "{}.000000001Z", "{}.0-00:00"):
                self.assertEqual(accepted(spelling.format(time))[:30], plain[:30], spelling)
        self.assertEqual(accepted(f"{time[:10]}T24:00:00+14:00")[:30], plain[:30])
        for year in ("12027", "-2027", "1000002027"):
            self.assertIn("AccptncDtTm is out of range", accepted(f"{year}-01-01T00:00:00Z"))
        self.assertEqual(self.balance(), 6)

        paid = self.paid()
        for day in ("12027-01-01", " 1969-01-01 ", "1969-01-01Z"):
            returned = edited(text("pacs.004", paid, 1), ("(?<=<OrgnlIntrBkSttlmDt>)[^<]*", day))
            self.assertIn("out of range", self.hand_in(self.payee, returned))

    def test_a_bank_is_known_by_any_of_its_ids(self):
        self.restart(self.payee, lambda it: "\ufeff" + re.sub("(DEF0|NL20)", r"\1XXX", it).replace("\n", "\r\n"))
        for bank in (self.payer, self.payee):
            self.restart(bank, lambda it: it + "20041000.bank=1\n20041000.account=1\n")
        member = "<ClrSysMmbId><MmbId>20041000</MmbId></ClrSysMmbId>"
        for ids in (
            "<BICFI>PAYRDEF0</BICFI>",
            "<BICFI>PAYRDEF0XXX</BICFI>",
            "<BICFI>PAYRDEF0123</BICFI>",
            "<BICFI>PAYRDEF0</BICFI><LEI>EXAMPLE0000000000000</LEI>",
            member,
            "<Othr><Id>20041000</Id></Othr>",
        ):
            self.assertEqual(self.pay(("<BICFI>PAYRDEF0</BICFI>", ids)), "ACSC", ids)
        self.assertIn("different members", self.pay(("PAYENL20</BICFI>", "PAYENL20</BICFI>" + member)))
        self.assertIn("CdtrAgt is NONENL20, which", self.pay(("PAYENL20", "NONENL20")))
        self.assertIn("CdtrAgt has no BICFI", self.pay(("<BICFI>PAYENL20</BICFI>", "<Nm>A bank</Nm>")))
        with self.assertRaisesRegex(RuntimeError, "PAYRDEF0 two different"):
            self.restart(self.payer, lambda it: it + "PAYRDEF0XXX.bank=2\nPAYRDEF0XXX.account=2\n")

    def test_a_payment_is_read_in_every_form(self):
        now = datetime.now(UTC)
        time = "(?<=<AccptncDtTm>)[^<]*"
        extra = '<SplmtryData><Envlp><Document xmlns="urn:example"><A>1</A></Document></Envlp></SplmtryData>'
        located = 'xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="urn:example a.xsd"'
        forms = [
            [without("AccptncDtTm")],
            [(time, f"{now:%FT%T}Z")],
            [(time, f"{now:%FT%T}.1234567891Z")],
            [(time, f"{now.astimezone():%FT%T}")],
            [(time, f"{now:%FT%T}+05:30")],
            [(time, f"\n {now:%FT%T}Z ")],
            [(time, f"{now - timedelta(days=1):%F}T24:00:00Z")],
            [(r">0\.01<", ">+.01000<")],
            [("ABNA", "abna")],
            [("</CdtTrfTxInf>", extra + "</CdtTrfTxInf>")],
            [("<Document ", f"<Document {located} ")],
            [("<(/?)(?=[A-Z])", r"<\1p:"), ("xmlns=", "xmlns:p=")],
        ]
        for changes in forms:
            with self.subTest(changes):
                self.assertEqual(self.pay(*changes), "ACSC")
        self.assertEqual(self.balance(), len(forms))
        self.assertEqual(self.pay(without("UETR")).strip(), "UETR is missing")
        self.assertIn("its namespace is urn:iso:std:iso:20022:tech:xsd:pacs.008.001.02", self.pay(("001.08", "001.02")))

    def test_a_message_in_an_envelope_is_paid_once(self):
        for envelope in ENVELOPES:
            uetr = str(uuid.uuid4())
            document = text("pacs.008", uetr, 1)
            self.assertEqual(self.hand_in(self.payer, wrapped(document, envelope, "x" * 5000)), "ACSC")
            self.assertEqual(self.payee.receive("pacs.008", uetr).cents, 1)
            self.payer.put(wrapped(document, envelope).encode())
        self.payer.wait_for("an empty inbox", lambda: not list(self.payer.home.glob("in/*")))
        self.assertEqual((self.balance(), list(self.payer.home.glob("bad/*"))), (len(ENVELOPES), []))

        document = text("pacs.008", str(uuid.uuid4()), 1)
        self.assertIn("and has 2", self.hand_in(self.payer, wrapped(document * 2)))
        self.assertIn("65,536", self.hand_in(self.payer, wrapped(document, header="x" * 70_000)))
        deep = document.replace("</Document>", "<a>" * 8000 + "</a>" * 8000 + "</Document>")
        self.assertIn("depth", self.hand_in(self.payer, wrapped(deep)))
        namespace = '"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"'
        prefixed = edited(document, ("<(/?)(?=[A-Z])", r"<\1p:"), (f" xmlns={namespace}", ""))
        self.assertEqual(self.hand_in(self.payer, f"<Envelope xmlns:p={namespace}>{prefixed}</Envelope>"), "ACSC")
        self.assertEqual(self.hand_in(self.payee, wrapped(text("pacs.004", self.paid(), 1))), "ACSC")

    def test_another_banks_envelope_is_not_delivered(self):
        uetr = str(uuid.uuid4())
        envelope = '<Envelope><IntrBkSttlmAmt Ccy="EUR">999.99</IntrBkSttlmAmt>{document}</Envelope>'
        (self.command.home / "attachment").write_text(wrapped(text("pacs.008", uetr, 1), envelope))
        flags = f"--id={uetr} --created-at={datetime.now(UTC).isoformat()} --attachment=attachment --timeout=1000s"
        self.command("bank-1", f"hold --firm --from=1 --to=2 --amount=1 {flags}")
        self.assertEqual(self.payee.receive("pacs.008", uetr).cents, 1)

    def test_payments_and_returns_count_toward_no_limit_of_ids(self):
        self.assertEqual(self.hand_in(self.payee, text("pacs.004", self.paid(), 1)), "ACSC")
        for bank in (1, 2):
            self.assertEqual(json.loads(self.command(f"bank-{bank}", "limits show --json"))["undated_ids"], 0)

    def test_a_return_is_read_in_every_form(self):
        today = datetime.now(UTC).date()
        group = "<OrgnlGrpInf><OrgnlMsgId>{}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>{}</OrgnlGrpInf>"

        def reference(contents):
            return "</TxInf>", f"<OrgnlTxRef>{contents}</OrgnlTxRef></TxInf>"

        forms = [
            [without("InstdAgt"), ("</GrpHdr>", AGENT + "</GrpHdr>")],
            [without("InstdAgt"), reference(f"<DbtrAgt>{PAYER}</DbtrAgt>")],
            [("PAYRDEF0", "CLRGDEF0"), reference(f"<DbtrAgt>{PAYER}</DbtrAgt>")],
            [without("OrgnlIntrBkSttlmDt"), reference(f"<IntrBkSttlmDt>{today}</IntrBkSttlmDt>")],
            [("</OrgnlIntrBkSttlmDt>", "Z</OrgnlIntrBkSttlmDt>")],
            [("</OrgnlIntrBkSttlmDt>", "+01:00</OrgnlIntrBkSttlmDt>")],
            [without("InstdAgt"), without("OrgnlIntrBkSttlmDt"), without("RtrRsnInf"), without("RtrId")],
            [("<Cd>FOCR</Cd>", "<Prtry>Ours</Prtry>")],
            [(REASON, REASON + REASON.replace("FOCR", "AC04"))],
            [without("RtrRsnInf"), ("<TxInf>", group.format("MESSAGE", REASON) + "<TxInf>")],
        ]
        for changes in forms:
            with self.subTest(changes):
                uetr = self.paid()
                message_id = re.search("<MsgId>(.*)<", self.payee.files("pacs.008", uetr)[0].read_text())[1]
                returned = edited(text("pacs.004", uetr, 1), *changes).replace("MESSAGE", message_id)
                self.assertEqual(self.hand_in(self.payee, returned), "ACSC")
                self.payer.receive("pacs.004", uetr)
                self.assertEqual(self.payer.files("pacs.004", uetr)[0].read_text(), returned)
        self.assertEqual(self.balance(), 99 * len(forms))

        # With no RtrId, a second return cannot be told from a repeat of the first.
        uetr = self.paid()
        first, second = (edited(text("pacs.004", uetr, 1), without("RtrId")) for _ in range(2))
        self.assertEqual(self.hand_in(self.payee, first), "ACSC")
        self.assertIn("already used", self.hand_in(self.payee, second))
        other = edited(text("pacs.004", uetr, 1), ("</GrpHdr>", AGENT.replace("PAYRDEF0", "PAYENL20") + "</GrpHdr>"))
        self.assertIn("different members", self.hand_in(self.payee, other))
        unknown = text("pacs.004", str(uuid.uuid4()), 1)
        self.assertIn("needs InstdAgt", self.hand_in(self.payee, edited(unknown, without("InstdAgt"))))
        self.assertIn("had no payment", self.hand_in(self.payee, edited(unknown, without("OrgnlIntrBkSttlmDt"))))
