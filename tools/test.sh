#!/bin/bash
# Usage: test.sh BUILD_FOLDER JOBS STAGE...
# Runs those stages, which are the stage_ functions below, all of them even if one fails, and ends with a summary.
# Stages that are joined by a plus sign run side by side. Each one's log grows in BUILD_FOLDER/test-results.
# shellcheck disable=SC2317 # The stages are called by name.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

build=$1
jobs=$2
results=$build/test-results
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

stage_python() {
  local files status=0
  files=$(find bench examples packaging python tests tools -name '*.py' ! -path 'python/build/*' |
    grep -vxFf tools/unchecked-python.txt)
  echo "$files" | xargs -r /usr/bin/python3 -m flake8 || status=1
  echo "$files" | sed '/^tests\//d' | xargs -r /usr/bin/python3 -m mypy || status=1
  return $status
}

# Checks the product's own files among those on the standard input, with the headers that they include.
tidy() {
  sed -n '/_test\.cpp$/d; /^src\/.*\.cpp$/p' | xargs -r nice -n 19 tools/tidy.py "$build" "$jobs"
}

stage_tidy() {
  sources | tidy
}

# Only what differs from the branch main. A header is checked through the source file of the same name.
stage_tidy_changed() {
  local base
  base=$(git merge-base HEAD main 2>/dev/null) || { stage_tidy; return; }
  { git diff --name-only "$base"; git ls-files --others --exclude-standard; } |
    sed 's/\.h$/.cpp/' | sort -u | comm -12 - <(sources) | tidy
}

stage_unit() {
  LSAN_OPTIONS=suppressions=$PWD/tools/leaks.supp \
    ctest --test-dir "$build" --parallel "$jobs" --output-on-failure --no-tests=error "$@"
}

# The simulator and the model count no real time, so they take what the system tests leave of the cores.
virtual_time='^(simulator|model)'

stage_simulations() {
  renice -n 19 -p $BASHPID >/dev/null
  stage_unit --tests-regex "$virtual_time"
}

stage_modules() {
  stage_unit --exclude-regex "$virtual_time"
}

stage_unit_short() {
  stage_unit --label-exclude long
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

# A pool with every kind of client, through faults, for a build with a sanitizer. Any process's report fails it.
stage_pool() {
  if [ "$(id -u)" != 0 ]; then
    echo "A pool with faults needs root, so none was run."
    return
  fi
  local reports=$scratch/reports status=0
  mkdir "$reports"
  DRIFTWELL=$PWD/$build/bin/driftwell ASAN_OPTIONS=log_path=$reports/address UBSAN_OPTIONS=log_path=$reports/undefined \
    LSAN_OPTIONS=suppressions=$PWD/tools/leaks.supp:print_suppressions=0 \
    TSAN_OPTIONS=suppressions=$PWD/tools/races.supp:log_path=$reports/thread \
    tests/faults/full_campaign.py --unchecked --extra --patient --series --groups one --servers 4 --threads 2 \
    --particles 5200 kill_leader pause_worker cut_off_leader terminate return_on_empty_disk rot_slices black_out ||
    status=1
  ! grep -rh '' "$reports" && [ $status = 0 ]
}

run_pytest() {
  DRIFTWELL=$PWD/$build/bin/driftwell /usr/bin/python3 -m pytest --record-failures="$results/$stage.failures" "$@"
}

# The tests that are marked `roomy` or `heavy` get cores that the others keep off, if the machine has enough to divide.
read -ra cores < <(/usr/bin/python3 -c 'import os, sys; print(*sorted(os.sched_getaffinity(0))[:int(sys.argv[1])])' "$jobs")
reserved=$((jobs >= 16 ? jobs * 3 / 8 : 0))

# Most of these tests wait for a small pool, which uses less than one core unless it can step faster with more.
stage_system() {
  if [ $reserved = 0 ]; then
    run_pytest --numprocesses $(((jobs + 2) / 3)) "$@"
  else
    run_pytest -m "not roomy and not heavy" --cores "${cores[*]:reserved}" --numprocesses $(((jobs - reserved) * 3 / 2)) "$@"
  fi
}

stage_roomy() {
  [ $reserved != 0 ] || return 0
  local status=0 own=(--cores "${cores[*]:0:reserved}")
  run_pytest -m "roomy and not heavy" "${own[@]}" --numprocesses $((reserved * 5 / 6)) || status=1
  run_pytest -m heavy "${own[@]}" --share-all --numprocesses $((reserved / 2)) || status=1
  return $status
}

stage_long() {
  local files
  mapfile -t files < <(grep -rl --include 'test_*.py' DRIFTWELL_LONG_TESTS tests)
  DRIFTWELL_LONG_TESTS=1 run_pytest --numprocesses $(((jobs + 7) / 8)) "${files[@]}"
}

stage_system_short() {
  run_pytest --numprocesses $(((jobs + 1) / 2)) --ignore tests/known_issues --short
}

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

rm -rf "$results"
mkdir -p "$results"
touch "$results/summary"

run_stage() {
  local stage=$1 started=$SECONDS verdict=passed
  echo "== $stage"
  "stage_$stage" || verdict=FAILED
  printf '%-12s %s in %d s\n' "$stage" $verdict $((SECONDS - started)) >>"$results/summary"
  [ $verdict = passed ]
}

# A test program that fails would bury its message under the names of the cases that passed.
without_passed_cases() {
  sed -E '/^\[( RUN +| +OK |-+)\]/d' "$@" | cat --squeeze-blank
}

failed=0
for group in "$@"; do
  IFS=+ read -ra stages <<<"$group"
  declare -A others=()
  for stage in "${stages[@]:1}"; do
    run_stage "$stage" >"$results/$stage.log" 2>&1 &
    others[$stage]=$!
  done
  run_stage "${stages[0]}" 2>&1 | tee "$results/${stages[0]}.log" || failed=1
  for stage in "${stages[@]:1}"; do
    wait "${others[$stage]}" || failed=1
    without_passed_cases "$results/$stage.log"
  done
done
printf '\n== summary\n'
cat "$results/summary"
if [[ "+$*+" == *[+\ ]system[+\ ]* ]] && [ "$(id -u)" != 0 ]; then
  echo "Without root, the tests that need it were skipped: those with power cuts, partitions or file systems of their own,"
  echo "among them all fault campaigns. They are in these files, and 'sudo make test' runs them:"
  grep -rl --include 'test_*.py' -e 'geteuid() != 0' -e UNSHARE tests | sort | sed 's/^/  /'
fi
[ $failed = 0 ] || { printf '\n== failures\n'; tools/failures.py "$results"; }
exit $failed
