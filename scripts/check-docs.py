#!/usr/bin/env python3
"""Checks that the documents point at things that exist. `make docs` runs it.

- In every Markdown file, each relative link must name an existing file, and an existing heading if it has an anchor.
- In the current documents, each path in backticks that starts at the repository's root must exist, and so must each
  test that is cited by name. journal/ and journal/results/ are exempt, because they describe the code as it was.
- In code, scripts and deployment files, each cited page must exist, with its anchor.
"""

import functools
import os
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HISTORICAL = ("journal", "results")
SOURCE_SUFFIXES = {".rs", ".py", ".sh", ".go", ".proto", ".toml", ".yml", ".service", ".js"}

LINK = re.compile(r"\]\(([^)\s]+)\)")
CITED_PATH = re.compile(r"`((?:benchmarks|clients|crates|deploy|docs|journal|proto|results|scripts|testing)/[\w./-]*)`")
# Test names are sentences, so they have more words than any other identifier in the documents. Metrics are left out.
CITED_TEST = re.compile(r"`(?!mendlog_)((?:[a-z0-9]+_){6,}[a-z0-9]+)`")
CITED_PAGE = re.compile(r"\b((?:docs|journal|results|testing|benchmarks)/[\w/-]+\.md(?:#[\w-]+)?)")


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


def main():
    found = list(problems())
    for path, reference in found:
        print(f"error: {path.relative_to(ROOT)} refers to {reference}, which does not exist")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
