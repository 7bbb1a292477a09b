#!/bin/sh
# Usage: deb.sh [FOLDER]
# Makes a Debian package in FOLDER, from the bundle that bundle.sh left there.
set -eu

top=$(cd "$(dirname "$0")/.." && pwd)
out=${1:-$top/dist}
version=$("$out/driftwell/bin/driftwell" --version | cut -d' ' -f2)
architecture=$(dpkg --print-architecture)
root=$(mktemp --directory)
trap 'rm -rf "$root"' EXIT

umask 022
chmod 755 "$root"
mkdir -p "$root/DEBIAN" "$root/usr/bin" "$root/usr/lib" "$root/etc/driftwell"
cp -R "$out/driftwell" "$root/usr/lib/"
ln -s ../lib/driftwell/bin/driftwell "$root/usr/bin/driftwell"
install -D -m 644 "$top/packaging/driftwell.service" "$root/lib/systemd/system/driftwell.service"
install -D -m 644 "$top/packaging/default" "$root/etc/default/driftwell"
install -D -m 644 -t "$root/usr/share/doc/driftwell" "$top/packaging/alerts.yml"
(cd "$top/docs" && find . -name '*.md') | while read -r page; do
  install -D -m 644 "$top/docs/$page" "$root/usr/share/doc/driftwell/$page"
done
install -m 755 -t "$root/DEBIAN" "$top/packaging/postinst" "$top/packaging/prerm"
sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/" "$top/packaging/control" >"$root/DEBIAN/control"
echo /etc/default/driftwell >"$root/DEBIAN/conffiles"

package=$out/driftwell_${version}_$architecture.deb
dpkg-deb --root-owner-group -Zzstd -z9 --build "$root" "$package" >/dev/null
echo "$package"
