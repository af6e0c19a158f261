"""What a bank does with the command line: imports, exports, times, holds and receipts."""

import csv
import datetime

from harness import *

archive = ["--archive", f"file://{HOME}/A"]
c = Cluster(tls=True, flags=archive).found()
balance = lambda account: int(c.write({"ids": [account]}, "GetAccounts")["accounts"][0].get("balance", 0))
started = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def run_import(name, lines, end="\n"):
    """Imports lines from account 1, and returns the exit code and how much that account paid."""
    with open(f"{HOME}/import.csv", "w") as file:
        file.write("\n".join(["from,to,amount,reference", *lines]) + end)
    before = balance(1)
    code, _ = c.cli("import", f"{HOME}/import.csv", "--name", name, "--created-at", started, who="bank-1")
    return code, before - balance(1)


check(
    "P123", "a malformed line stops the whole file", (got := run_import("a", ["1,2,5,x", "1,2,five,y"])) == (2, 0), got
)
check("P123", "so does an unclosed quote", (got := run_import("a", ['1,2,5,"x', "1,2,7,y", "1,2,9,z"])) == (2, 0), got)
run_import("b", ["1,2,1,x", "1,2,10,y"])
check(
    "P112 P123",
    "of reordered and added lines, only the new run",
    (got := run_import("b", ["1,2,100,z", "1,2,10,y", "1,2,1,x"])) == (0, 100),
    got,
)
paid = run_import("c", ["1,2,1000,pa"], end="")[1] + run_import("c", ["1,2,1000,pay"])[1]
check("P112", "a file that was cut short, and then the whole file, pay the line once", paid == 1000, paid)

# An intermediary holds what it is owed and what it owes under one ID.
shared_id = new_id()
for bank in (1, 2):
    c.cli(
        "hold",
        "--from",
        bank,
        "--to",
        bank + 1,
        "--amount",
        50,
        "--id",
        shared_id,
        "--created-at",
        started,
        who=f"bank-{bank}",
    )
before = balance(2)
code, text = c.cli("post", shared_id, who="bank-2")
check("P124", "post asks which of two holds is meant", code != 0 and balance(2) == before and "--sender" in text, text)

pay = ["pay", "--from", 1, "--to", 2, "--created-at", started, "--id", new_id()]
codes = [c.cli(*pay, "--amount", amount, who="bank-1")[0] for amount in (3, 3, 4)]
codes += [
    c.cli("pay", "--from", 1, "--to", 99, "--amount", 1, who="bank-1")[0],
    c.cli("lookup", new_id(), who="bank-1")[0],
]
check(
    "P117 P125",
    "a payment, its repeat, a conflict, a refusal and a miss have their exit codes",
    codes == [0, 0, 6, 3, 4],
    codes,
)

payment = transfer(reference="timed")
position = int(c.write(request([payment]), who="bank-1")["firstPosition"])
time.sleep(0.01)
pay_batches(c, 1, 1)
printed = next(line for line in c.cli("log", "--after", position - 1)[1].splitlines() if "timed" in line).split()[1]
whole_seconds, fraction = printed.removesuffix("Z").split(".")
earlier = datetime.datetime.fromisoformat(whole_seconds) - datetime.timedelta(hours=5)
for name, moment in (("as printed", printed), ("in another zone", f"{earlier.isoformat()}.{fraction}-05:00")):
    code, text = c.cli("log", "--since", moment, "--until", moment)
    is_right = code == 0 and "timed" in text.strip().rpartition("\n")[2]
    is_refused = code == 2 and moment != printed
    check("P71 P139", f"a range of one entry's time, {name}, ends with that entry", is_right or is_refused, text)

c.cli("cycle", "close", 1)
code, text = c.cli("cycle", "export", 1, who="bank-2")
rows = list(csv.DictReader(line for line in text.splitlines() if line.count(",") > 5))
entries = [
    entry
    for entry in log_of(c)[1]
    if entry.get("outcome") == "accepted" and entry.get("transfer", {}).get("kind") in ("immediate", "post", "return")
]
expected = [
    (entry["position"], entry["transfer"]["amount"])
    for entry in entries
    if 2 in (entry["transfer"]["debit"], entry["transfer"]["credit"])
]
check(
    "P113",
    "a cycle's export has exactly the bank's payments in the log",
    code == 0 and expected and [(int(row["position"]), int(row["amount"])) for row in rows] == expected,
    text,
)

for kind, item in (
    ("transfers", transfer),
    ("controls", lambda: {"setLimit": {"bank": 5, "limit": "LIMIT_OPEN_HOLDS", "value": 7}}),
):
    answer = c.write(
        request([item() for _ in range(10_000)], kind), "ApplyControls" if kind == "controls" else "CreateTransfers"
    )
    check("P140", f"10,000 {kind} are taken as JSON", len(answer.get("outcomes", [])) == 10_000, answer.get("message"))


def verifies(text, keys):
    return c.cli("receipt", "verify-entry", save("receipt", text), "--keys", save("keys", keys))[0] == 0


def save(name, text):
    with open(f"{HOME}/{name}", "w", newline="") as file:
        file.write(text)
    return file.name


keys, receipt = c.cli("receipt", "keys")[1], c.write({"position": position}, "GetReceipt")["receipt"]
signatures = [line for line in receipt.splitlines(keepends=True) if line.startswith("— ")]
receipt = receipt.removesuffix("".join(signatures[4:]))
changed = [receipt[:i] + ("B" if receipt[i] == "A" else "A") + receipt[i + 1 :] for i in range(0, len(receipt), 3)]
check(
    "P107",
    "a real receipt verifies, and with any third character changed does not",
    verifies(receipt, keys) and not any(verifies(it, keys) for it in changed),
)
check(
    "P134",
    "three signatures do not verify, even with one repeated",
    not verifies(receipt.removesuffix(signatures[3]) + signatures[0], keys),
)
shared = json.load(
    open(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../clients/conformance/receipts.json"))
)
wrong = [
    it["name"]
    for it in shared["vectors"]
    if "receipt" in it
    and "member_keys" not in it
    and verifies(it["receipt"], it.get("keys", shared["keys"])) == ("refused" in it)
]
check("P107", "the command accepts and refuses the shared vectors' receipts", not wrong, wrong)

c.kill(0, how=signal.SIGTERM)
c.start(0)
c.await_spare()
check(
    "P159",
    "with TLS, a receipt key is kept, and not in the data directory",
    c.cli("receipt", "keys")[1] == keys and not os.path.exists(f"{c.data[0]}/receipt-key"),
)

acked = pay_batches(c, 3, 10, pause=0.05)
printed = c.cli("log", "--after", int(acked[1][1]["firstPosition"]) - 1)[1].split()[1]
time.sleep(3)
drill = Cluster("drill", n=1)
plan = ["restore", *archive, "--replicas", 1, "--data", *drill.data]
drill.cli(*plan)
check(
    "P118",
    "a plan that is not confirmed changes nothing",
    not os.path.exists(drill.data[0]) or not os.listdir(drill.data[0]),
)
drill.restore(*archive, "--replicas", 1, "--rehearsal", "--to-time", printed)
drill.start(0)
drill.await_spare()
kept = int(until(lambda: drill.status(0).get("restoredPosition"), 10) or 0) - 1
check(
    "P102 P139",
    "--to-time with an entry's printed time keeps it, and nothing later",
    kept == int(acked[2][1]["firstPosition"]) - 1,
    kept,
)
codes = [drill.cli("receipt", "keys", *more)[0] for more in ([], ["--cluster-of-one"])]
check("P134", "a replica that says it is alone is believed only with --cluster-of-one", codes[0] and not codes[1], codes)
own_key = drill.status(0)["receiptKey"]
drill.kill(0, how=signal.SIGTERM)
flip(f"{drill.data[0]}/receipt-key", 20)
drill.start(0)
key = until(lambda: drill.status(0).get("receiptKey"), 20)
check("P135", "a damaged copy of a receipt key does not change the key", key == own_key, key)
code, text = c.cli("restore", *archive, "--yes", "--to-time", printed, "--data", *(f"{HOME}/new/{i}" for i in ALL))
time.sleep(5)
check("P118", "--yes does not stop a running cluster", code != 0 and len(c.live()) == 6, text)
finish()
