"""A disk of its own for each replica, as slow as an ordinary cloud volume. It needs root.

Each is an ext4 file system on a loop device whose file is in memory, so the machine's own disk plays no part.
The kernel's block throttle limits it. That has one limit for reads and another for writes, and none for their sum.
"""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

VERSION_1 = Path("/sys/fs/cgroup/blkio")
VERSION_2 = Path("/sys/fs/cgroup")
SIZE_BYTES = 200 << 30


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


class Volume:
    """A file system at `path`, which `cleanup` removes. A process is limited once it has joined `group`."""

    def __init__(self, cleanup: ExitStack, path: Path) -> None:
        image = Path(f"/dev/shm/volume-{os.getpid()}-{path.name}")
        with image.open("xb") as file:
            file.truncate(SIZE_BYTES)
        try:
            device = run("losetup", "--find", "--show", "--sector-size=4096", image)
        finally:
            image.unlink()
        cleanup.callback(run, "losetup", "--detach", device)
        run("mkfs.ext4", "-q", "-m0", "-Tlargefile", "-Jsize=64", device)
        path.mkdir()
        run("mount", "-o", "noatime,noinit_itable", device, path)
        cleanup.callback(run, "umount", path)
        self.path = path
        self.device = Path("/sys/block") / Path(device).name
        self.group = (VERSION_1 if VERSION_1.exists() else VERSION_2) / image.name
        self.group.mkdir()
        cleanup.callback(self.group.rmdir)

    def limit(self, write_mb: int, read_mb: int) -> None:
        """Limits the megabytes a second that the group's processes write and read."""
        number = (self.device / "dev").read_text().strip()
        if VERSION_1.exists():
            (self.group / "blkio.throttle.write_bps_device").write_text(f"{number} {write_mb * 10**6}")
            (self.group / "blkio.throttle.read_bps_device").write_text(f"{number} {read_mb * 10**6}")
        else:
            (self.group / "io.max").write_text(f"{number} wbps={write_mb * 10**6} rbps={read_mb * 10**6}")

    def traffic(self) -> tuple[int, int]:
        """The bytes that the device has written and read, with the file system's own."""
        fields = (self.device / "stat").read_text().split()
        return int(fields[6]) * 512, int(fields[2]) * 512
