#!/usr/bin/env bash
# Runs buf, which it installs from npm, under target/, the first time.
set -euo pipefail
version=1.76.0
home=$(dirname "$(realpath "$0")")/../target/buf-$version
if [ ! -x "$home/node_modules/.bin/buf" ]; then
    npm install --prefix "$home" --silent --no-audit --no-fund "@bufbuild/buf@$version"
fi
exec "$home/node_modules/.bin/buf" "$@"
