# Example Prometheus rules for a pool. docs/operating.md says what to do about each.
groups:
  - name: driftwell
    rules:
      - alert: RunStalled
        expr: max(driftwell_running) == 1 and max(changes(driftwell_step[5m])) == 0
        for: 1m
        annotations:
          summary: No step has been committed for five minutes. `driftwell status` says what the run waits for.
      - alert: RunFailed
        expr: max(driftwell_failed) == 1
        annotations:
          summary: The run has stopped at its last committed step. `driftwell status` says why.
      - alert: NoLeader
        expr: sum(driftwell_is_leader) == 0
        for: 1m
        annotations:
          summary: No server leads, so a majority is down or cut off.
      - alert: MajorityAtRisk
        expr: count(driftwell_leader_silence_seconds < 10) < 0.67 * max(driftwell_members)
        for: 5m
        annotations:
          summary: A third of the enrolled servers are away. Remove those that will not return.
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
        expr: delta(max(driftwell_alerts)[1h:]) > 0
        annotations:
          summary: The pool has a new alert, such as a server that computed wrongly. Read `driftwell status`.
