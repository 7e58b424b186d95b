# Add these rules to the configuration of Alertmanager. While a CurlewIncident names a cause, they
# mute the warnings about its effects. They mute no critical alert.
inhibit_rules:
  - source_matchers: [alertname = CurlewIncident, cause =~ "wrong_server|dead_server"]
    target_matchers: [alertname =~ "CurlewServer(Wrong|Unreachable|Rejected)"]
    equal: [server]

  - source_matchers: [alertname = CurlewIncident, cause =~ "detour|congestion"]
    target_matchers: [alertname =~ "CurlewRouteLonger|CurlewBoundWide"]
    equal: [site]

  - source_matchers: [alertname = CurlewIncident, cause =~ "cut_site|unreachable_server"]
    target_matchers: [alertname =~ "Curlew(ServerUnreachable|Holdover|BoundWide)"]
    equal: [site]

  - source_matchers: [alertname = CurlewIncident, cause = cut_site]
    target_matchers: [alertname = CurlewExporterDown]
    equal: [site]

  # The outvoted server may be the honest one.
  - source_matchers: [alertname = CurlewIncident, cause = contradiction]
    target_matchers: [alertname = CurlewServerWrong]
    equal: [site]
