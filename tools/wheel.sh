#!/bin/sh
# Usage: wheel.sh [FOLDER]
# Makes the researchers' Python package in FOLDER. It builds in a copy, since setuptools litters its source.
set -eu

top=$(cd "$(dirname "$0")/.." && pwd)
out=${1:-$top/dist}
copy=$(mktemp --directory)
trap 'rm -rf "$copy"' EXIT

cp -R "$top/python/driftwell" "$top/python/pyproject.toml" "$top/LICENSE" "$copy"
rm -f "$out"/driftwell-*.whl
/usr/bin/python3 -m pip wheel --quiet --no-index --no-deps --no-build-isolation --wheel-dir "$out" "$copy"
echo "$out"/driftwell-*.whl
