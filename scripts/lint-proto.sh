#!/usr/bin/env bash
# Runs `buf lint` on the API. It installs buf from npm, under target/, the first time.
set -euo pipefail
cd "$(dirname "$0")/.."

version=1.76.0
home=target/buf-$version
if [ ! -x "$home/node_modules/.bin/buf" ]; then
    npm install --prefix "$home" --silent --no-audit --no-fund "@bufbuild/buf@$version"
fi
"$home/node_modules/.bin/buf" lint proto
echo "proto: buf lint passed"
