# Prometheus alert rules. docs/monitoring.md has the scrape configuration that they expect:
# the job `meterline`, and on each target a label `group`, such as hub0, ledger or validators.
# docs/runbooks.md says what to do when each fires.
groups:
  - name: meterline
    rules:
      - alert: GroupNotServing
        expr: |
          max by (group) (up{job="meterline"})
            unless on (group) (
              max by (group) (meterline_serving or meterline_validator_healthy or meterline_relay_healthy) == 1
            )
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No replica of {{ $labels.group }} serves. Each one's /readyz says why."

      - alert: GroupAwaitsOperator
        expr: max by (group) (meterline_awaits_operator) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Most disks of {{ $labels.group }} are lost or may be old. It will not go on by itself."

      - alert: ReplicaDown
        expr: up{job="meterline", group!~"validator.*"} == 0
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

      # To freeze a drained hub is the last step of its retirement.
      - alert: HubFrozen
        expr: max by (group) (meterline_hub_frozen) == 1 unless max by (group) (meterline_hub_retirement) == 3
        labels: { severity: page }
        annotations:
          summary: "The ledger has frozen {{ $labels.group }}. It returns no more receipts."

      - alert: HubForeignRoot
        expr: max by (group) (meterline_hub_foreign_root) == 1 unless max by (group) (meterline_hub_frozen) == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} has met a root or a receipt that it lacks, and has stopped for good. It was restored from a backup, or its hot key is stolen. Freeze it."

      # A root normally lands within 10 s of its seal, and one of 50 million new pairs within 90 s.
      - alert: HubRootLate
        expr: time() - max by (group) (meterline_hub_unposted_seal_timestamp_seconds > 0 and meterline_leading == 1) > 120
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }}'s root has waited {{ $value | humanizeDuration }} for a block. Look at its validators, its fee balance and the ledger."

      - alert: HubValidatorNotReady
        expr: |
          min by (group, validator) (meterline_hub_validator_state) < 3
            unless on (group) max by (group) (meterline_hub_frozen) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Validator {{ $labels.validator }} cannot sign for {{ $labels.group }}. The hub's status says why."

      # A pair is never deleted, so the only cure is a successor, and payers need time to move.
      - alert: HubFillingUp
        expr: |
          max by (group) (meterline_hub_pairs / meterline_hub_pair_limit) >= 0.7
            unless on (group) max by (group) (meterline_hub_retirement + meterline_hub_frozen) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.group }} holds {{ $value | humanizePercentage }} of its limit on pairs. Raise that, or admit a successor and close it."

      # A replica that is too slow serves for a moment whenever it has been sent a checkpoint.
      - alert: HubHasNoSpareReplica
        expr: max by (group) (avg_over_time(meterline_hub_spare_replicas[1m])) < 0.75
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "One more failure would stop {{ $labels.group }}. A replica is down, or cannot keep up."

      # A failed replica's connections move to the others, and those that find no room wait until it is back.
      - alert: HubHasNoRoomForAFailure
        expr: |
          sum by (group) (meterline_listener_connections{port="public"})
            > sum by (group) (meterline_listener_reserved_connections{port="public"})
              * (1 - 1 / (count by (group) (meterline_hub_frozen) > 1))
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.group }}'s connections would not fit on one replica fewer. Raise its limit on files, or add relays."

      # This counts all of a failed replica's work as moving to the others, though only its clients' part does.
      - alert: HubHasNoCpuForAFailure
        expr: |
          sum by (group) (rate(meterline_cpu_seconds_total[5m]))
            > (sum by (group) (meterline_cores) - max by (group) (meterline_cores))
            and on (group) count by (group) (meterline_hub_frozen) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.group }}'s load may not fit on the cores of one replica fewer. Add cores, or move payers to another hub."

      # At one root in 30 s, 25,000 roots last over eight days.
      - alert: HubLowOnFees
        expr: |
          min by (group) (meterline_hub_fee_balance / meterline_hub_root_fee) < 25000
            unless on (group) max by (group) (meterline_hub_frozen) == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }}'s hot key can pay for only {{ $value | humanize }} more roots. Transfer money to it."

      # The next seal waits until the last root is in a block, so an old seal means a stuck root.
      - alert: HubLeaseRunningOut
        expr: |
          time() - max by (group) (meterline_hub_seal_timestamp_seconds > 0)
            > max by (group) (meterline_hub_lease_seconds) / 3
            > max by (group) (meterline_hub_epoch_length_seconds)
            unless max by (group) (meterline_hub_frozen) == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} has not sealed for {{ $value | humanizeDuration }}, and stops when its lease ends (R14)."

      - alert: HubBehindLedger
        expr: |
          scalar(max(meterline_ledger_height or meterline_hub_ledger_height)) - max by (group) (meterline_hub_next_block) > 15
            unless max by (group) (meterline_hub_frozen) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.group }} is {{ $value }} blocks behind, so it sees no deposits or withdrawals."

      - alert: HubHearsOfNoBlocks
        expr: |
          max by (group) (changes(meterline_hub_ledger_height[1m])) == 0
            and max by (group) (count_over_time(meterline_hub_ledger_height[1m])) > 1
            and max by (group) (meterline_hub_frozen) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No replica of {{ $labels.group }} hears of new blocks. The ledger has stalled, or they cannot reach it."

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

      - alert: ValidatorDown
        expr: up{job="meterline", group=~"validator.*"} == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Validator {{ $labels.instance }} does not answer, and counts as a fault. Do not wipe another meanwhile."

      - alert: ValidatorUnhealthy
        expr: meterline_validator_healthy == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Validator {{ $labels.instance }} counts as a fault. Its /readyz says why. Do not wipe another meanwhile."

      - alert: ValidatorRefusedRoot
        expr: increase(meterline_validator_false_roots_total[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refused a root of hub {{ $labels.hub }}. The hub is damaged or restored, or its hot key is stolen."

      - alert: RelayUnhealthy
        expr: meterline_relay_healthy == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Relay {{ $labels.instance }} serves nobody, so its providers have moved to the others. Its /readyz says why."

      - alert: RelayFillingUp
        expr: sum without (class) (meterline_listener_connections{port="public"}) / sum without (class) (meterline_listener_reserved_connections{port="public"}) > 0.8 and ignoring (port) meterline_relay_healthy
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Relay {{ $labels.instance }} has little room for the providers of one that fails. Add relays."

  # These hold for every process that is scraped, and so for gates and facilitators too.
  - name: meterline-machines
    rules:
      - alert: ProcessRestarting
        expr: changes(meterline_start_time_seconds[30m]) >= 3
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has started {{ $value }} times in half an hour. Its log says why it ended."

      - alert: DiskFillingUp
        expr: meterline_disk_free_bytes / meterline_disk_size_bytes < 0.15
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the disk of {{ $labels.instance }} is free."

      # A group's replicas hold the same data, so equal disks fill together.
      - alert: DiskAlmostFull
        expr: meterline_disk_free_bytes / meterline_disk_size_bytes < 0.05
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the disk of {{ $labels.instance }} is free. It stops when that is gone."

      - alert: MemoryAlmostFull
        expr: meterline_memory_resident_bytes / meterline_memory_limit_bytes > 0.85
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of the memory that it may have."

      - alert: CpuThrottled
        expr: rate(meterline_cpu_throttled_seconds_total[5m]) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A CPU quota keeps stopping {{ $labels.instance }}, and its clients wait meanwhile. Raise the quota."
