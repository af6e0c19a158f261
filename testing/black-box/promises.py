#!/usr/bin/env python3
"""Runs the whole check of PROMISES.md on one machine, and prints a result for every row. See README.md.

It must run as root. It exits with 0 if every run passed, and with 1 if not.
"""

import argparse
import collections
import concurrent.futures
import dataclasses
import os
import re
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent

# For each verdict, the rows that it is evidence for in any run under load.
ALWAYS = {
    "durable": "P1 P7 P8 P11 P35 P142",
    "ordered": "P2 P10 P11 P12 P35 P70 P78 P79 P128 P151 P181",
    "linearizable": "P2 P10",
    "once": "P3 P15",
    "convergent": "P5 P28",
    "rules": "P8 P20 P63 P64 P65 P69 P77 P133 P150 P177 P178",
    "expiry": "P62",
    "answered": "P49 P50",
    "losses": "P22",
    "receipts": "P79 P104 P105",
    "levels": "P143",
    "denied": "P158",
}
IN_LAB = {
    "serving": "P47",
    "reading": "P47",
    "verified": "P25 P29 P33",
    "caps": "P67 P192 P373",
    "rules": "P66 P68 P80 P180 P182 P192 P197 P371 P372 P373",
    "durable": "P371",
    "once": "P371",
    "ordered": "P373 P374",
}
WITH_ARCHIVE = {"once": "P13 P16 P17 P18 P144 P147", "rules": "P148 P375", "history": "P13 P89 P201", "archived": "P90 P96"}
IN_REAL_TIME = {"expiry": "P57 P58 P61 P66 P179"}


@dataclasses.dataclass
class Run:
    """One script, and the rows that its verdicts are evidence for. A script in checks/ names its own rows."""

    name: str
    command: list
    settings: dict = dataclasses.field(default_factory=dict)
    evidence: tuple = ()
    is_alone: bool = False  # it judges short times or takes the whole machine, so no other run may be beside it

    def rows_of(self, verdict):
        return {row for rows in self.evidence for row in rows.get(verdict, "").split()}

    def rows(self):
        if self.evidence:
            return {row for rows in self.evidence for verdict in rows for row in self.rows_of(verdict)}
        return set(re.findall(r"\bP\d+\b", Path(self.command[1]).read_text()))

    def results(self, output):
        """Yields each row that the output has a result for, whether it held, and what was checked."""
        for word, rows, text in re.findall(r"^(held|BROKEN) +(?:\[([P\d ]+)\] )?(.*)", output, flags=re.M):
            for row in rows.split() or self.rows_of(text.split(",")[0]):
                yield row, word == "held", text

    def is_complete(self, output):
        if not self.evidence:
            return re.search(r"^finished:", output, flags=re.M)
        verdicts = set(re.findall(r"^(?:held|BROKEN) +(\w+)", output, flags=re.M))
        has_all = all(verdict in verdicts for rows in self.evidence for verdict in rows)
        return has_all and not re.search(r"^error: (that fault|DURATION|the traffic)", output, flags=re.M)


def runs(new, old, rate):
    """Returns every run, the longest first."""

    def lab(name, *evidence, **settings):
        usual = dict(TLS=1, ARCHIVE=1, RATE=rate, DURATION=120, NETWORK="", STORE="")
        return Run(name, [HERE / "lab.sh", new], usual | settings, (ALWAYS, IN_LAB, *evidence))

    def script(name, *arguments, is_alone=False):
        command = [sys.executable, HERE / "checks" / f"{name}.py", *arguments]
        return Run("-".join([name, *arguments]), command, is_alone=is_alone)

    everything = lab(
        "lab-faults",
        WITH_ARCHIVE,
        IN_REAL_TIME,
        {"durable": "P4 P6 P26 P36 P37 P51 P145", "ordered": "P4 P36 P145", "serving": "P87", "repaired": "P93"},
        {"clients": "P111 P112 P116 P117 P125"},
        DURATION=180,
        CLIENTS="command python java",
        FIRST="strand damage wipe old kill freeze fill",
        MACHINE="power power power kill freeze stall crawl fill mislead strand wipe old damage",
        NETWORK="isolate deafen mute link shun muffle choke blur",
        STORE="hang unmount empty rot",
    )
    limits = dict(TLS=1, ARCHIVE=1, RATE=rate)
    upgrade = dict(TLS=1, ARCHIVE=1, GEOMETRY="tiny", FAULTS=1, RATE=rate, DURATION=120)
    upgraded = {
        "durable": "P108 P166",
        "receipts": "P166",
        "rules": "P108",
        "caps": "P67",
        "levels": "P109",
        "refused": "P110",
        "bench": "P115",
        "pauses": "P130",
    }
    alone = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    from_previous = [
        Run("upgrade", [*alone, HERE / "upgrade.sh", old, new], upgrade, (ALWAYS, upgraded)),
        Run("releases", [sys.executable, HERE / "checks" / "releases.py", old]),
        lab("lab-upgrade-cuts", {"durable": "P108"}, PREVIOUS=old, CUTS=1, TLS=1, ARCHIVE=1, MACHINE="", NETWORK="", STORE=""),
        lab(
            "lab-upgraded",
            {"durable": "P208", "members": "P208", "keys": "P208"},
            PREVIOUS=old,
            STANDBYS=2,
            FIRST="replace",
            MACHINE="replace kill",
        ),
    ]
    return [
        everything,
        Run("local", [*alone, HERE / "local.sh", new], limits, (ALWAYS, {"rules": "P73"})),
        script("damage", "archive"),
        lab(
            "lab-mangled",
            WITH_ARCHIVE,
            IN_REAL_TIME,
            {"durable": "P26", "convergent": "P26"},
            FIRST="zeroed misdirected",
            MACHINE="kill power damage",
        ),
        lab(
            "lab-strangers",
            WITH_ARCHIVE,
            IN_REAL_TIME,
            {"durable": "P44", "losses": "P87 P88", "serving": "P87 P88"},
            FIRST="astray fork",
            MACHINE="kill freeze",
        ),
        lab(
            "lab-full",
            IN_REAL_TIME,
            {"once": "P19", "durable": "P19 P51", "serving": "P51", "reading": "P52"},
            ARCHIVE="",
            RESERVE_MIB=32,
            FIRST="brim crowd",
            MACHINE="fill kill power",
        ),
        lab(
            "lab-clocks",
            WITH_ARCHIVE,
            IN_REAL_TIME,
            {"serving": "P59"},
            APART="10ms",
            FIRST="relay mislead",
            MACHINE="mislead strand",
            NETWORK="shun",
        ),
        lab(
            "lab-lasting",
            WITH_ARCHIVE,
            DURATION=300,
            FIRST="long-kill long-power long-freeze long-stall long-fill long-isolate long-deafen long-mute",
            MACHINE="long-kill long-power long-freeze long-stall long-fill long-isolate long-deafen long-mute",
        ),
        lab(
            "lab-disks",
            WITH_ARCHIVE,
            {"durable": "P6 P376", "ordered": "P376", "serving": "P376"},
            {"clients": "P377", "rules": "P377"},
            DEVICES=1,
            LOAD=300_000,
            FIRST="read-errors write-errors flush-errors drag",
            MACHINE="power read-errors write-errors flush-errors drag",
        ),
        lab("lab-searches", WITH_ARCHIVE, STORE_DELAY="20ms", FIRST="skew", MACHINE="skew kill freeze"),
        lab(
            "lab-restore",
            WITH_ARCHIVE,
            IN_REAL_TIME,
            {"durable": "P98 P101", "stopped": "P101", "waits": "P152 P154"},
            DURATION=150,
            FIRST="revive blind",
            MACHINE="power kill freeze",
            LAST="restore",
        ),
        lab(
            "lab-members",
            WITH_ARCHIVE,
            {"ordered": "P183", "reading": "P183", "convergent": "P183", "durable": "P185", "once": "P185"},
            {"serving": "P184 P186 P189", "members": "P187", "removed": "P188", "keys": "P190"},
            STANDBYS=2,
            DURATION=150,
            FIRST="replace lose interrupt",
            MACHINE="replace kill",
        ),
        lab(
            "lab-gray",
            WITH_ARCHIVE,
            {"ordered": "P173 P198", "serving": "P198 P200 P203", "reading": "P200", "answered": "P203"},
            {"roles": "P173", "exports": "P193 P194", "durable": "P206", "members": "P206", "keys": "P206"},
            STANDBYS=2,
            ROLES=1,
            EXPORTS=1,
            STATEMENT_INDEX="64MiB",
            KEEP="30s",
            APART="10ms",
            DURATION=180,
            FIRST="replace yield damage",
            MACHINE="kill power damage",
            NETWORK="lossy narrow distant stutter yield",
            LAST="mend restore",
        ),
        *(from_previous if old else []),
        script("damage", "none"),
        *map(
            script,
            "room aftermath machines archive searches starts inputs hangs restore growth disks banks outage tools clocks ports".split(),
        ),
        *map(script, "finality roles exports waits followers monitoring recovery recipe retries sizes".split()),
        *(script(name, is_alone=True) for name in ("hostile", "figures", "readme")),
    ]


def perform(run, logs, seed):
    began = time.monotonic()
    settings = {name: str(value) for name, value in (run.settings | {"SEED": seed}).items()}
    with open(logs / f"{run.name}.log", "w+") as log:
        code = subprocess.call(run.command, env=os.environ | settings, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        log.seek(0)
        output = log.read()
    state = "passed" if code == 0 else "FAILED" if run.is_complete(output) else "FAILED, and did not finish,"
    print(f"{run.name}: {state} in {time.monotonic() - began:.0f} s", file=sys.stderr, flush=True)
    return code, output


def report(all_runs, outputs):
    """Prints a row as held only if every run that has evidence for it was made, finished, and found no fault with it."""
    failures, checkers = collections.defaultdict(dict), collections.defaultdict(list)
    for run in all_runs:
        for row in run.rows():
            checkers[row].append(run)
        for row, is_held, text in run.results(outputs.get(run.name, "")):
            if not is_held:
                failures[row].setdefault(run.name, text[:90].replace("|", " "))
    limits = dict(re.findall(r"^LIMIT +\[(P\d+)\] (\w+)", "\n".join(outputs.values()), flags=re.M))
    print("| | Result | Runs |\n|---|---|---|")
    for row in re.findall(r"^\| (P\d+) ", (HERE / "PROMISES.md").read_text(), flags=re.M):
        lacking = [run.name for run in checkers[row] if not run.is_complete(outputs.get(run.name, ""))]
        if failures[row]:
            result, runs = "**broken**", [f"{name}: {text}" for name, text in failures[row].items()]
        elif len(lacking) == len(checkers[row]):
            result, runs = "not checked", []
        elif lacking:
            result, runs = "partly checked", ["lacks " + ", ".join(lacking)]
        else:
            result, runs = "held", [run.name for run in checkers[row]]
        if row in limits:
            result += f"; **broken by the known limit {limits[row]}**"
        print(f"| {row} | {result} | {'; '.join(runs)} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mendlog", type=lambda path: Path(path).resolve(), help="the binary to check")
    parser.add_argument(
        "--previous", type=lambda path: Path(path).resolve(), help="the release before it, to upgrade from"
    )
    parser.add_argument("--logs", type=Path, required=True, help="a directory for each run's output")
    parser.add_argument("--only", nargs="+", metavar="RUN", help="make only these runs")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="how many runs to make at once")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second in each run under load")
    parser.add_argument("--seed", type=int, default=int(time.time()) % 30_000, help="the first run's SEED")
    options = parser.parse_args()

    subprocess.run(["go", "build", "-C", HERE], check=True)
    os.environ["MENDLOG"] = str(options.mendlog)
    options.logs.mkdir(parents=True, exist_ok=True)
    all_runs = runs(options.mendlog, options.previous, options.rate)
    if unknown := set(options.only or ()) - {run.name for run in all_runs}:
        parser.error(f"no such run: {', '.join(unknown)}")
    started = {}
    for is_alone, jobs in ((False, options.jobs), (True, 1)):
        with concurrent.futures.ThreadPoolExecutor(jobs) as pool:
            started |= {
                run.name: pool.submit(perform, run, options.logs, options.seed + number)
                for number, run in enumerate(all_runs)
                if run.is_alone == is_alone and (not options.only or run.name in options.only)
            }
    report(all_runs, {name: future.result()[1] for name, future in started.items()})
    return 1 if any(future.result()[0] for future in started.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
