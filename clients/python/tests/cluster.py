"""A cluster of real processes on loopback, from the binary that MENDLOG names."""

import itertools
import json
import os
import signal
import subprocess
import tempfile
import time
from ipaddress import IPv4Address
from pathlib import Path

import grpc

from mendlog import Tls
from mendlog.v1 import ledger_pb2 as api

REPLICAS = 6
GET_STATUS = "/mendlog.v1.ReplicaService/GetStatus"
GET_TRANSFERS = "/mendlog.v1.LedgerService/GetTransfers"
# A loopback address of this process's own, and ports below those that the kernel hands out. So nothing can
# take a port before its replica has started.
HOST = IPv4Address("127.64.0.0") + os.getpid()
PORTS = itertools.count(10_000)


def run(*arguments: object) -> bytes:
    return subprocess.check_output([os.environ["MENDLOG"], *map(str, arguments)])


def free_addresses(count: int) -> list[str]:
    return [f"{HOST}:{next(PORTS)}" for _ in range(count)]


class Cluster:
    def __init__(
        self,
        *,
        tls: bool = False,
        restore: list[object] | None = None,
        replicas: int = REPLICAS,
        short_window: bool = False,
        level: int | None = None,
        machines_of: "Cluster | None" = None,
    ) -> None:
        """Founds a cluster, or makes one with `mendlog restore` and these flags.

        With `machines_of`, the replicas run on that stopped cluster's machines, and so use its founding files.

        With `short_window`, it has an archive, and an ID window of two seconds. With `level`, it offers no higher one.
        """
        self._scratch = tempfile.TemporaryDirectory()
        self.home = Path(self._scratch.name)
        self._has_tls = tls
        self.founding_files: Path = machines_of.founding_files if machines_of else self.home / "certs"
        addresses = free_addresses(2 * replicas)
        self.addresses, peers = addresses[:replicas], ",".join(addresses[replicas:])
        if tls:
            names = ["--cluster", "test", "--replicas", replicas, "--hosts", HOST, "--banks", "1-3"]
            run("certs", "--dir", self.home / "certs", *names)
        if restore is not None:
            token = json.loads(run("restore", *restore, "--json"))["token"]
            run("restore", *restore, "--confirm", token, "--gone", "0,1,2,3,4,5", "--data", *self.directories())

        self.processes = []
        for replica, address in enumerate(self.addresses):
            member = ["--data", self.home / str(replica), "--cluster", "test", "--replica", replica]
            if short_window:
                member.append("--geometry=tiny")
            if restore is None:
                run("format", *member, "--replicas", replicas, *["--id-window=2s,1000"] * short_window)
            if short_window:
                (self.home / "archive").mkdir(exist_ok=True)
                member.append(f"--archive=file://{self.home}/archive")
            if machines_of is not None:
                member.append(f"--founding-file={machines_of.founding_files}/replica-{replica}.founding")
            if level is not None:
                member.append(f"--max-level={level}")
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
                env = {**os.environ, "MENDLOG_ALLOW_NO_ARCHIVE": "true"}
                process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=env)
                self.processes.append(process)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        for replica, process in enumerate(self.processes):
            process.kill()
            process.wait()
            if failure:
                print(f"replica {replica}:\n{(self.home / f'{replica}.log').read_text()}")
        self._scratch.cleanup()

    def raise_level(self, level: int) -> None:
        """Restarts a cluster with TLS so that it offers every level, and raises the ledger to this one."""
        for replica, old in enumerate(self.processes):
            old.kill()
            old.wait()
            assert isinstance(old.args, list)
            command = [it for it in old.args if not it.startswith("--max-level")]
            with open(self.home / f"{replica}.log", "ab") as log:
                env = {**os.environ, "MENDLOG_ALLOW_NO_ARCHIVE": "true"}
                self.processes[replica] = subprocess.Popen(command, stdout=log, stderr=log, env=env)
        self.primary()
        operator = self.tls("operator")
        security = ["--tls-ca", operator.ca, "--tls-cert", operator.cert, "--tls-key", operator.key]
        run("level", "raise", level, "--addresses", ",".join(self.addresses), *security)

    def directories(self) -> list[Path]:
        return [self.home / str(replica) for replica in range(len(self.addresses))]

    def tls(self, holder: str) -> Tls:
        certs = self.home / "certs"
        return Tls(certs / "ca.pem", certs / f"{holder}.pem", certs / f"{holder}.key")

    def signal(self, which: signal.Signals, *replicas: int) -> None:
        for replica in replicas:
            self.processes[replica].send_signal(which)

    def primary(self) -> int:
        for _ in range(3000):
            for replica, address in enumerate(self.addresses):
                with self._channel(address) as channel:
                    ask: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(GET_STATUS)
                    try:
                        status = ask(b"", timeout=1)
                    except grpc.RpcError:
                        continue
                if api.GetStatusResponse.FromString(status).role == api.ROLE_PRIMARY:
                    return replica
            time.sleep(0.02)
        raise TimeoutError("no replica became the primary")

    def await_caught_up(self) -> None:
        """Waits until every replica counts in quorums. Until then, three replicas cannot spare one."""
        for address in self.addresses:
            with self._channel(address) as channel:
                ask: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(GET_STATUS)
                for _ in range(3000):
                    status = api.GetStatusResponse.FromString(ask(b"", timeout=60, wait_for_ready=True))
                    if status.role in (api.ROLE_PRIMARY, api.ROLE_BACKUP):
                        break
                    time.sleep(0.02)
                else:
                    raise TimeoutError(f"{address} never caught up")

    def window_start(self, transfer_id: str) -> int:
        """The time after which all entries are in the ID window, as a look-up of this ID gives it."""
        request = api.GetTransfersRequest(ids=[transfer_id]).SerializeToString()
        with self._channel(self.addresses[0]) as channel:
            ask: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(GET_TRANSFERS)
            return api.GetTransfersResponse.FromString(ask(request, timeout=60)).window_start

    def command(self, holder: str, *arguments: str) -> "subprocess.CompletedProcess[str]":
        """Runs a client command with a holder's certificate."""
        own = self.tls(holder)
        command = [os.environ["MENDLOG"], *arguments, "--addresses", ",".join(self.addresses)]
        command += ["--tls-ca", str(own.ca), "--tls-cert", str(own.cert), "--tls-key", str(own.key)]
        return subprocess.run(command, capture_output=True, text=True)

    def receipt_keys(self) -> str:
        """What `mendlog receipt keys` prints, once every replica has made its key."""
        for _ in range(1000):
            ran = self.command("bank-1", "receipt", "keys", "--cluster-of-one")
            if ran.returncode == 0:
                return ran.stdout
            time.sleep(0.05)
        raise TimeoutError(ran.stderr)

    def _channel(self, address: str) -> grpc.Channel:
        options = [("grpc.use_local_subchannel_pool", 1)]
        if not self._has_tls:
            return grpc.insecure_channel(address, options)
        own = self.tls("operator")
        pems = (Path(file).read_bytes() for file in (own.ca, own.key, own.cert))
        return grpc.secure_channel(address, grpc.ssl_channel_credentials(*pems), options)

    def addresses_from(self, replica: int) -> list[str]:
        return self.addresses[replica:] + self.addresses[:replica]
