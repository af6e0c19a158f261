#!/usr/bin/env python3
"""Checks that the documents point at things that exist, and that the manual has no history. `make docs` runs it.

- In every Markdown file, each relative link must name an existing file, and an existing heading if it has an anchor.
- In the current documents, each path in backticks that starts at the repository's root must exist, and so must each
  test that is cited by name. journal/ and journal/results/ are exempt, because they describe the code as it was.
- In code, scripts and deployment files, each cited page must exist, with its anchor.
- The manual, which is the README, the changelog, docs/ and the clients' READMEs, may not have a commit hash or link to
  a dated run. Only docs/limitations.md may have a bug's number, or link to journal/bugs/. The README's
  known issues may begin with their numbers.
- Each page of the manual must stay within its budget of words.
"""

import functools
import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HISTORICAL = ("journal", "results")
SOURCE_SUFFIXES = {".rs", ".py", ".sh", ".go", ".proto", ".toml", ".yml", ".service", ".js"}

LINK = re.compile(r"\]\(([^)\s]+)\)")
CITED_PATH = re.compile(r"`((?:benchmarks|clients|crates|deploy|docs|journal|proto|results|scripts|testing)/[\w./-]*)`")
# Test names are sentences, so they have more words than any other identifier in the documents. Metrics are left out.
CITED_TEST = re.compile(r"`(?!mendlog_)((?:[a-z0-9]+_){6,}[a-z0-9]+)`")
CITED_PAGE = re.compile(r"\b((?:docs|journal|results|testing|benchmarks)/[\w/-]+\.md(?:#[\w-]+)?)")

MANUAL = ("README.md", "CHANGELOG.md", "docs/**/*.md", "clients/*/README.md")
BUG = re.compile(r"\b[A-H]\d{1,3}\b|journal/bugs\b")
# Hex with both a digit and a letter, unless it is part of a UUID or a key, or names the keys' algorithm.
COMMIT = re.compile(r"(?<![\w+-])(?!ed25519\b)(?=[a-f]*\d)(?=\d*[a-f])[0-9a-f]{7,40}(?![\w+/-])")
DATED_RUN = re.compile(r"journal/results/\d[\w.-]*")

# No bug may go unlisted for lack of room, so this section counts against no budget.
KNOWN_ISSUES = re.compile(r"^## Known issues\n.*?(?=^## )", flags=re.M | re.S)

# The most words that each page may have, as `wc -w` counts them. When a page is full, cut repetition or move a corner
# case to docs/reference.md, instead of compressing its sentences. Pages that are only for looking things up have none.
WORD_BUDGETS: dict[str, int | None] = {
    "README.md": 1200,
    "CHANGELOG.md": 3000,
    "docs/tutorial.md": 1900,
    "docs/guarantees.md": 1400,
    "docs/limitations.md": 2400,
    "docs/clients.md": 4500,
    "docs/import.md": 1200,
    "docs/bank-controls.md": 3000,
    "docs/disaster-recovery.md": 2250,
    "docs/migration.md": 1050,
    "docs/receipts.md": 1400,
    "docs/export.md": 700,
    "docs/deploying.md": 1750,
    "docs/operations.md": 2300,
    "docs/troubleshooting.md": 4200,
    "docs/archive.md": 1800,
    "docs/monitoring.md": 1500,
    "docs/security.md": 2500,
    "docs/performance.md": 2500,
    "docs/comparison.md": 1000,
    "docs/reference.md": None,
    "docs/design/README.md": 370,
    "docs/design/architecture.md": 2950,
    "docs/design/protocol.md": 6300,
    "docs/design/start-up.md": 4700,
    "docs/design/write-path.md": 4200,
    "docs/design/transfer-ids.md": 2850,
    "docs/design/archive.md": 3150,
    "docs/design/recovery.md": 2600,
    "docs/design/time.md": 1260,
    "docs/design/receipts.md": 1050,
    "docs/design/upgrades.md": 750,
    "docs/design/testing.md": 2600,
    "docs/design/format.md": None,
}


def project_files():
    """Yields every file but those in hidden directories and build output."""
    for directory, subdirectories, names in os.walk(ROOT):
        subdirectories[:] = [
            name
            for name in subdirectories
            if not name.startswith(".") and name not in ("target", "node_modules", "__pycache__")
            if not Path(directory, name, "CACHEDIR.TAG").exists()
        ]
        yield from (Path(directory, name) for name in names)


def prose(page):
    """Returns a page's text without its code blocks."""
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(encoding="utf-8"), flags=re.S | re.M)


@functools.cache
def anchors(page):
    """Returns the anchors that GitHub makes for a page's headings."""
    headings = re.findall(r"^#+ (.*)$", prose(page), flags=re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(link, base, page=None):
    """Whether a link, relative to the directory `base`, exists. A bare anchor is looked for in `page`."""
    path, _, anchor = link.partition("#")
    target = (base / path).resolve() if path else page
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def problems():
    """Yields each file with a reference in it that leads nowhere."""
    files = sorted(project_files())
    sources = {path: path.read_text(encoding="utf-8") for path in files if path.suffix in SOURCE_SUFFIXES}
    functions = {name for text in sources.values() for name in re.findall(r"\bfn (\w+)", text)}

    for page in (path for path in files if path.suffix == ".md"):
        text = prose(page)
        for link in LINK.findall(text):
            if "://" not in link and not resolves(link, page.parent, page):
                yield page, link
        if page.relative_to(ROOT).parts[0] not in HISTORICAL:
            yield from ((page, path) for path in CITED_PATH.findall(text) if not (ROOT / path).exists())
            yield from ((page, test) for test in CITED_TEST.findall(text) if test not in functions)

    for source, text in sources.items():
        yield from ((source, link) for link in CITED_PAGE.findall(text) if not resolves(link, ROOT))


def history() -> Iterator[tuple[Path, str]]:
    """Yields each page of the manual with something in it that belongs in the journal."""
    for page in sorted(page for pattern in MANUAL for page in ROOT.glob(pattern)):
        text = prose(page)
        found = COMMIT.findall(text) + DATED_RUN.findall(text)
        if page != ROOT / "docs/limitations.md":
            labels = r"(?m)^- \*\*[A-Z\d, ]+\.\*\*"
            found += BUG.findall(re.sub(labels, "", text) if page == ROOT / "README.md" else text)
        yield from ((page, mention) for mention in found)


def overruns() -> Iterator[str]:
    """Yields a sentence for each page that is over its budget of words, or is missing from the budgets."""
    for page in sorted([ROOT / "README.md", ROOT / "CHANGELOG.md", *ROOT.glob("docs/**/*.md")]):
        name = page.relative_to(ROOT).as_posix()
        words = len(KNOWN_ISSUES.sub("", page.read_text(encoding="utf-8")).split())
        if name not in WORD_BUDGETS:
            yield f"{name} has no budget of words in scripts/check-docs.py"
        elif (budget := WORD_BUDGETS[name]) is not None and words > budget:
            yield f"{name} has {words} words, which is over its budget of {budget}"


def main():
    found = list(problems())
    for path, reference in found:
        print(f"error: {path.relative_to(ROOT)} refers to {reference}, which does not exist")
    mentions = list(history())
    for path, mention in mentions:
        print(f"error: {path.relative_to(ROOT)} mentions {mention}; state the fact, or link to docs/limitations.md")
    too_long = list(overruns())
    for problem in too_long:
        print(f"error: {problem}")
    return 1 if found or mentions or too_long else 0


if __name__ == "__main__":
    sys.exit(main())
