#!/usr/bin/env python3
"""Restores a large ledger onto six machines from one distant store, and prints the time to the first payment.

The ledger is a hundredth of the largest that mendlog aims at. One replica makes it, with UETRs, and is then killed.
The operator reads the plan on one machine, confirms it there, and runs it on the others once it has been published.
It exits with 1 if the restored ledger differs from the original.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from addresses import CLIENT_PORT, HTTP_PORT, PEER_PORT, REPLICAS, STORE_PORT
from scheme import Scheme

REPOSITORY = Path(__file__).resolve().parents[2]
RELEASE = REPOSITORY / "target/release"
BUILD = "cargo build --release --locked --package mendlog --bins --example distant_store"
# The first payment's accounts, which the load does not use.
PAYER, PAYEE = 10**12, 10**12 + 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--accounts", type=int, default=10_000_000, help="accounts in the ledger")
    add("--entries", type=int, default=200_000_000, help="its other entries")
    add("--geometry", default="medium", help="as for `mendlog format`; this one has epochs to match so small a ledger")
    add("--round-trip-ms", type=int, default=100, help="from each machine to the store")
    add("--megabits", type=int, default=1000, help="what each machine can download in a second")
    add("--history", default="recent", help="as for `mendlog restore`")
    add("--ledger", type=Path, metavar="DIR", help="keep the ledger here, or use the one that an earlier run has kept")
    add("--only-make", action="store_true", help="make the ledger, and do not restore it")
    add("--data", type=Path, default=REPOSITORY / "target", help="where the replicas' data goes")
    add("--binary", type=Path, default=RELEASE / "mendlog", help="the program")
    add("--store", type=Path, default=RELEASE / "examples/distant_store", help="the store's program")
    add("--trace", type=Path, metavar="FILE", help="list there each request that the restore makes, with its time")
    add("--no-build", action="store_true", help=f"do not run `{BUILD}` first")
    return parser.parse_args()


class Site:
    """The store, and the machines that use it."""

    def __init__(self, scheme: Scheme, arguments: argparse.Namespace, objects: str) -> None:
        self.scheme = scheme
        self.geometry = f"--geometry={arguments.geometry}"
        link = [f"--round-trip-ms={arguments.round_trip_ms}", f"--megabits={arguments.megabits}", "--machines=6"]
        link += ["--trace"] if arguments.trace else []
        self.store = scheme.spawn("store", arguments.store, f"--listen={scheme.host}:{STORE_PORT}", *link, objects)
        scheme.until(lambda: self.store.poll() is not None or self.printed("store"))

    def printed(self, name: str) -> list[str]:
        """The whole lines that a process has printed."""
        return (self.scheme.root / f"{name}.out").read_text().split("\n")[:-1]

    def downloads(self) -> list[list[int]]:
        """The bytes and the requests that each machine has had."""
        before = len(self.printed("store"))
        assert self.store.stdin
        os.write(self.store.stdin.fileno(), b"\n")
        self.scheme.until(lambda: len(self.printed("store")) > before)
        counts: list[list[int]] = json.loads(self.printed("store")[-1])
        return counts

    def archive(self, key: str) -> str:
        keys = self.scheme.root / f"{key}.keys"
        keys.write_text(f"aws_access_key_id={key}\naws_secret_access_key={key}\n")
        return f"--archive=s3://ledger/bench?endpoint=http://{self.scheme.host}:{STORE_PORT}&credentials={keys}"

    def start(self, replica: int, replicas: int, key: str, *flags: str) -> None:
        scheme = self.scheme
        scheme.running[replica] = scheme.spawn(
            f"replica-{replica}",
            *(scheme.binary, "start", *scheme.identity(replica), "--insecure", self.geometry, self.archive(key)),
            "--peers=" + ",".join(f"{scheme.host}:{PEER_PORT + peer}" for peer in range(replicas)),
            *(f"--listen={scheme.host}:{CLIENT_PORT + replica}", f"--http={scheme.host}:{HTTP_PORT + replica}"),
            *flags,
        )

    def run(self, *words: object) -> list[Any]:
        """Runs a command, and returns the lines of JSON that it prints."""
        done = subprocess.run([self.scheme.binary, *map(str, words), "--json"], check=True, stdout=subprocess.PIPE)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def call(self, *words: object) -> list[Any]:
        """Runs a command against the running replicas."""
        addresses = ",".join(f"{self.scheme.host}:{CLIENT_PORT + replica}" for replica in self.scheme.running)
        return self.run(*words, f"--addresses={addresses}", "--deadline=600s")

    def balances(self, accounts: int) -> list[Any]:
        """The busiest accounts, and a sample of the rest."""
        return self.call("account", "show", *range(1, 20), *range(20, accounts, max(accounts // 500, 1)))


def make_ledger(scheme: Scheme, arguments: argparse.Namespace, ledger: Path) -> None:
    """Fills a store, and saves its objects and some facts about it."""
    site = Site(scheme, arguments, f"--save={ledger}/objects")
    formatting = [str(scheme.binary), "format", *scheme.identity(0), "--replicas=1", site.geometry]
    subprocess.run(formatting, check=True, stdout=subprocess.DEVNULL)
    site.start(0, 1, "near", "--keep=0s")
    site.call("account", "create", PAYER, PAYEE, "--bank=1", "--currency=GBP", "--overdraft-limit=100")

    def entries() -> int:
        return int(scheme.metrics(0)["commit_position"])

    # A short first load shows the rate, from which the later ones are timed.
    rate = 0.0
    while (lacking := arguments.accounts + arguments.entries - entries()) > arguments.entries // 100:
        seconds = max(lacking / rate, 0.1) if rate else min(arguments.entries / 10e6, 10)
        load = ["--batch=4000", "--clients=8", "--banks=8", "--uetrs", "--holds=0.75", "--account-skew=1"]
        before = max(entries(), arguments.accounts)
        duration = f"--duration={int(seconds * 1000)}ms"
        site.call("bench", f"--accounts={arguments.accounts}", "--first-account=1", *load, duration)
        rate = (entries() - before) / seconds

    def is_archived() -> bool:
        metrics = scheme.metrics(0)
        of_store = {name.split("{")[0]: value for name, value in metrics.items() if "store=" in name}
        return not of_store["archive_lag_seconds"] and of_store["archive_sealed_epochs"] == metrics["archived_epochs"]

    # The last epoch may still be on its way.
    for _ in range(3):
        time.sleep(2)
        scheme.until(is_archived)
    facts = {"host": scheme.host, "entries": entries(), "accounts": arguments.accounts}
    facts["balances"] = site.balances(arguments.accounts)
    scheme.running.pop(0).kill()
    site.store.communicate()
    (ledger / "facts.json").write_text(json.dumps(facts))


def restore(scheme: Scheme, arguments: argparse.Namespace, ledger: Path, facts: dict[str, Any]) -> bool:
    """Restores the ledger, and prints what that took. Returns whether it is the same ledger."""
    site = Site(scheme, arguments, f"--load={ledger}/objects")

    def command(replica: int) -> list[object]:
        place = [*scheme.identity(replica), "--replicas=6", "--gone=0", f"--history={arguments.history}"]
        return ["restore", site.archive(f"machine-{replica}"), *place]

    times = {"began": time.monotonic()}
    [plan] = site.run(*command(0))
    times["plan"] = time.monotonic()
    planning = site.downloads()[0]

    def confirm(replica: int) -> subprocess.Popen[bytes]:
        words = [*command(replica), f"--confirm={plan['token']}", "--json"]
        return scheme.spawn(f"restore-{replica}", scheme.binary, *words)

    first = confirm(0)
    # It begins to copy once it has published the plan.
    scheme.until(lambda: first.poll() is not None or "copying" in (scheme.root / "restore-0.log").read_text(), 3600)
    times["confirm"] = time.monotonic()
    if any(it.wait() for it in [first, *map(confirm, REPLICAS[1:])]):
        raise ChildProcessError("a restore failed")
    times["copy"] = time.monotonic()
    downloads = site.downloads()
    kept = sum(it.stat().st_size for it in (scheme.root / "0/data").iterdir())

    for replica in REPLICAS:
        site.start(replica, 6, f"machine-{replica}")
    site.call("account", "show", PAYER)
    times["start"] = time.monotonic()
    site.call("open")
    times["open"] = time.monotonic()
    [paid] = site.call("pay", f"--from={PAYER}", f"--to={PAYEE}", "--amount=1")
    times["pay"] = time.monotonic()

    if arguments.trace:
        shutil.copy(scheme.root / "store.log", arguments.trace)
    steps = zip(list(times)[1:], list(times.values()), list(times.values())[1:], strict=False)
    print(f"{plan['kept_position']} entries, the checkpoint at {plan['checkpoint_position']}, {kept / 1e9:.2f} GB kept")
    print(", ".join(f"{name} {end - start:.1f} s" for name, start, end in steps))
    print(f"the plan alone: {planning[0] / 1e9:.2f} GB in {planning[1]} requests")
    for name, (size, requests) in ("the first machine", downloads[0]), ("any other", max(downloads[1:])):
        print(f"{name}: {size / 1e9:.2f} GB in {requests} requests, {size / kept:.2f} times what it keeps")
    is_same = plan["kept_position"] == facts["entries"] and site.balances(facts["accounts"]) == facts["balances"]
    is_right = is_same and paid["position"] > facts["entries"]
    print(f"{times['pay'] - times['began']:.1f} s to the first payment, {'checked' if is_right else 'WRONG'}")
    return bool(is_right)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not arguments.no_build:
        subprocess.run(BUILD.split(), cwd=REPOSITORY, check=True)
    for name in [name for name in os.environ if name.startswith("MENDLOG_")]:
        del os.environ[name]
    with tempfile.TemporaryDirectory(prefix="restore-", dir=arguments.data) as directory:
        root = Path(directory).resolve()
        ledger = arguments.ledger or root / "ledger"
        try:
            if not (ledger / "facts.json").exists():
                with ExitStack() as cleanup:
                    (root / "old").mkdir()
                    make_ledger(Scheme(cleanup, root / "old", arguments.binary, 0, []), arguments, ledger)
                shutil.rmtree(root / "old")
            if arguments.only_make:
                return 0
            facts = json.loads((ledger / "facts.json").read_text())
            with ExitStack() as cleanup:
                # The ledger knows its store by its address.
                scheme = Scheme(cleanup, root, arguments.binary, 0, [], facts["host"])
                return 0 if restore(scheme, arguments, ledger, facts) else 1
        except (OSError, subprocess.CalledProcessError):
            for log in sorted(root.glob("**/*-0.log")):
                print(f"{log.name}:", *log.read_text().splitlines()[-8:], sep="\n  ", file=sys.stderr)
            raise


if __name__ == "__main__":
    sys.exit(main())
