#!/usr/bin/env bash
# need.sh COMMAND[=PACKAGE]...: installs the Debian package of each command that is missing.
set -euo pipefail

missing=()
for wanted in "$@"; do
    command -v "${wanted%=*}" >/dev/null || missing+=("${wanted#*=}")
done
[ ${#missing[@]} -gt 0 ] || exit 0

as_root=()
[ "$(id -u)" = 0 ] || as_root=(sudo --non-interactive)
if ! command -v apt-get >/dev/null || ! "${as_root[@]}" true 2>/dev/null; then
    echo "error: the tests need ${missing[*]}, and cannot run apt-get as root to install that" >&2
    echo "help: install it yourself, as in: sudo apt-get install ${missing[*]}" >&2
    exit 1
fi
# The parts of `make test` run side by side, and `apt-get update` does not wait for its lock.
exec 9<"$0"
flock 9
apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=120)
"${apt[@]}" update
"${apt[@]}" install --yes --no-install-recommends "${missing[@]}" >/dev/null
