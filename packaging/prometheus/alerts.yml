groups:
  - name: curlew
    rules:
      - alert: CurlewUnsynchronized
        expr: curlew_synchronized == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Applications get no time."}

      - alert: CurlewDaemonDown
        expr: curlew_daemon_up == 0
        labels: {severity: critical}
        annotations: {summary: "curlewd is absent, stopped or unresponsive."}

      # Assumes that the scrape job has the name "curlew".
      - alert: CurlewExporterDown
        expr: up{job="curlew"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The exporter does not answer."}

      - alert: CurlewConsentRequired
        expr: curlew_alarm{kind=~"forward_jump|behind_served_time|implausible_time"} == 1
        labels: {severity: critical}
        annotations: {summary: "curlewd refuses a time jump. Check the servers before accept-jump."}

      - alert: CurlewFaultModelViolated
        expr: increase(curlew_contradictions_total[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "No time was consistent with the servers. Audit the recent stamps."}

      - alert: CurlewHoldover
        expr: curlew_holdover == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "There is no fresh quorum, and the bound is growing."}

      # One bad server or file affects every host, so the next four rules count hosts. Two of them
      # require 5 minutes on each host, because "for" would join brief episodes on different hosts.

      # Half of the bound at which answers stop. Lower it to your tolerance.
      - alert: CurlewBoundWide
        expr: |
          count(min_over_time(curlew_error_bound_seconds[5m]) > 500e-6
                and curlew_error_bound_seconds offset 5m)
        labels: {severity: warning}
        annotations: {summary: "The error bound is above its threshold on {{ $value }} hosts."}

      - alert: CurlewServerRejected
        expr: |
          count by (server) (
            curlew_server_verdict{verdict!="accepted"}
            and ignoring (verdict) curlew_server_verdict offset 5m
            unless ignoring (verdict) last_over_time(curlew_server_verdict{verdict="accepted"}[5m]))
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts do not use {{ $labels.server }}. See curlewctl sources."

      - alert: CurlewDeclarationDisproved
        expr: count by (server) (curlew_server_declaration_disproved == 1)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts measured less than the min_delay of {{ $labels.server }}."

      - alert: CurlewReloadFailed
        expr: count(curlew_reload_failed == 1)
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} hosts refused their new configuration."}

      - alert: CurlewSaveFailing
        expr: curlew_alarm{kind=~"save_failed|save_stalled"} == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The calibration is not being saved."}

      - alert: CurlewOutputFailing
        expr: curlew_failing_outputs > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The history, the trace or the chrony socket has an error."}
