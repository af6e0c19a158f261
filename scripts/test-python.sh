#!/usr/bin/env bash
# Checks the types of the Python client, which `make python` installs first, and tests it against a real cluster.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${MENDLOG:?run this with make python}"

venv=$PWD/target/python
cd clients/python
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" --package mendlog
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" tests ../conformance/*.py
"$venv/bin/unittest-parallel" --jobs "${TEST_JOBS:-1}" --level module --start-directory tests
