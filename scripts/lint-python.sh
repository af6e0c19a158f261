#!/usr/bin/env bash
# Lints the Python files that ruff.toml lists, and checks the types of the measuring tools.
set -euo pipefail
cd "$(dirname "$0")/.."
shopt -s nullglob

venv=$PWD/target/lint
[ -x "$venv/bin/pip" ] || python3 -m venv "$venv"
"$venv/bin/pip" install --quiet --disable-pip-version-check --constraint clients/python/test-constraints.txt ruff==0.17.9 mypy==2.5.0

"$venv/bin/ruff" check --no-cache
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" testing/gray/*.py testing/scale/*.py examples/iso20022/{demo,local_scheme}.py scripts/planted-bugs.py
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" benchmarks/production/*.py
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" --follow-imports silent --allow-untyped-calls benchmarks/tigerbeetle.py
