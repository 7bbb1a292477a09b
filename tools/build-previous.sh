#!/bin/bash
# Usage: build-previous.sh JOBS
# Builds earlier releases from the history, for the tests of upgrades: 0.5 as build/previous/build/bin/driftwell, and
# 0.6 likewise in build/previous-0.6.
set -euo pipefail
cd "$(dirname "$0")/.."
jobs=$1

build_release() (
  local commit=$1 version=$2 folder=$3
  [ "$("$folder/build/bin/driftwell" --version 2>/dev/null | cut -d' ' -f2)" != "$version" ] || return 0
  rm -rf "$folder"
  mkdir -p "$folder"
  git archive "$commit" | tar -x -C "$folder"
  cd "$folder"
  cmake --preset release --log-level=WARNING
  cmake --build build --parallel "$jobs" --target driftwell
)

if ! git cat-file -e eb82e7a 2>/dev/null; then
  echo "This copy lacks the project's history, so the tests that upgrade a live pool will be skipped."
  exit 0
fi
tools/install-packages.sh previous
build_release eb82e7a 0.5.0 build/previous
build_release 0b7dbf46 0.6.0 build/previous-0.6
