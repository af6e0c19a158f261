"""Two banks follow the recipe of docs/clients.md after a restore that gives up the end of the log."""

import dataclasses

from harness import *

ACCEPTED = "OUTCOME_ACCEPTED"
archive = ["--archive", f"file://{HOME}/A"]
c = Cluster(tls=True, flags=archive).found()
# Bank 1 pays from account 4, which has only what it is given.
c.write(request([{"id": 4, "bank": 1, "currency": "GBP"}], "accounts"), "CreateAccounts")


@dataclasses.dataclass
class Record:
    """What a bank stores of a transfer. With no answer, it has no outcome."""

    bank: int
    transfer: dict
    outcome: str = None
    position: int = None
    follows: "Record" = None  # the hold or the payment that it closes or returns


records = []


def send(record):
    answer = c.write(request([record.transfer]), who=f"bank-{record.bank}")
    record.outcome, record.position = answer["outcomes"][0], int(answer["firstPosition"])
    if record.outcome == "OUTCOME_DUPLICATE_ID":
        first = entry_of(record, record.bank)
        record.outcome, record.position = first["outcome"], int(first["position"])


def entry_of(record, reader):
    query = {"ids": [record.transfer["id"]], "senderBank": record.bank}
    return c.write(query, "GetTransfers", who=f"bank-{reader}").get("entries", [None])[0]


def original(payment):
    position = entry_of(payment, 2)["position"]
    return c.write({"paymentPosition": position}, "GetReturnable", who="bank-2")["original"]


def make(bank, amount, debit=1, credit=2, follows=None, expected=ACCEPTED, **more):
    record = Record(bank, transfer(debit, credit, amount, createdAt=time.time_ns(), **more), follows=follows)
    records.append(record)
    send(record)
    if record.outcome != expected:
        set_up_failed(record)
    return record


def hold(amount, seconds=3600):
    return make(1, amount, kind="TRANSFER_KIND_HOLD", timeoutSeconds=seconds)


def close(bank, kind, held):
    amount = held.transfer["amount"]
    return make(bank, amount, follows=held, kind=f"TRANSFER_KIND_{kind}", holdId=held.transfer["id"])


def give_back(payment, amount):
    return make(2, amount, 2, 1, payment, kind="TRANSFER_KIND_RETURN", original=original(payment), reason="AC04")


def accounts():
    found = c.write({"ids": [1, 2, 3, 4]}, "GetAccounts")["accounts"]
    return [(it.get("balance"), it.get("held")) for it in found]


# Each amount is a power of two, so a wrong balance shows which transfers are at fault.
kept_payment, kept_holds = make(1, 1 << 20), [hold(1 << 1), hold(1 << 2), hold(1 << 3)]
make(1, 1 << 4).outcome = None
make(1, 1 << 5, debit=4, expected="OUTCOME_INSUFFICIENT_FUNDS")
last_kept = records[-1].position

make(1, 1 << 6, debit=4, expected="OUTCOME_INSUFFICIENT_FUNDS")
make(1, 1 << 7, credit=4)
make(1, 1 << 6, debit=4)
make(1, 1 << 8).outcome = None
close(1, "VOID", kept_holds[0])
close(2, "POST", kept_holds[1])
close(1, "VOID", hold(1 << 9))
close(2, "POST", hold(1 << 10))
hold(1 << 11)
expired = hold(1 << 12, seconds=1)
give_back(kept_payment, 1 << 13)
give_back(make(1, 1 << 21), 1 << 14)
time.sleep(4)
before, cursor = accounts(), c.status(c.primary())["commitPosition"]
c.kill(*ALL)
for directory in c.data:
    shutil.rmtree(directory)
c.restore(*archive, "--to-position", last_kept)
c.start(*ALL)
c.cli("open", "--deadline", "30s")
# Other payments take the positions that were given up.
for amount in range(1, 21):
    c.write(request([transfer(1, 2, amount), transfer(2, 1, amount)]))

errors = [c.cli("log", "--after", cursor, who=f"bank-{bank}")[1] for bank in (1, 2)]
said = [re.search(r"after position (\d+), and resume from there in incarnation (\d+)", it) for it in errors]
check("P131", "a feed's error says from where to resume", all(it and int(it[1]) == last_kept for it in said), errors)
stands, incarnation = map(int, said[0].groups())


def is_resent(record):
    """The recipe's table."""
    is_given_up = lambda it: it.outcome == ACCEPTED and it.position > stands
    voids = [it for it in records if it.transfer.get("kind") == "TRANSFER_KIND_VOID"]
    ended = [it.follows for it in voids] + [expired]
    is_left_out = any(is_given_up(it) and (it is record or it is record.follows) for it in ended)
    return (record.outcome is None or is_given_up(record)) and not is_left_out


resent = [it for it in records if is_resent(it)]
resent.sort(key=lambda it: it.transfer.get("kind") != "TRANSFER_KIND_VOID")
for record in resent:
    if "original" in record.transfer:
        record.transfer["original"] = original(record.follows)
    send(record)
check(
    "P131",
    f"all {len(resent)} that the recipe sends again are accepted",
    {it.outcome for it in resent} == {ACCEPTED},
    resent,
)
check("P131", "every balance and hold is as it was before the restore", accounts() == before, (accounts(), before))

for record in [it for it in records if it.outcome == ACCEPTED and (it.position <= stands or it in resent)]:
    send(record)
check("P131", "sending every accepted transfer once more, kept or not, moves nothing", accounts() == before, accounts())
code, text = c.cli("log", "--json", "--after", stands, "--incarnation", incarnation, who="bank-2")
payee_sees = [it for it in resent if it.position > stands and it.transfer["creditAccount"] != 4]
check("P131", "the feed resumes there", code == 0 and all(it.transfer["id"] in text for it in payee_sees), text[-300:])
finish()
