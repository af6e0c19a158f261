"""Text in exports, the statement index's files, and what a restore that gives entries up does to exports and proposals."""

import contextlib
import csv
import glob
import json
import os
import re
import subprocess
from pathlib import Path

import pyarrow.parquet
from harness import ALL, CHILDREN, MENDLOG, Cluster, check, fingerprint, finish, pay_batches, request, transfer, until

c = Cluster(geometry="tiny", tls=True)
store, books, stream = f"{c.dir}/store", f"{c.dir}/books", f"{c.dir}/stream"
archive = ["--archive", f"file://{store}"]
c.flags = [*archive, "--statement-index", "24MiB"]
os.mkdir(store)
c.cli("certs", "--dir", c.certs, "--cluster", "c", "--issue", "operator-alice,operator-bob,operator-carol")
c.found()

texts = ["=1+1", "+1", "-1", "@A1", "a;=1", '"=1",=2', "\t=1", "a\n=1", "a\r=1", " 007 ", "é" * 35]
long = request([transfer(reference=text) for text in texts])
answer = c.write(long)
check("P204", "a reference of over 35 bytes needs long_references", answer.get("code") == "invalid_argument", answer)
c.write({**long, "longReferences": True})
c.cli("cycle", "close", 1)
for kind in ("parquet", "csv"):
    c.cli("export", "--cycle", 1, "--to", f"{books}-{kind}", "--format", kind)
rows = pyarrow.parquet.read_table(f"{books}-parquet/cycle-1/entries.parquet", columns=["kind", "reference"]).to_pylist()
found = [row["reference"] for row in rows if row["kind"] == "pay"]
check("P195", "Parquet has each reference as it was sent", found == texts, found)
for delimiter in ",;\t":
    with open(f"{books}-csv/cycle-1/entries.csv", newline="") as file:
        cells = [cell for row in csv.reader(file, delimiter=delimiter) for cell in row]
    formulas = [cell for cell in cells if re.match(r"\s*[=+@-]", cell)]
    check("P195", f"no cell is a formula, if split at {delimiter!r}", cells and not formulas, formulas)
before = fingerprint(f"{books}-csv")
code, text = c.cli("export", "--cycle", 1, "--to", f"{books}-csv")
check("P193", "an export does not overwrite a cycle", code and fingerprint(f"{books}-csv") == before, text)


def statement():
    return c.call(1, "GetStatement", {"account": 1, "limit": 10000}).get("entries")


def index_files():
    return glob.glob(f"{c.data[1]}/statements-*")


def pay_and_measure():
    pay_batches(c, 1, pause=0.02)
    return c.metric(1, "mendlog_statement_index_bytes")


largest = max(pay_and_measure() for _ in range(250))
check("P199", "the statement index stays within its size", 0 < largest <= 24 << 20, largest)
assert until(lambda: pay_and_measure() and index_files(), 60)
lines = until(statement, 30)
for path in index_files():
    with contextlib.suppress(FileNotFoundError):
        os.remove(path)
check("P198 P199", "deleting its files changes no statement", lines and until(statement, 30) == lines)


def propose(who):
    text = c.cli("pay", "--from", 3, "--to", 2, "--amount", 7, "--propose", who=f"operator-{who}")[1]
    return int(re.search(r"position (\d+)", text)[1])


def has_lapsed(proposal):
    code = c.cli("approval", "grant", proposal, who="operator-bob")[0]
    return code in (3, 4) and json.loads(c.cli("account", "show", 3, "--json")[1])["balance"] == -7


c.cli("approval", "grant", propose("alice"), who="operator-bob")
of_alice, of_carol = propose("alice"), propose("carol")
c.cli("access", "deny", "operator-carol")
check("P205", "a proposal lapses when its maker is denied", has_lapsed(of_carol))

kept, last = (int(pay_batches(c, 1, size=1)[0][1]["firstPosition"]) for _ in range(2))
follow = ["export", "--follow", "--to", stream, "--every", "100ms"]
CHILDREN.append(subprocess.Popen([MENDLOG, *follow], env=c.environment(), stdout=subprocess.DEVNULL))
cursor = Path(stream, "cursor.json")
assert until(lambda: cursor.exists() and json.loads(cursor.read_text())["position"] >= last, 90)
assert until(lambda: int(re.search(r"has position (\d+)", c.cli("status")[1])[1]) >= last, 60)
CHILDREN[-1].kill()
c.kill(*ALL)

before = fingerprint(store)
code, text = c.cli("restore", *archive, "--rehearsal", "--replicas", 1, "--data", f"{c.dir}/drill", "--yes")
check("P210", "a rehearsal writes to no store", not code and fingerprint(store) == before, text)
code, text = c.cli("restore", *archive, "--salvage", f"{c.dir}/drill", "--replicas", 1, "--data", f"{c.dir}/other")
check("P210", "a rehearsal's disk is no source", code and "rehearsal" in text and "TOKEN" not in text, text)

c.data = [f"{c.dir}/restored-{i}" for i in ALL]
c.restore(*archive, "--to-position", kept)
c.start(*ALL)
c.cli("open", "--deadline", "90s")
pay_batches(c, 1)
before = fingerprint(stream)
code, text = c.cli(*follow, timeout=60)
is_refused = code and str(kept) in text and fingerprint(stream) == before
check("P194", "the follower fails after a restore, and names the last position that was kept", is_refused, text)
check("P205", "a proposal lapses when the ledger is restored", has_lapsed(of_alice))
finish()
