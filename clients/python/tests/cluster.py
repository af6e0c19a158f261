"""A cluster of real processes on loopback, from the binary that MENDLOG names."""

import os
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import grpc

from mendlog import Tls
from mendlog.v1 import ledger_pb2 as api

REPLICAS = 6
GET_STATUS = "/mendlog.v1.ReplicaService/GetStatus"


def run(*arguments: object) -> None:
    subprocess.run([os.environ["MENDLOG"], *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def free_addresses(count: int) -> list[str]:
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{each.getsockname()[1]}" for each in sockets]


class Cluster:
    def __init__(self, *, tls: bool = False) -> None:
        self._scratch = tempfile.TemporaryDirectory()
        self.home = Path(self._scratch.name)
        addresses = free_addresses(2 * REPLICAS)
        self.addresses, peers = addresses[:REPLICAS], ",".join(addresses[REPLICAS:])
        if tls:
            names = ["--cluster", "test", "--replicas", REPLICAS, "--hosts", "127.0.0.1", "--banks", "1,2"]
            run("certs", "--dir", self.home / "certs", *names)

        self.processes = []
        for replica, address in enumerate(self.addresses):
            member = ["--data", self.home / str(replica), "--cluster", "test", "--replica", replica]
            run("format", *member, "--replicas", REPLICAS)
            own = self.tls(f"replica-{replica}")
            security = (
                ["--tls-ca", own.ca, "--tls-cert", own.cert, "--tls-key", own.key] if tls else ["--insecure"]
            )
            command = [
                os.environ["MENDLOG"],
                "start",
                *member,
                "--peers",
                peers,
                "--listen",
                address,
                *security,
            ]
            with open(self.home / f"{replica}.log", "wb") as log:
                self.processes.append(subprocess.Popen(list(map(str, command)), stdout=log, stderr=log))

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        for replica, process in enumerate(self.processes):
            process.kill()
            process.wait()
            if failure:
                print(f"replica {replica}:\n{(self.home / f'{replica}.log').read_text()}")
        self._scratch.cleanup()

    def tls(self, holder: str) -> Tls:
        certs = self.home / "certs"
        return Tls(certs / "ca.pem", certs / f"{holder}.pem", certs / f"{holder}.key")

    def signal(self, which: signal.Signals, *replicas: int) -> None:
        for replica in replicas:
            self.processes[replica].send_signal(which)

    def primary(self) -> int:
        for _ in range(600):
            for replica, address in enumerate(self.addresses):
                with grpc.insecure_channel(address, [("grpc.use_local_subchannel_pool", 1)]) as channel:
                    ask: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(GET_STATUS)
                    try:
                        status = ask(b"", timeout=1)
                    except grpc.RpcError:
                        continue
                if api.GetStatusResponse.FromString(status).role == api.ROLE_PRIMARY:
                    return replica
            time.sleep(0.1)
        raise TimeoutError("no replica became the primary")

    def addresses_from(self, replica: int) -> list[str]:
        return self.addresses[replica:] + self.addresses[:replica]
