# For promtool. Every series is healthy for two hours and then goes wrong.
rule_files: [../../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="vouch",instance="a"}', values: 1x120 0x240 }
      - { series: 'vouch_ready{instance="b"}', values: 1x120 0x240 }
      - { series: 'vouch_problems{kind="unanswered"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="failing_servers"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="stopped_groups"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="rollbacks"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="lost_blocks"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="missing_copies"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="one_zone_blocks"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="reserve_servers"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="stopped_folders"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="near_quota_folders"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="mass_change_devices"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="braked_devices"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="frozen_devices"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="lost_save_devices"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="sick_devices"}', values: 0x120 1x240 }
      - { series: 'vouch_problems{kind="behind_devices"}', values: 0x120 1x240 }
      - { series: vouch_blocks_free_bytes, values: 1000000x120 1000000-1000x240 }
      - { series: vouch_gateway_stale_groups, values: 0x120 1x240 }
      - { series: 'vouch_meta_ops_total{result="applied"}', values: 0+600x360 }
      - { series: 'vouch_meta_ops_total{result="conflict_copy"}', values: 0+1x120 120+100x240 }
      - { series: 'vouch_blocks_rotten_total{instance="a"}', values: 0x120 1x240 }
      - { series: 'vouch_raft_rebuilds_total{instance="b"}', values: 0x120 1x240 }
      - { series: 'vouch_gateway_commit_to_push_seconds_bucket{le="2"}', values: 0+600x120 72000+500x240 }
      - { series: 'vouch_gateway_commit_to_push_seconds_bucket{le="5"}', values: 0+600x360 }
      - { series: 'vouch_gateway_commit_to_push_seconds_bucket{le="+Inf"}', values: 0+600x360 }
      - { series: vouch_gateway_refusals_total, values: 0+60x120 7200+6000x240 }
      - { series: vouch_meta_clock_error_seconds, values: 0x120 3600x240 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 2h
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6h
        exp_samples:
          - { labels: '{alertname="VouchServerNotServing"}', value: 2 }
          - { labels: '{alertname="VouchCopiesMissing"}', value: 1 }
          - { labels: '{alertname="VouchBlocksLost"}', value: 1 }
          - { labels: '{alertname="VouchZoneShared"}', value: 1 }
          - { labels: '{alertname="VouchReserveInUse"}', value: 1 }
          - { labels: '{alertname="VouchFolderStopped"}', value: 1 }
          - { labels: '{alertname="VouchFolderNearQuota"}', value: 1 }
          - { labels: '{alertname="VouchDiskFilling"}', value: 1 }
          - { labels: '{alertname="VouchShardSilent"}', value: 1 }
          - { labels: '{alertname="VouchManyConflicts"}', value: 1 }
          - { labels: '{alertname="VouchServerDiskRotting"}', value: 2 }
          - { labels: '{alertname="VouchDeliverySlow"}', value: 1 }
          - { labels: '{alertname="VouchOverloaded"}', value: 1 }
          - { labels: '{alertname="VouchClockWrong"}', value: 1 }
          - { labels: '{alertname="VouchHealthUnknown"}', value: 1 }
          - { labels: '{alertname="VouchServerFailing"}', value: 1 }
          - { labels: '{alertname="VouchGroupStopped"}', value: 1 }
          - { labels: '{alertname="VouchMassChange"}', value: 1 }
          - { labels: '{alertname="VouchDeviceBraked"}', value: 1 }
          - { labels: '{alertname="VouchDeviceFrozen"}', value: 1 }
          - { labels: '{alertname="VouchServersRolledBack"}', value: 1 }
          - { labels: '{alertname="VouchWorkLost"}', value: 1 }
          - { labels: '{alertname="VouchDeviceSick"}', value: 1 }
          - { labels: '{alertname="VouchDevicesBehind"}', value: 1 }
  - interval: 1m # Silence is not health.
    input_series:
      - { series: 'vouch_problems{kind="unanswered"}', values: 0x10 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="VouchHealthUnknown"}', value: 1 }
