#!/usr/bin/env python3
"""Runs the main job as a real scheme would, checks every answer, and prints where the time went.

Six replicas have TLS, an S3 archive in a slow store, and default settings. Their three sites are 20 ms apart, and one
is down. 900 uneven banks send UETRs, mostly as holds and their posts, and follow their feeds.
It exits with 1 if an answer was wrong or could not be checked.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import meters
import report
from addresses import CLIENT_PORT, REPLICAS
from crowding import crowd
from network import Network
from scheme import AS_URGENT_AS_REPLICAS, Scheme
from volumes import Volume

REPOSITORY = Path(__file__).resolve().parents[2]
RELEASE = REPOSITORY / "target/release"
BUILD = "cargo build --release --locked --package mendlog --bins --example surroundings"
ID_FLAGS = {"uetr": ["--uetrs"], "undated": ["--random-ids"], "ordered": []}
# The load runs for this long before its costs are counted. Its waits count from the start.
SETTLING_SECONDS = 2
# A replica gives up a call after this long, so an interrupted load changes no balance later.
CALL_TIMEOUT_SECONDS = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--rate", type=int, default=1_000_000, help="entries a second")
    add("--seconds", type=int, default=140, help="how long the load lasts")
    add("--accounts", type=int, default=10_000_000, help="accounts, dealt out evenly among the banks")
    add("--banks", type=int, default=900, help="banks, each with a connection and a feed")
    add("--batch", default="1:50,8:30,50:17,400:3", help="sizes of requests, with their shares")
    add("--ids", choices=ID_FLAGS, default="uetr", help="the kind of transfer ID")
    add("--no-feeds", action="store_true", help="no bank follows its feed")
    add("--feeds-away", type=int, metavar="SECONDS", help="the banks begin to follow their feeds this late")
    add("--near", action="store_true", help="send every call to the primary's site")
    add("--site-returns-at", type=int, metavar="SECOND", help="start the lost site again under the load")
    add("--blank", action="store_true", help="the lost site returns with empty disks")
    add("--history", type=int, default=0, metavar="ENTRIES", help="first write this many entries, at the highest rate")
    add("--primary-fails-at", type=int, metavar="SECOND", help="begin with all sites up, and then lose the primary's")
    add("--silent", action="store_true", help="a lost site is cut off, and closes no socket (root)")
    add("--link-mb", type=int, metavar="MB", help="each replica can send this much in a second (root)")
    add("--crowded", type=float, nargs=3, metavar=("CORES", "FROM", "TO"), help="confine a backup for these seconds")
    add("--crowd-distant", action="store_true", help="that backup is at the other site, and not beside the primary")
    add("--crowd-primary", action="store_true", help="confine the primary instead")
    add("--crowd-by-quota", action="store_true", help="its cores are a quota, as in a container (root)")
    add("--round-trip-ms", type=int, default=20, help="between sites")
    add("--put-ms", type=int, default=150, help="how long the store takes for a put")
    add("--get-ms", type=int, default=30, help="how long the store takes for a get")
    add("--disk", type=int, nargs=2, metavar=("WRITE", "READ"), help="give each replica a volume of these MB/s (root)")
    add("--data", type=Path, default=REPOSITORY / "target", help="where the replicas' data goes without --disk")
    add("--geometry", default="standard", help="as for `mendlog format`")
    add("--start-flag", action="append", default=[], metavar="FLAG", help="give this to every replica")
    add("--patience", type=int, default=600, metavar="SECONDS", help="for the feeds and the checks, after the load")
    add("--threads", type=int, default=8, help="threads that make the load")
    add("--binary", type=Path, help="the replicas' program, if not this checkout's")
    add("--load-binary", type=Path, default=RELEASE / "mendlog", help="the program that makes the load")
    add("--surroundings", type=Path, default=RELEASE / "examples/surroundings", help="the store and the links")
    add("--no-build", action="store_true", help=f"do not run `{BUILD}` first")
    add("--timeline", action="store_true", help="also print a line for each second")
    add("--logs", type=Path, metavar="DIR", help="keep the logs of the replicas and the load there")
    add("--profile", type=Path, metavar="DIR", help="record the primary and a distant backup there, with perf")
    arguments = parser.parse_args()
    if arguments.seconds < SETTLING_SECONDS + 3:
        parser.error(f"--seconds must be at least {SETTLING_SECONDS + 3}")
    if arguments.silent and arguments.blank:
        parser.error("a site that is only cut off keeps its disks, so --silent cannot go with --blank")
    return arguments


def bench_command(scheme: Scheme, arguments: argparse.Namespace, doors: list[int]) -> list[object]:
    """`mendlog bench` with the scheme's banks, accounts and kinds of payment."""
    return [
        *(arguments.load_binary, "bench", "--json", *scheme.tls("operator"), f"--bank-certs={scheme.root}/certs"),
        "--addresses=" + ",".join(f"{scheme.host}:{CLIENT_PORT + replica}" for replica in doors),
        *(f"--banks={arguments.banks}", f"--clients={arguments.banks}", "--first-account=1"),
        *(f"--accounts={arguments.accounts}", "--account-skew=1", "--holds=0.75", *ID_FLAGS[arguments.ids]),
        *(f"--threads={arguments.threads}", "--deadline=60s"),
    ]


def write_history(scheme: Scheme, arguments: argparse.Namespace) -> None:
    """Opens the accounts and pays at the highest rate, until the log has `--history` entries. Nothing is checked."""
    doors = list(scheme.running)
    load = scheme.spawn("history", *bench_command(scheme, arguments, doors), "--batch=200", "--duration=24h")
    while scheme.metrics(doors[0]).get("commit_position", 0) < arguments.history:
        scheme.expect_alive()
        if load.poll() is not None:
            raise ChildProcessError("the load that writes the history has ended")
        time.sleep(0.2)
    load.kill()
    time.sleep(CALL_TIMEOUT_SECONDS)


def start_load(scheme: Scheme, arguments: argparse.Namespace, doors: list[int]) -> subprocess.Popen[bytes]:
    """Starts `mendlog bench`, and returns once it is sending payments."""
    holds = scheme.metrics(doors[0]).get("open_holds", 0)
    load = scheme.spawn(
        "load",
        *AS_URGENT_AS_REPLICAS,
        *bench_command(scheme, arguments, doors),
        *(f"--rate={arguments.rate}", f"--duration={arguments.seconds}s", f"--batch={arguments.batch}"),
        "--client-skew=1.3",
        *([] if arguments.no_feeds else [f"--followers={arguments.banks}"]),
        *([f"--followers-away={arguments.feeds_away}s"] if arguments.feeds_away else []),
    )
    scheme.until(lambda: load.poll() is not None or scheme.metrics(doors[0]).get("open_holds", holds) != holds)
    if load.poll() is not None:
        raise ChildProcessError("the load did not start")
    return load


def lose_site(scheme: Scheme, arguments: argparse.Namespace, site: int) -> None:
    if arguments.silent and scheme.network:
        scheme.network.cut(site)
    else:
        scheme.kill_site(site)


def return_site(scheme: Scheme, arguments: argparse.Namespace, site: int) -> None:
    if arguments.silent and scheme.network:
        scheme.network.heal()
        return
    for replica in (2 * site, 2 * site + 1):
        if arguments.blank:
            scheme.wipe(replica)
        scheme.start(replica)


def measure(scheme: Scheme, arguments: argparse.Namespace) -> bool:
    """Runs the load, and prints the report. Returns whether every answer was right."""
    scheme.until(lambda: scheme.primary() is not None)
    primary = scheme.primary() or 0
    lost = (primary // 2 + 2) % 3
    if arguments.primary_fails_at is None:
        lose_site(scheme, arguments, lost)
    crowded = primary if arguments.crowd_primary else (primary + 2) % 6 if arguments.crowd_distant else primary ^ 1
    crowding = scheme.cleanup.enter_context(ExitStack())
    if arguments.history:
        write_history(scheme, arguments)
    doors = [it for it in REPLICAS if it // 2 != lost or arguments.primary_fails_at is not None]
    load = start_load(scheme, arguments, [it for it in doors if not arguments.near or it // 2 == primary // 2])

    began = time.monotonic()
    samples = []
    links: list[Counter[str]] = []
    for second in range(arguments.seconds):
        time.sleep(max(began + second - time.monotonic(), 0))
        scheme.expect_alive()
        samples.append(meters.sample(scheme, load.pid))
        if second in (SETTLING_SECONDS, arguments.seconds - 1):
            links.append(meters.link_bytes(scheme))
        if second == SETTLING_SECONDS and arguments.profile:
            profile(scheme, primary, arguments.profile, arguments.seconds - 1 - second)
        if second == arguments.primary_fails_at:
            lost = (scheme.primary() or 0) // 2
            lose_site(scheme, arguments, lost)
        if second == arguments.site_returns_at:
            return_site(scheme, arguments, lost)
        if arguments.crowded and second == arguments.crowded[1]:
            crowd(crowding, scheme, crowded, arguments.crowded[0], arguments.crowd_by_quota)
        if arguments.crowded and second == arguments.crowded[2]:
            crowding.close()
    report.print_replicas(samples[SETTLING_SECONDS:], scheme.primary() or 0)
    if arguments.site_returns_at is not None:
        report.print_return(samples[arguments.site_returns_at :], [2 * lost, 2 * lost + 1])

    if arguments.timeline:
        report.print_flow(samples)
        report.print_calls(samples)

    try:
        status = load.wait(arguments.patience)
    except subprocess.TimeoutExpired:
        rate = report.entries_between(samples[0], samples[-1]) / (samples[-1].time - samples[0].time)
        print(f"{rate:.0f} a second, NOT CHECKED: the answers, feeds and checks took over {arguments.patience} s more")
        return False
    print((scheme.root / "load.log").read_text(), end="", file=sys.stderr)
    results = json.loads((scheme.root / "load.out").read_text())
    if arguments.timeline:
        report.print_timeline(samples, results)
    if arguments.crowded or {arguments.site_returns_at, arguments.primary_fails_at, arguments.feeds_away} != {None}:
        print("each second's p99, ms:", *(f"{it['wait_ms']['p99']:.0f}" for it in results["timeline"]))
    report.print_summary(samples[SETTLING_SECONDS:], links[1] - links[0], results)
    return status == 0


def profile(scheme: Scheme, primary: int, directory: Path, seconds: int) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    distant = next(replica for replica in scheme.running if replica // 2 != primary // 2)
    for name, replica in (("primary", primary), ("backup", distant)):
        target = [f"--output={directory}/{name}.perf", f"--pid={scheme.running[replica].pid}"]
        scheme.spawn("perf", "perf", "record", "--freq=999", "--event=cpu-clock", *target, "--", "sleep", seconds)


def print_logs(root: Path) -> None:
    for log in sorted(root.glob("*.log")):
        print(f"{log.name}:", *log.read_text().splitlines()[-8:], sep="\n  ", file=sys.stderr)


def keep_logs(root: Path, directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for log in [*root.glob("*.log"), *root.glob("*.out")]:
        shutil.copy(log, directory)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not arguments.no_build:
        subprocess.run(BUILD.split(), cwd=REPOSITORY, check=True)
    for name in [name for name in os.environ if name.startswith("MENDLOG_")]:
        del os.environ[name]
    with ExitStack() as cleanup:
        directory = tempfile.TemporaryDirectory(prefix="production-", dir=arguments.data)
        root = Path(cleanup.enter_context(directory)).resolve()
        scheme = Scheme(cleanup, root, arguments.binary or RELEASE / "mendlog", arguments.banks, arguments.start_flag)
        try:
            if arguments.silent or arguments.link_mb:
                scheme.network = Network()
                if arguments.link_mb:
                    scheme.network.narrow(arguments.link_mb)
            for replica in REPLICAS if arguments.disk else ():
                scheme.volumes[replica] = Volume(cleanup, root / str(replica))
                scheme.volumes[replica].limit(*arguments.disk)
            scheme.surround(arguments.surroundings, arguments.round_trip_ms, arguments.get_ms, arguments.put_ms)
            scheme.found(arguments.geometry)
            return 0 if measure(scheme, arguments) else 1
        except (OSError, ValueError):
            print_logs(root)
            raise
        finally:
            if arguments.logs:
                keep_logs(root, arguments.logs)


if __name__ == "__main__":
    sys.exit(main())
