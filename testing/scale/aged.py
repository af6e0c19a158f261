#!/usr/bin/env python3
"""Measures one replica's highest rate with a generated ID window. docs/performance.md has the results.

    cargo build --release --features mendlog-server/aged-window --target-dir target/aged
    testing/scale/aged.py random:0 random:13e9 version-7:0 version-7:50e9

That build is for this benchmark only. MENDLOG names the binary, and DATA where the data goes, which
needs 8 GB beside the load's own. Each result is a line of JSON. The load checks every answer.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import threading
from contextlib import suppress
from pathlib import Path

from launch import DATA, TARGET, Process

MENDLOG = os.environ.get("MENDLOG", str(TARGET / "aged/release/mendlog"))
# The generated runs have segment numbers of nine digits.
GENERATED_RUNS = "run-" + "[0-9]" * 9 + "*"


def keep_evicting(data: Path, stop: threading.Event) -> None:
    """Keeps the generated leaves out of the page cache, since a real window's would not fit in it."""
    while not stop.wait(0.25):
        for path in data.glob(GENERATED_RUNS):
            with suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def resident_gb(pid: int) -> float:
    kibibytes = re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
    return round(int(kibibytes) * 1024 / 1e9, 2)


def mendlog(*arguments: str) -> str:
    return subprocess.run([MENDLOG, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def measure(root: Path, window: str, load: list[str]) -> dict[str, object]:
    kind, ids = window.split(":")
    is_aged = float(ids) > 0
    replica = Process(root, 0, 1, MENDLOG)
    if is_aged:
        replica.settings["AGED_WINDOW"] = window
    replica.start(keeps_log=False)
    addresses = f"--addresses={replica.address}"
    stop = threading.Event()
    try:
        mendlog("account", "create", "1", "--bank=1", "--currency=GBP", "--deadline=5m", addresses)
        assert any(replica.data.glob(GENERATED_RUNS)) == is_aged, f"{MENDLOG} was built without the feature"
        threading.Thread(target=keep_evicting, args=(replica.data, stop)).start()
        of_kind = ["--random-ids"] if kind == "random" else []
        report = json.loads(mendlog("bench", "--json", addresses, *of_kind, *load))
        assert report["checked"] and report["wrong"] == 0, report
        return {
            "window": window,
            "rate": round(report["rate"]),
            "p50_ms": report["wait_ms"]["p50"],
            "p99_ms": report["wait_ms"]["p99"],
            "load_busy_percent": report["own_busy_percent"],
            "resident_gb": resident_gb(replica.pid),
        }
    finally:
        stop.set()
        replica.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("windows", nargs="+", metavar="KIND:IDS")
    parser.add_argument("--load", default="--batch=8000 --clients=16 --accounts=1000000 --duration=10s")
    arguments = parser.parse_args()
    for window in arguments.windows:
        with tempfile.TemporaryDirectory(dir=DATA) as root:
            print(json.dumps(measure(Path(root), window, arguments.load.split())), flush=True)


if __name__ == "__main__":
    main()
