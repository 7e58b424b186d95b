# Assumes a scrape job with the name "curlew", a scrape interval of at most 15 s, and a label
# "site", from each target or from curlewd.toml. Without that label, the fleet counts as one site.
#
# If a target has its own label "server", Prometheus renames the time server's to "exported_server".
# Each rule that groups by server restores it with label_replace(). After a count, the label
# "target_server" keeps the series distinct meanwhile.
groups:
  # These read series of every host, so they run only once for each scrape.
  - name: curlew-counts
    interval: 15s
    rules:
      - record: site:curlew_hosts:count
        expr: count by (site) (curlew_daemon_up)

      # An incident takes two hosts and 1% of the site, or the site's only host.
      - record: site:curlew_incident_hosts:min
        expr: site:curlew_hosts:count == 1 or clamp_min(site:curlew_hosts:count / 100, 2)

      - record: site_server:curlew_pollers:count
        expr: |
          sum by (site, server) (label_replace(label_replace(
            count by (site, server, exported_server) (curlew_server_kind),
            "target_server", "$1", "server", "(.+)"), "server", "$1", "exported_server", "(.+)"))

      # Unlike the previous count, this one includes hosts with release 0.5.0 or earlier.
      - record: site_server:curlew_paths:count
        expr: |
          sum by (site, server) (label_replace(label_replace(
            count by (site, server, exported_server) (curlew_server_disagrees),
            "target_server", "$1", "server", "(.+)"), "server", "$1", "exported_server", "(.+)"))

      - record: site:curlew_rebooted_hosts:count
        expr: count by (site) (curlew_host_uptime_seconds < 600)

      - record: site:curlew_unreachable_hosts:count
        expr: count by (site) (up{job="curlew", site!=""} == 0)

  # In a large fault, these two metrics have many series, so each is read once for each scrape.
  - name: curlew-faults
    interval: 15s
    rules:
      - record: site_server:curlew_faults:count
        expr: |
          sum by (site, server, fault, direction) (label_replace(label_replace(
            count by (site, server, exported_server, fault, direction) (
              curlew_server_fault_age_seconds),
            "target_server", "$1", "server", "(.+)"), "server", "$1", "exported_server", "(.+)"))

      - record: site_server:curlew_delay_increase_seconds:avg
        expr: |
          avg by (site, server, fault, direction) (label_replace(
            curlew_server_delay_increase_seconds, "server", "$1", "exported_server", "(.+)"))

  # One alert for each cause, with the names and the thresholds of curlewctl fleet. inhibit.yml lets
  # Alertmanager mute the alerts about their effects. "for" spans one scrape of every host.
  - name: curlew-incidents
    interval: 5s
    rules:
      - record: site_server:curlew_silences:count
        expr: sum by (site, server) (site_server:curlew_faults:count{fault="silence"})

      - record: site_server:curlew_reached:count
        expr: |
          site_server:curlew_pollers:count
          unless 2 * site_server:curlew_silences:count >= site_server:curlew_pollers:count

      # The site has lost servers that others reach, and shares none of its remaining ones.
      - record: site:curlew_cut_hosts:count
        expr: |
          max by (site) (
            site_server:curlew_silences:count and on (server) site_server:curlew_reached:count
            unless site_server:curlew_reached:count)
          unless on (site) (
            site_server:curlew_reached:count
            and on (server) count by (server) (site_server:curlew_reached:count) > 1)

      # The servers that a site reaches which is not cut off.
      - record: server:curlew_connected_sites:count
        expr: |
          count by (server) (
            site_server:curlew_reached:count unless on (site) site:curlew_cut_hosts:count)

      # Bulk transfers give some hosts up to 1 ms, so that takes a quarter of the site.
      - alert: CurlewIncident
        expr: |
          max by (site, direction, fault) (
            site_server:curlew_faults:count and site_server:curlew_delay_increase_seconds:avg >= 1e-3
            or site_server:curlew_faults:count{direction!=""}
              >= on (site) group_left site:curlew_hosts:count / 4)
          >= on (site) group_left site:curlew_incident_hosts:min
        for: 15s
        labels: {severity: warning, cause: "{{ $labels.fault }}"}
        annotations:
          summary: >-
            {{ $paths := printf
            `site_server:curlew_delay_increase_seconds:avg{site=%q,direction=%q,fault=%q}`
            $labels.site $labels.direction $labels.fault -}}
            {{ if eq $labels.direction "forward" }}Requests from {{ $value }} hosts to
            {{- else if eq $labels.direction "reverse" }}Replies to {{ $value }} hosts from
            {{- else }}Round trips from {{ $value }} hosts to{{ end }}
            {{ range $index, $path := query $paths
            | sortByLabel "server" }}{{ if $index }}, {{ end }}{{ $path.Labels.server }}{{ end }}
            {{ if eq $labels.fault "detour" }}take{{ else }}queue for{{ end }}
            {{ range printf `round(quantile(0.5, %s), 1e-4)` $paths | query }}
            {{- .Value | humanizeDuration }}{{ end }} longer.

      - alert: CurlewIncident
        expr: |
          sum by (server) (site_server:curlew_faults:count{fault=~"wrong_time|outlier"})
          > sum by (server) (site_server:curlew_pollers:count) / 2 > 1
          or sum by (server) (site_server:curlew_faults:count{fault="wrong_time"})
          and on (server) (
            site_server:curlew_faults:count{fault="wrong_time"}
            >= on (site) group_left site:curlew_incident_hosts:min)
        for: 15s
        labels: {severity: warning, cause: wrong_server}
        annotations: {summary: "{{ $labels.server }} gives {{ $value }} hosts a wrong time."}

      - alert: CurlewIncident
        expr: |
          sum by (server) (site_server:curlew_silences:count)
          and on (server) site_server:curlew_pollers:count
          unless on (server) site_server:curlew_reached:count
        for: 15s
        labels: {severity: warning, cause: dead_server}
        annotations:
          summary: "{{ $labels.server }} gives no site a usable reply. {{ $value }} hosts poll it."

      - alert: CurlewIncident
        expr: |
          max by (site) (
            site_server:curlew_silences:count
            and on (server) server:curlew_connected_sites:count)
          >= site:curlew_incident_hosts:min
          unless site:curlew_cut_hosts:count
        for: 20s
        labels: {severity: warning, cause: unreachable_server}
        annotations:
          summary: >-
            {{ $value }} hosts get no usable reply from
            {{ range $index, $path := printf `site_server:curlew_silences:count{site=%q}
            and on (server) server:curlew_connected_sites:count` $labels.site | query
            | sortByLabel "server" }}{{ if $index }}, {{ end }}{{ $path.Labels.server }}{{ end }},
            although others do.

      - alert: CurlewIncident
        expr: |
          max by (site) (site_server:curlew_faults:count{fault="contradiction"})
          >= site:curlew_incident_hosts:min
        for: 15s
        labels: {severity: warning, cause: contradiction}
        annotations:
          summary: "The servers' time has contradicted that of {{ $value }} hosts."

      # The second condition needs the label "site" on the targets.
      - alert: CurlewIncident
        expr: |
          site:curlew_cut_hosts:count
          or site:curlew_unreachable_hosts:count > 1 and on () site:curlew_hosts:count
            unless site:curlew_unreachable_hosts:count < 9 * site:curlew_hosts:count
        for: 15s
        labels: {severity: warning, cause: cut_site}
        annotations:
          summary: "{{ $value }} hosts are cut off from the other sites, or have lost power."

      - alert: CurlewIncident
        expr: site:curlew_rebooted_hosts:count >= 3 >= site:curlew_hosts:count / 50
        labels: {severity: warning, cause: mass_reboot}
        annotations: {summary: "{{ $value }} hosts have booted in the last 10 minutes."}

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

      # Each comparison passes on the tolerance, so that it is read once.
      - alert: CurlewBoundWide
        expr: |
          count by (site) (
            curlew_tolerance_seconds < min_over_time(curlew_error_bound_seconds[20s])
            < curlew_error_bound_seconds offset 20s)
        labels: {severity: warning}
        annotations:
          summary: >-
            The bound exceeds the tolerance on {{ $value }} hosts.
            {{- range printf `topk(1, count by (cause, server) (label_replace(
            curlew_bound_cause_seconds{site=%q} and ignoring (cause, server, exported_server)
            curlew_error_bound_seconds > curlew_tolerance_seconds,
            "server", "$1", "exported_server", "(.+)")))`
            $labels.site | query }}
            The most common cause is {{ .Labels.cause }}, with server {{ .Labels.server }}.
            {{- end }} See curlewctl status.

      # CurlewServerRejected misses entries that are both polled and share a vote.
      - alert: CurlewServerDuplicate
        expr: |
          count by (site) (
            curlew_alarm{kind="duplicate_server"} == 1
            and curlew_alarm{kind="duplicate_server"} offset 15s == 1
            unless min_over_time(curlew_alarm{kind="duplicate_server"}[15s]) == 0)
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} hosts have fewer votes than configured, because entries may be one machine.
            See curlewctl sources.

  # A selector takes about 10 us for each series that it matches, whatever its value. So a condition
  # on every path is a label or a recorded series that only a faulty path has, and must hold at four
  # instants.
  #
  # Prometheus evaluates a group on one thread, so each metric that every path has gets its own.
  - name: curlew-servers
    interval: 5s
    rules:
      - record: path:curlew_disagreement:active
        expr: curlew_server_disagrees == 1

      # In a contradiction, a server whose exchanges the host has discarded is "silent" too.
      - alert: CurlewServerUnreachable
        expr: |
          count by (server, site) (label_replace(
            curlew_server_verdict{verdict="silent"}
            and curlew_server_verdict{verdict="silent"} offset 5s
            and curlew_server_verdict{verdict="silent"} offset 10s
            and curlew_server_verdict{verdict="silent"} offset 15s
            unless ignoring (verdict, fault) curlew_server_fault_age_seconds{fault="contradiction"},
            "server", "$1", "exported_server", "(.+)"))
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} does not answer {{ $value }} hosts."}

      # An outlier's verdict takes 30 s. Agreement among most hosts of a site replaces that wait.
      - alert: CurlewServerWrong
        expr: |
          count by (server, site) (label_replace(
            curlew_server_verdict{verdict=~"falseticker|self_contradictory|outlier"}
            and ignoring (verdict)
              curlew_server_verdict{verdict=~"falseticker|self_contradictory|outlier"} offset 5s
            and ignoring (verdict)
              curlew_server_verdict{verdict=~"falseticker|self_contradictory|outlier"} offset 10s
            and ignoring (verdict)
              curlew_server_verdict{verdict=~"falseticker|self_contradictory|outlier"} offset 15s,
            "server", "$1", "exported_server", "(.+)"))
          or count by (server, site) (label_replace(
            path:curlew_disagreement:active and path:curlew_disagreement:active offset 5s
            and path:curlew_disagreement:active offset 10s
            and path:curlew_disagreement:active offset 15s,
            "server", "$1", "exported_server", "(.+)"))
          > site_server:curlew_paths:count / 2 > 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} gives {{ $value }} hosts a wrong time. They outvote it."

      - alert: CurlewServerRejected
        expr: |
          count by (server, site, verdict) (label_replace(
            curlew_server_verdict{verdict!~"accepted|silent|falseticker|self_contradictory|outlier"}
            and ignoring (verdict) curlew_server_verdict{verdict!="accepted"} offset 5s
            and ignoring (verdict) curlew_server_verdict{verdict!="accepted"} offset 10s
            and curlew_server_verdict{verdict!="accepted"} offset 15s,
            "server", "$1", "exported_server", "(.+)"))
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} hosts do not use {{ $labels.server }}: {{ $labels.verdict }}.
            See curlewctl sources.

  - name: curlew-routes
    interval: 5s
    rules:
      - record: path:curlew_longer_route:seconds
        expr: |
          curlew_server_route_excess_seconds
          > ignoring (server, exported_server) group_left curlew_tolerance_seconds

      - alert: CurlewRouteLonger
        expr: |
          count by (server, site) (label_replace(
            path:curlew_longer_route:seconds and path:curlew_longer_route:seconds offset 5s
            and path:curlew_longer_route:seconds offset 10s
            and path:curlew_longer_route:seconds offset 15s,
            "server", "$1", "exported_server", "(.+)"))
        labels: {severity: warning}
        annotations:
          summary: >-
            The route from {{ $value }} hosts to {{ $labels.server }} is longer than before or than
            declared, by more than their tolerance.

  # These conditions need not last, so one evaluation for each scrape is enough.
  - name: curlew-events
    interval: 15s
    rules:
      - alert: CurlewDeclarationDisproved
        expr: |
          count by (server, site) (label_replace(
            curlew_server_declaration_disproved == 1, "server", "$1", "exported_server", "(.+)"))
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts measured less than the min_delay of {{ $labels.server }}."

      - alert: CurlewDeclarationSuspect
        expr: |
          count by (server, site) (label_replace(
            curlew_server_declaration_suspect == 1, "server", "$1", "exported_server", "(.+)"))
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

  # The metrics of curlewctl stream --metrics-listen.
  - name: curlew-stream
    interval: 15s
    rules:
      - alert: CurlewStreamLagging
        expr: curlew_stream_lag_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The stream is {{ $value | humanizeDuration }} behind. Add mergers or threads."

      - alert: CurlewStreamSourceMissing
        expr: max by (source) (curlew_stream_source_missing_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Readers of complete slices wait for {{ $labels.source }}."}

      - alert: CurlewStreamMergerDown
        expr: max(curlew_stream_unavailable_mergers) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} mergers are unavailable."}

      - alert: CurlewStreamGap
        expr: increase(curlew_stream_slices_total{state="gap"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A source lost events, or a file was deleted before its slice was merged."

      - alert: CurlewStreamDamage
        expr: increase(curlew_stream_read_errors_total[10m]) > 10
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Stored revisions of slices cannot be read."}
