"""Six replicas with TLS, and two banks with a gateway each, as processes on this machine."""

import json
import os
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from ipaddress import IPv4Address
from pathlib import Path
from string import Template
from typing import NamedTuple
from xml.etree import ElementTree

HERE = Path(__file__).resolve().parent
MENDLOG = os.path.abspath(os.environ.get("MENDLOG", HERE.parents[1] / "target/debug/mendlog"))
CUSTOMER = "NL91ABNA0417164300"
STRANGER = "NL02ABNA0123456789"
PATIENCE_SECONDS = 180
# A loopback address of this process's own, so that several schemes can run at once.
HOST = str(IPv4Address("127.64.0.0") + os.getpid())


class Message(NamedTuple):
    """The main fields of a pacs.002, pacs.004 or pacs.008."""

    uetr: str
    result: str
    cents: int

    @staticmethod
    def read(path: Path) -> "Message":
        root = ElementTree.parse(path)

        def text(*names: str) -> str:
            return " ".join(found for name in names if (found := root.findtext(".//{*}" + name)))

        amount = Decimal(text("IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt") or 0)
        return Message(text("UETR", "OrgnlUETR"), text("TxSts", "Rsn/{*}Cd"), int(amount * 100))


def message(kind: str, uetr: str, cents: int, iban: str = CUSTOMER, age_seconds: float = 0) -> bytes:
    """Fills in one of the sample messages."""
    moment = datetime.now(UTC) - timedelta(seconds=age_seconds)
    template = Template((HERE / f"messages/{kind}.xml").read_text(encoding="utf-8"))
    fields = {"message_id": uuid.uuid4().hex, "time": moment.isoformat(timespec="milliseconds"), "date": moment.date()}
    return template.substitute(fields, uetr=uetr, amount=Decimal(cents).scaleb(-2), iban=iban).encode()


class Bank:
    """A gateway's process and directory, as its bank sees them."""

    def __init__(self, role: str, home: Path) -> None:
        self.role = role
        self.home = home
        self.process: subprocess.Popen[bytes] | None = None
        (home / "in").mkdir(parents=True, exist_ok=True)

    def start(self) -> None:
        classes = f"{HERE}/target/classes:{(HERE / 'target/classpath').read_text()}"
        command = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", classes]
        with (self.home / "log").open("w") as log:
            command += [f"io.mendlog.examples.{self.role}", str(self.home)]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        self.wait_for("its start", lambda: "ready" in (self.home / "log").read_text().splitlines())

    def stop(self, *, kill: bool = True) -> None:
        if self.process:
            (self.process.kill if kill else self.process.terminate)()
            self.process.wait()
            self.process = None

    def put(self, contents: bytes) -> str:
        """Hands a message to the gateway, and returns its file's name."""
        partial = self.home / "in" / uuid.uuid4().hex
        partial.write_bytes(contents)
        return partial.rename(partial.with_suffix(".xml")).name

    def pay(self, cents: int, iban: str = CUSTOMER, age_seconds: float = 0) -> str:
        uetr = str(uuid.uuid4())
        self.put(message("pacs.008", uetr, cents, iban, age_seconds))
        return uetr

    def files(self, kind: str, uetr: str = "") -> list[Path]:
        return list(self.home.glob(f"out/{uetr}*.{kind}.xml"))

    def receive(self, kind: str, uetr: str) -> Message:
        self.wait_for(f"a {kind} for {uetr}", lambda: self.files(kind, uetr))
        return Message.read(self.files(kind, uetr)[0])

    def wait_for(self, what: str, condition: Callable[[], object]) -> None:
        due = time.monotonic() + PATIENCE_SECONDS
        while not condition():
            if time.monotonic() > due or (self.process and self.process.poll() is not None):
                raise RuntimeError(f"{self.role} waited in vain for {what}:\n{(self.home / 'log').read_text()}")
            time.sleep(0.005)


class Ledger:
    """The replicas. Calling it runs a `mendlog` command with a holder's certificate, and returns its output."""

    def __init__(self, home: Path) -> None:
        self.home = home
        self.clients = [f"{HOST}:{7400 + replica}" for replica in range(6)]
        self.replicas: list[subprocess.Popen[bytes]] = []
        self.run(f"certs --dir=certs --cluster=example --replicas=6 --hosts={HOST} --banks=1-2")
        (home / "archive").mkdir()
        self.archive = f"--archive={(home / 'archive').as_uri()}"
        for replica in range(6):
            self.run(f"format {self.member(replica)} --replicas=6")

    @staticmethod
    def member(replica: int) -> str:
        return f"--data=replica-{replica} --cluster=example --replica={replica}"

    @staticmethod
    def tls(holder: str) -> str:
        return f"--tls-ca=certs/ca.pem --tls-cert=certs/{holder}.pem --tls-key=certs/{holder}.key"

    def run(self, words: str) -> str:
        return subprocess.check_output([MENDLOG, *words.split()], cwd=self.home, text=True)

    def __call__(self, holder: str, words: str) -> str:
        flags = f"--addresses={','.join(self.clients)} --deadline={PATIENCE_SECONDS}s {self.tls(holder)}"
        return self.run(f"{words} {flags}")

    def start(self) -> None:
        peers = ",".join(f"{HOST}:{7500 + replica}" for replica in range(6))
        for replica, address in enumerate(self.clients):
            start = f"start {self.member(replica)} --peers={peers} --listen={address} {self.tls(f'replica-{replica}')}"
            arguments = [MENDLOG, *start.split(), "--reserve=32MiB", self.archive]
            with (self.home / f"replica-{replica}.log").open("a") as log:
                self.replicas.append(subprocess.Popen(arguments, cwd=self.home, stdout=log, stderr=log))

    def open_accounts(self) -> None:
        for bank in (1, 2):
            self("operator", f"account create {bank} --bank={bank} --currency=EUR --overdraft-limit=100000000")

    def stop(self) -> None:
        while self.replicas:
            with self.replicas.pop() as replica:
                replica.kill()

    def restore(self, position: int) -> None:
        """Gives up every entry after a position, and opens the ledger again."""
        self.restore_with(f"--to-position={position}")

    def restore_with(self, choice: str) -> None:
        self.stop()
        disks = [f"replica-{replica}" for replica in range(6)]
        old = [(self.home / disk).rename(self.home / uuid.uuid4().hex).name for disk in disks]
        restore = f"restore {self.archive} {choice} --gone=0,1,2,3,4,5 --salvage {' '.join(old)}"
        token = json.loads(self.run(f"{restore} --json"))["token"]
        self.run(f"{restore} --confirm={token} --data {' '.join(disks)}")
        self.start()
        # A gateway makes its bank firm-only as it signs on, and opening asks before that is given up.
        # The plan's token confirms only what the plan named.
        opened = json.loads(self("operator", f"open --confirm={token} --json"))
        # This operator has no failures of its own to cancel.
        self("operator", f"limits set --reconciled={opened['incarnation']}")


class Scheme(NamedTuple):
    payer: Bank
    payee: Bank
    command: Ledger


@contextmanager
def running(home: Path, timeout_seconds: int) -> Iterator[Scheme]:
    """Founds a ledger with a settlement account for each bank, and starts both gateways."""
    command = Ledger(home)
    with ExitStack() as stack:
        stack.callback(command.stop)
        command.start()
        command.open_accounts()

        banks = [Bank("Payer", home / "payer"), Bank("Payee", home / "payee")]
        for number, bic, bank in zip((1, 2), ("PAYRDEF0", "PAYENL20"), banks, strict=True):
            settings = {
                "bic": bic,
                "replicas": ",".join(command.clients),
                "ca": home / "certs/ca.pem",
                "cert": home / f"certs/bank-{number}.pem",
                "key": home / f"certs/bank-{number}.key",
                "only-sender": "true",
                "currency": "EUR",
                "timeout-seconds": timeout_seconds,
                "PAYRDEF0.bank": 1,
                "PAYRDEF0.account": 1,
                "PAYENL20.bank": 2,
                "PAYENL20.account": 2,
            }
            (bank.home / "gateway.properties").write_text("".join(f"{name}={it}\n" for name, it in settings.items()))
            (bank.home / "customers.txt").write_text(CUSTOMER + "\n")
            stack.callback(bank.stop)
            bank.start()
        yield Scheme(banks[0], banks[1], command)
