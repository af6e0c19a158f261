#!/bin/sh
# Written by `mendlog init`. Run it as root on its machine. It holds that machine's private key.
# It installs the replica's files and starts the service. It is safe to run again, and never restarts a replica.
# With --no-start, it only installs the files. With DESTDIR set, it puts them below that directory.
set -eu

fail() {
    printf 'error: %s\nhelp: %s\n' "$1" "$2" >&2
    exit 1
}

option=$*
case $option in '' | --no-start) ;; *) fail "there is no option $option" "the only one is --no-start" ;; esac

# check SETTING...: fails unless the machine is new, or its settings have each of these lines.
check() {
    command -v mendlog >/dev/null && getent passwd mendlog >/dev/null ||
        fail "mendlog is not installed on this machine" "install its package, as docs/deploying.md describes"
    settings=${DESTDIR-}/etc/mendlog/replica.toml
    [ -w "${settings%/*}" ] || fail "cannot write to ${settings%/*}" "run this as root"
    for line in "$@"; do
        [ ! -e "$settings" ] || grep -qxF "$line" "$settings" ||
            fail "$settings is another replica's: it lacks the line $line" \
                "check that this is the right machine; if it is to be another member, move that file aside"
    done
}

# Prints each certificate of a PEM text on one line.
certificates() {
    awk '/-----BEGIN/ { text = "" } /-----END/ { print text } !/-----/ { gsub(/[ \t\r]/, ""); text = text $0 }'
}

# check_ca PATH TEXT: fails if the machine has CAs there, and TEXT has none of them.
# A running replica would read the new file at once, and refuse every bank.
check_ca() {
    [ ! -e "${DESTDIR-}$1" ] ||
        certificates <"${DESTDIR-}$1" | grep -qxF "$(printf %s "$2" | certificates)" ||
        fail "this script has another CA than $1, so it would lock every bank out" \
            "run mendlog init with the directory that it first wrote; to change the CA, follow docs/security.md"
}

# put PATH TEXT: replaces the file whole, unless it has that text already.
put() {
    path=${DESTDIR-}$1
    printf %s "$2" | cmp -s - "$path" && return
    (umask 022 && mkdir -p "${path%/*}")
    (umask 027 && printf %s "$2" >"$path.new")
    chgrp mendlog "$path.new"
    sync "$path.new"
    case $path in *.toml | *.conf)
        [ ! -e "$path" ] || echo "$1 has changed, and applies from the replica's next restart" ;;
    esac
    mv "$path.new" "$path"
    sync "${path%/*}"
}

start() {
    [ -e "${DESTDIR-}/etc/mendlog/deny-list" ] || put /etc/mendlog/deny-list ''
    systemctl daemon-reload
    [ "$option" != --no-start ] || return 0
    state='is started'
    ! systemctl is-active --quiet mendlog || state='was already running and is left as it is'
    systemctl enable --now mendlog
    echo "mendlog $state, and \`journalctl -u mendlog\` shows its log"
}

