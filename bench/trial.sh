#!/bin/bash
# Each call plays the next of the arguments.
n=$(( $(cat /tmp/trial-n 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/trial-n
IFS='|' read -ra runs <<< "${!n}"
c=0
for run in "${runs[@]}"; do
  read -r kind vars extra <<< "$run"
  if [ $kind = b ]; then
    ( r=$(env ${vars//,/ } taskset -c $((c*5))-$((c*5+4)) bench/bursts.py --steps 70 --warm-up-steps 30 $extra 2>&1)
      echo "## ${run//--/}
$(echo "$r" | sed -E 's/ ms at the median and/,/; s/ at the 99th percentile; a step.s slowest took/ max/; s/Network.*lost,//; s/ by queues.*//; s/by thirds: //; s/: [0-9]+ took//; s/The other user sent/rival/; s/A server had//; s/, and took//; s/ of CPU and//; s/ a step.//; s/forwarder.*ms [0-9.]+ ([0-9.]+) .*/late \1/' | tr '\n' ';')" ) &
    c=$((c+1)); continue
  fi
  case $kind in
    h) args="--servers 16 --no-faults --no-speeds --no-researchers --seconds 30 --seed 71401 --evolve-seconds 1";;
    d) args="--servers 24 --wander --seconds 100 --seed 80101 --evolve-seconds 1 --no-check-answers";;
  esac
  echo "## $run"
  env ${vars//,/ } bench/working_day.py local --particles 1000000 --trace $args $extra > /tmp/out.txt 2>&1 || tail -5 /tmp/out.txt
  grep -oE '[0-9.]+% dropped|sent [0-9]+ Mbit|longest_gap_s.*|sent_per_particle_step.*|Steps .*median.*|Bare step [0-9.]+|steps_per_hour.*' /tmp/out.txt | tr '\n' ' '
  grep "mean server's step" /tmp/out.txt | cut -c36-130
  grep -E '^ +[0-9.]+ ' /tmp/out.txt | grep -v ' 0.00 ' | sed 's/in transit: />/; s/computing: //; s/  */ /g; s/other work, or waking up/other/' | tr '\n' ';'
  grep "longest transits" /tmp/out.txt | sed 's/ in step [0-9]*//g; s/ for / /g; s/ of / /g' | cut -c24-
  [ $kind = d ] && grep -iE 'quer|p99|cutout' /tmp/out.txt | tail -8 | cut -c1-110
done
wait
