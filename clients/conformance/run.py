"""Runs the cases of cases.yaml against each client, on real clusters. README.md describes the format.

Usage: run.py [--only TEXT] NAME=COMMAND...

This program starts the clusters, injects the faults and judges the answers. A client's runner only makes the calls
that it is sent, so it cannot skip a case or judge one more leniently than another runner does.
"""

import argparse
import base64
import json
import os
import re
import select
import shlex
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any
from uuid import uuid4

import yaml
from cluster import HOST, Cluster, free_addresses, run

from mendlog import Outcome

CASES = Path(__file__).with_name("cases.yaml")
VECTORS = Path(__file__).with_name("receipts.json")
# Only a failing case waits this long, so both can be generous to a busy machine.
DEADLINE_SECONDS = 60
RUNNER_TIMEOUT_SECONDS = 150
# A TLS record that cannot be decrypted, and more bytes than a client's pings and status calls take.
BAD_RECORD = b"\x17\x03\x03\x00\x20" + bytes(32)
LARGE_REQUEST = 1000


class Mismatch(Exception):
    """A client did not do what a case expects."""


def check(expected: Any, actual: Any, path: str = "the answer") -> None:
    """Checks that `actual` has what `expected` has. A mapping may have more keys, but a list no more items."""
    if isinstance(expected, dict) and list(expected) == ["matching"]:
        if not (isinstance(actual, str) and re.search(expected["matching"], actual)):
            raise Mismatch(f"{path} is {actual!r}, which does not match {expected['matching']!r}")
    elif isinstance(expected, dict) and isinstance(actual, dict):
        for key, value in expected.items():
            check(value, actual.get(key), f"{path}.{key}")
    elif isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        for index, (value, item) in enumerate(zip(expected, actual)):
            check(value, item, f"{path}[{index}]")
    elif isinstance(expected, str) and isinstance(actual, dict):
        check(expected, actual.get("outcome"), f"{path}.outcome")
    elif type(expected) is not type(actual) or expected != actual:
        raise Mismatch(f"{path} is {json.dumps(actual)}, not {json.dumps(expected)}")


def check_success(answer: Any) -> None:
    """What a step expects if it does not say: no error, and no refused item."""
    for item in answer if isinstance(answer, list) else [answer]:
        if isinstance(item, dict) and ("error" in item or item.get("outcome", "accepted") != "accepted"):
            raise Mismatch(f"it failed: {json.dumps(item)}")


class Runner:
    """The process of one client's runner."""

    def __init__(self, command: str) -> None:
        self._stderr = tempfile.NamedTemporaryFile("a+")
        self._process = subprocess.Popen(
            shlex.split(command), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self._stderr, text=True
        )

    def send(self, request: dict[str, Any]) -> None:
        assert self._process.stdin
        print(json.dumps(request), file=self._process.stdin, flush=True)

    def receive(self) -> Any:
        assert self._process.stdout
        if not select.select([self._process.stdout], [], [], RUNNER_TIMEOUT_SECONDS)[0]:
            raise Mismatch("the runner did not answer")
        if not (line := self._process.stdout.readline()):
            raise Mismatch("the runner exited")
        return json.loads(line)

    def stderr(self) -> str:
        return Path(self._stderr.name).read_text()

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()
        self._stderr.close()


class Proxies:
    """A TCP proxy for each replica. They can lose an answer, although the request reaches its replica."""

    def __init__(self, targets: list[str], cleanup: ExitStack) -> None:
        self.addresses = free_addresses(len(targets))
        # Set to discard all later answers on the next connection that carries a request.
        self.armed = threading.Event()
        # Set to follow the next large request with a bad record, and to refuse all later connections.
        self.breaking = threading.Event()
        self._broken = False
        for address, target in zip(self.addresses, targets):
            listener = cleanup.enter_context(socket.create_server(self._split(address)))
            cleanup.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=self._accept, args=(listener, target), daemon=True).start()

    @staticmethod
    def _split(address: str) -> tuple[str, int]:
        host, port = address.split(":")
        return host, int(port)

    def _accept(self, listener: socket.socket, target: str) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self._relay, args=(listener.accept()[0], target), daemon=True).start()

    def _relay(self, client: socket.socket, target: str) -> None:
        with suppress(OSError), client, socket.create_connection(self._split(target)) as replica:
            muted = False
            if self._broken:
                return
            while True:
                source = select.select([client, replica], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is client:
                    muted |= self.armed.is_set()
                    self.armed.clear()
                    if self.breaking.is_set() and len(data) > LARGE_REQUEST:
                        self._broken = True
                        data += BAD_RECORD
                    replica.sendall(data)
                elif not muted:
                    client.sendall(data)


class Scenario:
    """One run of one case, by one runner, on a cluster of its own."""

    def __init__(self, runner: Runner, case: dict[str, Any], cleanup: ExitStack) -> None:
        self._runner = runner
        self._cleanup = cleanup
        self._saved: dict[str, Any] = {"now": int(time.time()) * 10**9}
        self._saved["soon"] = self._saved["now"] + 1800 * 10**9
        for name, size in ("longest", 4096), ("too-long", 4097):
            self._saved[name] = base64.b64encode(bytes(nth % 256 for nth in range(size))).decode()
        replicas = case.get("replicas", 1)
        self._use(Cluster(tls=True, replicas=replicas, short_window="short_window" in case, level=case.get("level")))

    def _use(self, cluster: Cluster) -> None:
        self._cleanup.callback(cluster.__exit__, None)
        self._cluster = cluster
        if len(cluster.addresses) > 1:
            cluster.primary()
            cluster.await_caught_up()
        self._primary = cluster.primary()
        self._connected: set[str] = set()

    def step(self, step: dict[str, Any]) -> None:
        step = self._substitute(step)
        expected = step.pop("expect", None)
        save = step.pop("save", None)
        keep_trying = step.pop("eventually", False)
        client = step.pop("as", "operator")
        [(verb, argument)] = step.items()
        if action := getattr(self, f"do_{verb}", None):
            assert expected is None, f"{verb} has no answer"
            action(client, argument)
            return
        give_up = time.monotonic() + DEADLINE_SECONDS
        while True:
            if verb != "finish":
                self.do_begin(client, step)
            answer = self._saved[save] = self._runner.receive()
            try:
                return check_success(answer) if expected is None else check(expected, answer)
            except Mismatch as mismatch:
                if not keep_trying or time.monotonic() > give_up:
                    raise Mismatch(f"{mismatch}\n  in full: {json.dumps(answer)[:2000]}") from None
            time.sleep(0.05)

    def _substitute(self, value: Any) -> Any:
        """Replaces `$id-NAME` with a UUID, and `$NAME.field.0` with part of a saved answer."""
        if isinstance(value, dict) and "repeat" in value:
            item = json.dumps(value["item"])
            return [self._substitute(json.loads(item.replace("$nth", str(nth)))) for nth in range(value["repeat"])]
        if isinstance(value, dict):
            return {key: self._substitute(item) for key, item in value.items()}
        if isinstance(value, list):
            return [self._substitute(item) for item in value]
        if not (isinstance(value, str) and value.startswith("$")):
            return value
        name, *path = value[1:].split(".")
        found = self._saved.setdefault(name, str(uuid4())) if name.startswith("id-") else self._saved[name]
        for key in path:
            found = found[int(key) if isinstance(found, list) else key]
        return found

    def _replicas(self, which: str) -> list[int]:
        everyone = range(len(self._cluster.addresses))
        backups = [replica for replica in everyone if replica != self._primary]
        return {"primary": [self._primary], "backups": backups, "all": list(everyone)}[which]

    def do_connect(self, client: str, options: dict[str, Any]) -> None:
        holder = options.get("holder", client)
        own = self._cluster.tls(holder)
        if not Path(own.cert).exists():
            run("certs", "--dir", Path(own.ca).parent, "--cluster", "test", "--issue", holder)
        files = {"ca": str(own.ca), "cert": str(own.cert), "key": str(own.key)}
        if foreign := options.get("foreign"):
            other = Path(tempfile.mkdtemp(dir=self._cluster.home))
            run("certs", "--dir", other, "--cluster", "test", "--replicas", 1, "--hosts", HOST, "--banks", 1)
            files |= {name: str(other / Path(files[name]).name) for name in foreign}
        addresses = self._cluster.addresses_from(self._primary)
        if options.get("proxied"):
            self._proxies = Proxies(addresses, self._cleanup)
            addresses = self._proxies.addresses
        settings = {"addresses": addresses, "deadline": options.get("deadline", DEADLINE_SECONDS), **files}
        self._runner.send({"client": client, "call": "connect", "with": settings})
        check(options.get("expect", {"error": None}), self._runner.receive())
        self._connected.add(client)

    def do_begin(self, client: str, call: dict[str, Any]) -> None:
        if client not in self._connected:
            self.do_connect(client, {})
        [(verb, argument)] = call.items()
        self._runner.send({"client": client, "call": verb, "with": argument})

    def do_kill(self, _: str, which: str) -> None:
        self._cluster.signal(SIGKILL, *self._replicas(which))
        for replica in self._replicas(which):
            self._cluster.processes[replica].wait()

    def do_pause(self, _: str, which: str) -> None:
        self._cluster.signal(SIGSTOP, *self._replicas(which))
        # A process keeps running for a moment after the signal is sent.
        for replica in self._replicas(which):
            os.waitpid(self._cluster.processes[replica].pid, os.WUNTRACED)

    def do_resume(self, _: str, which: str) -> None:
        self._cluster.signal(SIGCONT, *self._replicas(which))

    def do_raise_level(self, _: str, level: int) -> None:
        self._cluster.raise_level(level)

    def do_lose_next_answer(self, _: str, __: None) -> None:
        self._proxies.armed.set()

    def do_break_tls(self, _: str, __: None) -> None:
        self._proxies.breaking.set()

    def do_forget(self, client: str, transfer_id: str) -> None:
        give_up = time.monotonic() + RUNNER_TIMEOUT_SECONDS
        load = ["bench", "--rate=50000", "--batch=1000", "--clients=2", "--accounts=10", "--duration=2s"]
        logged_by = time.time_ns()
        while self._cluster.window_start(transfer_id) <= logged_by:
            ran = self._cluster.command("operator", *load)
            if time.monotonic() > give_up:
                raise Mismatch(f"{transfer_id} is still in the ID window: {ran}")

    def do_sleep(self, _: str, seconds: float) -> None:
        time.sleep(seconds)

    def do_save_keys(self, _: str, name: str) -> None:
        self._saved[name] = self._saved.get(name, "") + self._cluster.receipt_keys()

    def do_restore(self, client: str, position: int) -> None:
        self.do_kill(client, "all")
        old = self._cluster
        flags: list[object] = ["--to-position", position, "--salvage", *old.directories()]
        self._use(Cluster(tls=True, replicas=len(old.addresses), restore=flags, machines_of=old))


def moved_money(entry: dict[str, Any]) -> bool:
    kind = (entry.get("transfer") or {}).get("kind")
    return entry.get("outcome") == "accepted" and kind in ("immediate", "post", "return")


def run_vectors(runner: Runner) -> None:
    """Has a client verify each vector of receipts.json, and each changed copy of those marked `every_byte`."""

    def verify(name: str, given: dict[str, str], expected: Any) -> Any:
        runner.send({"client": "", "call": "verify", "with": given})
        answer = runner.receive()
        check(expected, answer, f"{name}: the answer")
        return answer

    listed = json.loads(VECTORS.read_text(encoding="utf-8"))
    refused = {"error": "not_verified"}
    for vector in listed["vectors"]:
        field = "receipt" if "receipt" in vector else "proof"
        inputs = ("keys", "member_keys", "trusted", field)
        given = {"keys": listed["keys"]} | {key: vector[key] for key in inputs if key in vector}
        expected = vector.get("expect") or refused | {"message": {"matching": vector["refused"]}}
        answer = verify(vector["name"], given, expected)
        if field == "receipt":
            is_no_payment = "expect" in vector and not moved_money(answer["entry"])
            no_payment = refused | {"message": {"matching": "moved no money"}}
            as_payment = given | {"payment": "required"}
            verify(f"{vector['name']}, as proof of payment", as_payment, no_payment if is_no_payment else expected)
        for at in range(len(given[field].encode()) if vector.get("every_byte") else 0):
            changed = bytearray(given[field].encode())
            changed[at] ^= 1
            verify(f"{vector['name']}, with byte {at} changed", given | {field: changed.decode()}, refused)


def run_case(runner: Runner, setup: list[dict[str, Any]], case: dict[str, Any]) -> None:
    if case.get("vectors"):
        return run_vectors(runner)
    printed_before = runner.stderr()
    with ExitStack() as cleanup:
        scenario = Scenario(runner, case, cleanup)
        for step in setup + case["steps"]:
            try:
                scenario.step(step)
            except Mismatch as mismatch:
                raise Mismatch(f"  at {json.dumps(step)}\n  {mismatch}") from None
        runner.send({"client": "", "call": "close_all", "with": None})
        check_success(runner.receive())
    if case.get("quiet") and runner.stderr() != printed_before:
        raise Mismatch("  the client wrote to its standard error")


def run_client(name: str, command: str, setup: list[dict[str, Any]], cases: list[dict[str, Any]]) -> int:
    """Runs every case with one client, and returns how many failed."""
    failed = 0
    runner = Runner(command)
    for case in cases:
        began = time.monotonic()
        try:
            run_case(runner, setup, case)
            print(f"ok     {name:6} {time.monotonic() - began:4.1f} s  {case['name']}\n", end="", flush=True)
        except Exception as error:
            failed += 1
            print(f"FAILED {name}: {case['name']}\n{error}\n{runner.stderr()[-2000:]}", flush=True)
            # The runner may have exited, or be in the middle of a call.
            runner.close()
            runner = Runner(command)
    runner.close()
    return failed


def uncovered_outcomes(listed: dict[str, Any]) -> list[str]:
    """The API's outcomes that no case expects, and for which the list gives no reason."""
    steps = [step for case in listed["cases"] for step in case.get("steps", [])]
    expected = set(re.findall(r"\w+", json.dumps([step.get("expect") for step in steps])))
    outcomes = [name.removeprefix("OUTCOME_").lower() for name in Outcome.keys()]
    return [name for name in outcomes if name not in expected and name not in listed["outcomes_without_a_case"]]


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("--only", default="", help="run only the cases whose names contain this")
    parser.add_argument("runners", nargs="+", metavar="NAME=COMMAND")
    arguments = parser.parse_args()
    listed = yaml.safe_load(CASES.read_text())
    if missing := uncovered_outcomes(listed):
        sys.exit(f"error: no case expects these outcomes: {', '.join(missing)}")
    cases = [case for case in listed["cases"] if arguments.only in case["name"]]
    if not cases:
        sys.exit("error: no case has that name")

    with ThreadPoolExecutor(len(arguments.runners)) as pool:
        runners = [runner.split("=", 1) for runner in arguments.runners]
        runs = [pool.submit(run_client, name, command, listed["setup"], cases) for name, command in runners]
        failed = sum(one.result() for one in runs)
    print(f"conformance: {len(cases) * len(runs) - failed} passed, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
