"""What the checks in this directory share: a cluster of real processes, and the way that results are printed."""

import atexit
import contextlib
import glob
import hashlib
import http.client
import json
import os
import random
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import uuid

MENDLOG = os.path.abspath(os.environ.get("MENDLOG", "target/release/mendlog"))
HOME = tempfile.mkdtemp(prefix="mendlog-check.")
ENV = {k: v for k, v in os.environ.items() if not k.startswith("MENDLOG_")}
FEW_STORES = {"MENDLOG_ALLOW_NO_ARCHIVE": "true", "MENDLOG_PRUNE_WITH_ONE_STORE": "true"}
CHILDREN, MOUNTS, ALL = [], [], range(6)


@atexit.register
def clean_up():
    for child in CHILDREN:
        child.kill()
        child.wait()
    for mount in MOUNTS:
        subprocess.run(["umount", "-l", mount])
    if not os.environ.get("KEEP"):
        shutil.rmtree(HOME, ignore_errors=True)


def set_up_failed(why):
    print("SET-UP FAILED:", why)
    sys.exit(2)


def crashed(*error):
    sys.__excepthook__(*error)
    clean_up()
    os._exit(2)


sys.excepthook = crashed
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def until(condition, seconds, step=0.2):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(step)
    return result


def new_host():
    """Returns a loopback address at random, whatever seed a check has given `random`."""
    first, second, third = os.urandom(3)
    return f"127.{81 + first % 16}.{second}.{1 + third % 254}"


def new_id():
    return str(uuid.uuid4())


def transfer(debit=1, credit=2, amount=1, **more):
    return {"id": new_id(), "debitAccount": debit, "creditAccount": credit, "amount": amount, **more}


def request(items, field="transfers"):
    return {"clientId": new_id(), "requestNumber": 1, field: items}


class Cluster:
    """Real replicas on a loopback address of their own, called with JSON."""

    def __init__(self, name="c", n=6, flags=(), geometry="standard", window=None, tls=False):
        self.dir, self.n, self.flags, self.geometry, self.window, self.tls = (
            f"{HOME}/{name}",
            n,
            list(flags),
            geometry,
            window,
            tls,
        )
        self.host = new_host()
        self.data = [f"{self.dir}/{i}" for i in range(n)]
        self.process, self.env, self.certs = {}, {}, f"{self.dir}/certs"
        os.makedirs(self.dir)
        if tls:
            self.cli(
                "certs", "--dir", self.certs, "--cluster", "c", "--replicas", n, "--hosts", self.host, "--banks", "1-5"
            )

    def addresses(self, port=7400):
        return ",".join(f"{self.host}:{port + i}" for i in range(self.n))

    def environment(self, who="operator"):
        env = dict(ENV, MENDLOG_ADDRESSES=self.addresses())
        if self.tls:
            env.update(
                MENDLOG_TLS_CA=f"{self.certs}/ca.pem",
                MENDLOG_TLS_CERT=f"{self.certs}/{who}.pem",
                MENDLOG_TLS_KEY=f"{self.certs}/{who}.key",
            )
        return env

    def cli(self, *arguments, who="operator", timeout=170):
        """Runs a command, and returns its exit code and all that it printed."""
        done = subprocess.run(
            [MENDLOG, *map(str, arguments)],
            env=self.environment(who),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
        )
        return done.returncode, done.stdout

    def identity(self, i):
        return ["--data", self.data[i], "--cluster", "c", "--replica", str(i), "--geometry", self.geometry]

    def format(self, i):
        return self.cli(
            "format", *self.identity(i), "--replicas", self.n, *(["--id-window", self.window] if self.window else [])
        )

    def start(self, *replicas, more=()):
        for i in replicas:
            own = f"{self.certs}/replica-{i}"
            security = (
                ["--tls-ca", f"{self.certs}/ca.pem", "--tls-cert", own + ".pem", "--tls-key", own + ".key"]
                if self.tls
                else ["--insecure"]
            )
            with open(f"{self.dir}/{i}.log", "a") as log:
                self.process[i] = subprocess.Popen(
                    [
                        MENDLOG,
                        "start",
                        *self.identity(i),
                        "--peers",
                        self.addresses(7500),
                        "--listen",
                        f"{self.host}:{7400 + i}",
                        *security,
                        *self.flags,
                        *more,
                    ],
                    env={**ENV, **FEW_STORES, **self.env.get(i, {})},
                    stdout=log,
                    stderr=log,
                )
            CHILDREN.append(self.process[i])

    def kill(self, *replicas, how=signal.SIGKILL):
        for i in replicas:
            self.process[i].send_signal(how)
        for i in replicas if how in (signal.SIGKILL, signal.SIGTERM) else ():
            self.process[i].wait()

    def found(self, waive=False):
        """Founds the cluster, and opens accounts 1 to 3 of banks 1 to 3."""
        for i in range(self.n):
            self.format(i)
        self.start(*range(self.n))
        if waive:
            self.waive_store()
        code, text = self.cli("status", "--wait", "40s")
        accounts = [{"id": i, "bank": i, "currency": "GBP", "overdraftLimit": 10**15} for i in (1, 2, 3)]
        if code or "code" in self.write(request(accounts, "accounts"), "CreateAccounts"):
            set_up_failed(text)
        return self

    def await_spare(self):
        return self.cli("status", "--wait", "40s")[0] == 0

    def await_wait(self):
        """Returns the wait that some replica's status shows, or an empty one."""
        waits = lambda: [it for i in self.live() if (it := self.status(i).get("wait", {})).get("command")]
        return (until(waits, 20) or [{}])[0]

    def end_wait(self, who="operator"):
        wait = self.await_wait()
        return self.cli(*shlex.split(wait["command"])[1:], who=who) if wait else (1, "no replica waits")

    def waive_store(self):
        """Checks that the start waits for a store, and takes the operator's step."""
        wait, answer = self.await_wait(), self.call(0, "GetAccounts", {"ids": [1]})
        is_waiting = wait.get("kind") == "store" and answer.get("code") == "unavailable"
        check("P152", "the start waits for its store until that is dropped as an anchor", is_waiting and not self.end_wait()[0], wait)

    def restore(self, *arguments):
        """Plans a restore to this cluster's directories, and confirms it."""
        self.carry_out("restore", *arguments, "--data", *self.data)

    def recover(self, *arguments: str) -> None:
        """Plans a recovery of this cluster's directories, and confirms it."""
        self.carry_out("recover", *arguments, "--data", *self.data, "--replica", "0,1,2,3,4,5")

    def carry_out(self, *command: str) -> None:
        plan = self.cli(*command)[1]
        token = re.search(r"TOKEN: (\w+)", plan) or set_up_failed(plan)
        code, text = self.cli(*command, "--confirm", token[1], "--gone", "0,1,2,3,4,5")
        if code:
            set_up_failed(text)

    def connect(self, i, who="operator", timeout=10):
        if not self.tls:
            return http.client.HTTPConnection(self.host, 7400 + i, timeout=timeout)
        context = ssl.create_default_context(cafile=f"{self.certs}/ca.pem")
        context.load_cert_chain(f"{self.certs}/{who}.pem", f"{self.certs}/{who}.key")
        return http.client.HTTPSConnection(self.host, 7400 + i, timeout=timeout, context=context)

    def call(self, i, method, body, who="operator", timeout=10):
        """One attempt. An error has the key "code"."""
        service = "ReplicaService" if method in ("GetStatus", "GetStateHash", "Scrub") else "LedgerService"
        connection = self.connect(i, who, timeout)
        try:
            connection.request(
                "POST", f"/mendlog.v1.{service}/{method}", json.dumps(body), {"content-type": "application/json"}
            )
            return json.loads(connection.getresponse().read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return {"code": "no_connection", "message": repr(error)}
        finally:
            connection.close()

    def live(self):
        return [i for i, process in self.process.items() if process.poll() is None]

    def write(self, body, method="CreateTransfers", seconds=30, who="operator"):
        """Sends the same call to one replica after another, until it is answered or the time is up."""
        end = time.time() + seconds
        while True:
            answer = self.call(random.choice(self.live()), method, body, who)
            if (
                answer.get("code") not in ("no_connection", "unavailable", "resource_exhausted", "data_loss")
                or time.time() > end
            ):
                return answer
            time.sleep(0.1)

    def status(self, i):
        return self.call(i, "GetStatus", {}, timeout=3)

    def primary(self):
        return until(lambda: [i for i in self.live() if self.status(i).get("role") == "ROLE_PRIMARY"], 20)[0]

    def metric(self, i, name):
        connection = self.connect(i)
        connection.request("GET", "/metrics")
        return sum(
            float(line.split()[-1])
            for line in connection.getresponse().read().decode().splitlines()
            if line.startswith(name)
        )

    def peak_mib(self):
        """The most memory that any running replica has had."""
        statuses = [open(f"/proc/{self.process[i].pid}/status").read() for i in self.live()]
        return max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) for status in statuses) // 1024

    def log(self, i):
        return open(f"{self.dir}/{i}.log").read()


class Feed:
    """One call of ReadLog that follows the log, as JSON over HTTP/1. Unlike our clients, it never connects again."""

    def __init__(self, c, i, who="operator", **query):
        body = json.dumps({"follow": True, **query}).encode()
        self.connection = c.connect(i, who, timeout=30)
        self.connection.request(
            "POST",
            "/mendlog.v1.LedgerService/ReadLog",
            b"\0" + len(body).to_bytes(4, "big") + body,
            {"content-type": "application/connect+json"},
        )
        self.answer = self.connection.getresponse()

    def read(self, size, pace):
        parts = []
        while size:
            pace()
            parts.append(self.answer.read(min(size, 1024)))
            if not parts[-1]:
                raise EOFError
            size -= len(parts[-1])
        return b"".join(parts)

    def next(self, pace=lambda: None):
        """Returns the next message, and calls `pace` before each KiB of it. The last has the key "error", or none."""
        return json.loads(self.read(int.from_bytes(self.read(5, pace)[1:], "big"), pace))


RESULTS = []


def check(rows, name, is_held, detail=""):
    """Prints one result. `rows` names the rows of PROMISES.md that it is evidence for."""
    RESULTS.append(bool(is_held))
    print(
        "held   " if is_held else "BROKEN ",
        f"[{rows}]",
        name + ("" if is_held else ": " + str(detail)[:900]),
        flush=True,
    )


def finish():
    print("finished:", sum(RESULTS), "of", len(RESULTS), "held")
    sys.exit(0 if all(RESULTS) else 1)


def fingerprint(d):
    """Returns a hash of each file under a directory."""
    return {
        p: hashlib.md5(open(p, "rb").read()).hexdigest()
        for p in sorted(glob.glob(d + "/**", recursive=True))
        if os.path.isfile(p)
    }


def pay_batches(c, batches, size=1000, acked=None, pause=0, **more):
    """Sends requests that must be answered, and returns each with its answer, added to `acked`."""
    acked = [] if acked is None else acked
    for _ in range(batches):
        r = request([transfer(**more) for _ in range(size)])
        a = c.write(r)
        assert "code" not in a, a
        acked.append((r, a))
        time.sleep(pause)
    return acked


def log_of(c, *more):
    code, text = c.cli("log", "--json", *more)
    return code, [json.loads(l) for l in text.splitlines() if l.startswith("{")], text[-300:]


def missing(c, acked, *more):
    """Says which acknowledged transfers are not at their positions in the log, or returns None if all are."""
    code, entries, tail = log_of(c, *more)
    if code:
        return f"log exit {code}: {tail}"
    by = {e["position"]: json.dumps(e) for e in entries if "position" in e}
    bad = [
        (int(a["firstPosition"]) + k)
        for r, a in acked
        for k, t in enumerate(r["transfers"])
        if t["id"] not in by.get(int(a["firstPosition"]) + k, "")
    ]
    return f"{len(bad)} missing, first {bad[0]}" if bad else None


def same_hash(c, seconds=30):
    def f():
        hs = {json.dumps(c.call(i, "GetStateHash", {}, timeout=30)) for i in c.live()}
        return len(hs) == 1 and "code" not in hs.pop()

    return until(f, seconds, 0.5)


def flip(path, offset):
    with open(path, "r+b") as f:
        f.seek(offset)
        b = f.read(1)
        f.seek(offset)
        f.write(bytes([b[0] ^ 0x10]))
        f.flush()
        os.fsync(f.fileno())


def locate(c, i, p):
    """Returns the file, offset and length of the entry at a position, on a stopped replica."""
    code, text = c.cli("inspect", "--data", c.data[i], "--position", p, "--json")
    assert code == 0, text
    return json.loads(text)
