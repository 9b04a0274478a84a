# Example Prometheus rules. They expect one cluster, scraped by a job named
# "homestead". docs/operating/failures.md says what to do about each.
groups:
  - name: homestead
    rules:
      - alert: HomesteadProcessDown
        expr: up{job="homestead"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Its cells cannot lose another node without a takeover. Start it, or replace it.

      - alert: HomesteadProcessNotReady
        expr: homestead_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not ready"
          description: '"homestead status" says what it is waiting for.'

      - alert: HomesteadProcessRestarting
        expr: changes(process_start_time_seconds{job="homestead"}[30m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"
          description: Look for "stopping" in its log. A failing disk is the usual cause.

      - alert: HomesteadLaneWithoutOwner
        expr: sum by (lane) (homestead_lanes_owned) < scalar(max(homestead_shards))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some users of {{ $labels.lane }} cannot write"
          description: A takeover needs all regions but one. Bring a region back.

      - alert: HomesteadLaneAwayFromHome
        expr: |
          sum by (lane) (
            homestead_lanes_owned * on (instance) group_left (region) homestead_info
            unless on (instance, lane) label_replace(homestead_info, "lane", "$1", "region", "(.*)")
          ) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Another region is standing in for {{ $labels.lane }}"
          description: That region is down, behind or drained, and the cluster cannot lose a second one.

      - alert: HomesteadCopiesStale
        expr: max by (lane) (homestead_lane_lag_seconds) > 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Some region's copy of lane {{ $labels.lane }} is over a second old"
          description: From 1.2 s on, its reads go to the home or are refused.

      - alert: HomesteadWritesSlow
        expr: |
          sum(rate(homestead_write_wait_seconds_bucket{le="0.08"}[5m]))
            / sum(rate(homestead_write_wait_seconds_count[5m])) < 0.99
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Over 1% of writes wait for more than 80 ms

      - alert: HomesteadWritesFailing
        expr: |
          sum(rate(homestead_calls_total{kind="write", outcome!="answered"}[5m]))
            / sum(rate(homestead_calls_total{kind="write"}[5m])) > 0.001
        for: 6m
        labels: {severity: page}
        annotations:
          summary: Over 0.1% of writes end in TRYAGAIN or UNKNOWN

      - alert: HomesteadLinkCut
        expr: sum by (to) (homestead_cells_relaying) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Traffic to {{ $labels.to }} is going through a third region"

      - alert: HomesteadLeadersUnstable
        expr: sum(increase(homestead_elections_total[15m])) > 8 * max(homestead_shards)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Cells keep electing new leaders
          description: Look for nodes that are short of CPU, or whose disks stall.

      - alert: HomesteadDiskFilling
        expr: homestead_disk_level >= 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is filling up"
          description: Enlarge it, add nodes or delete data. Equal disks fill together, and writes are then refused.

      - alert: HomesteadDisksFull
        expr: max(homestead_refusing_for_room) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Writes that add data are refused
          description: '"homestead status" names the regions that lack room. Reads and deletes still work.'

      - alert: HomesteadDiskSlow
        expr: (homestead_disk_stalled == 1 and homestead_disk_level < 4) or histogram_quantile(0.99, rate(homestead_log_sync_seconds_bucket[5m])) > 0.02
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes over 20 ms to sync"

      - alert: HomesteadClockWrong
        expr: abs(homestead_clock_skew_seconds) > 1 or homestead_clock_agreed == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with the other nodes'"
          description: It is outvoted, but more wrong clocks in several regions could expire keys early. Set it; no restart is needed.

      - alert: HomesteadCertificateExpiring
        expr: homestead_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days, or has"
          description: Renew it, and copy the new files to the host. No restart is needed.

      - alert: HomesteadConfigRefused
        expr: homestead_config_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps its former users and certificates"
          description: '"homestead status" says what is wrong with its files. It may not start with them either.'

      - alert: HomesteadClientsTurnedAway
        expr: rate(homestead_client_connections_rejected_total[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is at its limit on connections"

      - alert: HomesteadSendsLate
        expr: max(homestead_oldest_send_seconds) > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A send has waited for {{ $value | humanizeDuration }}"
          description: '"homestead status" says why. It is not lost.'

      - alert: HomesteadSendsFailing
        expr: sum(increase(homestead_sends_failed_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Sends have failed at their receivers"
          description: "They are in the stream homestead:send-errors. See docs/using/sends.md."

      - alert: HomesteadFeedsLate
        expr: max(homestead_feed_lag_seconds) > 30
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "A change has waited {{ $value | humanizeDuration }} to reach its feed"
          description: '"homestead status" says why.'

      - alert: HomesteadFeedGap
        expr: sum(increase(homestead_feed_gaps_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: "The feeds have lost changes, and their readers get an error"
          description: "See docs/using/feeds.md."

      - alert: HomesteadBackupFailing
        expr: homestead_backup_failing == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write or find the backup"
          description: '"homestead status" says why. If a folder is not shared by all nodes, the backup in it cannot be restored.'

      - alert: HomesteadBucketFailing
        expr: rate(homestead_bucket_failures_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot use its bucket for history"
          description: "Its log says why. Its disk fills faster meanwhile, and erased users are not purged. See docs/operating/history-bucket.md."

      - alert: HomesteadBackupOld
        expr: max(homestead_backup_age_seconds) > 300
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The backup lacks the writes of the last {{ $value | humanizeDuration }}"
          description: '"homestead status" says why. See docs/operating/backups.md. A first backup also counts as old until its copy is done.'
