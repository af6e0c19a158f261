#!/usr/bin/env bash
# Holds the Rust, Python, Go and Java clients to one list of cases. See clients/conformance/README.md.
# `make conformance` builds the runners first. Any arguments go to run.py, such as --only TEXT.
# With PROGRAM=finality, it runs finality.py instead.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${MENDLOG:?run this with make conformance}"

python=target/python/bin/python
built=clients/java/target
classpath=$built/classes:$built/test-classes:$(cat $built/classpath)
runners=(
    "rust='$(dirname "$MENDLOG")/examples/conformance_runner'"
    "python=$python clients/python/tests/conformance_runner.py"
    "go=target/go/conformance"
    "java=java -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -cp '$classpath' io.mendlog.client.ConformanceRunner"
)
PYTHONPATH=clients/python/tests $python "clients/conformance/${PROGRAM:-run}.py" "$@" "${runners[@]}"
