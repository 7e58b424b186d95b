# Assumes a scrape job with the name "curlew", a scrape interval of at most 15 s, and a label
# "site" on each target. Without that label, the fleet counts as one site.
groups:
  # One server, route or file affects many hosts, so these rules count the hosts of each site.
  #
  # "X and X offset D unless (not X during D)" requires that X has lasted for D on the same host.
  # "for" would instead join the brief episodes of different hosts.
  - name: curlew-fleet
    interval: 5s
    rules:
      - alert: CurlewUnsynchronized
        expr: |
          count by (site) (
            curlew_synchronized == 0 and curlew_synchronized offset 30s == 0
            unless max_over_time(curlew_synchronized[30s]) == 1)
        labels: {severity: critical}
        annotations: {summary: "Applications on {{ $value }} hosts get no time."}

      - alert: CurlewHoldover
        expr: |
          count by (site) (
            curlew_holdover == 1 and curlew_holdover offset 30s == 1
            unless min_over_time(curlew_holdover[30s]) == 0)
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} hosts have no fresh quorum, and their bounds grow."}

      - alert: CurlewBoundWide
        expr: |
          count by (site) (
            curlew_error_bound_seconds > curlew_tolerance_seconds
            and curlew_error_bound_seconds offset 20s > curlew_tolerance_seconds
            unless min_over_time(curlew_error_bound_seconds[20s]) <= curlew_tolerance_seconds)
        labels: {severity: warning}
        annotations:
          summary: >-
            The bound exceeds the tolerance on {{ $value }} hosts.
            {{- range printf `topk(1, count by (cause, server) (curlew_bound_cause_seconds{site=%q}
            and ignoring (cause, server) curlew_error_bound_seconds > curlew_tolerance_seconds))`
            $labels.site | query }}
            The most common cause is {{ .Labels.cause }}, with server {{ .Labels.server }}.
            {{- end }} See curlewctl status.

      - alert: CurlewServerUnreachable
        expr: |
          count by (server, site) (
            curlew_server_verdict{verdict="silent"}
            and curlew_server_verdict offset 15s
            unless ignoring (verdict) last_over_time(curlew_server_verdict{verdict!="silent"}[15s]))
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} does not answer {{ $value }} hosts."}

      # An outlier's verdict takes 30 s. Agreement among most hosts of a site replaces that wait.
      - alert: CurlewServerWrong
        expr: |
          count by (server, site) (
            curlew_server_verdict{verdict=~"falseticker|self_contradictory|outlier"}
            and ignoring (verdict)
              curlew_server_verdict{verdict=~"falseticker|self_contradictory|outlier"} offset 15s
            unless ignoring (verdict) last_over_time(curlew_server_verdict{verdict="accepted"}[15s]))
          or count by (server, site) (
            curlew_server_disagrees == 1 and curlew_server_disagrees offset 15s == 1
            unless min_over_time(curlew_server_disagrees[15s]) == 0)
          > count by (server, site) (curlew_server_disagrees) / 2 > 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} gives {{ $value }} hosts a wrong time. They outvote it."

      - alert: CurlewServerRejected
        expr: |
          count by (server, site, verdict) (
            curlew_server_verdict{verdict!~"accepted|silent|falseticker|self_contradictory|outlier"}
            and curlew_server_verdict offset 15s
            unless ignoring (verdict) last_over_time(curlew_server_verdict{verdict="accepted"}[15s]))
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} hosts do not use {{ $labels.server }}: {{ $labels.verdict }}.
            See curlewctl sources.

      # CurlewServerRejected misses entries that are both polled and share a vote.
      - alert: CurlewServerDuplicate
        expr: |
          count by (site) (
            curlew_alarm{kind="duplicate_server"} == 1 and curlew_alarm offset 15s == 1
            unless min_over_time(curlew_alarm{kind="duplicate_server"}[15s]) == 0)
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} hosts have fewer votes than configured, because entries may be one machine.
            See curlewctl sources.

      - alert: CurlewRouteLonger
        expr: |
          count by (server, site) (
            curlew_server_route_excess_seconds > ignoring (server) group_left
              curlew_tolerance_seconds
            and curlew_server_route_excess_seconds offset 15s > ignoring (server) group_left
              curlew_tolerance_seconds
            unless min_over_time(curlew_server_route_excess_seconds[15s])
              <= ignoring (server) group_left curlew_tolerance_seconds)
        labels: {severity: warning}
        annotations:
          summary: >-
            The route from {{ $value }} hosts to {{ $labels.server }} is longer than before or than
            declared, by more than their tolerance.

      - alert: CurlewDeclarationDisproved
        expr: count by (server, site) (curlew_server_declaration_disproved == 1)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts measured less than the min_delay of {{ $labels.server }}."

      - alert: CurlewDeclarationSuspect
        expr: count by (server, site) (curlew_server_declaration_suspect == 1)
        labels: {severity: warning}
        annotations:
          summary: >-
            On {{ $value }} hosts, either the time of {{ $labels.server }} or its min_delay is wrong.

      - alert: CurlewConsentRequired
        expr: |
          count by (kind, site) (
            curlew_alarm{kind=~"forward_jump|behind_served_time|implausible_time"} == 1)
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} hosts refuse a time jump. Check the servers before accept-jump."

      # increase() misses a contradiction before the first scrape after a boot or a long gap. A
      # restart of the daemon keeps the count, but an equal count after a reboot is new.
      - alert: CurlewFaultModelViolated
        expr: |
          count by (site) (
            increase(curlew_contradictions_total[15m]) > 0
            or curlew_contradictions_total > 0
              and (
                curlew_uptime_seconds < 15 * 60
                or up offset 15m unless curlew_contradictions_total offset 15m)
              unless (
                curlew_contradictions_total
                  == last_over_time(curlew_contradictions_total[1h] offset 15m)
                unless resets(curlew_host_uptime_seconds[75m]) > 0))
        labels: {severity: critical}
        annotations:
          summary: "No time fitted the servers on {{ $value }} hosts. Audit their recent stamps."

      - alert: CurlewReloadFailed
        expr: count by (site) (curlew_reload_failed == 1)
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} hosts refused their new configuration."}

  # These faults belong to one host, so each alert names it.
  - name: curlew-host
    interval: 15s
    rules:
      - alert: CurlewDaemonDown
        expr: curlew_daemon_up == 0
        labels: {severity: critical}
        annotations: {summary: "curlewd is absent, stopped or unresponsive."}

      - alert: CurlewExporterDown
        expr: up{job="curlew"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The exporter does not answer."}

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
