#!/usr/bin/env python3
"""How long it takes to move another system's ledger in, on six replicas with TLS."""

import datetime
import random
import resource
import time
import uuid
from pathlib import Path

from cluster import Cluster, main, print_result

BANKS = 900


def export(directory: Path, accounts: int, transfers: int) -> None:
    """Writes the files as PostgreSQL would. A few accounts are far busier than the rest, and IDs are random."""
    rng = random.Random(1)
    balances = [0] * (accounts + 1)
    start = datetime.datetime(2024, 1, 1)
    step = datetime.timedelta(days=365) / transfers
    with open(directory / "accounts.csv", "w") as file:
        file.write("id,bank,currency,overdraft_limit\n")
        file.writelines(f"{it},{1 + it % BANKS},GBP,{1 << 50}\n" for it in range(1, accounts + 1))
    with open(directory / "transfers.csv", "w") as file:
        file.write("id,reference,from,to,amount,created_at\n")
        for nth in range(transfers):
            debit = 1 + int(accounts * rng.random() ** 3)
            credit = 1 + (debit + rng.randrange(accounts - 1)) % accounts
            amount = rng.randint(1, 100_000)
            balances[debit] -= amount
            balances[credit] += amount
            name = uuid.UUID(int=rng.getrandbits(128), version=4)
            file.write(f"{name},Invoice {nth},{debit},{credit},{amount},{start + nth * step}+00\n")
    with open(directory / "balances.csv", "w") as file:
        file.write("account,balance\n")
        file.writelines(f"{it},{balances[it]}\n" for it in range(1, accounts + 1))


def timed_run(cluster: Cluster, *words: object) -> float:
    began = time.monotonic()
    cluster.run(*map(str, words))
    return time.monotonic() - began


def load(transfers: int = 2_000_000, accounts: int = 300_000, cores: int = 0) -> None:
    """Times each command from its start to its exit, and checks every balance."""
    with Cluster(banks=1, cores=cores) as cluster:
        export(cluster.root, accounts, transfers)
        seconds = {name: timed_run(cluster, "load", cluster.root / f"{name}.csv") for name in ("accounts", "transfers")}
        print_result(
            "load",
            accounts_a_second=round(accounts / seconds["accounts"]),
            transfers_a_second=round(transfers / seconds["transfers"]),
            run_again_s=timed_run(cluster, "load", cluster.root / "transfers.csv"),
            reconcile_s=timed_run(cluster, "reconcile", cluster.root / "balances.csv"),
            other_entries=cluster.entries() - accounts - transfers,
            command_mib=resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024,
        )


def by_import(transfers: int = 2_000_000, accounts: int = 300_000) -> None:
    """Makes the same transfers as new payments, with `mendlog import`."""
    with Cluster(banks=1) as cluster:
        export(cluster.root, accounts, transfers)
        cluster.run("import", cluster.root / "accounts.csv")
        seconds = timed_run(cluster, "import", cluster.root / "transfers.csv")
        other_entries = cluster.entries() - accounts - transfers
        print_result("import", transfers_a_second=round(transfers / seconds), other_entries=other_entries)


if __name__ == "__main__":
    main(__doc__, load, by_import)
