#!/bin/bash
# Usage: test.sh BUILD_FOLDER JOBS STAGE...
# Runs those stages (format, names, tidy, unit, system, issues, races), all of them even if one fails, and ends with a summary.
# shellcheck disable=SC2317 # The stages are called by name.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

build=$1
jobs=$2
shift 2

sources() {
  find src tests bench -name '*.cpp' -o -name '*.h' 2>/dev/null | sort
}

stage_format() {
  sources | xargs clang-format --dry-run --Werror
}

# All modules share one namespace, and the linker silently merges two classes of one name.
stage_names() {
  local twice
  twice=$(sources | grep '\.h$' | xargs grep -l '^namespace driftwell {' |
    xargs grep -hoP '^(class|struct|enum class) \K\w+(?=( final)?( :[^:].*)? \{)' | sort | uniq -d)
  [ -z "$twice" ] || echo "Defined in more than one header: $twice"
  [ -z "$twice" ]
}

stage_tidy() {
  # The product's own files, largest first. Each is also checked with the headers that it includes.
  find src -name '*.cpp' ! -name '*_test.cpp' -printf '%s %p\n' | sort -rn | cut -d' ' -f2 |
    xargs -P "$jobs" -n 1 clang-tidy --quiet -p "$build" --extra-arg=-Wno-error \
      --extra-arg=-Wno-unknown-warning-option 2>&1 | sed '/warnings\? generated\.$/d'
}

stage_unit() {
  LSAN_OPTIONS=suppressions=$PWD/tools/leaks.supp \
    ctest --test-dir "$build" --parallel "$jobs" --output-on-failure --no-tests=error
}

# The unit tests, for the thread sanitizer. It cannot see how oneTBB hands work over, so each test gets one core, on
# which oneTBB starts no threads. Our own still run.
stage_races() {
  local cores
  cores=$(/usr/bin/python3 -c 'import os; print(*os.sched_getaffinity(0))')
  # shellcheck disable=SC2016 # The inner shell expands these.
  find "$build/bin" -name '*_test' |
    CORES=$cores TSAN_OPTIONS=suppressions=$PWD/tools/races.supp xargs -P "$jobs" -n 1 --process-slot-var SLOT \
      bash -c 'cores=($CORES); taskset -c "${cores[SLOT % ${#cores[@]}]}" "$0" --gtest_brief=1'
}

stage_system() {
  # Most of these tests run a pool of several servers, each with its etcd.
  DRIFTWELL=$PWD/$build/bin/driftwell /usr/bin/python3 -m pytest --numprocesses $(((jobs + 2) / 3)) \
    --ignore tests/known_issues
}

# These are expected to fail. They run last, so that they do not crowd the others.
stage_issues() {
  DRIFTWELL=$PWD/$build/bin/driftwell /usr/bin/python3 -m pytest --numprocesses $(((jobs + 2) / 3)) tests/known_issues
}

summary=
failed=0
for stage in "$@"; do
  echo "== $stage"
  started=$SECONDS
  if "stage_$stage"; then verdict=passed; else verdict=FAILED failed=1; fi
  summary+=$(printf '%-8s %s in %d s' "$stage" "$verdict" $((SECONDS - started)))$'\n'
done
printf '\n== summary\n%s' "$summary"
if [[ " $* " == *" system "* ]] && [ "$(id -u)" != 0 ]; then
  echo "Without root, the tests that need it were skipped: those with power cuts, partitions or file systems of their own,"
  echo "among them all fault campaigns. They are in these files, and 'sudo make test' runs them:"
  grep -rl --include 'test_*.py' -e 'geteuid() != 0' -e UNSHARE tests | sort | sed 's/^/  /'
fi
exit $failed
