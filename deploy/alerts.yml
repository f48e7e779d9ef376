# Example Prometheus rules. alerts.test.yml shows each alert firing.
groups:
  - name: nearfield
    rules:
      - record: nearfield:requests:rate5m
        expr: sum(rate(nearfield_requests_total[5m]))
      - record: nearfield:merged:ratio5m
        expr: sum(rate(nearfield_function_results_total{source="merged"}[5m])) / nearfield:requests:rate5m
      - record: nearfield:hits:ratio5m
        expr: >
          sum(rate(nearfield_function_results_total{source=~"cached|stored"}[5m]))
          / nearfield:requests:rate5m
      - record: nearfield:request_duration_seconds:p99
        expr: histogram_quantile(0.99, sum by (function, le) (rate(nearfield_request_duration_seconds_bucket[5m])))
      - record: nearfield:disk_days_left
        expr: nearfield_disk_available_bytes / (-deriv(nearfield_disk_available_bytes[6h]) > 0) / 86400

      - alert: NearfieldIdentityMismatch
        expr: increase(nearfield_identity_mismatches_total[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} rejected a result with the wrong identity; a neighbour is faulty."}
      - alert: NearfieldShardsUnavailable
        expr: nearfield_unavailable_shards > 0 and nearfield_controller_is_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards have no quorum, so their requests fail."}
      - alert: NearfieldNoControllerLeader
        expr: absent(nearfield_controller_is_leader == 1) or max by (site) (nearfield_controller_is_leader) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The controllers have no leader, so failed compute nodes are not replaced."}
      - alert: NearfieldMapProblem
        expr: nearfield_map_problem == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The controllers do not act on their map; run `nearfield status`."}
      - alert: NearfieldFailures
        expr: >
          sum(rate(nearfield_failures_total{code=~"unavailable|progress-timeout|deadline-exceeded|attempts-exhausted"}[5m]))
          / nearfield:requests:rate5m > 0.001
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of requests fail; run `nearfield failures`."}

      - alert: NearfieldNodeDown
        expr: up{job="nearfield"} == 0 or nearfield_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is unreachable or not ready; run `nearfield status`."}
      - alert: NearfieldDeadWorkers
        expr: sum by (function, version) (nearfield_workers_dead) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} workers of {{ $labels.function }} cannot start; run `nearfield status`."}
      - alert: NearfieldUnderReplicated
        expr: max(nearfield_under_replicated_shards and nearfield_controller_is_leader == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} shards have lacked a replica for 15 minutes."}
      - alert: NearfieldHighLatency
        expr: nearfield:request_duration_seconds:p99{function="/port/ocr-container-id"} > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 latency of {{ $labels.function }} is {{ $value | humanizeDuration }}."}
      - alert: NearfieldBusy
        expr: sum(rate(nearfield_busy_total[5m])) / nearfield:requests:rate5m > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of requests are refused; run `nearfield failures --code busy`."}
      - alert: NearfieldLowReuse
        expr: nearfield:merged:ratio5m + nearfield:hits:ratio5m < 0.1 and nearfield:requests:rate5m > 100
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Few requests merge or hit; devices may be sending a timestamp or request ID as a parameter."}
      - alert: NearfieldReruns
        expr: sum(increase(nearfield_reruns_total[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Work was run again after a compute node crashed."}
      - alert: NearfieldPendingEntries
        expr: nearfield_pit_entries > 100000
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} holds {{ $value }} pending entries."}
      - alert: NearfieldDiskFilling
        expr: nearfield:disk_days_left < 14 or nearfield_disk_available_bytes == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanize }} days of disk space left."}
      - alert: NearfieldCertificateExpiry
        expr: nearfield_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."}
