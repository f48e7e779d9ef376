# Run with `promtool test rules alerts.test.yml`. Each series is healthy for 30 minutes, then faulty.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - {series: nearfield_requests_total, values: 0+60000x61}
      - {series: 'nearfield_function_results_total{source="merged"}', values: 0+20000x30 600000x30}
      - {series: 'nearfield_function_results_total{source="cached"}', values: 0+1000x61}
      - {series: 'nearfield_function_results_total{source="stored"}', values: 0+1000x61}
      - {series: nearfield_busy_total, values: 0x30 0+6000x30}
      - {series: 'nearfield_failures_total{code="invalid-params"}', values: 0+600x61}
      - {series: 'nearfield_failures_total{code="unavailable"}', values: 0x30 0+600x30}
      - {series: 'nearfield_request_duration_seconds_bucket{function="/port/ocr-container-id",le="0.025"}', values: 0+100x30 3000x30}
      - {series: 'nearfield_request_duration_seconds_bucket{function="/port/ocr-container-id",le="0.1"}', values: 0+100x61}
      - {series: 'nearfield_request_duration_seconds_bucket{function="/port/ocr-container-id",le="+Inf"}', values: 0+100x61}
      - {series: nearfield_identity_mismatches_total, values: 0x30 0+1x30}
      - {series: nearfield_reruns_total, values: 0x30 0+1x30}
      - {series: nearfield_ready, values: 1x30 0x30}
      - {series: nearfield_map_problem, values: 0x30 1x30}
      - {series: 'nearfield_workers_dead{function="/port/ocr-container-id",version="1"}', values: 0x30 2x30}
      - {series: nearfield_pit_entries, values: 50x30 200000x30}
      - {series: nearfield_controller_is_leader, values: 1x61 0x10}
      - {series: nearfield_under_replicated_shards, values: 0x30 80x30}
      - {series: nearfield_unavailable_shards, values: 0x30 8x30}
      - {series: nearfield_disk_available_bytes, values: 1000000x30 1000000-10000x30}
      - {series: nearfield_certificate_expiry_timestamp_seconds, values: 2594400x61}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples: [{labels: "{}", value: 14}]
      - expr: count(ALERTS{alertstate="firing",alertname="NearfieldNoControllerLeader"})
        eval_time: 70m
        exp_samples: [{labels: "{}", value: 1}]

  - interval: 1m
    input_series:
      - {series: 'nearfield_controller_is_leader{site="north"}', values: 1x10}
      - {series: 'nearfield_controller_is_leader{site="south"}', values: 0x10}
    promql_expr_test:
      - expr: count by (site) (ALERTS{alertstate="firing",alertname="NearfieldNoControllerLeader"})
        eval_time: 10m
        exp_samples: [{labels: '{site="south"}', value: 1}]
