# For `promtool test rules`. Takes fire for the first minute, and then stop.
rule_files: [../../../monitoring/alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - {series: 'fabric_status_confirmed{job="fabric", instance="replica"}', values: 1x24}
      - {series: 'fabric_status_destinations{job="fabric", instance="replica", status="pending"}', values: 60x24}
      - {series: 'fabric_status_destinations{job="fabric", instance="replica", status="marked"}', values: 0x7 1x16}
      - {series: 'fabric_takes_fired{job="fabric", instance="node"}', values: 0+3000x12 36000x11}
    promql_expr_test:
      - expr: &firing count by (status) (ALERTS{alertname="FabricOutputsNotLive", alertstate="firing"})
        eval_time: 30s
        exp_samples: []
      - expr: *firing
        eval_time: 60s
        exp_samples: [{labels: '{status="marked"}', value: 1}]
      - expr: *firing
        eval_time: 100s
        exp_samples: [{labels: '{status="marked"}', value: 1}, {labels: '{status="pending"}', value: 1}]
  # A take fails, an output is degraded, and the blue plane loses packets, which leaves an output with no protection.
  - interval: 5s
    input_series:
      - {series: 'fabric_status_confirmed{job="fabric", instance="replica"}', values: 1x24}
      - {series: 'fabric_status_destinations{job="fabric", instance="replica", status="failed"}', values: 0x3 2x20}
      - {series: 'fabric_status_destinations{job="fabric", instance="replica", status="degraded"}', values: 0x3 1x20}
      - {series: 'fabric_status_live_destinations{job="fabric", instance="replica", protection="none"}', values: 0x3 1x20}
      - {series: 'fabric_packets_lost_blue{job="fabric", instance="node"}', values: 0x3 9+9x20}
      - {series: 'up{job="fabric", instance="replica"}', values: 1x24}
    promql_expr_test:
      - expr: &alerts count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10s
        exp_samples: []
      - expr: *alerts
        eval_time: 60s
        exp_samples:
          - {labels: '{alertname="FabricTakesFailed"}', value: 1}
          - {labels: '{alertname="FabricOutputsDegraded"}', value: 1}
          - {labels: '{alertname="FabricPlaneLosingPackets"}', value: 1}
          - {labels: '{alertname="FabricProtectionLost"}', value: 1}
