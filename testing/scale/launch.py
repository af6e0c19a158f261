"""Formats and starts the replicas that the tools in this folder measure. They listen on loopback."""

import asyncio
import multiprocessing
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

TARGET = Path(__file__).resolve().parents[2] / "target"
MENDLOG = os.environ.get("MENDLOG", str(TARGET / "release/mendlog"))
DATA = os.environ.get("DATA", str(TARGET))
CLIENT_PORT, PEER_PORT, HTTP_PORT, DELAYED_PORT = 7400, 7500, 7600, 7700


def address(port: int) -> str:
    return f"127.0.0.1:{port}"


class Process:
    """One of `count` replicas. Its data directory under `root` is formatted at once."""

    def __init__(self, root: Path, number: int, count: int, binary: str = MENDLOG) -> None:
        self.binary = binary
        self.data = root / str(number)
        self.address = address(CLIENT_PORT + number)
        self.flags = [f"--data={self.data}", "--cluster=scale", f"--replica={number}"]
        self.peers = [address(PEER_PORT + it) for it in range(count)]
        self.settings = {"MENDLOG_ALLOW_NO_ARCHIVE": "true"}
        self.pid = 0
        subprocess.run([binary, "format", *self.flags, f"--replicas={count}"], check=True, stdout=subprocess.DEVNULL)

    def start(self, *flags: str, security: Iterable[str] = ("--insecure",), keeps_log: bool = True) -> None:
        """With `keeps_log`, it logs to a file beside its directory. Otherwise it prints only its errors."""
        addresses = [f"--peers={','.join(self.peers)}", f"--listen={self.address}"]
        command = [self.binary, "start", *self.flags, *addresses, *security, *flags]
        command += [] if keeps_log else ["--log-level=error"]
        log = (os.POSIX_SPAWN_OPEN, 2, f"{self.data}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        actions = [log] if keeps_log else []
        self.pid = os.posix_spawnp(self.binary, command, os.environ | self.settings, file_actions=actions)

    def kill(self) -> None:
        if self.pid:
            os.kill(self.pid, signal.SIGKILL)
            os.waitpid(self.pid, 0)
            self.pid = 0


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
def cluster(replicas: int, round_trip_ms: float = 0, banks: int = 0, site_size: int = 1) -> Iterator[str]:
    """Starts a cluster in a new working directory, and gives its addresses. With `banks`, it uses TLS."""
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory(dir=DATA)))
        if banks:
            flags = f"certs --dir=certs --cluster=scale --replicas={replicas} --hosts=127.0.0.1 --banks=1-{banks}"
            subprocess.run([MENDLOG, *flags.split()], check=True, capture_output=True)
        for number in range(replicas):
            link = multiprocessing.Process(target=delay_link, args=(number, round_trip_ms / 2000))
            link.start()
            stack.callback(link.kill)
            replica = Process(Path.cwd(), number, replicas)
            for peer in range(replicas):
                if peer // site_size != number // site_size:
                    replica.peers[peer] = address(DELAYED_PORT + peer)
            security = tls_flags(f"replica-{number}") if banks else ["--insecure"]
            replica.start(f"--http={address(HTTP_PORT + number)}", security=security, keeps_log=False)
            stack.callback(replica.kill)
        yield ",".join(address(CLIENT_PORT + it) for it in range(replicas))
