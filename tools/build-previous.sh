#!/bin/bash
# Usage: build-previous.sh JOBS
# Builds the previous release from the history as build/previous/build/bin/driftwell, for the tests of upgrades.
set -euo pipefail
cd "$(dirname "$0")/.."

previous=eb82e7a
version=0.5.0
folder=build/previous
if ! git cat-file -e $previous 2>/dev/null; then
  echo "This copy lacks the project's history, so the tests that upgrade a live pool will be skipped."
  exit 0
fi
tools/install-packages.sh previous
[ "$($folder/build/bin/driftwell --version 2>/dev/null | cut -d' ' -f2)" != $version ] || exit 0
rm -rf $folder
mkdir -p $folder
git archive $previous | tar -x -C $folder
cd $folder
cmake --preset release --log-level=WARNING
cmake --build build --parallel "$1" --target driftwell
