#!/bin/bash
# Usage: repeat-unit-tests.sh PROGRAMS_FOLDER RUNS [PATTERN]
# Runs each unit test that uses threads, sockets or real time RUNS times, eight at a time on two cores, to show whether
# it fails by chance. PATTERN picks lines of the list below. CORES names other cores than the first two, and REPEATER
# another command that takes RUNS and a command line.
set -uo pipefail

programs=$1
runs=$2

# A program and its filter. `strace -f -e trace=clone3,socket,clock_nanosleep,write` shows which tests belong here, apart
# from those that only read a clock. oneTBB's loops do not count: tests/cli/test_same_bits.py varies their threads.
list='
env       MemoryAccountTest.*
store     StoreTest.ADeleteDuringALoadIsNoLoss
formats   SnapshotWriterTest.*
cli       ProxyTest.*:StepCheck.*
query     Admission.*:AnswerExchangeTest.*:AnswerMemory*:QueryServiceTest.*:ReleaseTest.*:SlowDownloadTest.*:LargeAnswerTest.*:OldReplayTest.*:ViewWatch.*
platform  Http.*
platform  *NetworkTest.*
platform  *Stripes.*:ConnectionPool.*:LinkedPools.*
platform  -Http.*:*NetworkTest.*:*Stripes.*:ConnectionPool.*:LinkedPools.*
'

repeat() {
  local runs=$1 failed
  shift
  # shellcheck disable=SC2016 # The inner shell expands these.
  failed=$(seq "$runs" | xargs -P 8 -I RUN taskset -c "${CORES:-0,1}" \
    bash -c 'said=$("$@" 2>&1) || { echo "$said" >&2; echo failed; }' - "$@" | wc -l)
  echo "$failed of $runs runs failed"
  [ "$failed" = 0 ]
}

status=0
while read -r program filter; do
  echo "== $program $filter"
  "${REPEATER:-repeat}" "$runs" "$programs/${program}_test" --gtest_brief=1 --gtest_filter="$filter" </dev/null || status=1
done < <(grep -E -- "${3:-.}" <<<"$list")
exit $status
