"""Six replicas with TLS in three sites, whose links and disks can be made worse while they run.

Each replica has a network namespace. This process must have one of its own too, in which it is their router.
"""

import itertools
import json
import os
import struct
import subprocess
from collections.abc import Iterable
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPLICAS = range(6)
SITES = range(3)
ROUND_TRIP_MS = 10
FLUSH_MS = 0.5


def host(replica: int) -> str:
    return f"10.99.{replica}.2"


def addresses(port: int, replicas: Iterable[int] = REPLICAS) -> str:
    return ",".join(f"{host(replica)}:{port}" for replica in replicas)


class Sites:
    """A running cluster. Its data is under `memory`, and its logs under `logs`."""

    def __init__(self, binary: Path, memory: Path, logs: Path) -> None:
        self.binary, self.memory, self.logs = binary, memory, logs
        self.children: list[subprocess.Popen[str]] = []
        self.running: dict[int, subprocess.Popen[str]] = {}
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("MENDLOG_")}
        self.environment |= {"MENDLOG_ADDRESSES": addresses(7400), **self._identity("operator")}

    def start(self) -> None:
        self._run("mount", "-t", "tmpfs", "-o", "size=8g", "gray", self.memory)
        self._run("go", "build", "-C", HERE.parent / "black-box", "-o", self.memory / "blackbox")
        self._run("cc", "-O2", "-shared", "-fPIC", "-o", self.memory / "disk.so", HERE / "slow_disk.c")
        hosts = ",".join(map(host, REPLICAS))
        self._run(self.binary, "certs", f"--dir={self.memory}/tls", "--cluster=gray", "--replicas=6", "--hosts", hosts)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for scope in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{scope}/rp_filter").write_text("0")
        self._ip([], "tuntap add name far mode tun", "link set far qlen 16384 up", "route add default dev far table 7")
        self._links = self.spawn("nice", "-n-15", self.memory / "blackbox", "distance", "--device=far", log="links")
        for replica in REPLICAS:
            self._add_machine(replica)
            self.start_replica(replica)
        self._run(self.binary, "status", "--wait=30s")

    def spawn(self, *words: object, log: str, **variables: str) -> subprocess.Popen[str]:
        """Starts a process that `close` will end."""
        with (self.logs / f"{log}.out").open("w") as output, (self.logs / f"{log}.log").open("w") as errors:
            child = subprocess.Popen(
                list(map(str, words)),
                env=self.environment | variables,
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=errors,
                text=True,
            )
        self.children.append(child)
        return child

    def close(self) -> None:
        for child in self.children:
            child.kill()
            child.wait()

    def link(self, one: int, other: int, round_trip_ms: int = ROUND_TRIP_MS, loss: float = 0, mbit: float = 0) -> None:
        """Sets both directions between two sites."""
        for source, destination in itertools.permutations((one, other)):
            print(source, destination, round_trip_ms, loss, mbit, file=self._links.stdin, flush=True)

    def disk(self, replica: int, flush_ms: float = FLUSH_MS, megabytes: int = 0) -> None:
        # The replica has the file mapped, so it must never be truncated.
        with open(os.open(self.memory / f"disk-{replica}", os.O_RDWR | os.O_CREAT), "r+b") as settings:
            settings.write(struct.pack("qq", int(flush_ms * 1e6), megabytes * 10**6))

    def lose(self, site: int) -> None:
        """Cuts a site's power, so that its connections fall silent and do not close."""
        for replica in (2 * site, 2 * site + 1):
            self._ip(self._inside(replica), "route replace blackhole default", "route del 10.99.0.0/16")
            self.running.pop(replica).kill()

    def start_replica(self, replica: int) -> None:
        self.running[replica] = self.spawn(
            *self._inside(replica),
            *("env", f"LD_PRELOAD={self.memory}/disk.so", self.binary, "start", *self._data(replica)),
            *(f"--listen={host(replica)}:7400", f"--http={host(replica)}:7600", f"--peers={addresses(7500)}"),
            *("--io=thread", "--log-format=json", "--reserve=32MiB"),
            log=str(replica),
            SLOW_DISK=f"{self.memory}/disk-{replica}",
            MENDLOG_ALLOW_NO_ARCHIVE="true",
            **self._identity(f"replica-{replica}"),
        )

    def primaries(self) -> list[int]:
        """The primary of each view so far."""
        lines = ((it, line) for it in REPLICAS for line in (self.logs / f"{it}.log").read_text().splitlines())
        began = [(json.loads(line)["timestamp"], it) for it, line in lines if '"BecamePrimary"' in line]
        return [replica for _, replica in sorted(began)]

    def _add_machine(self, replica: int) -> None:
        namespace, router = self.memory / f"net-{replica}", f"10.99.{replica}.1"
        namespace.touch()
        self._run("unshare", f"--net={namespace}", "true")
        distant = [peer for peer in REPLICAS if peer // 2 != replica // 2]
        self._ip(
            [],
            f"link add r{replica} up type veth peer eth0 netns {namespace}",
            f"address add {router}/24 dev r{replica}",
            *(f"rule add iif r{replica} to {host(peer)} table 7" for peer in distant),
        )
        self._ip(
            self._inside(replica),
            f"address add {host(replica)}/32 dev eth0",
            "link set eth0 up",
            f"route add 10.99.0.0/16 via {router} dev eth0 onlink congctl cubic",
        )
        self.disk(replica)
        self._run(self.binary, "format", *self._data(replica), "--replicas=6")

    def _data(self, replica: int) -> list[str]:
        return [f"--data={self.memory}/data-{replica}", "--cluster=gray", f"--replica={replica}"]

    def _identity(self, holder: str) -> dict[str, str]:
        files = {"CA": "ca.pem", "CERT": f"{holder}.pem", "KEY": f"{holder}.key"}
        return {f"MENDLOG_TLS_{part}": f"{self.memory}/tls/{file}" for part, file in files.items()}

    def _inside(self, replica: int) -> list[str]:
        return ["nsenter", f"--net={self.memory}/net-{replica}"]

    def _ip(self, prefix: list[str], *commands: str) -> None:
        subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def _run(self, *words: object) -> None:
        subprocess.run(list(map(str, words)), env=self.environment, stdout=subprocess.DEVNULL, check=True)
