#!/usr/bin/env bash
# Checks the Prometheus configuration in deploy/ with promtool, and tests its alerts against synthetic metrics.
set -euo pipefail
cd "$(dirname "$0")/.."

# Installing Debian's package would also start a Prometheus server, so it is only unpacked, under target/.
unpack_promtool() (
    mkdir -p target/promtool
    cd target/promtool
    download() { apt-get -qq download promtool || apt-get -qq download prometheus; }
    download 2>/dev/null || { { apt-get -qq update || sudo --non-interactive apt-get -qq update; } && download; } || exit
    dpkg-deb --fsys-tarfile ./*.deb | tar --extract --strip-components 3 ./usr/bin/promtool && rm ./*.deb
)

PATH=$PATH:$PWD/target/promtool
if ! command -v promtool >/dev/null && ! unpack_promtool; then
    echo "error: the tests need promtool, and could not get it with apt-get" >&2
    echo "help: install Prometheus, which comes with it" >&2
    exit 1
fi
promtool check config --lint-fatal deploy/prometheus.yml
promtool test rules deploy/alerts.test.yml
