"""Leaves one replica too little processor time, as a busy host or a container's limit would."""

import math
import os
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

from scheme import Scheme

VERSION_1 = Path("/sys/fs/cgroup/cpu")
VERSION_2 = Path("/sys/fs/cgroup")
# The period of a quota under Kubernetes and systemd.
PERIOD_MICROS = 100_000


def confine(pid: int, cores: Iterable[int]) -> None:
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cores)


class Group:
    """A control group for processor time, which `cleanup` removes. It needs root."""

    def __init__(self, cleanup: ExitStack, name: str) -> None:
        self.path = (VERSION_1 if VERSION_1.exists() else VERSION_2) / f"crowding-{os.getpid()}-{name}"
        self.path.mkdir()
        cleanup.callback(self.remove)

    def add(self, pid: int) -> None:
        (self.path / "cgroup.procs").write_text(str(pid))

    def weigh(self, share: float) -> None:
        """Sets the group's part of a core that it shares with groups whose shares add up to one."""
        name = "cpu.shares" if VERSION_1.exists() else "cpu.weight"
        (self.path / name).write_text(str(round(10_000 * share)))

    def limit(self, cores: float) -> None:
        """Stops the whole group for the rest of each period in which it has used this many cores."""
        name = "cpu.cfs_quota_us" if VERSION_1.exists() else "cpu.max"
        (self.path / name).write_text(str(round(PERIOD_MICROS * cores)))

    def remove(self) -> None:
        for pid in (self.path / "cgroup.procs").read_text().split():
            with suppress(ProcessLookupError):
                (self.path.parent / "cgroup.procs").write_text(pid)
        self.path.rmdir()


def crowd(until: ExitStack, scheme: Scheme, replica: int, cores: float, by_quota: bool) -> None:
    """Leaves `replica` this many cores until the stack is closed. Busy loops take the rest of any core."""
    pid = scheme.running[replica].pid
    if by_quota:
        group = Group(until, "replica")
        group.add(pid)
        group.limit(cores)
        return
    usual = sorted(os.sched_getaffinity(0))
    own, others = usual[-math.ceil(cores) :], usual[: -math.ceil(cores)]
    # The other programs stand for other machines, which are not crowded.
    for child in (it for it in scheme.children if it.poll() is None):
        until.callback(confine, child.pid, usual)
        confine(child.pid, own if child.pid == pid else others)
    if cores < len(own):
        share = cores / len(own)
        group, loops = Group(until, "replica"), Group(until, "loops")
        group.weigh(share)
        loops.weigh(1 - share)
        group.add(pid)
        for core in own:
            loop = scheme.spawn("loop", "taskset", "--cpu-list", core, "sh", "-c", "while :; do :; done")
            until.callback(loop.kill)
            loops.add(loop.pid)
