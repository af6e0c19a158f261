#!/usr/bin/env python3
"""Fails if the modules of a crate import each other in a cycle.

    scripts/check-imports.py            every crate
    scripts/check-imports.py vsr sim    the named crates

The check compares sibling modules, each with everything below it: `log` and `repair` in a crate's
root, or `http2` and `session` in `rpc`. A path such as `crate::Handle` counts as an import of the
module that defines it. Items that a parent module defines itself, comments, and unit tests are
ignored. It reads `crate::` and `super::` paths as text, so it needs no compiler.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path

CRATES = Path(__file__).resolve().parent.parent / "crates"

COMMENT_OR_LITERAL = re.compile(r"""//[^\n]*|r(#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""", re.S)
UNIT_TESTS = re.compile(r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{.*?^\}", re.S | re.M)
USE = re.compile(r"\buse\s+([^;]+);")
PATH = re.compile(r"\b(?:crate|super)(?:::\w+)+")


def read_modules(source):
    """Maps each module's path, as a tuple of names, to its code."""
    modules = {}
    for file in source.rglob("*.rs"):
        names = file.relative_to(source).with_suffix("").parts
        if "tests" in names:
            continue
        if names[-1] == "mod" or names in [("lib",), ("main",)]:
            names = names[:-1]
        modules[names] = UNIT_TESTS.sub("", COMMENT_OR_LITERAL.sub("", file.read_text()))
    return modules


def expand(tree):
    """Yields (path, local name) for each leaf of a `use` tree such as `a::{b, c::d as e}`."""
    prefixes, path, alias = [[]], [], None
    tokens = iter(re.findall(r"\w+|[{},*]", tree) + [","])
    for token in tokens:
        if token == "{":
            prefixes.append(prefixes[-1] + path)
            path = []
        elif token in ",}":
            if path:
                full = prefixes[-1] + ([] if path == ["self"] else path)
                yield full, alias or full[-1]
            path, alias = [], None
            if token == "}":
                prefixes.pop()
        elif token == "as":
            alias = next(tokens)
        else:
            path.append(token)


class Crate:
    def __init__(self, source):
        self.modules = read_modules(source)
        self.uses = {
            module: [leaf for tree in USE.findall(code) for leaf in expand(tree)]
            for module, code in self.modules.items()
        }

    def resolve(self, module, path):
        """The module that defines what `path` names in `module`, or None if another crate does."""
        for index, name in enumerate(path):
            if name == "crate":
                module = ()
            elif name == "super":
                module = module[:-1]
            elif module + (name,) in self.modules:
                module += (name,)
            elif index == 0 and name != "self":
                return None
            elif name != "self":
                imports = [source for source, local in self.uses.get(module, []) if local == name]
                return self.resolve(module, imports[0]) if imports else module
        return module

    def sibling_imports(self):
        """Maps each module to the siblings that it imports, each with one example."""
        edges = defaultdict(dict)
        for module, code in sorted(self.modules.items()):
            paths = [path for path, _ in self.uses[module]]
            paths += [path.split("::") for path in PATH.findall(USE.sub("", code))]
            for path in paths:
                target = self.resolve(module, path) or ()
                for depth, (ours, theirs) in enumerate(zip(module, target), 1):
                    if ours != theirs:
                        example = f"{'::'.join(module)} uses {'::'.join(path)}"
                        edges[module[:depth]].setdefault(target[:depth], example)
                        break
        return edges


def shortest_cycle(edges, start):
    """The shortest list of modules that leads from `start` back to it, or None."""
    routes, seen = [[start]], set()
    for route in routes:
        for target in edges.get(route[-1], ()):
            if target == start:
                return route
            if target not in seen:
                seen.add(target)
                routes.append(route + [target])
    return None


def main():
    names = sys.argv[1:] or sorted(it.name for it in CRATES.iterdir())
    has_cycles = False
    for name in names:
        edges = Crate(CRATES / name / "src").sibling_imports()
        cycles = [shortest_cycle(edges, module) for module in sorted(edges)]
        for cycle in {frozenset(cycle): cycle for cycle in cycles if cycle}.values():
            has_cycles = True
            print(f"{name}: these modules import each other: {', '.join(it[-1] for it in cycle)}")
            for source, target in zip(cycle, cycle[1:] + cycle[:1]):
                print(f"    {edges[source][target]}")
    sys.exit(has_cycles)


if __name__ == "__main__":
    main()
