"""commands.py SECONDS: pays with the `mendlog` command, and prints what each run said, for `blackbox check --reports`.

Commands are run again, at once and much later, and imports are killed and run again. MENDLOG names the binary.
"""

import itertools
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
import uuid

PAYER, PAYEE = 9_030_003, 9_040_003
ACCOUNTS = ["--from", PAYER, "--to", PAYEE]
END = time.monotonic() + float(sys.argv[1]) - 5
numbers = itertools.count()


def run(*arguments, seconds=60):
    """Returns the exit code and the output. The code is None if the command had to be killed."""
    command = [os.environ["MENDLOG"], *map(str, arguments)]
    try:
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=seconds)
        return done.returncode, done.stdout
    except subprocess.TimeoutExpired:
        return None, ""


def send(reference: str, *arguments: object) -> tuple[int | None, str]:
    """Like `run`. These senders never repeat what was refused, so they may name the incarnation that a restore's fence asks for.

    The fence is reported too, and the checker allows it only if the log has that restore.
    """
    code, text = run(*arguments)
    fence = re.search(r"nothing ran: the ledger is in incarnation (\d+)", text)
    if not fence:
        return code, text
    report("command", reference, 0, "fenced", detail=text, incarnation=int(fence[1]))
    return run(*arguments, "--incarnation", fence[1])


def now():
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def report(client, reference, amount, said, position=0, detail="", incarnation=0):
    line = dict(client=client, reference=reference, amount=amount, said=said, position=position, detail=detail[:150])
    os.write(1, (json.dumps(line | dict(incarnation=incarnation)) + "\n").encode())


class Command:
    """One transfer with an ID of its own, whose command may be run any number of times."""

    def __init__(self, kind, *arguments, amount):
        self.id, self.reference, self.amount = str(uuid.uuid4()), f"command-{next(numbers)}", amount
        self.arguments = [kind, *arguments, "--amount", amount, "--id", self.id, "--reference", self.reference]
        self.arguments += ["--created-at", now(), "--deadline", "3s"]

    def run(self):
        """Returns the exit code, which is 3 for a refusal and 4 for no such hold. Both say that no money has moved."""
        code, text = send(self.reference, *self.arguments)
        said = {0: "accepted", 3: "not run", 4: "not run", 5: "unknown", 6: "unknown"}.get(code, f"exit code {code}")
        position = re.search(r"at position (\d+)", text) if code == 0 else None
        report("command", self.reference, self.amount, said, int(position[1]) if position else 0, text)
        return code

    def finish(self):
        while (code := self.run()) == 5 and time.monotonic() < END:
            pass
        return code


def pay_and_repeat():
    """Makes payments and long holds, posts the holds when they are old, and runs old commands again."""
    finished, holds = [], []
    while time.monotonic() < END:
        hold = Command("hold", *ACCOUNTS, "--timeout", "1h", amount=1000)
        if hold.finish() == 0:
            holds.append(hold)
        commands = [Command("pay", *ACCOUNTS, amount=random.randint(1, 1000))]
        if len(holds) > 1 and random.random() < 0.5:
            commands.append(Command("post", holds.pop(0).id, "--sender", "own", amount=random.randint(1, 1000)))
        for command in commands:
            if command.finish() == 0:
                command.run()
                finished.append(command)
        if finished:
            random.choice(finished).run()
        time.sleep(0.5)


def import_files():
    """Kills each import a few times before it lets it finish."""
    while time.monotonic() < END:
        name = f"import-{next(numbers)}"
        amounts = {f"{name}-{line}": random.randint(1, 1000) for line in range(300)}
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
            file.write("from,to,amount,reference\n")
            file.writelines(f"{PAYER},{PAYEE},{amount},{reference}\n" for reference, amount in amounts.items())
            file.flush()
            arguments = ["import", file.name, "--name", name, "--created-at", now(), "--deadline", "3s"]
            arguments += random.choice([[], ["--new"]])
            for _ in range(3):
                run(*arguments, seconds=random.uniform(0.005, 0.08))
            while (ended := send(f"{name}-0", *arguments))[0] == 5 and time.monotonic() < END:
                pass
        code, text = ended
        if code not in (0, 5, 6):
            print(f"{now()} {name} ended with {code}: {text}", file=sys.stderr)
        said = {0: "accepted", 5: "unknown", 6: "unknown"}.get(code, f"exit code {code}")
        for reference, amount in amounts.items():
            report("import", reference, amount, said, detail=text if code == 2 else "")
        time.sleep(3)


def main():
    for account in (PAYER, PAYEE):
        terms = ["--bank", account // 10_000, "--currency", "XTS", "--overdraft-limit", 10**12]
        code, text = run("account", "create", account, *terms, "--deadline", "50s")
        if code != 0:
            sys.exit(text)
    imports = threading.Thread(target=import_files)
    imports.start()
    pay_and_repeat()
    imports.join()


main()
