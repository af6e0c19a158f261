"""Helpers that the benchmarks share: a cluster of real replicas on loopback, loads, and reporting.

The benchmarks need Linux and Python 3.9, and no packages. Each prints its results as lines of JSON. Every line
includes the machine's load average, because a busy machine distorts every timing.
"""

import argparse
import inspect
import json
import os
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

import wire

REPOSITORY = Path(__file__).resolve().parents[1]
MENDLOG = os.environ.get("MENDLOG", REPOSITORY / "target/release/mendlog")
DATA = os.environ.get("DATA", REPOSITORY / "target")
MIB = 1 << 20


class Replica:
    """One replica's process and data directory."""

    def __init__(self, cluster, number):
        self.cluster, self.number, self.process = cluster, number, None
        self.data = cluster.home_of(number) / str(number) / "data"
        self.address = f"{cluster.host}:{7400 + number}"
        self.peer_address = f"{cluster.host}:{7500 + number}"

    def start(self):
        peers = ",".join(each.peer_address for each in self.cluster.founders)
        flags = ["--peers", peers, "--listen", self.address, *self.cluster.start_flags]
        flags += [] if self in self.cluster.founders else ["--peer-address", self.peer_address]
        flags += as_words(self.cluster.tls(f"replica-{self.number}")) or ["--insecure"]
        with open(self.cluster.root / f"{self.number}.log", "a") as log:
            confine = ["taskset", "--cpu-list", f"0-{self.cluster.cores - 1}"] if self.cluster.cores else []
            settings = {**os.environ, "MENDLOG_ALLOW_NO_ARCHIVE": "true"}
            self.process = subprocess.Popen(confine + self.command("start", *flags), stderr=log, env=settings)

    def command(self, verb, *flags):
        return [MENDLOG, verb, "--data", self.data, "--cluster", "bench", "--replica", str(self.number), *flags]

    def kill(self):
        if self.process:
            self.process.send_signal(signal.SIGKILL)
            self.process.wait()

    def status(self):
        """Returns the replica's status as a dict. Absent fields read as 0, and so do all if it does not answer."""
        return wire.status(self.address)

    def is_serving(self):
        """Whether it answers a read, which requires it to have applied all that is committed."""
        return wire.attempt(self.address, "GetAccounts", wire.account_ids([1]), timeout=0.5) == "ok"

    def has_caught_up(self):
        status = self.status()
        return status["role"] in ("ROLE_PRIMARY", "ROLE_BACKUP") and not status["missingBlocks"]

    def memory_mib(self, field="VmHWM"):
        """Returns the peak resident memory, or with field="VmRSS" the current resident memory."""
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024

    def cpu_seconds(self):
        threads = Path(f"/proc/{self.process.pid}/task").glob("*/schedstat")
        return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9

    def disk_bytes(self):
        """The space taken by each kind of file: log, segment, run, snapshot and so on."""
        kinds = {}
        for file in self.data.iterdir():
            try:
                kind = file.name.split("-")[0]
                kinds[kind] = kinds.get(kind, 0) + file.stat().st_blocks * 512
            except FileNotFoundError:
                pass
        return kinds


class Cluster:
    """A context manager that founds a cluster, and on exit kills it and removes its data.

    `cores` confines the replicas to that many cores. `in_memory` is how many replicas keep their data on a RAM disk.
    With `banks`, the cluster uses TLS, `certs` has certificates for that many banks, and calls are made as the operator.
    `start_flags` are given to every replica.
    """

    def __init__(self, replicas=6, accounts=1_000_000, cores=0, in_memory=0, banks=0, start_flags=()):
        self.start_flags = start_flags
        self.root = Path(tempfile.mkdtemp(prefix="bench-", dir=DATA))
        self.ram_root = Path(tempfile.mkdtemp(prefix="bench-", dir="/dev/shm")) if in_memory else None
        self.cores, self.on_disk = cores, replicas - in_memory
        self.host = f"127.201.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
        self.replicas = [Replica(self, number) for number in range(replicas)]
        self.founders = list(self.replicas)
        self.accounts, self.loads = accounts, []
        self.banks, self.certs = banks, self.root / "certs"

    def __enter__(self):
        if self.banks:
            self.make_certificates()
        for replica in self.replicas:
            format = replica.command("format", "--replicas", str(len(self.replicas)))
            subprocess.run(format, check=True, stdout=subprocess.DEVNULL)
        for replica in self.replicas:
            replica.start()
        until(lambda: all(replica.is_serving() for replica in self.replicas))
        return self

    def __exit__(self, failure, *_):
        for load in self.loads:
            load.process.kill()
        for replica in self.replicas:
            replica.kill()
        if failure or os.environ.get("LOGS"):
            subprocess.run(["tail", "-n", "15", *sorted(self.root.glob("*.log"))])
        self.remove()

    def make_certificates(self):
        flags = {"dir": self.certs, "cluster": "bench", "replicas": len(self.replicas), "hosts": self.host}
        command = [MENDLOG, "certs", *as_words(flags), f"--banks=1-{self.banks}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self.certs / "ca.pem")
        context.load_cert_chain(self.certs / "operator.pem", self.certs / "operator.key")
        wire.CONTEXTS[self.host] = context

    def tls(self, holder):
        """Returns the flags for connecting with a holder's certificate, or none if the cluster has no TLS."""
        files = {"tls_ca": "ca.pem", "tls_cert": f"{holder}.pem", "tls_key": f"{holder}.key"}
        return {flag: self.certs / file for flag, file in files.items() if self.banks}

    def remove(self):
        wire.CONTEXTS.pop(self.host, None)
        for directory in filter(None, (self.root, self.ram_root)):
            shutil.rmtree(directory)

    def home_of(self, number):
        return self.root if number < self.on_disk else self.ram_root

    def primary(self):
        return until(lambda: next((it for it in self.replicas if it.status()["role"] == "ROLE_PRIMARY"), None))

    def backup(self):
        return self.replicas[self.primary().number - 1]

    def entries(self):
        return self.primary().status()["commitPosition"]

    def load(self, **flags):
        """Starts `mendlog bench`, and returns once it is sending. By default all loads use the same accounts."""
        self.loads.append(Load(self, {"accounts": self.accounts, "first_account": 1, **flags}))
        return self.loads[-1]

    def run(self, *words):
        """Runs one of the operator's commands."""
        flags = {"addresses": ",".join(replica.address for replica in self.replicas), **self.tls("operator")}
        subprocess.run([MENDLOG, *words, *as_words(flags)], check=True, stdout=subprocess.DEVNULL)

    def open_accounts(self):
        self.load(rate=100, duration="100ms", clients=1).report()

    def bulk(self, transfers, rate):
        """Adds about this many transfers in full batches, among at most a million of the accounts."""
        span = f"{max(transfers * 1000 // rate, 100)}ms"
        flags = {"accounts": min(self.accounts, 1_000_000), "client_skew": 0}
        return self.load(batch=8000, clients=8, rate=rate, duration=span, **flags).report()


class Load:
    """A run of `mendlog bench` in the background."""

    def __init__(self, cluster, flags):
        flags = {"addresses": ",".join(replica.address for replica in cluster.replicas), **flags}
        words = as_words({**cluster.tls("operator"), **flags})
        self.output = tempfile.TemporaryFile()
        self.process = subprocess.Popen([MENDLOG, "bench", "--json", *words], stdout=self.output)
        # `bench` starts its sending threads only after it has opened or read all its accounts.
        until(lambda: self.process.poll() is not None or self.is_sending(), timeout=3600)
        self.began = time.monotonic()

    def is_sending(self):
        try:
            threads = Path(f"/proc/{self.process.pid}/task").glob("*/comm")
            return any(thread.read_text().startswith("load") for thread in threads)
        except OSError:
            return False

    def elapsed(self):
        return time.monotonic() - self.began

    def sleep_until(self, second):
        time.sleep(max(second - self.elapsed(), 0))

    def report(self):
        """Waits for the load to end and check its balances, and returns its report."""
        assert self.process.wait() == 0, "the load failed, or got a wrong answer"
        self.output.seek(0)
        return json.load(self.output)


def as_words(flags):
    """Converts a dict to command-line flags. A flag whose value is True takes no value."""
    return [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}") for name, value in flags.items()]


def until(condition, timeout=600):
    """Polls until `condition` returns a true value, and returns that."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"still waiting after {timeout} s"
        time.sleep(0.02)
    return value


def timed(condition):
    began = time.monotonic()
    until(condition)
    return time.monotonic() - began


def p99s(report, start, end):
    """The p99 of each step of a load's timeline between two seconds, sorted."""
    return sorted(step["wait_ms"]["p99"] for step in report["timeline"] if start <= step["from_s"] < end)


def latency(report, start, end):
    steps = p99s(report, start, end)
    return {"median_p99_ms": steps[len(steps) // 2], "worst_p99_ms": steps[-1]} if steps else None


def print_result(what, **figures):
    rounded = {name: round(it, 2) if isinstance(it, float) else it for name, it in figures.items()}
    print(json.dumps({"what": what, **rounded, "load_average": round(os.getloadavg()[0])}), flush=True)


def main(about, *benchmarks):
    """Runs a command line with a subcommand for each function, and a flag for each of its parameters."""
    epilog = "MENDLOG names the binary, and DATA where the data goes. LOGS=1 shows the end of the replicas' logs."
    parser = argparse.ArgumentParser(description=about, epilog=epilog)
    commands = parser.add_subparsers(required=True, metavar="BENCHMARK")
    for benchmark in benchmarks:
        command = commands.add_parser(benchmark.__name__.replace("_", "-"), help=benchmark.__doc__)
        command.set_defaults(benchmark=benchmark)
        for name, parameter in inspect.signature(benchmark).parameters.items():
            usual = parameter.default
            command.add_argument(f"--{name.replace('_', '-')}", type=type(usual), default=usual, help=f"({usual})")
    arguments = vars(parser.parse_args())
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments.pop("benchmark")(**arguments)
