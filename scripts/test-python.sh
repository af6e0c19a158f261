#!/usr/bin/env bash
# Installs the Python client as a user would, checks its types, and tests it against a real cluster.
# All that it installs goes under target/. MENDLOG names the binary to use; by default one is built.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ -z "${MENDLOG:-}" ]; then
    cargo build --quiet --bin mendlog
    export MENDLOG=${CARGO_TARGET_DIR:-$PWD/target}/debug/mendlog
fi

venv=$PWD/target/python
[ -x "$venv/bin/pip" ] || python3 -m venv "$venv"
"$venv/bin/pip" install --quiet --disable-pip-version-check --constraint clients/python/test-constraints.txt "./clients/python[test]"

cd clients/python
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" --package mendlog
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" tests ../conformance/run.py
"$venv/bin/python" -m unittest discover --start-directory tests
