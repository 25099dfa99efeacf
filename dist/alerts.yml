# Prometheus alert rules. Scrape each node's --metrics port in a job whose name starts with "countdown".
groups:
  - name: countdown
    rules:
      - alert: CountdownNodeDown
        expr: up{job=~"countdown.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Check `countdown status`."
      - alert: CountdownNoMajority
        expr: max by (job) (countdown_grantor_in_majority) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No grantor hears a majority, so reads are refused. Bring grantors back."
      - alert: CountdownGrantorOutOfMajority
        expr: countdown_grantor_in_majority == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves nobody. Its line in `countdown status` says why."
      - alert: CountdownGrantorRecovering
        expr: countdown_grantor_is_recovering == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot prove that its disk is current. Start the grantor that is down."
      - alert: CountdownLedgersDiffer
        expr: countdown_grantor_ledger_differs == 1
        labels: {severity: critical}
        annotations:
          summary: "The ledger on {{ $labels.instance }} differs from another grantor's. See docs/storage.md."
      - alert: CountdownDiskFailing
        expr: increase(countdown_grantor_disk_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing."
      - alert: CountdownElections
        expr: increase(countdown_grantor_leaders_total[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps seeing new leaders. A machine or a link is struggling."
      - alert: CountdownGrantorOverloaded
        expr: rate(countdown_grantor_overloaded_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gives up on calls. Run `countdown top` to see who is busiest."
      - alert: CountdownWatchBehind
        expr: max by (job) (countdown_grantor_troubled_watches) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A `share --watch` has fallen behind its folder. `countdown status` says which, and why."
      - alert: CountdownReadsTimeOut
        expr: rate(countdown_peer_timed_out_total[5m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses reads because no budget comes."
      - alert: CountdownSlowRefills
        expr: histogram_quantile(0.99, rate(countdown_peer_refill_wait_seconds_bucket[5m])) > 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "At {{ $labels.instance }}, one refill in 100 takes over 200 ms."
      - alert: CountdownReadsAfterTheEnd
        expr: rate(countdown_peer_refused_ended_total[5m]) > 1
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "A device keeps reading at {{ $labels.instance }} under a revoked or exhausted capability. That peer's log names it."
      - alert: CountdownFilesWithdrawn
        expr: countdown_peer_withdrawn_files > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Files on {{ $labels.instance }} are missing or changed. `countdown status` there names them."
      - alert: CountdownPeerDiskHangs
        expr: countdown_peer_disk_wait_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A disk of {{ $labels.instance }} does not answer. Its readers go to other copies, where there are any."
      - alert: CountdownMirrorBehind
        expr: countdown_peer_failing_copies > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot bring a copy up to date. `countdown mirror list` says why."
