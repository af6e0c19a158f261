#!/usr/bin/env bash
# Checks the Prometheus configuration in deploy/ with promtool, and tests its alerts against synthetic metrics.
# It then tests the dashboard's queries. MENDLOG names the binary to use.
set -euo pipefail
cd "$(dirname "$0")/.."

# Installing Debian's package would also start a Prometheus server, so it is only unpacked, under target/.
unpack() (
    # The lock under which need.sh runs apt-get.
    exec 9<scripts/need.sh
    flock 9
    mkdir -p target/prometheus
    cd target/prometheus
    download() { apt-get -qq download "$1" || apt-get -qq download prometheus; }
    download "$1" 2>/dev/null || { { apt-get -qq update || sudo --non-interactive apt-get -qq update; } && download "$1"; } || exit
    dpkg-deb --fsys-tarfile ./*.deb | tar --extract --strip-components 3 "./usr/bin/$1" && rm ./*.deb
)

PATH=$PATH:$PWD/target/prometheus
for program in promtool prometheus; do
    if ! command -v $program >/dev/null && ! unpack $program; then
        echo "error: the tests need $program, and could not get it with apt-get" >&2
        echo "help: install Prometheus" >&2
        exit 1
    fi
done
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

scripts/test-dashboard.py "$(command -v prometheus)"
