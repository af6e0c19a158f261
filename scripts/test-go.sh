#!/usr/bin/env bash
# Lints and tests the Go client. `make conformance` holds it to the shared cases.
set -euo pipefail
cd "$(dirname "$0")/../clients/go"
: "${MENDLOG:?run this with make go}"

generated=$(mktemp -d)
trap 'rm -r "$generated"' EXIT
../../scripts/buf.sh generate --output "$generated"
diff --recursive --brief "$generated/mendlogv1" mendlogv1 || { echo "error: the API has changed, so run make go-api" >&2; exit 1; }
gofmt -d .
go vet ./...
go test -race -count 1 ./...
PYTHONPATH=../python/tests ../../target/python/bin/python -B -m unittest test_install
