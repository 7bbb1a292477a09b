#!/bin/sh
# Usage: bundle.sh [PROGRAM [FOLDER]]
# Makes FOLDER/driftwell/ and a tarball of it, which runs on a bare Debian 12 machine from wherever it is unpacked:
# the program, and every shared library that it needs but glibc's.
set -eu

top=$(cd "$(dirname "$0")/.." && pwd)
program=${1:-$top/build/bin/driftwell}
out=${2:-$top/dist}
root=$out/driftwell
glibc='^(ld-linux.*|lib(c|m|mvec|dl|rt|pthread|resolv|util|anl)\.so.*)$'

rm -rf "$root"
mkdir -p "$root/bin" "$root/lib" "$root/licenses"
strip -o "$root/bin/driftwell" "$program"
cp "$top/LICENSE" "$root/"

ldd "$program" | awk -v glibc="$glibc" '$2 == "=>" && $1 !~ glibc { print $1, $3 }' | while read -r name path; do
  cp --dereference "$path" "$root/lib/$name"
  # Slim images come without /usr/share/doc.
  package=$(dpkg-query --search "*/$name" | head -n 1 | cut -d: -f1)
  cp "/usr/share/doc/$package/copyright" "$root/licenses/$package" 2>/dev/null || true
done

# An RPATH, unlike a RUNPATH, also applies to the libraries that these libraries need.
# shellcheck disable=SC2016 # The loader expands it.
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$root/bin/driftwell"
for library in "$root"/lib/*; do
  [ -z "$(patchelf --print-rpath "$library")" ] || patchelf --remove-rpath "$library"
done

strays=$(ldd "$root/bin/driftwell" | awk -v glibc="$glibc" '$2 == "=>" && $1 !~ glibc && $3 !~ /\/bin\/\.\.\/lib\//')
if [ -n "$strays" ]; then
  echo "These libraries would not come from the bundle: $strays" >&2
  exit 1
fi

tarball=$out/driftwell-$(uname -m).tar.gz
tar --create --gzip --file "$tarball" --owner 0 --group 0 --directory "$out" driftwell
echo "$tarball"
