#!/usr/bin/env python3
"""Checks that the journal, the tests and the manual agree on which bugs are open. `make known-bugs` runs it.

A bug is open if its page in journal/bugs/ says so. It must then have a line in docs/limitations.md, a line in the
README's known issues, and a test that is marked as expected to fail with a stated reason. A fixed bug must have none
of these, and nor must one whose page shows it to be a limit of the design.
"""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TEST = r"(?:test_)?known_bug_([a-z]\d+)_\w+"
# For each language: how a test is declared, and how it is declared with its mark.
DECLARATIONS = {
    "crates/**/*.rs": (rf"fn {TEST}", rf'#\[should_panic\(\s*expected = "[^"][^{{]*?fn {TEST}'),
    "clients/python/tests/*.py": (rf"def {TEST}", rf'@known_bug\(\s*"[^"].*\s*\)?\s+def {TEST}'),
    "clients/java/src/test/**/*.java": (rf"void {TEST}", rf'void {TEST}\(\)[^{{]*{{\s*KnownBug\.expect\(\s*"[^"]'),
}


def section(page: str, heading: str) -> str:
    """Returns the text under one of a page's second-level headings, which must exist."""
    _, found, rest = (ROOT / page).read_text(encoding="utf-8").partition(f"\n## {heading}\n")
    if not found:
        sys.exit(f'error: {page} has no section "{heading}"')
    return rest.partition("\n## ")[0]


def bugs_in(text: str) -> set[str]:
    """Returns the IDs with which a list's items begin."""
    return set(re.findall(r"^- \*\*([A-Z]\d+)\.\*\*", text, flags=re.M))


def problems():
    """Yields a sentence for each disagreement."""
    tested = set()
    for files, (declared, marked) in DECLARATIONS.items():
        for path in ROOT.glob(files):
            text = path.read_text(encoding="utf-8")
            bugs = re.findall(declared, text)
            tested.update(bug.upper() for bug in bugs)
            if bugs != re.findall(marked, text):
                yield f"a test of a known bug in {path.relative_to(ROOT)} is not marked with the reason why it fails"

    open_bugs = set()
    for page in ROOT.glob("journal/bugs/[A-Z][0-9]*.md"):
        status = re.search(r"^\*\*Status:\*\* (fixed|open|a limit)", page.read_text(encoding="utf-8"), flags=re.M)
        if not status:
            yield f"{page.relative_to(ROOT)} does not say whether the bug is fixed, open or a limit"
        elif status[1] == "open":
            open_bugs.add(page.stem)

    listed = bugs_in((ROOT / "docs/limitations.md").read_text(encoding="utf-8"))
    in_readme = bugs_in(section("README.md", "Known issues"))

    yield from (f"{bug} is open, and is not in the README's known issues" for bug in sorted(open_bugs - in_readme))
    yield from (f"{bug} is open, and has no test that is expected to fail" for bug in sorted(open_bugs - tested))
    yield from (f"{bug} is open, and is not in docs/limitations.md" for bug in sorted(open_bugs - listed))
    yield from (f"{bug} is a known issue, but journal/bugs/ does not call it open" for bug in sorted((tested | listed | in_readme) - open_bugs))


def main():
    found = list(problems())
    for problem in found:
        print(f"error: {problem}")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
