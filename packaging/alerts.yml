# Example Prometheus rules for one pool. The rules about the whole pool work whichever of its servers are scraped.
# docs/operating/troubleshooting.md says what to do about each.
groups:
  - name: driftwell
    rules:
      - alert: PoolUnreachable
        expr: absent(driftwell_members)
        for: 2m
        annotations:
          summary: None of the scraped servers answers, so the whole pool may be down.
      - alert: NoLeader
        expr: max(driftwell_has_leader) == 0
        for: 1m
        annotations:
          summary: No scraped server hears a leader, so a majority is down or cut off.
      - alert: MajorityAtRisk
        expr: 3 * max(driftwell_members_present) <= 2 * max(driftwell_members and driftwell_members_present)
        for: 5m
        annotations:
          summary: A third of the enrolled servers are away. Remove those that will not return.
      - alert: RunStalled
        expr: >-
          min_over_time(max(driftwell_runs_running)[5m:15s]) > 0 and max(changes(driftwell_runs_steps[5m])) == 0
        for: 1m
        annotations:
          summary: No step has been committed for five minutes. `driftwell status` says what the run waits for.
      - alert: RunFailed
        expr: max(driftwell_runs_failed) > 0
        annotations:
          summary: A run has stopped at its last committed step. `driftwell status` says why.
      - alert: StepsUnreadable
        expr: max(driftwell_unreadable_steps) > 0
        for: 10m
        annotations:
          summary: Some held steps cannot be read, and have not been recomputed yet. Read `driftwell status`.
      - alert: ServerCutOff
        expr: driftwell_caught_up == 0 or driftwell_leader_silence_seconds > 60
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} runs, but does not hear the pool. Try `driftwell doctor` there."
      - alert: DiskFilling
        expr: predict_linear(driftwell_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        annotations:
          summary: "{{ $labels.instance }} will run out of disk within six hours."
      - alert: DiskDamaged
        expr: increase(driftwell_lost_copies_total[1d]) > 0
        annotations:
          summary: "{{ $labels.instance }} has found damaged copies. They are made again, but check its disk."
      - alert: PoolAlert
        expr: max(driftwell_alerts) > min_over_time(max(driftwell_alerts and driftwell_has_leader == 1)[1h:1m])
        annotations:
          summary: The pool has a new alert, such as a server that computed wrongly. Read `driftwell status`.
