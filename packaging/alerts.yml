# Example Prometheus rules. They assume that every server is scraped under job="vouch".
groups:
  - name: saved-means-saved
    rules:
      - alert: VouchServerNotServing
        expr: up{job="vouch"} == 0 or vouch_ready == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} is not serving. A second failure could stop commits."
      - alert: VouchCopiesMissing
        expr: sum(vouch_blocks_missing_copies) > 0
        for: 30m
        annotations:
          summary: "About {{ $value }} copies have not been restored."
      - alert: VouchBlocksLost
        expr: sum(vouch_blocks_lost) > 0
        for: 2m
        annotations:
          summary: "Some blocks have no good copy on any server. Connect the folder's members and run vouch admin fsck --repair."
      - alert: VouchDiskFilling
        expr: predict_linear(vouch_blocks_free_bytes[1d], 14 * 86400) < 0
        for: 1h
        annotations:
          summary: "{{ $labels.instance }} will be full within two weeks."
  - name: one-chain
    rules:
      - alert: VouchShardSilent
        expr: vouch_gateway_stale_groups > 0
        for: 30s
        annotations:
          summary: "{{ $labels.instance }} does not hear from a shard's leader, so it refuses those commits."
      - alert: VouchManyConflicts
        expr: sum(rate(vouch_meta_ops_total{result="conflict_copy"}[10m])) > 0.05 * sum(rate(vouch_meta_ops_total[10m])) + 0.1
        for: 10m
        annotations:
          summary: "Over one change in twenty becomes a conflict copy."
  - name: no-poison
    rules:
      - alert: VouchServerDiskRotting
        expr: increase(vouch_blocks_rotten_total[1d]) > 0 or increase(vouch_raft_rebuilds_total[1d]) > 0
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk."
  - name: in-order-within-10-s
    rules:
      - alert: VouchDeliverySlow
        expr: histogram_quantile(0.99, sum by (le) (rate(vouch_gateway_commit_to_push_seconds_bucket[5m]))) > 2
        for: 5m
        annotations:
          summary: "The slowest 1% of updates take over 2 s to leave the gateways."
      - alert: VouchCommitsHeld
        expr: rate(vouch_gateway_held_seconds_total{work="commits"}[5m]) > 0.1
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} is slowing commits, because updates lag."
      - alert: VouchOverloaded
        expr: sum(rate(vouch_gateway_refusals_total[5m])) > 10
        for: 5m
        annotations:
          summary: "Gateways are asking devices to try again later."
  - name: ninety-days
    rules:
      - alert: VouchClockWrong
        expr: abs(vouch_meta_clock_error_seconds) > 0
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} disagrees about the time. Expiry is safe only while most clocks are right."
