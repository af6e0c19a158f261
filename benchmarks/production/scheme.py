"""Six replicas with TLS and an S3 archive, in three distant sites, all on this machine's loopback."""

import http.client
import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from addresses import CLIENT_PORT, HTTP_PORT, PEER_PORT, REPLICAS, STORE_PORT, link_port
from network import Network
from volumes import Volume, run

# The banks and the links stand for other machines. A replica's busiest threads take this priority if they may, and
# would otherwise leave those programs a tenth of any core that they share.
AS_URGENT_AS_REPLICAS = ("nice", "-n", "-10")


@dataclass
class Scheme:
    """The cluster and its surroundings. `cleanup` ends every process, and the files are under `root`."""

    cleanup: ExitStack
    root: Path
    binary: Path
    banks: int
    start_flags: list[str]
    host: str = f"127.202.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    volumes: dict[int, Volume] = field(default_factory=dict)
    network: Network | None = None
    running: dict[int, subprocess.Popen[bytes]] = field(default_factory=dict)
    children: list[subprocess.Popen[bytes]] = field(default_factory=list)

    def spawn(self, name: str, *words: object) -> subprocess.Popen[bytes]:
        """Starts a process, whose output goes to files of that name."""
        with (self.root / f"{name}.out").open("ab") as output, (self.root / f"{name}.log").open("ab") as errors:
            child = subprocess.Popen(list(map(str, words)), stdin=subprocess.PIPE, stdout=output, stderr=errors)
        self.cleanup.callback(child.wait)
        self.cleanup.callback(child.kill)
        self.children.append(child)
        return child

    def surround(self, program: Path, round_trip_ms: int, get_ms: int, put_ms: int) -> None:
        """Starts the store, and the links between sites."""
        distant = [(one, other) for one in REPLICAS for other in REPLICAS if one // 2 != other // 2]
        links = [end for one, other in distant for end in (self.route(one, other), self.route(other, other))]
        delays = [f"--round-trip-ms={round_trip_ms}", f"--get-ms={get_ms}", f"--put-ms={put_ms}"]
        store = f"--store={self.host}:{STORE_PORT}"
        self.spawn("surroundings", *AS_URGENT_AS_REPLICAS, program, store, *delays, *links)
        self.until(lambda: "ready" in (self.root / "surroundings.out").read_text())
        (self.root / "keys").write_text("aws_access_key_id=bench\naws_secret_access_key=bench\n")

    def found(self, geometry: str) -> None:
        """Formats and starts every replica, and waits until they all serve."""
        names = ["--cluster=bench", "--replicas=6", f"--hosts={self.host}", f"--banks=1-{self.banks}"]
        run(self.binary, "certs", f"--dir={self.root}/certs", *names)
        self.start_flags.append(f"--geometry={geometry}")
        for replica in REPLICAS:
            run(self.binary, "format", *self.identity(replica), "--replicas=6", f"--geometry={geometry}")
        for replica in REPLICAS:
            self.start(replica)
        self.until(lambda: all(self.metrics(replica).get("ready") for replica in REPLICAS))

    def start(self, replica: int) -> None:
        volume = self.volumes.get(replica)
        join = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', volume.group] if volume else []
        join += self.network.prefix(replica) if self.network else []
        self.running[replica] = self.spawn(
            f"replica-{replica}",
            *(*join, self.binary, "start", *self.identity(replica), *self.tls(f"replica-{replica}")),
            "--peers=" + ",".join(self.route(replica, peer) for peer in REPLICAS),
            *(f"--listen={self.host}:{CLIENT_PORT + replica}", f"--http={self.host}:{HTTP_PORT + replica}"),
            f"--archive=s3://ledger/bench?endpoint=http://{self.host}:{STORE_PORT}&credentials={self.root}/keys",
            *self.start_flags,
        )

    def kill_site(self, site: int) -> None:
        for replica in (2 * site, 2 * site + 1):
            process = self.running.pop(replica)
            process.kill()
            process.wait()

    def wipe(self, replica: int) -> None:
        """Empties a stopped replica's data directory."""
        shutil.rmtree(self.data(replica))
        self.data(replica).mkdir()

    def primary(self) -> int | None:
        """The primary of the newest view, since one that is cut off may not know of it."""
        metrics = {it: self.metrics(it) for it in self.running}
        leaders = [it for it in metrics if metrics[it].get('role{role="primary"}')]
        return max(leaders, key=lambda it: metrics[it].get("view", 0), default=None)

    def route(self, caller: int, peer: int) -> str:
        """The address at which one replica reaches another."""
        is_near = caller // 2 == peer // 2
        return f"{self.host}:{PEER_PORT + peer if is_near else link_port(caller, peer)}"

    def data(self, replica: int) -> Path:
        return (self.volumes[replica].path if self.volumes else self.root / str(replica)) / "data"

    def identity(self, replica: int) -> list[str]:
        return [f"--data={self.data(replica)}", "--cluster=bench", f"--replica={replica}"]

    def tls(self, holder: str) -> list[str]:
        certs = self.root / "certs"
        return [f"--tls-ca={certs}/ca.pem", f"--tls-cert={certs}/{holder}.pem", f"--tls-key={certs}/{holder}.key"]

    def metrics(self, replica: int) -> dict[str, float]:
        """A replica's metrics, without their common prefix and labels. It is empty if the replica does not answer."""
        connection = http.client.HTTPConnection(self.host, HTTP_PORT + replica, timeout=1)
        try:
            connection.request("GET", "/metrics")
            page = connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()
        page = re.sub(r'cluster="bench",replica="\d",?', "", page).replace("{}", "")
        return {name: float(value) for name, value in re.findall(r"^mendlog_(.*) (\S+)$", page, re.MULTILINE)}

    def until(self, condition: Callable[[], object], seconds: float = 300) -> None:
        deadline = time.monotonic() + seconds
        while not condition():
            self.expect_alive()
            if time.monotonic() > deadline:
                raise TimeoutError(f"still waiting after {seconds} s")
            time.sleep(0.05)

    def expect_alive(self) -> None:
        for replica, process in self.running.items():
            if process.poll() is not None:
                raise ChildProcessError(f"replica {replica} exited with {process.returncode}")
