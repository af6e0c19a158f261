#!/usr/bin/env python3
"""Takes many banks through a lossy restore under load, on six replicas with TLS, and checks every invoice.

The archive store fails while banks pay, are refused, void holds, and replace what failed. Every disk is then
destroyed. After the restore, most banks take the three steps of docs/clients.md at once, a tenth take them late,
and one only resends, without cancelling or marking. Meanwhile stale queues retry each failure and name the new
incarnation: the bank's own, the operator's, and the payee's post.

It fails if an invoice is paid twice, if a bank that took the steps has books that differ from the log, or if the
operator needs over ten commands after `open`. With --skip-cancelling it must fail, which tests the check.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any

from restore_banks import Bank, Caller, Drill, Phase, State, new_id

MENDLOG = os.path.abspath(os.environ.get("MENDLOG", Path(__file__).parents[2] / "target/debug/mendlog"))
HOST = str(IPv4Address("127.96.0.0") + os.getpid())
REPLICAS = range(6)
WORKERS = 12
MAX_COMMANDS = 10
PATIENCE_SECONDS = 600


class Cluster:
    """Six replicas with one archive store, and the operator's commands."""

    def __init__(self, home: Path, banks: int) -> None:
        self.home = home
        self.store = home / "store"
        self.archive = f"--archive={self.store.as_uri()}"
        self.replicas: list[subprocess.Popen[bytes]] = []
        self.typed: list[str] = []
        self.store.mkdir()
        self.run(f"certs --dir=certs --cluster=drill --replicas=6 --hosts={HOST} --banks=1-{banks}")
        for replica in REPLICAS:
            self.run(f"format --data={replica} --cluster=drill --replica={replica} --replicas=6")

    @staticmethod
    def tls(holder: str) -> str:
        return f"--tls-ca=certs/ca.pem --tls-cert=certs/{holder}.pem --tls-key=certs/{holder}.key"

    def run(self, words: str, status: int = 0) -> str:
        ran = subprocess.run([MENDLOG, *words.split()], cwd=self.home, capture_output=True, text=True, check=False)
        if ran.returncode != status:
            raise RuntimeError(f"mendlog {words} exited with {ran.returncode}: {ran.stdout} {ran.stderr}")
        return ran.stdout

    def operate(self, words: str, status: int = 0) -> str:
        self.typed.append(words)
        addresses = ",".join(f"{HOST}:{7400 + replica}" for replica in REPLICAS)
        return self.run(f"{words} --addresses={addresses} --deadline=180s {self.tls('operator')}", status)

    def start(self) -> None:
        peers = ",".join(f"{HOST}:{7500 + replica}" for replica in REPLICAS)
        for replica in REPLICAS:
            start = (
                f"start --data={replica} --cluster=drill --replica={replica} --peers={peers} --reserve=32MiB "
                f"--listen={HOST}:{7400 + replica} {self.tls(f'replica-{replica}')} {self.archive}"
            )
            with (self.home / f"{replica}.log").open("a") as log:
                self.replicas.append(subprocess.Popen([MENDLOG, *start.split()], cwd=self.home, stdout=log, stderr=log))

    def kill(self) -> None:
        for replica in self.replicas:
            replica.kill()
        while self.replicas:
            self.replicas.pop().wait()

    def plan(self) -> dict[str, Any]:
        return dict(json.loads(self.run(f"restore {self.archive} --gone=0,1,2,3,4,5 --json")))

    def cut_store(self) -> None:
        self.store.rename(self.home / "away")
        self.store.touch()

    def restore(self) -> int:
        """Restores onto empty disks, opens the ledger, and returns its incarnation."""
        self.store.unlink()
        (self.home / "away").rename(self.store)
        for replica in REPLICAS:
            shutil.rmtree(self.home / str(replica))
        token = self.plan()["token"]
        self.run(f"restore {self.archive} --gone=0,1,2,3,4,5 --confirm={token} --data 0 1 2 3 4 5")
        self.start()
        opened = self.operate(f"open --confirm={token} --json")
        self.typed.clear()
        return int(json.loads(opened)["incarnation"])


class Operator:
    """The operator's own bank has one refusal and its replacement in the lost entries."""

    def __init__(self, cluster: Cluster, bank: int) -> None:
        self.cluster = cluster
        self.bank = bank
        main, spare = 2 * bank, 2 * bank + 1
        self.refused = f"pay,{new_id()},{spare},2,10,own,,\n"
        self.void = f"void,{new_id()},{spare},2,1,,{new_id()},true\n"
        self.paid = f"pay,{new_id()},{main},{spare},10,own-top-up,,\npay,{new_id()},{main},2,10,own,,\n"

    def send(self, lines: str, flags: str = "", status: int = 0) -> None:
        (self.cluster.home / "lines.csv").write_text("kind,id,from,to,amount,reference,hold_id,linked\n" + lines)
        self.cluster.operate(f"import lines.csv {flags}", status)

    def pay(self) -> None:
        self.send(self.refused, status=3)
        self.send(self.paid)

    def take_the_steps(self, incarnation: int) -> None:
        self.send(self.void + self.refused, f"--incarnation={incarnation}", status=3)
        self.cluster.operate(f"limits set --reconciled={incarnation}")
        self.cluster.operate(f"limits set --reconciled={incarnation} --bank={self.bank}")
        self.send(self.paid, f"--incarnation={incarnation}")


def open_accounts(operator: Caller, banks: int) -> None:
    """Bank N has account 2N, which may be overdrawn, and 2N + 1, which may not."""
    accounts = [
        {"id": number, "bank": number // 2, "currency": "EUR", "overdraftLimit": 0 if number % 2 else 10**12}
        for number in range(2, 2 * banks + 2)
    ]
    assert set(operator.write("CreateAccounts", {"accounts": accounts})["outcomes"]) == {"OUTCOME_ACCEPTED"}


def work(drill: Drill, banks: list[Bank]) -> None:
    while drill.phase != Phase.OVER:
        for bank in banks:
            bank.step()


def spread(times: list[float], since: float) -> str:
    seconds = sorted(it - since for it in times)
    half, most = (seconds[len(seconds) * percent // 100] for percent in (50, 90))
    return f"first {seconds[0]:.1f} s, half {half:.1f} s, 90% {most:.1f} s, last {seconds[-1]:.1f} s"


def check(cluster: Cluster, banks: list[Bank]) -> list[str]:
    """Compares the banks' books with the log, and returns what is wrong."""
    entries = map(json.loads, cluster.operate("log --json").splitlines())
    made = [it["transfer"] for it in entries if it["outcome"] == "accepted" and "transfer" in it]
    paid = Counter(it["reference"] for it in made if it["kind"] not in ("hold", "void", "expire"))
    booked = {
        it.invoice for bank in banks if bank.finished_at for it in bank.records if it.state == State.PAID
    } | {"own", "own-top-up"}
    silent = {it.invoice for bank in banks if not bank.finished_at for it in bank.records}
    print(f"invoices paid: {len(paid)}")
    wrong = {
        "paid twice": [invoice for invoice, times in paid.items() if times > 1],
        "booked as paid, but not in the log": sorted(booked - paid.keys()),
        "in the log, but not booked as paid": sorted(paid.keys() - booked - silent),
    }
    return [f"{len(invoices)} invoices are {what}, such as {invoices[0]}" for what, invoices in wrong.items() if invoices]


def run(cluster: Cluster, drill: Drill, count: int, late_seconds: float, pool: ThreadPoolExecutor) -> list[str]:
    cluster.start()
    reader = Caller(drill, "operator", 0)
    open_accounts(reader, count + 1)
    operator = Operator(cluster, count + 1)
    callers = [Caller(drill, f"bank-{number}", number) for number in range(1, count + 1)]
    groups = []
    threads = min(WORKERS, count // 2)
    for thread in range(threads):
        # A connection serves one thread, so a bank pays another of its group.
        own = callers[thread::threads]
        for_banks = Caller(drill, "operator", thread)
        groups.append([Bank(drill, it, own[nth - 1], for_banks) for nth, it in enumerate(own)])
    banks = sorted((bank for group in groups for bank in group), key=lambda it: it.caller.number)
    never, *others = banks
    never.only_resends = True
    late = [bank for bank in others if bank.caller.number % 10 == 0]
    prompt = [bank for bank in others if bank not in late]
    workers: list[Future[None]] = [pool.submit(work, drill, group) for group in groups]

    def wait_for(what: str, condition: Callable[[], object]) -> None:
        due = time.monotonic() + PATIENCE_SECONDS
        while not condition():
            for worker in workers:
                if worker.done():
                    worker.result()
            if time.monotonic() > due:
                raise RuntimeError(f"waited in vain for {what}")
            time.sleep(0.05)

    def let_each_bank_take(steps: int) -> None:
        goals = [(bank, bank.steps + steps) for bank in banks]
        wait_for("each bank's payments", lambda: all(bank.steps >= goal for bank, goal in goals))

    let_each_bank_take(2)
    position = int(reader.call("GetIncarnation", {})["position"])
    wait_for("the archive", lambda: int(cluster.plan()["kept_position"]) >= position)
    cluster.cut_store()
    cut_at = time.monotonic()
    drill.phase = Phase.STORE_DOWN
    operator.pay()
    let_each_bank_take(3)
    last = int(reader.call("GetIncarnation", {})["position"])
    cluster.kill()
    killed_at = time.monotonic()
    drill.incarnation = cluster.restore()
    opened_at = time.monotonic()
    drill.opened_ns = time.time_ns()
    drill.phase = Phase.RESTORED
    for bank in [never, *prompt]:
        bank.is_told = True
    operator.take_the_steps(drill.incarnation)
    operator_at = time.monotonic()
    wait_for("the prompt banks", lambda: all(bank.finished_at for bank in prompt))
    wait_for("the late banks' time", lambda: time.monotonic() > opened_at + late_seconds)
    wait_for("the late banks' retries", lambda: all(bank.waits for bank in [never, *late]))
    told_at = time.monotonic()
    for bank in late:
        bank.is_told = True
    wait_for("the late banks", lambda: all(bank.finished_at for bank in late))
    wait_for("the stale queues", lambda: not any(bank.stale for bank in others))
    let_each_bank_take(2)
    kept = int(reader.call("GetIncarnation", {"incarnation": 0})["lastKeptPosition"])
    drill.phase = Phase.OVER
    for worker in workers:
        worker.result()
    cluster.operate("limits show")
    commands = len(cluster.typed)

    done = sum((bank.done for bank in banks), Counter[str]())
    print(f"banks: {len(prompt)} prompt, {len(late)} late, 1 never")
    print(f"lost: about {last - kept} entries, in {killed_at - cut_at:.1f} s")
    print(f"the steps: {dict(done)}")
    print(f"requests that waited: {sum(bank.waits for bank in banks)}")
    print(f"from the loss to the opening: {opened_at - killed_at:.1f} s")
    print(f"the operator's commands after `open`: {commands}, and its steps took {operator_at - opened_at:.1f} s")
    for name, group in (("prompt", prompt), ("late", late), ("never", [never])):
        for kind, is_dated in (("dated", True), ("undated", False)):
            if times := [it.resumed_at for it in group if it.is_dated == is_dated and it.resumed_at]:
                print(f"first new payment after the opening, {name}, {kind} IDs: {spread(times, opened_at)}")
    print(f"prompt banks finished, after the opening: {spread([it.finished_at for it in prompt], opened_at)}")
    print(f"late banks were told {told_at - opened_at:.1f} s after the opening")
    print(f"late banks finished, after that: {spread([it.finished_at for it in late], told_at)}")
    print(f"the bank that only resends was told: {never.last_wait}")

    wrong = check(cluster, banks)
    if commands > MAX_COMMANDS:
        wrong.append(f"the operator typed {commands} commands")
    if f"until bank {never.caller.number} has" not in never.last_wait:
        wrong.append("the bank that only resends was not told why it waits")
    if min(done[it] for it in ("cancelled", "voided again", "sent again")) < len(others):
        wrong.append("the restore lost too little to test the steps")
    return wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--banks", type=int, default=900, help="at least 10")
    parser.add_argument("--late-seconds", type=float, default=60, help="how long the late banks take to begin")
    parser.add_argument("--skip-cancelling", action="store_true", help="have the banks leave out the first step")
    flags = parser.parse_args()
    if flags.banks < 10:
        parser.error("--banks must be at least 10")
    with tempfile.TemporaryDirectory() as home, ThreadPoolExecutor(WORKERS) as pool:
        cluster = Cluster(Path(home), flags.banks)
        drill = Drill(HOST, Path(home) / "certs", flags.skip_cancelling)
        try:
            wrong = run(cluster, drill, flags.banks, flags.late_seconds, pool)
        finally:
            drill.phase = Phase.OVER
            cluster.kill()
    print("\n".join(wrong) or "no invoice was paid twice, and none was lost")
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
