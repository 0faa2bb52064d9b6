# Run with: promtool test rules alerts_test.yml
# Every series is healthy for five minutes and then shows its fault.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - {series: 'segrelay_stalled_streams{node="origin-1"}', values: 0x59 1x60}
      - {series: 'segrelay_origin_unsaved_segments{node="origin-1"}', values: 0x59 8x60}
      - {series: 'segrelay_origin_disk_failing{node="origin-1"}', values: 0x59 1x60}
      - {series: 'up{job="segrelay", tier="shield", node="shield-1"}', values: 1x59 0x60}
      - {series: 'up{job="segrelay", tier="shield", node="shield-2"}', values: 1x120}
      - {series: 'segrelay_ready{job="segrelay", tier="shield", node="shield-2"}', values: 1x59 0x60}
      - {series: 'segrelay_ingest_delay_seconds_bucket{tier="edge", le="1"}', values: 0+20x59 1180x60}
      - {series: 'segrelay_ingest_delay_seconds_bucket{tier="edge", le="2"}', values: 0+20x120}
      - {series: 'segrelay_ingest_delay_seconds_bucket{tier="edge", le="+Inf"}', values: 0+20x120}
      - {series: 'segrelay_failovers_total{tier="edge"}', values: 0x20 1x38 1+1x60}
      - {series: 'segrelay_neighbor_unreachable{tier="edge"}', values: 0x59 1x60}
      - {series: 'segrelay_floating_address_moves_total{tier="edge"}', values: 0x20 4x38 4+1x60}
      - {series: 'segrelay_join_headroom{tier="edge"}', values: 500x59 50x60}
      - {series: 'segrelay_viewers{tier="edge"}', values: 1000x120}
      - {series: 'segrelay_joins_refused_total{tier="edge"}', values: 0x59 0+50x60}
      - {series: 'segrelay_reported_rejected_uploads_total{node="origin-1"}', values: 3x59 3+1x60}
      - {series: 'segrelay_reload_failed{node="edge-1"}', values: 0x59 1x60}
      - {series: 'segrelay_certificate_expiry_timestamp_seconds{node="edge-1"}', values: 1210000x120}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
    alert_rule_test:
      - alertname: SegrelayStreamStalled
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "1 streams receive no segments. Check the encoder and the publisher."}
      - alertname: SegrelaySegmentsUnsaved
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "8 listed segments are not saved on two origins."}
      - alertname: SegrelayOriginDiskFailing
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, node: origin-1}
            exp_annotations: {summary: "origin-1 cannot write to its data directory."}
      - alertname: SegrelayNodesUnavailable
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, tier: shield}
            exp_annotations: {summary: "2 nodes of tier shield are down or not ready."}
      - alertname: SegrelayTierDegraded
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, tier: shield}
            exp_annotations: {summary: "100% of tier shield is down or not ready."}
      - alertname: SegrelayDelayHigh
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, tier: edge}
            exp_annotations: {summary: "The p99 delay from upload to tier edge is above 1 s, or clocks differ."}
      - alertname: SegrelayFailoversFrequent
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, tier: edge}
            exp_annotations: {summary: "1 nodes of tier edge failed over more than 3 times in 5 minutes."}
      - alertname: SegrelayNeighborUnreachable
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1 edges cannot follow their neighbor's connections, and so cannot reset them."}
      - alertname: SegrelayFloatingAddressesFlapping
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Floating addresses moved more than 6 times in 5 minutes on 1 edges."}
      - alertname: SegrelayHeadroomLow
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The edges have room for fewer than 10% more viewers."}
      - alertname: SegrelayJoinsRefused
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The edges refuse 10 joins a second."}
      - alertname: SegrelayUploadsRejected
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Uploads are being rejected. The publisher's /v1/status has the reasons."}
      - alertname: SegrelayReloadFailed
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1 nodes refused their cluster file or credentials and keep the old ones."}
      - alertname: SegrelayCertificateExpiring
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1 nodes have a certificate that expires within 14 days."}
