"""Restricted holders, and operators who race to propose and approve while replicas are killed under load."""

import random
import threading
import time
from dataclasses import dataclass
from typing import Any

import harness

Json = dict[str, Any]
lab: Any = harness

# The name in each operator's certificate. `spare` is an earlier certificate of Alice's.
OPERATORS = {"operator": "", "operator-alice": "alice", "spare": "alice", "operator-bob": "bob", "operator-cy": "cy"}
READERS = ["auditor", "monitor", "bank-1-readonly"]
METHODS = {"transfers": "CreateTransfers", "accounts": "CreateAccounts", "controls": "ApplyControls"}
DID_NOT_RUN = {"OUTCOME_PROPOSED", "OUTCOME_NEEDS_APPROVAL", "OUTCOME_PROPOSAL_NOT_OPEN", "OUTCOME_DUPLICATE_ID"}


@dataclass
class Sent:
    who: str
    method: str
    body: Json
    answer: Json


c = lab.Cluster(geometry="tiny", tls=True).found()
# The load goes on calling while every replica is down.
c.live = lambda: list(lab.ALL)
history: list[Sent] = []
proposals: list[str] = []
is_over = threading.Event()


def issue(holders: list[str]) -> None:
    c.cli("certs", "--dir", c.certs, "--cluster", "c", "--issue", ",".join(holders))


def send(who: str, method: str, **fields: Any) -> Json:
    body = {"clientId": lab.new_id(), "requestNumber": 1, **fields}
    answer: Json = c.write(body, method, 120, who)
    history.append(Sent(who, method, body, answer))
    return answer


def covered_change() -> tuple[str, list[Json]]:
    """Something that the rule covers. Only operators pay into account 3."""
    number = random.randrange(10, 10**9)
    changes: list[tuple[str, list[Json]]] = [
        ("transfers", [lab.transfer(1, 3, number) for _ in range(random.choice([1, 200]))]),
        ("accounts", [{"id": number, "bank": 4, "currency": "GBP", "overdraftLimit": 5}]),
        ("controls", [{"setNetDebitCap": {"bank": 4, "currency": "GBP", "cap": number}}, {"closeCycle": {}}]),
        ("controls", [{"setOverdraftLimit": {"account": 3, "overdraftLimit": number}}]),
    ]
    return random.choice(changes)


def operate() -> None:
    while not is_over.is_set():
        who = random.choice([*OPERATORS] * 3 + READERS)
        field, items = covered_change()
        step = random.choice(["propose"] * 3 + ["approve"] * 5 + ["alone", "lift", "withdraw"])
        if step == "propose" or not proposals:
            if position := send(who, "Propose", **{field: items}).get("firstPosition"):
                proposals.append(position)
        elif step == "approve":
            send(who, "Approve", position=random.choice(proposals[-3:]))
        elif step == "alone":
            send(who, METHODS[field], **{field: items})
        elif step == "lift":
            send(who, "ApplyControls", controls=[{"requireApproval": {"required": False}}])
        else:
            send(who, "ApplyControls", controls=[{"withdrawProposal": {"position": proposals[-1]}}])


def pay() -> None:
    while not is_over.wait(0.05):
        send("bank-1", "CreateTransfers", transfers=[lab.transfer() for _ in range(200)])


def read_log(who: str) -> list[Json]:
    feed = lab.Feed(c, 0, who, follow=False)
    entries = []
    while "throughPosition" in (page := feed.next()):
        entries += page.get("entries", [])
    return entries


def operation(entry: Json) -> Any:
    return entry.get("transfer") or entry.get("account") or entry["control"]


issue(["operator-alice"])
for extension in ("pem", "key"):
    lab.shutil.copy(f"{c.certs}/operator-alice.{extension}", f"{c.certs}/spare.{extension}")
issue(["operator-alice", "operator-bob", "operator-cy", *READERS])
send("operator-alice", "ApplyControls", controls=[{"requireApproval": {"required": True}}])
threads = [threading.Thread(target=work) for work in [operate] * 4 + [pay]]
for thread in threads:
    thread.start()
for turn in range(8):
    time.sleep(2)
    victims = list(lab.ALL) if turn % 4 == 3 else [c.primary()]
    c.kill(*victims)
    c.start(*victims)
    c.await_spare()
is_over.set()
for thread in threads:
    thread.join()

logged: dict[str, list[Json]] = {}
for entry in read_log("auditor"):
    if "outcome" in entry and "clientId" in entry:
        logged.setdefault(entry["clientId"], []).append(entry)
sent = {it.body["clientId"]: it for it in history}

wrong: list[Any] = [it for it in history if it.who in READERS and it.answer.get("code") != "permission_denied"]
wrong += [sent[it] for it in logged if it in sent and sent[it].who in READERS]
lab.check("P173", "no reader's write is taken or logged", not wrong, wrong[:1])
seen = [c.write({"ids": [1, 2]}, "GetAccounts", who=who).get("accounts", []) for who in READERS]
is_narrow = list(map(len, seen)) == [2, 0, 1] and not read_log("monitor")
lab.check("P173", "each reader sees only its own share", is_narrow, seen)

wrong = []
for client, it in sent.items():
    entries = logged.get(client, [])
    in_log = (entries[0]["position"] if entries else None, [entry["outcome"] for entry in entries])
    if in_log != (it.answer.get("firstPosition"), it.answer.get("outcomes", [])):
        wrong.append((it.answer, in_log))
lab.check("P1 P3", "every answer is what the log has", not wrong, wrong[:1])

authors = {
    (sent[client].who, entry.get("operatorName", ""), entry.get("certificateSerial", ""))
    for client in logged.keys() & sent.keys()
    for entry in logged[client]
    if sent[client].who in OPERATORS
}
is_named = sorted(it[:2] for it in authors) == sorted(OPERATORS.items())
serials = {it[2] for it in authors} - {""}
lab.check("P174", "each operator's entries have its name and serial", is_named and len(serials) == 5, authors)

# Replay the operators' requests, taking who sent each from the record and not from the log.
waiting: dict[str, tuple[str, list[Any]]] = {}
unapproved, misapplied, approved, paid = [], [], 0, 0
for client, entries in logged.items():
    if client not in sent or sent[client].who not in OPERATORS or sent[client] is history[0]:
        continue
    it, first, operations = sent[client], entries[0], list(map(operation, entries))
    has_run = any(entry["outcome"] not in DID_NOT_RUN for entry in entries)
    if withdrawn := operations[0].get("withdrawProposal"):
        waiting.pop(withdrawn["position"], None)
    elif it.method == "Approve":
        proposer, proposed = waiting.pop(it.body["position"], ("", []))
        if has_run != bool(proposer) or has_run and (proposed, proposer) != (operations, first["proposedBy"]):
            misapplied.append(first)
        if has_run and OPERATORS[it.who] in ("", proposer):
            unapproved.append(first)
        approved += has_run
        paid += has_run * sum(int(item.get("amount", 0)) for item in operations)
    elif has_run:
        unapproved.append(first)
    elif it.method == "Propose":
        waiting[first["position"]] = (OPERATORS[it.who], operations)
if approved < 10:
    lab.set_up_failed(f"only {approved} proposals were approved")
balance = int(c.write({"ids": [3]}, "GetAccounts")["accounts"][0]["balance"])
lab.check("P175", f"only what two names agreed on ran, of {len(history)} requests", not unapproved, unapproved[:1])
lab.check("P175", "the balance is the sum of what was approved", balance == paid, (balance, paid))
lab.check("P176", f"each of {approved} approved proposals ran once, as proposed", not misapplied, misapplied[:1])
listed = c.write({}, "ListProposals", who="auditor")
is_listed = listed["approvalRequired"] and [it["position"] for it in listed.get("proposals", [])] == list(waiting)
lab.check("P175 P176", "the rule and the open proposals outlast the restarts", is_listed, listed)
feed = read_log("bank-3")
lab.check("P176", "no bank is shown a proposal", feed and all(it["outcome"] != "OUTCOME_PROPOSED" for it in feed))
lab.check("P5", "the replicas agree", lab.same_hash(c))
lab.finish()
