#!/bin/sh
# Usage: bundle.sh [PROGRAM [FOLDER]]
# Makes FOLDER/driftwell/ and a tarball of it, which runs from wherever it is unpacked, whatever libraries the machine
# has. It holds the program, every shared library that it needs, glibc and its loader included, and a static launcher.
set -eu

top=$(cd "$(dirname "$0")/.." && pwd)
program=${1:-$top/build/bin/driftwell}
out=${2:-$top/dist}
root=$out/driftwell

rm -rf "$root"
mkdir -p "$root/bin" "$root/lib" "$root/licenses"
cc -D_GNU_SOURCE -Os -Wall -Wextra -Werror -static -s -o "$root/bin/driftwell" "$top/packaging/launcher.c"
strip -o "$root/lib/program" "$program"
cp --dereference "$(ldd "$program" | awk '$1 ~ /ld-linux/ { print $1 }')" "$root/lib/driftwell"
cp "$top/LICENSE" "$root/"

# The system's modules for looking up hosts may ask for these parts of glibc, which must be of the same version.
glibc=$(dirname "$(ldd "$program" | awk '$1 == "libc.so.6" { print $3 }')")
for part in libpthread.so.0 libdl.so.2 librt.so.1 libresolv.so.2; do cp --dereference "$glibc/$part" "$root/lib/"; done

ldd "$program" | awk '$2 == "=>" { print $1, $3 }' | while read -r name path; do
  cp --dereference "$path" "$root/lib/$name"
  # Slim images come without /usr/share/doc.
  package=$(dpkg-query --search "*/$(basename "$glibc")/$name" | head -n 1 | cut -d: -f1)
  cp "/usr/share/doc/$package/copyright" "$root/licenses/$package" 2>/dev/null || true
done

strays=$("$root/lib/driftwell" --library-path "$root/lib" --list "$root/lib/program" | grep -F '=>' |
  grep -vF "=> $root/lib/" || true)
if [ -n "$strays" ]; then
  echo "These libraries would not come from the bundle: $strays" >&2
  exit 1
fi

tarball=$out/driftwell-$(uname -m).tar.gz
tar --create --gzip --file "$tarball" --owner 0 --group 0 --directory "$out" driftwell
echo "$tarball"
