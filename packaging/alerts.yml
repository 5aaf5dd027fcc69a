# Prometheus alert rules for one cluster. Scrape every node's admin_address in a job whose name starts with "twinrender".
# docs/operations.md explains each condition.
groups:
  - name: twinrender
    rules:
      - alert: TwinrenderNodeDown
        expr: up{job=~"twinrender.*"} == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: "Check its machine, and its log with journalctl."

      - alert: TwinrenderNodeNotReady
        expr: twinrender_ready == 0 unless twinrender_edge_draining == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} runs and does not serve"
          description: "`twinrender status` shows its feed and its conditions."

      - alert: TwinrenderNoLeader
        expr: absent(twinrender_logic_leader == 1)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No logic node reports that it leads, and without a leader every picture stops"
          description: "Start the stopped voters. If too many will not return, run twinrender recover."

      - alert: TwinrenderNoEdge
        expr: absent(twinrender_edge_draining)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No edge answers, and without an edge nobody plays"
          description: "Start the edges. If they run, add them to the scrape job."

      - alert: TwinrenderNoReadyEdge
        expr: max(twinrender_ready and twinrender_edge_draining) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Nobody can join, since every edge drains or is not ready"
          description: "`twinrender status` has each edge's state. Run `twinrender drain --cancel`, or start an edge."

      - alert: TwinrenderNoRenderer
        expr: >-
          twinrender_condition{code="renderers_loading"} == 1
          and ignoring (code) rate(twinrender_edge_renderer_failures_total[5m]) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} serves nobody, since its renderers fail to start"
          description: "The events renderer_failed in its log have the cause."

      - alert: TwinrenderRejoinGateBlocked
        expr: twinrender_condition{code="awaiting_voters"} == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} waits for other voters"
          description: "`twinrender status` names them. Start them, without --bootstrap."

      - alert: TwinrenderReplicaDiverged
        expr: twinrender_condition{code=~"diverged|disputed"} == 1
        labels:
          severity: critical
        annotations:
          summary: "The state hash of {{ $labels.instance }} differs from that of the others"
          description: "Restart it with the build that wrote the log."

      - alert: TwinrenderNodeFailed
        expr: twinrender_condition{code=~"missing_format|missing_rules|disk_blocked|lagging|lost_commits|site_lost|site_removed|missing_content|local_address"} == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has the condition {{ $labels.code }}"
          description: "`twinrender status` gives the remedy."

      - alert: TwinrenderCertificateExpiring
        expr: twinrender_condition{code="certificate_expiring"} == 1
        labels:
          severity: warning
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 60 days, or has expired"
          description: "Run `twinrender keys renew`."

      - alert: TwinrenderHandoversFreeze
        expr: >-
          sum(rate(twinrender_edge_handover_freeze_seconds_bucket{le=~"0|0.0"}[5m]))
          / sum(rate(twinrender_edge_handover_freeze_seconds_count[5m])) < 0.99
          and sum(increase(twinrender_edge_handover_freeze_seconds_count[5m])) >= 100
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "More than 1% of the handovers miss a refresh"
          description: "Check the load, feed lag and socket drops of the edges."

      - alert: TwinrenderRefreshesMissed
        expr: >-
          sum(rate(twinrender_edge_missed_refreshes_total[5m]))
          > 0.005 * sum(rate(twinrender_edge_rendered_frames_total[5m]))
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Players miss more than 0.5% of their refreshes"
          description: "The label cause of twinrender_edge_missed_refreshes_total says why."

      - alert: TwinrenderSessionsFrozen
        expr: sum(twinrender_edge_frozen_sessions) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} players have no picture, because their edges have no feed"
          description: "`twinrender status` shows the logic tier and each edge's feed lag."

      - alert: TwinrenderSessionsStalled
        expr: >-
          2 * (twinrender_edge_stalled_sessions - twinrender_edge_frozen_sessions)
          > twinrender_edge_instances - twinrender_edge_reservations
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Most players of {{ $labels.instance }} reach it, but decode no frames"
          description: "Check its outgoing traffic: firewall, route and MTU."

      - alert: TwinrenderSessionsUnserved
        expr: >-
          max(twinrender_logic_sessions and twinrender_logic_leader == 1)
          - (sum(twinrender_edge_instances - twinrender_edge_reservations) or vector(0)) > 0
          and max(twinrender_logic_sites and twinrender_logic_leader == 1)
          > (count(twinrender_edge_feed_lag_seconds <= 0.5) or vector(0))
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "A registered edge does not answer or has no feed, and up to {{ $value }} players have no picture"
          description: "`twinrender status` names it. Start or reconnect it, or add capacity nearby."

      - alert: TwinrenderRenderersFail
        expr: rate(twinrender_edge_renderer_failures_total[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "Renderers or encoders on {{ $labels.instance }} throw exceptions"
          description: "The events renderer_failed in its log have the messages."
