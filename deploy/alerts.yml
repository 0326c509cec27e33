# Prometheus alert rules. docs/monitoring.md has the scrape configuration that they expect:
# the job `meterline`, and on each target a label `group`, such as hub0 or ledger.
groups:
  - name: meterline
    rules:
      - alert: GroupNotServing
        expr: |
          max by (group) (up{job="meterline"})
            unless on (group) (max by (group) (meterline_serving) == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No replica of {{ $labels.group }} serves. Each one's /readyz says why."

      - alert: ReplicaDown
        expr: up{job="meterline"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} of {{ $labels.group }} does not answer. Start it; never found it again."

      - alert: ReplicaNotServing
        expr: meterline_serving == 0 and meterline_awaited_replicas == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} runs but does not serve. Its /readyz says why."

      - alert: ReplicaAtRestartGate
        expr: meterline_awaited_replicas > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} waits for {{ $value }} of its peers (R7). See docs/replicas.md."

      - alert: HubFrozen
        expr: max by (group) (meterline_hub_frozen) == 1
        labels: { severity: page }
        annotations:
          summary: "The ledger has frozen {{ $labels.group }}. It returns no more receipts."

      # The next seal waits until the last root is in a block, so an old seal means a stuck root.
      - alert: HubLeaseRunningOut
        expr: |
          time() - max by (group) (meterline_hub_seal_timestamp_seconds > 0)
            > scalar(max(max_over_time(meterline_ledger_lease_seconds[1d]))) / 3
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} has not sealed for {{ $value | humanizeDuration }}, and stops when its lease ends (R14)."

      - alert: HubBehindLedger
        expr: scalar(max(meterline_ledger_height)) - max by (group) (meterline_hub_next_block) > 15
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} is {{ $value }} blocks behind, so it sees no deposits or withdrawals."

      - alert: HubSlow
        expr: histogram_quantile(0.99, sum by (group, le) (rate(meterline_hub_wait_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "p99 inside {{ $labels.group }} is {{ $value | humanizeDuration }}. Look at its disks and cores."

      - alert: LedgerStalled
        expr: time() - max(meterline_ledger_block_timestamp_seconds) > 30
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "The ledger has made no block for {{ $value | humanizeDuration }}."

      - alert: LedgerBacklog
        expr: max by (class) (meterline_ledger_queued) > 6000
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "More than a block's worth of {{ $labels.class }} transactions has waited for ten minutes."
