#!/usr/bin/env python3
"""Measures how fast the state machine takes full batches, posts and expiries.

First run `cargo build --release --workspace --bin mendlog --example many_holds`.
MENDLOG names another binary, and DATA where the data goes.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

TARGET = Path(__file__).resolve().parents[2] / "target"
MENDLOG = os.environ.get("MENDLOG", str(TARGET / "release/mendlog"))
MANY_HOLDS = str(TARGET / "release/examples/many_holds")
CLIENT_PORT, PEER_PORT, HTTP_PORT, DELAYED_PORT = 7400, 7500, 7600, 7700


def address(port: int) -> str:
    return f"127.0.0.1:{port}"


def open_holds() -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://{address(HTTP_PORT)}/metrics", timeout=10).read().decode().splitlines()
    return next(int(line.split()[-1]) for line in lines if line.startswith("mendlog_open_holds{"))


def delay_link(replica: int, seconds: float) -> None:
    """Passes connections on to a replica's port for peers, with a delay in each direction."""

    async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        later = asyncio.get_running_loop().call_later
        with suppress(OSError):
            while data := await source.read(1 << 20):
                later(seconds, sink.write, data)
        later(seconds, sink.close)

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", PEER_PORT + replica)
        except OSError:
            return writer.close()
        await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))

    async def listen() -> None:
        await (await asyncio.start_server(serve, "127.0.0.1", DELAYED_PORT + replica)).serve_forever()

    asyncio.run(listen())


def tls_flags(holder: str) -> list[str]:
    return ["--tls-ca=certs/ca.pem", f"--tls-cert=certs/{holder}.pem", f"--tls-key=certs/{holder}.key"]


@contextmanager
def cluster(replicas: int, round_trip_ms: float = 0, has_tls: bool = False) -> Iterator[str]:
    """Starts a cluster with one replica in each site, in a new working directory, and gives its addresses."""
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory(dir=os.environ.get("DATA", TARGET))))
        if has_tls:
            flags = f"certs --dir=certs --cluster=scale --replicas={replicas} --hosts=127.0.0.1 --banks=1"
            subprocess.run([MENDLOG, *flags.split()], check=True, capture_output=True)
        for number in range(replicas):
            link = multiprocessing.Process(target=delay_link, args=(number, round_trip_ms / 2000))
            link.start()
            stack.callback(link.kill)
            who = [f"--data={number}", "--cluster=scale", f"--replica={number}"]
            subprocess.run([MENDLOG, "format", *who, f"--replicas={replicas}"], check=True, capture_output=True)
            peers = ",".join(address((PEER_PORT if it == number else DELAYED_PORT) + it) for it in range(replicas))
            security = tls_flags(f"replica-{number}") if has_tls else ["--insecure"]
            command = [MENDLOG, "start", *who, f"--peers={peers}", f"--listen={address(CLIENT_PORT + number)}"]
            command.append(f"--http={address(HTTP_PORT + number)}")
            settings = {**os.environ, "MENDLOG_ALLOW_NO_ARCHIVE": "true"}
            replica = stack.enter_context(subprocess.Popen([*command, *security, "--log-level=error"], env=settings))
            stack.callback(replica.kill)
        yield ",".join(address(CLIENT_PORT + it) for it in range(replicas))


def bench(addresses: str, *flags: str) -> "subprocess.Popen[bytes]":
    command = [MENDLOG, "bench", "--json", f"--addresses={addresses}", *flags]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def result_of(load: "subprocess.Popen[bytes]") -> Any:
    output = load.communicate()[0]
    assert load.returncode == 0, "the load failed, or got a wrong answer"
    return json.loads(output.splitlines()[-1])


def batches(options: argparse.Namespace) -> None:
    """Full batches of immediate transfers on one replica, with TLS."""
    with cluster(1, has_tls=True) as addresses:
        flags = f"--batch=8000 --clients=16 --in-flight=2 --accounts=1000000 --duration={options.seconds}s"
        result = result_of(bench(addresses, *flags.split(), *tls_flags("operator")))
        print(f"transfers: {result['rate']} a second")


def posts(options: argparse.Namespace) -> None:
    """One replica opens all the holds, and then posts a fifth of them."""
    with cluster(1) as addresses:
        subprocess.run([MANY_HOLDS, addresses, str(options.holds)], check=True)


def expiry(options: argparse.Namespace) -> None:
    """All the holds fall due together, beside 150,000 payments a second, in three distant sites."""
    with cluster(3, options.round_trip_ms) as addresses:
        deadline = int(time.time()) + options.due_in
        subprocess.run([MANY_HOLDS, addresses, str(options.holds), str(deadline)], check=True)
        time.sleep(max(0, deadline - 3 - time.time()))
        load = bench(addresses, "--rate=150000", "--batch=20", "--threads=2", f"--duration={options.seconds}s")
        while (left := open_holds()) and load.poll() is None:
            time.sleep(0.1)
        print(f"expired: {options.holds - left} in {time.time() - deadline:.1f} s")
        print("payments' p99 in each second, ms:", *(round(it["wait_ms"]["p99"]) for it in result_of(load)["timeline"]))


def main() -> None:
    cases = {it.__name__: it for it in (batches, posts, expiry)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    for name, usual in {"holds": 20_000_000, "seconds": 35, "round-trip-ms": 20, "due-in": 45}.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    options = parser.parse_args()
    cases[options.case](options)


if __name__ == "__main__":
    main()
