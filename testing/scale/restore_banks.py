"""The banks of restore.py. They use the JSON API, and take the steps of "After a restore" in docs/clients.md."""

import http.client
import json
import random
import ssl
import time
import uuid
from collections import Counter, deque
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path
from typing import Any

Json = dict[str, Any]
RETRYABLE = (429, 503, 504)
SILENCE_SECONDS = 300


class Phase(Enum):
    HEALTHY = auto()
    STORE_DOWN = auto()
    RESTORED = auto()
    OVER = auto()


class State(Enum):
    UNANSWERED = auto()
    PAID = auto()
    HELD = auto()
    FAILED = auto()


@dataclass
class Drill:
    """What all the banks know. Only the main thread changes it."""

    host: str
    certs: Path
    skips_cancelling: bool
    phase: Phase = Phase.HEALTHY
    incarnation: int = 0
    opened_ns: int = 0


class Fenced(Exception):
    """Nothing in the request ran, and the message says what it waits for."""


def new_id() -> str:
    """A version 7 UUID."""
    return str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def closing(kind: str, hold: Json) -> Json:
    """A new post or void of a hold."""
    same = {name: hold[name] for name in ("debitAccount", "creditAccount", "amount", "reference")}
    return same | {"id": new_id(), "kind": f"TRANSFER_KIND_{kind}", "holdId": hold["id"]}


class Caller:
    """One certificate's connection, for one thread."""

    def __init__(self, drill: Drill, holder: str, number: int) -> None:
        self.drill = drill
        self.number = number
        self.client = str(uuid.uuid4())
        self.requests = 0
        context = ssl.create_default_context(cafile=drill.certs / "ca.pem")
        context.load_cert_chain(drill.certs / f"{holder}.pem", drill.certs / f"{holder}.key")
        self.link = http.client.HTTPSConnection(drill.host, 7400 + number % 6, timeout=30, context=context)

    def call(self, method: str, body: Json) -> Json:
        """Repeats a request until it is answered, even across the restore."""
        due = time.monotonic() + SILENCE_SECONDS
        while time.monotonic() < due:
            try:
                headers = {"content-type": "application/json"}
                self.link.request("POST", f"/mendlog.v1.LedgerService/{method}", json.dumps(body), headers)
                response = self.link.getresponse()
                answer: Json = json.loads(response.read())
            except (OSError, http.client.HTTPException):
                self.link.close()
                if self.drill.phase == Phase.OVER:
                    raise
            else:
                if response.status == 200:
                    return answer
                if response.getheader("trailer-mendlog-reason") == "fenced":
                    raise Fenced(answer["message"])
                if response.status not in RETRYABLE:
                    raise RuntimeError(f"{method} {body}: {answer}")
            time.sleep(0.05)
        raise RuntimeError(f"{method} got no answer")

    def write(self, method: str, body: Json) -> Json:
        self.requests += 1
        return self.call(method, {"clientId": self.client, "requestNumber": self.requests} | body)

    def submit(self, transfers: list[Json], incarnation: int | None = None) -> list[tuple[str, int]]:
        """Each transfer's outcome and position. A repeat has its first ones."""
        named = {} if incarnation is None else {"incarnation": str(incarnation)}
        answer = self.write("CreateTransfers", {"transfers": transfers} | named)
        receipts = [(it, int(answer["firstPosition"]) + nth) for nth, it in enumerate(answer["outcomes"])]
        for repeat in answer.get("repeats", []):
            if repeat["kind"] == "REPEAT_KIND_SAME":
                receipts[repeat.get("index", 0)] = (repeat["firstOutcome"], int(repeat["firstPosition"]))
        return [(outcome.removeprefix("OUTCOME_"), position) for outcome, position in receipts]


@dataclass
class Record:
    """One attempt to pay an invoice, and its last answer."""

    transfer: Json
    state: State = State.UNANSWERED
    position: int = 0
    # A void that finds no hold after a restore keeps that hold from being placed again.
    has_early_void: bool = False

    @property
    def invoice(self) -> str:
        return str(self.transfer["reference"])

    @property
    def is_hold(self) -> bool:
        return "timeoutSeconds" in self.transfer

    def note(self, outcome: str, position: int) -> None:
        is_kept_out = self.has_early_void and outcome == "HOLD_NOT_OPEN"
        assert is_kept_out or outcome in ("ACCEPTED", "INSUFFICIENT_FUNDS"), (self, outcome)
        self.position = position
        self.state = State.FAILED if outcome != "ACCEPTED" else State.HELD if self.is_hold else State.PAID


class Bank:
    """A bank that pays one other. A third each use version 7 IDs, IDs named by date, and undated IDs."""

    def __init__(self, drill: Drill, caller: Caller, payee: Caller, operator: Caller) -> None:
        self.drill = drill
        self.caller = caller
        self.payee = payee
        self.operator = operator
        self.is_dated = caller.number % 3 != 0
        self.only_resends = False
        self.is_told = False
        self.records: list[Record] = []
        self.to_replace: list[Record] = []
        self.to_resend: list[Record] | None = None
        self.stale: deque[tuple[Caller, Json]] = deque()
        self.steps = 0
        self.waits = 0
        self.last_wait = ""
        self.done: Counter[str] = Counter()
        self.resumed_at = 0.0
        self.finished_at = 0.0

    def step(self) -> None:
        for action in (self.pay, self.retry_stale, self.reconcile):
            try:
                action()
            except Fenced as wait:
                self.waits += 1
                if action == self.reconcile:
                    self.last_wait = str(wait)
        self.steps += 1

    def attempt(self, invoice: str, debit: int, credit: int, amount: int) -> Record:
        names: list[Json] = [
            {"id": str(uuid.uuid4())},
            {"id": new_id()},
            {"id": str(uuid.uuid4()), "createdAt": str(time.time_ns()), "namedByDate": True},
        ]
        terms = {"debitAccount": debit, "creditAccount": credit, "amount": amount, "reference": invoice}
        self.records.append(Record(names[self.caller.number % 3] | terms))
        return self.records[-1]

    def pay(self) -> None:
        """Makes a payment, a hold and one that is refused, replaces the last failures, and voids a hold."""
        if any(it.state == State.UNANSWERED for it in self.records[-1:]) and not self.is_dated:
            return
        name = f"{self.caller.number}-{self.steps}"
        main, spare, payee = 2 * self.caller.number, 2 * self.caller.number + 1, 2 * self.payee.number
        holds = [it for it in self.records if it.state == State.HELD]
        began_ns = time.time_ns()
        hold = self.attempt(f"{name}-hold", main, payee, 3)
        hold.transfer |= {"kind": "TRANSFER_KIND_HOLD", "timeoutSeconds": 3600}
        new = [
            hold,
            self.attempt(f"{name}-pay", main, payee, 1),
            # The top-up comes too late for this payment, but would let a retry through.
            self.attempt(f"{name}-short", spare, payee, 10 * self.steps + 10),
            self.attempt(f"{name}-top-up", main, spare, 10),
            *(self.attempt(it.invoice, main, payee, it.transfer["amount"]) for it in self.to_replace),
        ]
        self.to_replace = []
        # No hold is voided until the archive has the first, so the restore opens that one again.
        voided = [] if self.drill.phase == Phase.HEALTHY else holds[:1]
        receipts = self.caller.submit([it.transfer for it in new] + [closing("VOID", it.transfer) for it in voided])
        for record, receipt in zip(new, receipts, strict=False):
            record.note(*receipt)
        if voided and receipts[-1][0] == "ACCEPTED":
            voided[0].state, voided[0].position = State.FAILED, receipts[-1][1]
        elif voided and receipts[-1][0] == "HOLD_NOT_OPEN":
            voided[0].has_early_void = True
        self.to_replace = [it for it in new + voided if it.state == State.FAILED]
        if 0 < self.drill.opened_ns < began_ns:
            self.resumed_at = self.resumed_at or time.monotonic()
        elif self.drill.phase == Phase.STORE_DOWN:
            for failed in self.to_replace:
                self.stale += [(self.caller, failed.transfer), (self.operator, failed.transfer)]
                if failed.is_hold:
                    self.stale.appendleft((self.payee, closing("POST", failed.transfer)))

    def retry_stale(self) -> None:
        """Sends queued copies of what has failed, until one is fenced. Nobody records their answers."""
        while self.stale and self.drill.phase == Phase.RESTORED:
            self.stale.rotate(-1)
            sender, transfer = self.stale[-1]
            sender.submit([transfer], self.drill.incarnation)
            self.stale.pop()

    def reconcile(self) -> None:
        if not self.is_told or self.finished_at:
            return
        incarnation = self.drill.incarnation
        if self.to_resend is None:
            kept = int(self.caller.call("GetIncarnation", {"incarnation": 0})["lastKeptPosition"])
            doubted = [it for it in self.records if it.state == State.UNANSWERED or it.position > kept]
            if not self.only_resends:
                if not self.drill.skips_cancelling:
                    self.cancel([it for it in doubted if it.state == State.FAILED])
                mark = {"setLimit": {"limit": "LIMIT_RECONCILED", "value": str(incarnation)}}
                assert self.caller.write("ApplyControls", {"controls": [mark]})["outcomes"] == ["OUTCOME_ACCEPTED"]
            self.to_resend = doubted
        rest = [it for it in self.to_resend if it.state != State.FAILED]
        for record, receipt in zip(rest, self.caller.submit([it.transfer for it in rest], incarnation), strict=True):
            record.note(*receipt)
            if record.state == State.FAILED:
                self.to_replace.append(record)
        self.done["sent again"] += len(rest)
        self.finished_at = time.monotonic()

    def cancel(self, failures: list[Record]) -> None:
        incarnation = self.drill.incarnation
        chains = []
        for failure in failures:
            chains += [closing("VOID", failure.transfer | {"id": new_id()}) | {"linked": True}, failure.transfer]
        for failure, (outcome, position) in zip(failures, self.caller.submit(chains, incarnation)[1::2], strict=True):
            if outcome in ("ACCEPTED", "DUPLICATE_ID"):
                position = self.close(failure)
            failure.position = position
            self.done["cancelled"] += 1

    def close(self, failure: Record) -> int:
        """Looks up a first attempt that stands, voids it if it is an open hold, and returns where it failed."""
        (first,) = self.caller.call("GetTransfers", {"ids": [failure.transfer["id"]], "ownOnly": True})["entries"]
        if first["outcome"] != "OUTCOME_ACCEPTED":
            return int(first["position"])
        assert failure.is_hold, f"{failure} was paid before its bank's mark"
        ((outcome, _),) = self.caller.submit([closing("VOID", failure.transfer)], self.drill.incarnation)
        self.done["voided again"] += outcome == "ACCEPTED"
        (hold,) = self.caller.call("GetHolds", {"positions": [first["position"]]})["holds"]
        assert hold["state"] == "HOLD_STATE_VOIDED", f"{failure} was posted before its bank's mark"
        return int(hold["closedBy"]["position"])
