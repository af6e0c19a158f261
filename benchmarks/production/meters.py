"""Reads, from outside the replicas, what each has used: processor time, its disk and its links."""

import os
import re
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from addresses import CLIENT_PORT, LINK_PORT, STORE_PORT
from scheme import Scheme
from volumes import run


@dataclass
class Thread:
    """A thread's name without its number, and the nanoseconds for which it has run and waited for a core."""

    name: str
    ran: int
    queued: int


@dataclass
class Reading:
    """One replica's counters at one moment."""

    metrics: dict[str, float]
    threads: dict[str, Thread]
    user_ticks: int
    kernel_ticks: int
    written: int
    read: int


@dataclass
class Sample:
    """The counters of the replicas that are up, the machine's own ticks by kind, and the load's threads."""

    time: float
    replicas: dict[int, Reading]
    ticks: list[int]
    load: dict[str, Thread]


def threads(pid: int) -> dict[str, Thread]:
    found = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            ran, queued, _ = map(int, (task / "schedstat").read_text().split())
            found[task.name] = Thread(re.sub(r"[-\d]*\n", "", (task / "comm").read_text()), ran, queued)
        except OSError:
            continue  # The thread has just ended.
    return found


def read_replica(scheme: Scheme, replica: int) -> Reading:
    pid = scheme.running[replica].pid
    user, kernel = map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])
    if scheme.volumes:
        written, read = scheme.volumes[replica].traffic()
    else:
        io = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
        written, read = int(io["write_bytes"]), int(io["read_bytes"])
    return Reading(scheme.metrics(replica), threads(pid), user, kernel, written, read)


def machine_ticks() -> list[int]:
    """The ticks of the cores that this process may use, by kind."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row.split() for row in Path("/proc/stat").read_text().splitlines()]
    return [sum(int(row[kind]) for row in rows if row[0] in cores) for kind in range(1, 9)]


def sample(scheme: Scheme, load_pid: int) -> Sample:
    ticks = machine_ticks()
    now = time.monotonic()
    load = threads(load_pid)
    return Sample(now, {replica: read_replica(scheme, replica) for replica in scheme.running}, ticks, load)


def link_bytes(scheme: Scheme) -> Counter[str]:
    """The bytes that the open connections have carried, for each direction of each kind of link."""
    total: Counter[str] = Counter()
    for digits, details in re.findall(r":(\d+)\s*\n(.*)", run("ss", "-tinH", "dst", scheme.host)):
        port = int(digits)
        counts = {name: int(count) for name, count in re.findall(r"bytes_(\w+):(\d+)", details)}
        if port // 100 == LINK_PORT // 100:
            caller, callee = (f"site {replica // 2}" for replica in divmod(port - LINK_PORT, 10))
        elif port // 100 == CLIENT_PORT // 100:
            caller, callee = "banks", "replicas"
        elif port == STORE_PORT:
            caller, callee = "replicas", "store"
        else:
            continue
        total[f"{caller} to {callee}"] += counts.get("sent", 0)
        total[f"{callee} to {caller}"] += counts.get("received", 0)
    return total
