#!/usr/bin/env bash
# Runs the Java client's own tests, which `make java` compiles first. MENDLOG names the binary to use.
set -euo pipefail
cd "$(dirname "$0")/../clients/java"
: "${MENDLOG:?run this with make java}"

# These JVMs are short-lived, so the optimizing compiler would cost more time than it saves.
quick="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
MAVEN_OPTS="$quick ${MAVEN_OPTS:-}" mvn --batch-mode --no-transfer-progress surefire:test -DargLine="$quick" -DfailIfNoTests
