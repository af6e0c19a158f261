#!/usr/bin/env bash
# Installs the Python client as a user would, with the tools that test it, in target/python.
set -euo pipefail
cd "$(dirname "$0")/.."

venv=$PWD/target/python
[ -x "$venv/bin/pip" ] || python3 -m venv "$venv"
"$venv/bin/pip" install --quiet --disable-pip-version-check --constraint clients/python/test-constraints.txt \
    "./clients/python[test]" unittest-parallel
