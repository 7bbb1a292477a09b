#!/bin/bash
# Usage: run.sh [SECONDS]
# Builds the fuzz targets with Clang, libFuzzer and the sanitizers, and runs them side by side (60 s by default).
# Needs the Debian packages clang and libclang-rt-dev. Corpora, logs and crashing inputs stay in build/fuzz/work.
set -euo pipefail
cd "$(dirname "$0")/../.."

cmake --preset fuzz --log-level=WARNING
cmake --build build/fuzz --target driftwell_fuzz
mkdir -p build/fuzz/work
cd build/fuzz/work

fuzz() {
  mkdir -p "$1"
  DRIFTWELL_FUZZ=$1 ../bin/driftwell_fuzz "$1" -max_total_time="$2" -timeout=20 -artifact_prefix="$1-" >"$1.log" 2>&1 &&
    echo "$1: $(tail -n 1 "$1.log")" && return
  echo "$1: FAILED, see $PWD/$1.log"
  return 1
}
export -f fuzz
(../bin/driftwell_fuzz 2>/dev/null || true) | xargs -P 0 -I {} bash -c "fuzz {} ${1:-60}"
