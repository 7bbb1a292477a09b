#!/bin/sh
# Prints how many compilers to run at once: one for each core, as far as the memory allows.
set -eu

kib_per_job=1572864 # The largest files, with Beast, take about 1.5 GiB.
kib=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
for limit_file in /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes; do
  limit=$(cat "$limit_file" 2>/dev/null) || continue
  if [ "$limit" != max ] && [ $((limit / 1024)) -lt "$kib" ]; then kib=$((limit / 1024)); fi
done

jobs=$((kib / kib_per_job))
[ "$jobs" -le "$(nproc)" ] || jobs=$(nproc)
[ "$jobs" -ge 1 ] || jobs=1
echo "$jobs"
