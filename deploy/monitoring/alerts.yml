# Prometheus alert rules. They expect the job and the tier label of prometheus.yml.
groups:
  - name: segrelay
    interval: 5s
    rules:
      - alert: SegrelayStreamStalled
        expr: max(segrelay_stalled_streams) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} streams receive no segments. Check the encoder and the publisher."
      - alert: SegrelaySegmentsUnsaved
        expr: max(segrelay_origin_unsaved_segments) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} listed segments are not saved on two origins."
      - alert: SegrelayOriginDiskFailing
        expr: segrelay_origin_disk_failing == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot write to its data directory."
      - alert: SegrelayNodesUnavailable
        expr: count by (tier) (up{job="segrelay"} == 0 or segrelay_ready == 0)
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of tier {{ $labels.tier }} are down or not ready."
      - alert: SegrelayTierDegraded
        expr: count by (tier) (up{job="segrelay"} == 0 or segrelay_ready == 0) / count by (tier) (up{job="segrelay"}) >= 0.25
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of tier {{ $labels.tier }} is down or not ready."
      - alert: SegrelayDelayHigh
        expr: histogram_quantile(0.99, sum by (tier, le) (rate(segrelay_ingest_delay_seconds_bucket[1m]))) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The p99 delay from upload to tier {{ $labels.tier }} is above 1 s, or clocks differ."
      - alert: SegrelayFailoversFrequent
        expr: count by (tier) (increase(segrelay_failovers_total[5m]) > 3)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of tier {{ $labels.tier }} failed over more than 3 times in 5 minutes."
      - alert: SegrelayNeighborUnreachable
        expr: sum(segrelay_neighbor_unreachable) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} edges cannot follow their neighbor's connections, and so cannot reset them."
      - alert: SegrelayFloatingAddressesFlapping
        expr: count(increase(segrelay_floating_address_moves_total[5m]) > 6)
        labels: {severity: warning}
        annotations:
          summary: "Floating addresses moved more than 6 times in 5 minutes on {{ $value }} edges."
      - alert: SegrelayHeadroomLow
        expr: sum(segrelay_join_headroom{tier="edge"}) < 0.1 * sum(segrelay_viewers{tier="edge"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The edges have room for fewer than 10% more viewers."
      - alert: SegrelayJoinsRefused
        expr: sum(rate(segrelay_joins_refused_total[1m])) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The edges refuse {{ $value | humanize }} joins a second."
      - alert: SegrelayUploadsRejected
        expr: max(increase(segrelay_reported_rejected_uploads_total[1m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Uploads are being rejected. The publisher's /v1/status has the reasons."
      - alert: SegrelayReloadFailed
        expr: sum(segrelay_reload_failed) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes refused their cluster file or credentials and keep the old ones."
      - alert: SegrelayCertificateExpiring
        expr: count(segrelay_certificate_expiry_timestamp_seconds - time() < 14 * 86400)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes have a certificate that expires within 14 days."
