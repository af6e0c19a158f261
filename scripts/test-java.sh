#!/usr/bin/env bash
# Builds the Java client and runs its own tests. MENDLOG names the binary to use.
# It also writes the class path that scripts/test-conformance.sh needs.
set -euo pipefail
cd "$(dirname "$0")/../clients/java"
: "${MENDLOG:?run this with make java}"

# These JVMs are short-lived, so the optimizing compiler would cost more time than it saves.
quick="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
MAVEN_OPTS="$quick ${MAVEN_OPTS:-}" mvn --batch-mode --no-transfer-progress test dependency:build-classpath \
    -DargLine="$quick" -DincludeScope=runtime -Dmdep.outputFile=target/classpath
