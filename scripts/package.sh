#!/usr/bin/env bash
# Builds the Debian package, and the clients' wheel and jar, in target/package/. MENDLOG names the binary to pack.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${MENDLOG:?run this with make package}"
umask 022

out=$PWD/target/package
root=$out/debian/mendlog
rm -rf "$out"
install -D --strip "$MENDLOG" "$root/usr/bin/mendlog"
put() { install -D --mode 644 /dev/stdin "$root/$1"; }
sed '1d; s|/usr/local/bin|/usr/bin|' deploy/mendlog.service | put usr/lib/systemd/system/mendlog.service
"$MENDLOG" completions bash | put usr/share/bash-completion/completions/mendlog
"$MENDLOG" completions zsh | put usr/share/zsh/vendor-completions/_mendlog
"$MENDLOG" completions fish | put usr/share/fish/vendor_completions.d/mendlog.fish
put usr/share/doc/mendlog/copyright <LICENSE
install -D --mode 644 --target-directory "$root/usr/share/mendlog" deploy/{replica.toml,prometheus.yml,alerts.yml,grafana.json}
install -D deploy/postinst "$root/DEBIAN/postinst"

# dpkg-shlibdeps runs only beside a debian/control, even an empty one.
libraries=$(cd "$out" && touch debian/control && dpkg-shlibdeps -O "$root/usr/bin/mendlog")
read -r _ version _ < <("$MENDLOG" --version)
put DEBIAN/control <<END
Package: mendlog
Version: $version
Architecture: $(dpkg --print-architecture)
Maintainer: The mendlog project
Section: database
Priority: optional
Depends: ${libraries#*=}, passwd
Description: replicated ledger log
 It keeps every committed entry, even when disks corrupt data without an error.
END
dpkg-deb --root-owner-group --build "$root" "$out"
rm -r "$out/debian"

python3 -m venv target/wheel
target/wheel/bin/pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir "$out" ./clients/python
mvn --quiet --batch-mode --file clients/java/pom.xml package -Dmaven.test.skip
cp "clients/java/target/mendlog-client-$version.jar" "$out"
cp clients/java/pom.xml "$out/mendlog-client-$version.pom"
ls "$out"
