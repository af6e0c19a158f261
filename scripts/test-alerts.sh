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
promtool test rules deploy/paging.test.yml

# The test of how soon an outage pages means nothing unless it has the configuration's intervals.
interval() { sed -n "s/^ *$1: //p" "deploy/$2" | sort -u; }
if [ "$(interval evaluation_interval prometheus.yml)" != "$(interval evaluation_interval paging.test.yml)" ] ||
    [ "$(interval scrape_interval prometheus.yml)" != "$(interval interval paging.test.yml)" ]; then
    echo "error: deploy/prometheus.yml and deploy/paging.test.yml have different intervals" >&2
    exit 1
fi
