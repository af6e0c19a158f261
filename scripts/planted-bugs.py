#!/usr/bin/env python3
"""Shows that the tests can fail.

Plants each patch of testing/planted-bugs/ in a copy of the source, and checks that the test which it
names passes without the bug and fails with it. See testing/planted-bugs/README.md.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
WORK = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "planted-bugs"
SOURCE = WORK / "source"
RESULTS = WORK / "results"
TEST_TIMEOUT_S = 900
BUILD_SETTINGS = {
    "CARGO_TARGET_DIR": str(WORK / "target"),
    "CARGO_INCREMENTAL": "1",
    "CARGO_PROFILE_DEV_DEBUG": "false",
    "CARGO_PROFILE_DEV_CODEGEN_UNITS": "256",
}

# A function as rustfmt lays it out. A `const fn` does not match, because it could not read the switch.
FUNCTION = re.compile(
    r"^(?P<signature>(?P<indent> *)(?:pub\S* )?(?:async )?fn "
    r"(?:.*[^{};\n]\n(?:(?P=indent) .*\n)*(?P=indent)(?! ))*?.*\{\n)"
    r"(?P<body>(?:.*\n)*?)(?P=indent)\}$",
    re.MULTILINE,
)
SWITCH = (
    "static PLANTED_BUG: ::std::sync::LazyLock<String> = "
    '::std::sync::LazyLock::new(|| ::std::env::var("PLANTED_BUG").unwrap_or_default());\n'
)

# The path of each test binary, by its crate and its option of `cargo test`.
Binaries = dict[tuple[str, str], str]


class CompileError(Exception):
    """A failed build. Its arguments are the names of the patches whose switches the errors follow."""


@dataclass
class Bug:
    name: str
    description: str
    test: str
    # The file that defines the test, and each patched file's new text. Paths are relative to the root.
    test_file: Path
    files: dict[Path, str]


def say(text: str) -> None:
    """Prints in one write, so that threads' lines do not mix."""
    print(f"{text}\n", end="", flush=True)


def read_bugs(patches: list[Path]) -> list[Bug]:
    """Applies each patch to copies of its files. Exits if one does not apply, or does not name one test."""
    definitions = defaultdict(set)
    for file in ROOT.glob("crates/**/*.rs"):
        for name in re.findall(r"fn (\w+)\(", file.read_text()):
            definitions[name].add(file.relative_to(ROOT))
    bugs = []
    for patch in patches:
        text = patch.read_text()
        test = re.search(r"^Caught by: (.*)", text, re.MULTILINE)
        if not test or len(definitions[test[1]]) != 1:
            sys.exit(f"error: {patch} must name exactly one test")
        if not re.search(r"^-[^-]", text, re.MULTILINE):
            sys.exit(f"error: {patch} only adds lines, so it could land anywhere")
        (test_file,) = definitions[test[1]]
        bugs.append(Bug(patch.stem, text.splitlines()[0], test[1], test_file, patched_files(patch)))
    return bugs


def patched_files(patch: Path) -> dict[Path, str]:
    paths = [Path(it) for it in re.findall(r"^\+\+\+ b/(.*)", patch.read_text(), re.MULTILINE)]
    with tempfile.TemporaryDirectory() as scratch:
        for path in paths:
            write_if_changed(scratch / path, (ROOT / path).read_bytes())
        command = ["patch", "--strip=1", "--silent", "--force", f"--input={patch.resolve()}"]
        if subprocess.run(command, cwd=scratch, check=False).returncode:
            sys.exit(f"error: {patch} no longer applies; see testing/planted-bugs/README.md")
        return {path: (scratch / path).read_text() for path in paths}


def write_if_changed(path: Path, contents: bytes) -> None:
    """Leaves an unchanged file its time, so that cargo does not compile it again."""
    if not path.exists() or path.read_bytes() != contents:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(contents)


def switchable_functions(code: str) -> list[re.Match[str]]:
    """Leaves out functions whose `impl Trait` may hold a closure, since no two closures have the same type."""
    functions = FUNCTION.finditer(code)
    return [it for it in functions if not (re.search(r"\) -> .*\bimpl ", it["signature"]) and "|" in it["body"])]


def split_at_bodies(code: str) -> list[str]:
    """Cuts code into pieces. Those at odd indexes are the bodies of functions."""
    cuts = [0, *(at for it in switchable_functions(code) for at in it.span("body")), len(code)]
    return [code[cuts[index] : cuts[index + 1]] for index in range(len(cuts) - 1)]


def is_switchable(bug: Bug, clean: dict[Path, bytes]) -> bool:
    """Whether the bug changes only the bodies of functions."""
    return all(
        split_at_bodies(code)[::2] == split_at_bodies(clean[path].decode())[::2] for path, code in bug.files.items()
    )


def with_switches(bugs: list[Bug], clean: dict[Path, bytes]) -> dict[Path, str]:
    """The files that hold all these bugs. A function runs its patched body if $PLANTED_BUG names the patch."""
    files = {}
    for path in {path for bug in bugs for path in bug.files}:
        patched = {bug.name: split_at_bodies(bug.files[path]) for bug in bugs if path in bug.files}
        pieces = split_at_bodies(clean[path].decode())
        for index, piece in enumerate(pieces):
            branches = [
                f'if *PLANTED_BUG == "{name}" {{ return {{\n{theirs[index]}}}; }}\n'
                for name, theirs in patched.items()
                if theirs[index] != piece
            ]
            if branches:
                pieces[index] = SWITCH + "".join(branches) + piece
        files[path] = "".join(pieces)
    return files


def read_source() -> dict[Path, bytes]:
    """Reads the working tree once, so that it may be edited during a run."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    paths = map(Path, subprocess.check_output(command, cwd=ROOT, text=True).split("\0"))
    return {path: (ROOT / path).read_bytes() for path in paths if (ROOT / path).is_file()}


def write_source(clean: dict[Path, bytes], changed: dict[Path, str]) -> None:
    for file in list(SOURCE.rglob("*")):
        if file.is_file() and file.relative_to(SOURCE) not in clean:
            file.unlink()
    for path, contents in clean.items():
        write_if_changed(SOURCE / path, changed[path].encode() if path in changed else contents)


def binary_of(bug: Bug) -> tuple[str, str]:
    """The crate, and the option of `cargo test`, of the binary that holds the bug's test."""
    _, crate, folder, first, *_ = bug.test_file.parts
    if folder == "tests":
        return crate, f"--test={first.removesuffix('.rs')}"
    return crate, "--lib" if (SOURCE / "crates" / crate / "src/lib.rs").exists() else "--bins"


def build(bugs: list[Bug]) -> Binaries:
    """Builds the bugs' test binaries, and returns their paths."""
    options = sorted({binary_of(bug)[1] for bug in bugs})
    command = ["cargo", "test", "--workspace", "--locked", "--no-run", "--quiet", "--message-format=json", *options]
    cargo = subprocess.run(command, cwd=SOURCE, env=os.environ | BUILD_SETTINGS, stdout=subprocess.PIPE, check=False)
    binaries = {}
    suspects = []
    for line in map(json.loads, cargo.stdout.splitlines()):
        if line["reason"] == "compiler-message" and line["message"]["level"] == "error":
            say(line["message"]["rendered"])
            for span in line["message"]["spans"]:
                if span["is_primary"] and span["file_name"].startswith("crates/"):
                    above = (SOURCE / span["file_name"]).read_bytes()[: span["byte_start"]].decode()
                    suspects += re.findall(r'PLANTED_BUG == "(.*?)"', above)[-1:]
        if line.get("executable") and line["profile"]["test"]:
            target = line["target"]
            option = {"lib": "--lib", "bin": "--bins"}.get(target["kind"][0], f"--test={target['name']}")
            binaries[Path(line["manifest_path"]).parent.name, option] = line["executable"]
    if cargo.returncode:
        raise CompileError(*suspects)
    return binaries


def build_together(bugs: list[Bug], switched: list[Bug], clean: dict[Path, bytes]) -> tuple[Binaries, list[Bug]]:
    """Builds the tests of `bugs`, with as many of `switched` as compile. Returns the binaries and those bugs."""
    write_source(clean, with_switches(switched, clean))
    try:
        return build(bugs), switched
    except CompileError as error:
        others = [bug for bug in switched if bug.name not in error.args]
        if others == switched:
            sys.exit(f"error: {SOURCE} does not compile")
    return build_together(bugs, others, clean)


def run_test(bug: Bug, binaries: Binaries, switch: str, output: Path) -> str:
    """Returns "ok" or "FAILED", or an empty string if the bug's test did not run to its end."""
    binary = binaries[binary_of(bug)]
    listing = subprocess.check_output([binary, "--list", bug.test], text=True)
    (name,) = re.findall(rf"^((?:.*::)?{bug.test}): test$", listing, re.MULTILINE)
    with output.open("w") as file, contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(
            [binary, "--exact", name],
            cwd=SOURCE / "crates" / binary_of(bug)[0],
            env=os.environ | {"PLANTED_BUG": switch, "RUST_BACKTRACE": "0"},
            stdin=subprocess.DEVNULL,
            stdout=file,
            stderr=file,
            timeout=TEST_TIMEOUT_S,
            check=False,
        )
    verdict = re.search(r"^test result: (ok(?=\. 1 passed)|FAILED)", output.read_text(errors="replace"), re.MULTILINE)
    return verdict[1] if verdict else ""


def passes_without(bug: Bug, binaries: Binaries) -> bool:
    output = RESULTS / f"{bug.test}.control"
    passes = run_test(bug, binaries, "", output) == "ok"
    if not passes:
        say(f"error: {bug.test} does not pass with no bug planted; see {output}")
    return passes


def is_caught(bug: Bug, binaries: Binaries) -> bool:
    output = RESULTS / bug.name
    started = time.monotonic()
    if run_test(bug, binaries, bug.name, output) != "FAILED":
        say(f"{bug.description}\n    MISSED by {bug.test}; see {output}")
        return False
    panic = re.search(r"^thread .* panicked at.*\n(.{0,136})", output.read_text(errors="replace"), re.MULTILINE)
    report = f"{bug.description}\n    caught by {bug.test} in {time.monotonic() - started:.0f} s"
    say(f"{report}\n    {panic[1]}" if panic else report)
    return True


def count_caught(bugs: list[Bug], jobs: int, are_separate: bool) -> int:
    clean = read_source()
    switched = [bug for bug in bugs if not are_separate and is_switchable(bug, clean)]
    binaries, switched = build_together(bugs, switched, clean)
    separate = [bug for bug in bugs if bug not in switched]
    say(f"{len(switched)} bugs share one build, and {len(separate)} need a build each.")
    shutil.rmtree(RESULTS, ignore_errors=True)
    RESULTS.mkdir(parents=True)

    with ThreadPoolExecutor(jobs) as pool:
        catches = [(bug, pool.submit(is_caught, bug, binaries)) for bug in switched]
        by_test = {bug.test: bug for bug in bugs}
        controls = {test: pool.submit(passes_without, bug, binaries) for test, bug in by_test.items()}
        try:
            caught = sum(catch.result() and controls[bug.test].result() for bug, catch in catches)
            separate = [bug for bug in separate if controls[bug.test].result()]
        finally:
            pool.shutdown(cancel_futures=True)
    # The other files keep their switches, which are off, so that little is compiled again.
    switches = with_switches(switched, clean)
    for bug in sorted(separate, key=lambda bug: (binary_of(bug), list(bug.files))):
        write_source(clean, switches | bug.files)
        try:
            caught += is_caught(bug, build([bug]))
        except CompileError:
            say(f"{bug.description}\n    MISSED, because {bug.name} does not compile")
    return caught


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patches", nargs="*", type=Path, help="the patches to plant (default: all)")
    parser.add_argument("--check", action="store_true", help="only check that each applies, and names a test")
    parser.add_argument("--jobs", type=int, default=((os.cpu_count() or 1) + 1) // 2, help="tests to run at once")
    parser.add_argument("--separate", action="store_true", help="give every patch a build of its own")
    arguments = parser.parse_args()
    bugs = read_bugs(arguments.patches or sorted(ROOT.glob("testing/planted-bugs/*.patch")))
    if not arguments.check:
        caught = count_caught(bugs, arguments.jobs, arguments.separate)
        print(f"{caught} of {len(bugs)} planted bugs were caught.")
        sys.exit(caught != len(bugs))


if __name__ == "__main__":
    main()
