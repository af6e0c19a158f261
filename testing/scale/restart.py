#!/usr/bin/env python3
"""Measures checkpoints, restarts and rebuilds of a large ledger. docs/performance.md has the results.

Accounts are drawn evenly, which changes the most of them and so is the worst case for a checkpoint.
MENDLOG names the binary, and DATA where the data goes. Each result is a line of JSON.
"""

import argparse
import http.client
import itertools
import json
import multiprocessing
import os
import random
import shutil
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from launch import DATA, MENDLOG, Process

BATCH = 8192
# Account numbers come in groups of 2^21, from the second group on. Each is sent as a varint of five bytes,
# so that a request can be filled a column at a time.
GROUP = 1 << 21
SENDERS = 8


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def table(convert: Callable[[int], int]) -> bytes:
    return bytes(map(convert, range(256)))


def report(what: str, **figures: object) -> None:
    rounded = {name: round(it, 2) if isinstance(it, float) else it for name, it in figures.items()}
    print(json.dumps({"what": what, **rounded}), flush=True)


def timed(condition: Callable[[], object]) -> float:
    began = time.monotonic()
    while not condition():
        assert time.monotonic() - began < 600, "still waiting after ten minutes"
        time.sleep(0.01)
    return time.monotonic() - began


class Replica(Process):
    def evict(self) -> None:
        """Drops the replica's files from the page cache."""
        for path in self.data.iterdir():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def ask(self, method: str, request: object) -> Any:
        return json.loads(call(self.address, method, json.dumps(request).encode(), "json", 0.25) or b"{}")

    def status(self, *names: str) -> list[int]:
        status = self.ask("ReplicaService/GetStatus", {})
        return [int(status.get(name, 0)) for name in names]

    def is_primary(self) -> bool:
        return bool(self.ask("ReplicaService/GetStatus", {}).get("role") == "ROLE_PRIMARY")

    def lag(self) -> int:
        commit, checkpoint = self.status("commitPosition", "checkpointPosition")
        return commit - checkpoint

    def read(self, ids: list[int]) -> Any:
        return self.ask("LedgerService/GetAccounts", {"ids": ids}).get("accounts")

    def megabytes(self, pattern: str) -> int:
        return sum(it.stat().st_blocks for it in self.data.glob(pattern)) * 512 // 10**6

    def peak_mib(self) -> int:
        return int(Path(f"/proc/{self.pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def call(address: str, method: str, body: bytes, encoding: str, timeout: float) -> bytes | None:
    connection = http.client.HTTPConnection(address, timeout=timeout)
    try:
        connection.request("POST", f"/mendlog.v1.{method}", body, {"Content-Type": f"application/{encoding}"})
        response = connection.getresponse()
        answer = response.read()
    except OSError:
        return None
    finally:
        connection.close()
    assert b"invalid_argument" not in answer, answer
    return answer if response.status == 200 else None


def write(address: str, method: str, items: bytearray) -> None:
    """Sends a request until it is answered. Every item must be accepted."""
    body = field(1, str(uuid.uuid4()).encode()) + field(2, 1) + items
    while (answer := call(address, f"LedgerService/{method}", body, "proto", 30)) is None:
        time.sleep(0.005)
    assert answer.endswith(b"\x01" * BATCH), f"outcomes {set(answer[-BATCH:])}"


def open_accounts(address: str, sender: int, groups: int, count: int) -> None:
    rest = field(2, 1) + field(3, b"XTS") + field(4, (2**63 - 1) // 2)
    items = bytearray(b"".join(field(3, bytes([8, nth & 127 | 128, 0, 0, 0, 0]) + rest) for nth in range(BATCH)))
    size = len(items) // BATCH
    second_bytes = bytes(nth >> 7 | 128 for nth in range(2 * BATCH))
    for first in range(GROUP + sender * BATCH, GROUP + count, SENDERS * BATCH):
        items[4::size] = second_bytes[first % (2 * BATCH) :][:BATCH]
        for column, byte in enumerate([first >> 14 & 127 | 128, first >> 21 & 127 | 128, first >> 28], 5):
            items[column::size] = bytes([byte]) * BATCH
        write(address, "CreateAccounts", items)


def pay(address: str, sender: int, groups: int, count: int, extra: bytes = b"") -> None:
    rest = field(5, 1234) + field(10, int(time.time()) * 10**9) + extra
    item = field(3, b"\x18aaaaa\x20bbbbb" + field(1, str(uuid.uuid4()).encode()) + rest)
    items, size = bytearray(item * BATCH), len(item)
    more = table(lambda it: it | 128)
    group = [table(lambda it: (1 + it % groups) & 127 | 128), table(lambda it: (1 + it % groups) >> 7)]
    parity = [table(lambda it: it & 126 | 128), table(lambda it: it | 129)]
    digits = [16 + it for it in [*range(8), *range(24, 36)]]
    for _ in range(sender * BATCH, count, SENDERS * BATCH):
        # One account is odd and the other even, so that they differ.
        random.shuffle(parity)
        for start, lowest in zip([3, 9], parity, strict=True):
            high = random.randbytes(BATCH)
            for column, convert in enumerate([lowest, more, more], start):
                items[column::size] = random.randbytes(BATCH).translate(convert)
            for column, convert in enumerate(group, start + 3):
                items[column::size] = high.translate(convert)
        for column in digits:
            items[column::size] = random.randbytes(BATCH // 2).hex().encode()
        write(address, "CreateTransfers", items)


def hold(address: str, sender: int, groups: int, count: int) -> None:
    pay(address, sender, groups, count, field(2, 1) + field(7, 86_400))


@contextmanager
def sending(job: Callable[[str, int, int, int], None], to: Replica, groups: int, count: int = 0) -> Iterator[None]:
    """Runs the senders meanwhile. With a count, it then waits until they have sent that many."""
    arguments = [(to.address, it, groups, count or 10**15) for it in range(SENDERS)]
    senders = [multiprocessing.Process(target=job, args=it, daemon=True) for it in arguments]
    for sender in senders:
        sender.start()
    yield
    for sender in senders:
        if not count:
            sender.kill()
        sender.join()
        assert sender.exitcode in (0, -9), "a sender failed"


def fill(job: Callable[[str, int, int, int], None], to: Replica, groups: int, count: int) -> None:
    began = time.monotonic()
    if count:
        with sending(job, to, groups, count):
            pass
        seconds = time.monotonic() - began
        report(job.__name__, count=count, s=seconds, rate=round(count / seconds), replay=to.lag())


@contextmanager
def ledger(options: argparse.Namespace, count: int) -> Iterator[tuple[list[Replica], int]]:
    """A cluster that has been filled, with the primary first, and its number of groups of accounts."""
    groups = -(-int(options.accounts) // GROUP)
    with tempfile.TemporaryDirectory(dir=DATA) as root:
        replicas = [Replica(Path(root), number, count) for number in range(count)]
        try:
            for replica in replicas:
                replica.start()
            timed(lambda: any(it.is_primary() for it in replicas))
            replicas.sort(key=Replica.is_primary, reverse=True)
            fill(open_accounts, replicas[0], groups, groups * GROUP)
            fill(hold, replicas[0], groups, int(options.holds))
            fill(pay, replicas[0], groups, int(options.transfers))
            yield replicas, groups
        except BaseException:
            subprocess.run(["tail", "-n", "8", *sorted(Path(root).glob("*.log"))], check=False)
            raise
        finally:
            for replica in replicas:
                replica.kill()


def restart(options: argparse.Namespace) -> None:
    """One replica takes transfers as fast as it can, and is killed when it has the most to replay."""
    with ledger(options, 1) as ([replica], groups):
        for _ in range(options.rounds):
            restart_once(replica, groups, options.seconds)


def restart_once(replica: Replica, groups: int, seconds: float) -> None:
    lags: list[int] = []
    positions: list[int] = []
    with sending(pay, replica, groups):
        began = time.monotonic()
        while (elapsed := time.monotonic() - began) < seconds:
            lags.append(replica.lag())
            if elapsed >= len(positions):
                positions += replica.status("commitPosition")
            time.sleep(0.01)
        timed(lambda: replica.lag() > 0.9 * max(lags) or time.monotonic() - began > 2 * seconds)
    rates = sorted(after - before for before, after in itertools.pairwise(positions))
    # These accounts are read before the kill, and must be the same after it unless a request was still on its way.
    ids = random.sample(range(GROUP, (groups + 1) * GROUP), 100)
    [position], before, replay, peak = replica.status("commitPosition"), replica.read(ids), replica.lag(), replica.peak_mib()
    exit_s = timed(lambda: replica.kill() or True)  # type: ignore[func-returns-value]
    snapshots = replica.megabytes("snapshot-*")
    replica.evict()
    replica.start()
    loaded = timed(lambda: replica.status("appliedPosition")[0])
    replayed = timed(lambda: replica.read(ids))
    changed = sum(old != new for old, new in zip(before or [], replica.read(ids), strict=False))
    assert changed <= 3 and replica.status("commitPosition")[0] >= position
    report("load", slowest_second=rates[0], median=statistics.median(rates), most_replay=max(lags), peak_mib=peak)
    report("restart", s=exit_s + loaded + replayed, exit_s=exit_s, load_s=loaded, replay=replay, snapshot_mb=snapshots)


def steady_load(to: list[Replica], rate: float, seconds: float) -> Callable[[], list[Any]]:
    """Starts `mendlog bench`, which checks every answer. The result waits for its timeline."""
    flags = f"--json --rate={int(rate)} --batch=20 --threads=2 --first-account={GROUP} --duration={int(seconds)}s"
    addresses = "--addresses=" + ",".join(it.address for it in to)
    load = subprocess.Popen([MENDLOG, "bench", *flags.split(), addresses], stdout=subprocess.PIPE)

    def timeline() -> list[Any]:
        output = load.communicate()[0]
        assert load.returncode == 0, "the load failed, or got a wrong answer"
        return list(json.loads(output)["timeline"])

    return timeline


def rebuild(options: argparse.Namespace) -> None:
    """A backup gets an empty disk under a steady load. With --new-disk, it does not share the others' device."""
    new_disk = tempfile.TemporaryDirectory(dir=options.new_disk)
    with new_disk, ledger(options, options.replicas) as ([*others, replica], _):
        replica.kill()
        shutil.rmtree(replica.data)
        replica.data.symlink_to(new_disk.name)
        os.sync()
        timeline = steady_load(others, options.rate, 8 + options.seconds)
        time.sleep(8)
        replica.start()
        serving = timed(lambda: replica.read([GROUP]))
        whole = serving + timed(lambda: replica.status("missingBlocks") == [0])
        fetched = replica.status("catchUpBytes")[0] // 10**6
        p99s = [step["wait_ms"]["p99"] for step in timeline()]
        before, during = statistics.median(p99s[2:7]), p99s[8 : 9 + int(whole)]
        waits = {"p99_before": before, "p99": statistics.median(during), "worst_p99": max(during)}
        report("rebuild", serving_s=serving, whole_s=whole, mb=fetched, **waits, each=[round(it) for it in p99s])


def failover(options: argparse.Namespace) -> None:
    """A backup is away under load. Just after its return, the primary and enough others fail that it is needed."""
    with ledger(options, options.replicas) as ([*others, replica], _):
        failing = (options.replicas - 1) // 2
        replica.kill()
        timeline = steady_load(others[failing:], options.rate, options.seconds + 8)
        time.sleep(options.seconds)
        replica.start()
        timed(lambda: replica.status("commitPosition")[0])
        time.sleep(0.3)
        behind = others[0].status("commitPosition")[0] - replica.status("commitPosition")[0]
        for other in others[:failing]:
            os.kill(other.pid, 9)
        waits = [step["wait_ms"]["max"] for step in timeline()[int(options.seconds) - 1 :]]
        report("failover", behind=behind, longest_wait_ms=max(waits))


def archive(options: argparse.Namespace) -> None:
    """The bytes of the archive's log for each entry, with single payments at a low rate."""
    with tempfile.TemporaryDirectory(dir=DATA) as root:
        store = Path(root, "store")
        store.mkdir()
        replica = Replica(Path(root), 0, 1)
        replica.start(f"--archive=file://{store}")
        try:
            timed(replica.is_primary)
            flags = [f"--rate={int(options.rate)}", f"--duration={int(options.seconds)}s", "--accounts=100"]
            subprocess.run([MENDLOG, "bench", f"--addresses={replica.address}", *flags], check=True, capture_output=True)
            time.sleep(2)
            [entries] = replica.status("commitPosition")
        finally:
            replica.kill()
        size = sum(it.stat().st_size for it in store.rglob("*") if it.is_file())
        report("archive", entries=entries, bytes_each=size / entries)


def main() -> None:
    cases = {it.__name__: it for it in (restart, rebuild, failover, archive)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    for name, usual in {"accounts": 40e6, "holds": 0, "transfers": 20e6, "seconds": 10, "rate": 150e3}.items():
        parser.add_argument(f"--{name}", type=float, default=usual)
    parser.add_argument("--new-disk", metavar="DIR", default=DATA)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--replicas", type=int, default=3)
    options = parser.parse_args()
    cases[options.case](options)


if __name__ == "__main__":
    main()
