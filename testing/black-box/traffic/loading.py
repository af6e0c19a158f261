"""loading.py LINES DIRECTORY: fills a new ledger with `mendlog load`, and prints a report of each line for `blackbox check --reports`.

The command is killed a few times, and run again until it finishes. The balances must then reconcile, and the ledger is opened.
"""

import collections
import json
import os
import random
import subprocess
import sys
import time
import uuid
from pathlib import Path

ACCOUNTS = [bank * 10_000 + number for bank in (908, 909) for number in range(50)]
HISTORY_SECONDS = 400 * 86_400
KILLS = 8
NO_ANSWER = 5


def run(*arguments: object, seconds: float = 600) -> int | None:
    """Returns the exit code, or None if the command had to be killed."""
    command = [os.environ["MENDLOG"], *map(str, arguments), "--deadline", "5s"]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=seconds)
    except subprocess.TimeoutExpired:
        return None
    if done.returncode not in (0, NO_ANSWER):
        sys.exit(f"error: {arguments[0]} ended with {done.returncode}: {done.stdout}{done.stderr}")
    return done.returncode


def insist(*arguments: object) -> None:
    give_up = time.monotonic() + 600
    while run(*arguments) != 0:
        if time.monotonic() > give_up:
            sys.exit(f"error: {arguments[0]} never finished")


def date(seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def write_files(count: int, directory: Path) -> dict[str, int]:
    """Writes the accounts, the transfers and the balances to expect. Returns each line's amount, by its reference."""
    began = time.time() - HISTORY_SECONDS
    amounts, lines = {}, []
    balances: collections.Counter[int] = collections.Counter()
    held: collections.Counter[int] = collections.Counter()
    for line in range(count):
        payer, payee = random.sample(ACCOUNTS, 2)
        amount = amounts[f"loaded-{line}"] = random.randint(1, 1000)
        created = began + (HISTORY_SECONDS - 60) * line / count
        kind, expires = random.choices(["pay", "fund", "hold"], [98, 1, 1])[0], ""
        if kind == "hold":
            held[payer] += amount
            expires = date(created + random.choice([30, 2 * HISTORY_SECONDS]))
        else:
            balances[payer] -= amount
            balances[payee] += amount
        identifier = random.choice([uuid.uuid4(), ""])
        lines.append(f"{identifier},loaded-{line},{payer},{payee},{amount},{kind},{date(created)},{expires}\n")
    tables = {
        "accounts": ["id,bank,currency\n", *(f"{it},{it // 10_000},XTS\n" for it in ACCOUNTS)],
        "transfers": ["id,reference,from,to,amount,kind,created_at,expires_at\n", *lines],
        "balances": ["account,balance,held\n", *(f"{it},{balances[it]},{held[it]}\n" for it in ACCOUNTS)],
    }
    for name, rows in tables.items():
        (directory / f"{name}.csv").write_text("".join(rows))
    return amounts


def main() -> None:
    directory = Path(sys.argv[2])
    amounts = write_files(int(sys.argv[1]), directory)
    load = ("load", directory / "accounts.csv", directory / "transfers.csv")
    (directory / "loading").touch()
    for turn in range(1, KILLS + 1):
        print(f"a run of load ends with {run(*load, seconds=random.uniform(0.3, 0.6) * turn)}", file=sys.stderr)
    insist(*load)
    insist("reconcile", directory / "balances.csv")
    insist("open")
    for reference, amount in amounts.items():
        print(json.dumps(dict(client="load", reference=reference, amount=amount, said="accepted")))


main()
