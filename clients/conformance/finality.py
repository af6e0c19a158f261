"""Believes what the commands and the libraries say of a transfer, and then tries to disprove it.

Usage: finality.py [--seed N] [--families N] NAME=COMMAND...

A *family* is a few transfer IDs, which are sent again and again with every sender, kind, date and chain, through the
commands, `import`, approvals and each library's runner. Meanwhile the payee is frozen and thawed, and the ID window
moves. Only exit codes, exceptions and receipts are read. The log then judges them: see `Family.faults`.
"""

import argparse
import json
import random
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from enum import Enum
from typing import Any
from uuid import UUID

from cluster import Cluster, run
from run import DEADLINE_SECONDS, Runner, check_success

Json = Any

# Every transfer of a family names this account, so that freezing it refuses them all.
HUB = 2
BANK_OF = {1: 1, 4: 1, HUB: 2, 3: 3, 6: 3}
HOLDERS = ("operator", "operator-alice", "operator-bob", "bank-1", "bank-2", "bank-3")
ROUNDS = 3
STEPS_PER_ROUND = 6
SECOND = 10**9


class Said(Enum):
    """What an answer lets its sender believe."""

    PAID = "it has been paid"
    FREED = "it has not been paid and never will be, so it may be paid under a new ID"
    BARRED = "it will not be paid from now on"
    NOTHING = "nothing is decided"


def said_by_outcome(outcome: str) -> Said:
    if outcome in ("too_many_undated_ids", "id_unverifiable", "in_doubt", "not_sent"):
        return Said.NOTHING
    return {"accepted": Said.PAID, "duplicate_id": Said.BARRED}.get(outcome, Said.FREED)


SAID_BY_ERROR = {"refused": Said.FREED, "too_old": Said.FREED, "id_conflict": Said.BARRED, "precondition": Said.NOTHING}
SAID_BY_EXIT = {0: Said.PAID, 2: Said.NOTHING, 3: Said.FREED, 4: Said.NOTHING, 5: Said.NOTHING, 6: Said.BARRED}


@dataclass(frozen=True)
class Transfer:
    """A transfer, apart from its sender and its chain."""

    id: str
    kind: str
    debit: int
    credit: int
    amount: int
    date: int | None = None
    named_by_date: bool = False
    # The hold that a post or a void closes, or the position of the payment that a return pays back.
    hold: str = ""
    original: int = 0

    def __str__(self) -> str:
        date = f"{'named by' if self.named_by_date else 'dated'} {as_text(self.date)}" if self.date else "undated"
        return f"{self.kind} from {self.debit} to {self.credit} as {self.id}, {date}"

    @property
    def closes(self) -> bool:
        return self.kind in ("post", "void")

    def senders(self) -> list[str]:
        banks = [BANK_OF[self.debit]] + [BANK_OF[self.credit]] * self.closes
        return ["operator", *(f"bank-{bank}" for bank in banks)]

    def for_runner(self, linked: bool = False) -> Json:
        movement = {"debit": self.debit, "credit": self.credit, "amount": self.amount}
        hold = movement | {"id": self.hold, "hold_seconds": 3600}
        terms: dict[str, Json] = {
            "pay": movement,
            "sweep": movement | {"up_to": True},
            "hold": movement | {"hold_seconds": 3600},
            "post": {"post": hold, "amount": self.amount},
            "void": {"void": hold},
            "return": {"return": self.original, "amount": self.amount},
        }
        options = {"id": self.id, "created_at": self.date, "named_by_date": self.named_by_date, "linked": linked}
        return terms[self.kind] | {name: value for name, value in options.items() if value}

    def for_command(self) -> list[str]:
        accounts = [f"--from={self.debit}", f"--to={self.credit}"]
        amount = f"--amount={self.amount}"
        words = {
            "pay": ["pay", *accounts, amount],
            "sweep": ["pay", *accounts, f"--up-to={self.amount}"],
            "hold": ["hold", *accounts, amount, "--timeout=1h"],
            "post": ["post", self.hold, "--sender=1", amount],
            "void": ["void", self.hold, "--sender=1"],
            "return": ["return", f"--position={self.original}", amount],
        }[self.kind]
        flag = "--original-date" if self.named_by_date else "--created-at"
        return [*words, f"--id={self.id}", *([f"{flag}={as_text(self.date)}"] if self.date else [])]

    def for_file(self, linked: bool) -> str:
        timeout = "3600" if self.kind == "hold" else ""
        date = as_text(self.date) if self.date else ""
        flags = ["true" * self.named_by_date, "true" * linked]
        fields = [self.id, self.kind, self.debit, self.credit, self.amount, timeout, self.hold, date, *flags]
        return ",".join(map(str, fields))


COLUMNS = "id,kind,from,to,amount,timeout_seconds,hold_id,created_at,named_by_date,linked"


def as_text(date: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(date // SECOND))


@dataclass(frozen=True)
class Payment:
    """A transfer of the log that was decided. Most are accepted ones."""

    position: int
    owner: int
    transfer: Transfer

    @staticmethod
    def of(entry: Json) -> "Payment":
        it = entry["transfer"]
        kind = "sweep" if it.get("up_to") else it["kind"].replace("immediate", "pay")
        transfer = Transfer(
            id=it["id"],
            kind=kind,
            debit=it["debit"],
            credit=it["credit"],
            amount=it.get("up_to") or it["amount"],
            date=it.get("created_at"),
            named_by_date=bool(it.get("named_by_date")),
        )
        owner = entry.get("sender_bank") or 0 if transfer.closes else BANK_OF[transfer.debit]
        return Payment(entry["position"], owner, transfer)

    def is_same(self, other: Transfer) -> bool:
        """Whether it is that transfer, in all but its date."""
        own = self.transfer
        return replace(other, date=own.date, named_by_date=own.named_by_date, hold="", original=0) == own

    def has_name_of(self, other: Transfer) -> bool:
        """A name is an ID's owner, the ID, and the date of an ID that has none in it."""
        is_same_date = self.transfer.date == other.date or UUID(other.id).version == 7
        return self.transfer.id == other.id and self.owner == BANK_OF[other.debit] and is_same_date


@dataclass(frozen=True)
class Answer:
    """What one door said of one transfer. The log had `position` entries just afterwards."""

    door: str
    sender: str
    transfer: Transfer
    said: Said
    position: int

    def __str__(self) -> str:
        return f"by {self.position}, {self.door} told {self.sender} {self.said.name}: {self.transfer}"

    @property
    def is_checked_first(self) -> bool:
        return self.door in ("command", "import")


@dataclass
class Family:
    """A few IDs, what has been sent under them, and what was said."""

    ids: list[str]
    contents: list[Transfer]
    sent: list[Transfer] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)

    def faults(self, log: list[Payment], refusals: list[Payment]) -> Iterator[str]:
        """The answers that the whole log disproves."""
        payments = [it for it in log if it.transfer.id in self.ids]
        for answer in self.answers:
            transfer = answer.transfer
            same = [it for it in payments if it.is_same(transfer)]
            exact = [it for it in same if it.transfer.date == transfer.date]
            disproof = []
            if answer.said is Said.PAID and not any(it.position <= answer.position for it in same):
                yield f"{answer}, but the log lacks it"
            elif transfer.closes:
                # A refused post frees nobody, since another sender can still close the hold. But a command knows of
                # the others' posts, so it calls no paid one refused, and pays none whose refusal is logged with its date.
                if answer.said is Said.FREED and answer.is_checked_first:
                    disproof = [it for it in exact if it.position <= answer.position]
                logged = (it for it in refusals if it.is_same(transfer) and it.transfer.date == transfer.date)
                is_logged = any(it.position <= answer.position for it in logged)
                if answer.said is Said.FREED and transfer.kind == "post" and is_logged:
                    disproof += [it for it in exact if it.position > answer.position and self.is_by_command(it)]
            elif answer.said is Said.FREED:
                disproof = [it for it in payments if it.has_name_of(transfer)]
            elif answer.said is Said.BARRED:
                disproof = [it for it in exact if it.position > answer.position]
            yield from (f"{answer}, but at {it.position} the log has {it.transfer}" for it in disproof)

    def is_by_command(self, payment: Payment) -> bool:
        return next(it for it in self.answers if it.position >= payment.position).is_checked_first


class Ledger:
    """A cluster, with each way to send it a chain. A door returns what it said of each member."""

    def __init__(self, commands: dict[str, str], cleanup: ExitStack) -> None:
        self.cluster = cleanup.enter_context(Cluster(tls=True, replicas=1, short_window=True))
        self.cluster.primary()
        run("certs", "--dir", self.cluster.home / "certs", "--cluster=test", "--issue=operator-alice,operator-bob")
        self.runners = {name: Runner(command) for name, command in commands.items()}
        for name, runner in self.runners.items():
            cleanup.callback(runner.close)
            for holder in HOLDERS:
                own = self.cluster.tls(holder)
                files = {"ca": str(own.ca), "cert": str(own.cert), "key": str(own.key)}
                settings = {"addresses": self.cluster.addresses, "deadline": DEADLINE_SECONDS, **files}
                check_success(self.call(name, holder, "connect", settings))
        self.log: list[Payment] = []
        self.refusals: list[Payment] = []
        self.position = 0
        accounts = [{"id": id, "bank": bank, "currency": "GBP"} for id, bank in BANK_OF.items()]
        self.do("operator", "create_accounts", [it | {"overdraft_limit": 10**12} for it in accounts])
        # A sweep uses no overdraft.
        self.do("bank-3", "submit", [{"debit": 3, "credit": it, "amount": 10**9} for it in (1, 4, HUB)])

    def call(self, library: str, holder: str, call: str, argument: Json) -> Json:
        self.runners[library].send({"client": holder, "call": call, "with": argument})
        return self.runners[library].receive()

    def do(self, holder: str, call: str, argument: Json) -> Json:
        """Makes a call that must succeed."""
        answer = self.call(next(iter(self.runners)), holder, call, argument)
        check_success(answer)
        return answer

    def command(self, holder: str, *words: str) -> tuple[int, str]:
        ran = self.cluster.command(holder, *words, f"--deadline={DEADLINE_SECONDS}s")
        assert ran.returncode != 1, f"{holder} {words}: {ran.stderr}"
        return ran.returncode, ran.stdout

    def read_log(self) -> None:
        # Only the operator's feed says which transfers of other senders were sweeps.
        feed = self.do("operator", "feed", {"after": self.position})
        for entry in (it for it in feed["entries"] if it.get("transfer")):
            if entry["outcome"] == "accepted":
                self.log.append(Payment.of(entry))
            elif said_by_outcome(entry["outcome"]) is Said.FREED:
                self.refusals.append(Payment.of(entry))
        self.position = feed["position"]

    def freeze(self, is_frozen: bool) -> None:
        freeze = {"kind": "freeze_account", "account": HUB, "debits": is_frozen, "credits": is_frozen}
        self.do("operator", "apply_controls", [freeze])

    def move_window(self) -> None:
        """Makes other payments until all that has been logged has left the ID window."""
        # The window moves by whole epochs, which long entries fill sooner.
        filler = {"debit": 3, "credit": 6, "amount": 1, "reference": "f" * 35}
        self.read_log()
        logged_by = time.time_ns()
        give_up = time.monotonic() + 2 * DEADLINE_SECONDS
        while self.cluster.window_start(str(UUID(int=1))) <= logged_by:
            assert time.monotonic() < give_up, "the ID window does not move"
            self.do("bank-3", "submit", [filler] * 2000)
        # The hub's bank sees none of these, so its feed skips them quickly.
        self.position = self.do("bank-2", "feed", {"after": self.position})["position"]

    def by_pay(self, library: str, sender: str, chain: list[Transfer]) -> list[Said]:
        [transfer] = chain
        answer = self.call(library, sender, "pay", transfer.for_runner())
        if answer.get("error") == "refused" and transfer.kind == "post" and answer["outcome"] != "hold_not_open":
            assert answer.get("hold_may_be_open"), f"{library} does not say that the hold may be open: {answer}"
        return [SAID_BY_ERROR[answer["error"]] if "error" in answer else Said.PAID]

    def by_submit(self, library: str, sender: str, chain: list[Transfer]) -> list[Said]:
        return [said_by_outcome(it["outcome"]) for it in self.call(library, sender, "submit", linked(chain))]

    def propose(self, library: str, chain: list[Transfer]) -> int:
        return int(self.call(library, "operator-alice", "propose", {"transfers": linked(chain)})[0]["position"])

    def by_approve(self, library: str, _: str, chain: list[Transfer]) -> list[Said]:
        position = self.propose(library, chain)
        listed = [it["position"] for it in self.call(library, "operator-bob", "proposals", None)["proposals"]]
        receipts = self.call(library, "operator-bob", "approve", listed.index(position))
        if isinstance(receipts, dict):
            assert receipts["error"] == "precondition", receipts
            self.command("operator-alice", "approval", "withdraw", str(position))
            return [Said.NOTHING] * len(chain)
        return [said_by_outcome(it["outcome"]) for it in receipts]

    def by_grant(self, library: str, _: str, chain: list[Transfer]) -> list[Said]:
        position = str(self.propose(library, chain))
        code, _ = self.command("operator-bob", "approval", "grant", position)
        if code != 0:
            self.command("operator-alice", "approval", "withdraw", position)
        # The other codes do not say which member they are about.
        return [SAID_BY_EXIT[code] if code in (0, 3) else Said.NOTHING] * len(chain)

    def by_command(self, _: str, sender: str, chain: list[Transfer]) -> list[Said]:
        [transfer] = chain
        return [SAID_BY_EXIT[self.command(sender, *transfer.for_command())[0]]]

    def by_import(self, _: str, sender: str, chain: list[Transfer]) -> list[Said]:
        file = self.cluster.home / "lines.csv"
        lines = [it.for_file(linked=nth < len(chain)) for nth, it in enumerate(chain, 1)]
        file.write_text("\n".join([COLUMNS, *lines, ""]))
        code, summary = self.command(sender, "import", str(file), "--json")
        if code in (0, 2, 3):
            return [SAID_BY_EXIT[code]] * len(chain)
        refused = {it["id"]: said_by_outcome(it["outcome"]) for it in json.loads(summary)["refused"]}
        return [refused.get(it.id, Said.NOTHING) for it in chain]


def linked(chain: list[Transfer]) -> Json:
    return [it.for_runner(linked=nth < len(chain)) for nth, it in enumerate(chain, 1)]


Door = Callable[[Ledger, str, str, list[Transfer]], list[Said]]


def doors_for(chain: list[Transfer]) -> dict[str, Door]:
    kinds = {it.kind for it in chain}
    doors: dict[str, Door] = {"submit": Ledger.by_submit}
    if len(chain) == 1:
        doors |= {"pay": Ledger.by_pay, "command": Ledger.by_command}
    if "return" not in kinds:
        doors |= {"approve": Ledger.by_approve, "grant": Ledger.by_grant}
    if not kinds & {"return", "sweep"}:
        doors["import"] = Ledger.by_import
    return doors


class Trial:
    """One seeded run."""

    def __init__(self, ledger: Ledger, seed: int) -> None:
        self.ledger = ledger
        self.random = random.Random(seed)

    def new_id(self, version: int) -> str:
        bits = UUID(int=self.random.getrandbits(128), version=4).int
        if version == 7:
            bits = time.time_ns() // 10**6 << 80 | 7 << 76 | bits % (1 << 76)
        return str(UUID(int=bits))

    def new_family(self) -> Family:
        hold = Transfer(self.new_id(7), "hold", 1, HUB, 50)
        self.ledger.do("bank-1", "pay", hold.for_runner())
        original = self.ledger.do("bank-2", "pay", {"debit": HUB, "credit": 1, "amount": 1000})["position"]
        post = replace(hold, kind="post", hold=hold.id)
        payment = Transfer("", "pay", 1, HUB, 5)
        contents = [
            payment,
            replace(payment, debit=4),
            replace(payment, debit=HUB, credit=1),
            replace(payment, kind="hold"),
            replace(payment, kind="sweep"),
            replace(payment, kind="return", original=original),
            post,
            replace(post, kind="void"),
        ]
        chosen = self.random.choices(contents, weights=[5, 2, 1, 1, 1, 1, 4, 1], k=2)
        return Family([self.new_id(self.random.choice([4, 4, 7])) for _ in range(2)], chosen)

    def dated(self, transfer: Transfer) -> Transfer:
        date = None if self.random.random() < 0.35 else int(time.time()) * SECOND
        is_named = date is not None and UUID(transfer.id).version == 4 and self.random.random() < 0.8
        return replace(transfer, date=date, named_by_date=is_named)

    def choose(self, family: Family, id: str) -> Transfer:
        """Usually a transfer that has been sent before, perhaps with another date."""
        earlier = [it for it in family.sent if it.id == id]
        if earlier and self.random.random() < 0.75:
            again = self.random.choice(earlier)
            return again if self.random.random() < 0.6 else self.dated(again)
        return self.dated(replace(self.random.choice(family.contents), id=id))

    def send(self, family: Family, door: str, sender: str, chain: list[Transfer]) -> list[Said]:
        library = self.random.choice(list(self.ledger.runners))
        all_said = doors_for(chain)[door](self.ledger, library, sender, chain)
        self.ledger.read_log()
        name = door if door in ("command", "import", "grant") else f"{library}'s {door}"
        for transfer, said in zip(chain, all_said, strict=True):
            family.answers.append(Answer(name, sender, transfer, said, self.ledger.position))
        return all_said

    def step(self, family: Family) -> None:
        first = self.random.choices(family.ids, weights=[3, 1])[0]
        chain = [self.choose(family, first)]
        if self.random.random() < 0.25:
            [other] = set(family.ids) - {first}
            chain.insert(self.random.randrange(2), self.choose(family, other))
        family.sent += chain
        doors = list(doors_for(chain))
        door = self.random.choices(doors, weights=[3 if it in ("command", "import") else 1 for it in doors])[0]
        senders = [it for it in chain[0].senders() if it in chain[-1].senders()]
        sender = "operator" if door in ("approve", "grant") else self.random.choice(senders)
        self.ledger.freeze(self.random.random() < 0.45)
        all_said = self.send(family, door, sender, chain)
        self.ledger.freeze(False)
        # A retry can itself make an answer final, so most answers get none until the window has moved.
        for transfer, said in zip(chain, all_said):
            if said in (Said.FREED, Said.BARRED) and self.random.random() < 0.25:
                self.retry(family, transfer)

    def retry(self, family: Family, transfer: Transfer) -> None:
        """Sends a transfer from each of its senders, alone and in a chain."""
        senders = transfer.senders()
        for sender in self.random.sample(senders, len(senders)):
            if transfer.closes:
                self.send(family, self.random.choice(["command", "import"]), sender, [transfer])
                continue
            companion = Transfer(self.new_id(7), "pay", transfer.debit, transfer.credit, 1)
            for chain in self.random.sample([[transfer], [transfer, companion]], 2):
                self.ledger.by_submit(next(iter(self.ledger.runners)), sender, chain)
        self.ledger.read_log()

    def run(self, count: int) -> list[Family]:
        families = [self.new_family() for _ in range(count)]
        for _ in range(ROUNDS):
            for family in families:
                for _ in range(self.random.randint(1, STEPS_PER_ROUND)):
                    self.step(family)
            self.ledger.move_window()
        for family in families:
            believed = [it.transfer for it in family.answers if it.said in (Said.FREED, Said.BARRED)]
            for transfer in dict.fromkeys(believed):
                self.retry(family, transfer)
        return families


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--families", type=int, default=60)
    parser.add_argument("runners", nargs="+", metavar="NAME=COMMAND")
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        ledger = Ledger(dict(it.split("=", 1) for it in arguments.runners), cleanup)
        families = Trial(ledger, arguments.seed).run(arguments.families)
    failed = 0
    for family in families:
        if faults := list(family.faults(ledger.log, ledger.refusals)):
            failed += 1
            print("FAILED:", *faults, "after these answers:", *family.answers, sep="\n  ")
    counts = Counter(it.said for family in families for it in family.answers)
    totals = ", ".join(f"{counts[it]} {it.name.lower()}" for it in Said)
    print(f"finality, seed {arguments.seed}: {totals}; {failed} of {len(families)} families failed")
    return 1 if failed or not all(counts[it] for it in Said) else 0


if __name__ == "__main__":
    sys.exit(main())
