# Example Prometheus rules. They assume that every server is scraped under job="vouch".
groups:
  # What `vouch admin cluster status` and the console show. They name the servers and devices.
  - name: is-anything-wrong
    rules:
      - alert: VouchHealthUnknown
        expr: max(vouch_problems{kind="unanswered"}) > 0 or absent(vouch_problems)
        for: 2m
        annotations:
          summary: "Nobody can say whether anything is wrong. Run vouch admin cluster status."
      - alert: VouchServerFailing
        expr: max(vouch_problems{kind="failing_servers"}) > 0
        for: 2m
        annotations:
          summary: "{{ $value }} servers are down, full or cut off."
      - alert: VouchGroupStopped
        expr: max(vouch_problems{kind="stopped_groups"}) > 0
        for: 30s
        annotations:
          summary: "{{ $value }} metadata groups have no leader, so their commits are refused."
      - alert: VouchGroupThin
        expr: max(vouch_problems{kind="thin_groups"}) > 0
        for: 30m
        annotations:
          summary: "{{ $value }} metadata groups are on fewer than three servers."
      - alert: VouchBlockServersLacking
        expr: max(vouch_problems{kind="lacking_block_servers"}) > 0
        for: 2m
        annotations:
          summary: "The cluster needs {{ $value }} more block servers to keep three copies."
      - alert: VouchBlocksLost
        expr: max(vouch_problems{kind="lost_blocks"}) > 0
        for: 2m
        annotations:
          summary: "Some blocks have no good copy on any server. Connect the folder's members and run vouch admin fsck --repair."
      - alert: VouchCopiesMissing
        expr: max(vouch_problems{kind="missing_copies"}) > 0
        for: 30m
        annotations:
          summary: "About {{ $value }} copies have not been restored."
      - alert: VouchZoneShared
        expr: max(vouch_problems{kind="one_zone_groups"}) > 0 or max(vouch_problems{kind="one_zone_blocks"}) > 0
        for: 30m
        annotations:
          summary: "The loss of one zone could lose saves. See vouch admin cluster status."
      - alert: VouchReserveInUse
        expr: max(vouch_problems{kind="reserve_servers"}) > 0
        for: 2m
        annotations:
          summary: "{{ $value }} block servers are nearly full. Add room, or see vouch admin folder usage."
      - alert: VouchFolderStopped
        expr: max(vouch_problems{kind="stopped_folders"}) > 0
        annotations:
          summary: "{{ $value }} folders have had their share of the last room, so their saves wait."
      - alert: VouchFolderOverQuota
        expr: max(vouch_problems{kind="over_quota_folders"}) > 0
        for: 5m
        annotations:
          summary: "{{ $value }} folders have saves that do not fit their quotas."
      - alert: VouchFolderNearQuota
        expr: max(vouch_problems{kind="near_quota_folders"}) > 0
        for: 5m
        annotations:
          summary: "{{ $value }} folders take nine tenths of their quotas or more."
      - alert: VouchMassChange
        expr: max(vouch_problems{kind="mass_change_devices"}) > 0
        annotations:
          summary: "{{ $value }} devices changed or deleted 1,000 files or more. The console links to a rewind."
      - alert: VouchDeviceBraked
        expr: max(vouch_problems{kind="braked_devices"}) > 0
        annotations:
          summary: "The brake has stopped {{ $value }} devices. Approve or discard their work in the console."
      - alert: VouchFilesHeld
        expr: max(vouch_problems{kind="holding_devices"}) > 0
        for: 15m
        annotations:
          summary: "{{ $value }} devices hold files that no server has. The console lists them, and can accept them."
      - alert: VouchDeviceFrozen
        expr: max(vouch_problems{kind="frozen_devices"}) > 0
        for: 3h
        annotations:
          summary: "{{ $value }} devices are still frozen, so their work reaches nobody."
      - alert: VouchServersRolledBack
        expr: max(vouch_problems{kind="rollbacks"}) > 0
        annotations:
          summary: "The servers have lost what they acknowledged, with no restore or recovery."
      - alert: VouchDecisionsUnkept
        expr: max(vouch_problems{kind="unkept_decisions"}) > 0
        for: 5m
        annotations:
          summary: "Administrators' latest decisions are not beside the backups, so a restore would forget them."
      - alert: VouchVaultLate
        expr: max(vouch_problems{kind="vault_late_shards"}) > 0
        annotations:
          summary: "The vault is over five minutes behind. 'vouch admin vault status' says why."
      - alert: VouchVaultDamaged
        expr: max(vouch_problems{kind="vault_damaged_objects"}) > 0
        for: 1h
        annotations:
          summary: "{{ $value }} objects in the vault are damaged, and have not been replaced."
      - alert: VouchWorkLost
        expr: max(vouch_problems{kind="lost_save_devices"}) > 0
        annotations:
          summary: "{{ $value }} devices have lost work that no server had."
      - alert: VouchDeviceSick
        expr: max(vouch_problems{kind="sick_devices"}) > 0
        annotations:
          summary: "{{ $value }} devices keep finding damage on their disks."
      - alert: VouchDevicesBehind
        expr: max(vouch_problems{kind="behind_devices"}) > 0
        for: 15m
        annotations:
          summary: "{{ $value }} connected devices have lacked a revision for over 10 s."
  - name: saved-means-saved
    rules:
      - alert: VouchServerNotServing
        expr: up{job="vouch"} == 0 or vouch_ready == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} is not serving. A second failure could stop commits."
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
          summary: "{{ $labels.instance }} is holding commits back, because it cannot deliver more."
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
