#!/usr/bin/env bash
# Tests the console in headless Chromium, and leaves screenshots in target/console.
# MENDLOG names the binary to use; by default one is built.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ -z "${MENDLOG:-}" ]; then
    cargo build --quiet --bin mendlog
    export MENDLOG=${CARGO_TARGET_DIR:-$PWD/target}/debug/mendlog
fi

find_browser() { command -v chromium-headless-shell chromium chromium-browser google-chrome | head -n 1 || true; }
[ -n "$(find_browser)" ] || scripts/need.sh chromium-headless-shell fc-list=fontconfig
scripts/need.sh node=nodejs npm

version=1.56.1
home=$PWD/target/playwright-$version
[ -d "$home/node_modules/playwright-core" ] ||
    npm install --prefix "$home" --silent --no-audit --no-fund "playwright-core@$version"

mkdir -p target/console
BROWSER=$(find_browser) OUT=$PWD/target/console NODE_PATH=$home/node_modules \
    node --test --test-reporter=spec crates/server/tests/console/console.test.cjs
