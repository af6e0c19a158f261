#!/usr/bin/env python3
"""Times payments with attachments through each interface, on a new cluster of one for each size.

First run `make python java` and `cargo build --release --workspace --bin mendlog --example attachments`.
Then run this with target/python/bin/python. One caller makes 200 single payments, and then 9,000 in requests of 300.
It reads those from the feed, and looks them all up. The command makes only single payments, and reads others'.
"""

import base64
import http.client
import importlib
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any
from uuid import uuid4

from launch import MENDLOG, TARGET, cluster

SINGLES, COUNT, REQUEST = 200, 9000, 300


def output(*command: object) -> str:
    return subprocess.run([str(it) for it in command], check=True, capture_output=True, text=True).stdout


def laps(steps: Callable[[str, bytes], Iterator[None]]) -> Callable[[str, bytes], list[float]]:
    """Times what a generator does between one yield and the next."""
    return lambda *given: [end - start for start, end in pairwise(time.monotonic() for _ in steps(*given))]


def rust(addresses: str, attachment: bytes) -> list[float]:
    return [float(it) for it in output(TARGET / "release/examples/attachments", addresses, len(attachment)).split()]


def java(addresses: str, attachment: bytes) -> list[float]:
    built = TARGET.parent / "clients/java/target"
    path = f"{built / 'classes'}:{(built / 'classpath').read_text()}"
    source = TARGET.parent / "testing/scale/Attachments.java"
    return [float(it) for it in output("java", "-cp", path, source, addresses, len(attachment)).split()[-4:]]


@laps
def python(addresses: str, attachment: bytes) -> Iterator[None]:
    mendlog = importlib.import_module("mendlog")
    with mendlog.Client(addresses) as client:
        client.pay(mendlog.transfer(1, 2, 1))
        yield
        last = max(client.pay(mendlog.transfer(1, 2, 1, attachment=attachment)) for _ in range(SINGLES))
        yield
        transfers = [mendlog.transfer(1, 2, 1, attachment=attachment) for _ in range(COUNT)]
        for start in range(0, COUNT, REQUEST):
            client.submit(transfers[start : start + REQUEST])
        yield
        entries = list(client.read_log(last))
        yield
        entries += client.transfers(it.id for it in transfers)
        yield
    assert sum(it.HasField("transfer") and it.transfer.attachment == attachment for it in entries) == 2 * COUNT


class JsonCaller:
    """Calls one replica over HTTP/1.1."""

    def __init__(self, addresses: str, attachment: bytes) -> None:
        self.connection = http.client.HTTPConnection(addresses.split(",")[0])
        self.attachment = base64.b64encode(attachment).decode()

    def post(self, method: str, kind: str, body: bytes) -> bytes:
        self.connection.request("POST", f"/mendlog.v1.LedgerService/{method}", body, {"content-type": kind})
        return self.connection.getresponse().read()

    def call(self, method: str, **request: Any) -> Any:
        return json.loads(self.post(method, "application/json", json.dumps(request).encode()))

    def pay(self, count: int) -> list[str]:
        ids = [str(uuid4()) for _ in range(count)]
        same = {"debitAccount": 1, "creditAccount": 2, "amount": 1, "attachment": self.attachment}
        answer = self.call("CreateTransfers", clientId=ids[0], requestNumber=1, transfers=[same | {"id": it} for it in ids])
        self.last = int(answer["firstPosition"]) + count - 1
        return ids

    def check(self, entries: list[Any]) -> None:
        assert sum(it["transfer"].get("attachment", "") == self.attachment for it in entries) == 2 * COUNT


@laps
def over_json(addresses: str, attachment: bytes) -> Iterator[None]:
    caller = JsonCaller(addresses, attachment)
    yield
    for _ in range(SINGLES):
        caller.pay(1)
    yield
    request = json.dumps({"afterPosition": caller.last}).encode()
    ids = [it for _ in range(COUNT // REQUEST) for it in caller.pay(REQUEST)]
    yield
    stream = memoryview(caller.post("ReadLog", "application/connect+json", len(request).to_bytes(5, "big") + request))
    entries = []
    while stream[0] == 0:
        end = 5 + int.from_bytes(stream[:5], "big")
        entries += json.loads(bytes(stream[5:end]))["entries"]
        stream = stream[end:]
    yield
    for start in range(0, COUNT, 256):
        entries += caller.call("GetTransfers", ids=ids[start : start + 256])["entries"]
    yield
    caller.check(entries)


@laps
def command(addresses: str, attachment: bytes) -> Iterator[None]:
    Path("message").write_bytes(attachment)
    caller = JsonCaller(addresses, attachment)
    flags = ["--json", f"--addresses={addresses}"]
    yield
    for _ in range(SINGLES):
        output(MENDLOG, "pay", "--from=1", "--to=2", "--amount=1", *flags, *["--attachment=message"][: len(attachment)])
    yield
    ids = [it for _ in range(COUNT // REQUEST) for it in caller.pay(REQUEST)]
    yield
    text = output(MENDLOG, "log", f"--after={caller.last - COUNT}", *flags)
    yield
    text += output(MENDLOG, "lookup", *flags, *ids)
    yield
    caller.check([json.loads(it) for it in text.splitlines()])


def main() -> None:
    print("interface  bytes   one, ms   send, ms   feed, ms  look-up, ms")
    for name, measure in {"rust": rust, "java": java, "python": python, "json": over_json, "command": command}.items():
        for size in 0, 100, 4096:
            with cluster(1) as addresses:
                for number in 1, 2:
                    terms = f"--bank={number} --currency=XTS --overdraft-limit=1000000 --addresses={addresses}"
                    output(MENDLOG, "account", "create", number, *terms.split())
                singles, *rest = measure(addresses, bytes(it % 256 for it in range(size)))
                print(f"{name:9}{size:7}{singles / SINGLES * 1000:10.2f}", *(f"{it * 1000:10.0f}" for it in rest))


if __name__ == "__main__":
    main()
