#!/bin/bash
# Usage: build-previous.sh JOBS
# Builds earlier releases from the history, for the tests of upgrades: 0.5 as build/previous/build/bin/driftwell, and
# the later ones likewise in build/previous-0.6, build/previous-0.7 and build/previous-0.8.
# Those folders are links into the user's cache, so a release is built once for each compiler and set of libraries.
set -euo pipefail
cd "$(dirname "$0")/.."
jobs=$1
cache=${XDG_CACHE_HOME:-$HOME/.cache}/driftwell/releases

toolchain() {
  c++ --version
  # shellcheck disable=SC2046 # One word for each package.
  dpkg-query --show $(tools/install-packages.sh --list build previous | tr '|' ' ') 2>/dev/null || true
}

build_release() (
  local commit=$1 link=$2 folder=$cache/$1-$key
  exec 9>"$folder.lock"
  flock 9
  if [ ! -e "$folder/built" ]; then
    rm -rf "$folder"
    mkdir "$folder"
    git archive "$commit" | tar -x -C "$folder"
    (cd "$folder" && cmake --preset release --log-level=WARNING)
    cmake --build "$folder/build" --parallel "$jobs" --target driftwell
    find "$folder/build" \( -name '*.o' -o -name '*.a' \) -delete
    touch "$folder/built"
  fi
  rm -rf "$link"
  ln -s "$folder" "$link"
)

if ! git cat-file -e eb82e7a 2>/dev/null; then
  echo "This copy lacks the project's history, so the tests that upgrade a live pool will be skipped."
  exit 0
fi
tools/install-packages.sh previous
mkdir -p "$cache" build
key=$(toolchain | sha256sum | cut -c1-12)
build_release bf47f666 build/previous-0.8
build_release a412eb5d build/previous-0.7
build_release 0b7dbf46 build/previous-0.6
build_release eb82e7a build/previous
