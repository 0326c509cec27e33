# Prometheus alert rules for a provider's gates and facilitators, scraped as the job `meterline-till`.
# Load alerts.yml too, for its rules about disks, memory and restarts.
# docs/runbooks.md says what to do when each fires.
groups:
  - name: meterline-till
    rules:
      - alert: TillDown
        expr: up{job="meterline-till"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer. It must be running to present receipts."

      - alert: StoreDown
        expr: meterline_till_store_down == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot use its store, so it neither sells nor presents receipts."

      - alert: PaymentsUndecided
        expr: |
          meterline_till_undecided > 0
            and on (instance) sum by (instance) (rate(meterline_till_payments_total{outcome="settlement_pending"}[2m])) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot reach a hub, or is at its cap there. Those payers get 503."

      - alert: PaymentsStuck
        expr: min_over_time(meterline_till_recovering[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} may owe payers credit, and cannot find out. Its log says what it waits for."

      - alert: HubBlocked
        expr: meterline_till_blocked == 1 unless (meterline_till_hub_ended == 1 and meterline_till_exposed == 0)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} can take no payment through hub {{ $labels.hub }}: it is down, frozen or at its cap."

      - alert: FeeMoneyLow
        expr: meterline_till_fee_balance < 1000000 or meterline_till_lacks_fees == 1
        labels: { severity: page }
        annotations:
          summary: "The hot key of {{ $labels.instance }} has under 1.00 for fees, or none for another pair. Without fees it can neither claim nor present."

      - alert: RefundsUnsigned
        expr: meterline_till_refunds_unsigned > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has stopped selling: its float has paid refunds that it did not sign. The hot key may be stolen."

      - alert: RefundsAtCeiling
        expr: max_over_time(meterline_till_refunds_at_ceiling[1m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Refunds at {{ $labels.instance }} wait for the payee's daily ceiling."

      - alert: RefundsUnfunded
        expr: max_over_time(meterline_till_refunds_unfunded[1m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Refunds at {{ $labels.instance }} wait for money in the float, or for fees on the hot key."

      - alert: PaymentsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(meterline_till_wait_seconds_bucket[5m]))) > 0.2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Payments at {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99, so streams pause."

      - alert: NearTheCap
        expr: meterline_till_exposed / meterline_till_cap > 0.8
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its cap at hub {{ $labels.hub }}."

      - alert: ApiFailing
        expr: rate(meterline_gate_upstream_failures_total[5m]) > 0.1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The API behind {{ $labels.instance }} is not answering. What was paid for it is credit."
