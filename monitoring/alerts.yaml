# Prometheus alert rules for one directory. The thresholds suit the default epoch of 30 s.
# Each "runbook" is a section of docs/runbook.md.
groups:
  - name: tallyrod
    rules:
      # The diagnosis of "tallyrod status" and the dashboard. Its labels include the severity.
      - alert: TallyrodProblem
        expr: tallyrod_problem == 1
        for: 30s
        annotations: {summary: "{{ $labels.title }}.", runbook: "{{ $labels.runbook }}"}

      - alert: TallyrodDiagnosisMissing
        expr: up{job="tallyrod-dashboard"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Dashboard {{ $labels.instance }} is down, so TallyrodProblem cannot fire.", runbook: Diagnosis}

      # The other rules use each process's own metrics, so they also work without a dashboard.
      - alert: TallyrodConvicted
        expr: max(tallyrod_convictions) > 0
        labels: {severity: critical}
        annotations: {summary: The server is convicted., runbook: Convicted}

      - alert: TallyrodEpochUnverified
        expr: max(increase(tallyrod_verdicts_total{outcome="unverified"}[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: An epoch was unverified in the last 5 minutes., runbook: Unverified}

      # Two aggregators, so that one that has restarted or fallen behind does not raise the alert.
      - alert: TallyrodDeletionWithheld
        expr: count by (key) (tallyrod_withheld_deletion == 1) > 1
        labels: {severity: critical}
        annotations: {summary: "The provider has not applied the deletion of key {{ $labels.key }}.", runbook: Withheld deletion}

      # The median, so that one aggregator that has restarted or fallen behind neither raises nor hides the alert.
      - alert: TallyrodVerdictOverdue
        expr: quantile(0.5, tallyrod_last_verdict_age_seconds) > 90 or absent(tallyrod_last_verdict_age_seconds)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: No verdict has become final for 3 epochs., runbook: No verdict}

      - alert: TallyrodAggregatorMissing
        expr: up{job="tallyrod-aggregator"} == 0 or tallyrod_decided_epochs + 2 < scalar(quantile(0.5, tallyrod_decided_epochs))
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Aggregator {{ $labels.instance }} is down or does not follow the ledger.", runbook: Missing aggregators}

      - alert: TallyrodReplayLagging
        expr: tallyrod_replay_lag_entries > 100000 or (tallyrod_replay_lag_entries > 0 and changes(tallyrod_replayed_entries[1m]) == 0)
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Aggregator {{ $labels.instance }} is behind the server's log.", runbook: Replay lag}

      - alert: TallyrodValuesLagging
        expr: tallyrod_values_lag_entries > 100000
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Aggregator {{ $labels.instance }} lacks values.", runbook: Replay lag}

      - alert: TallyrodMirrorStale
        expr: tallyrod_mirror_age_seconds > 90 or up{job="tallyrod-mirror"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Mirror {{ $labels.instance }} is down or may lack the saved writes of 3 epochs.", runbook: Mirror}

      - alert: TallyrodFinalityStalled
        expr: quantile(0.5, changes(tallyrod_ledger_final_height[1m])) == 0 or absent(tallyrod_ledger_final_height)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: The ledger has finalized no block for a minute., runbook: Stalled finality}

      - alert: TallyrodValidatorDown
        expr: up{job="tallyrod-validator"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Validator {{ $labels.instance }} is down.", runbook: Stalled finality}

      - alert: TallyrodServerNotServing
        expr: tallyrod_server_serving == 0 or up{job="tallyrod-server"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Server {{ $labels.instance }} does not serve requests.", runbook: Server not serving}

      - alert: TallyrodNoServerServing
        expr: absent(tallyrod_server_serving == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: No server serves requests., runbook: Server not serving}

      - alert: TallyrodGatewayFailing
        expr: tallyrod_gateway_violation == 1 or increase(tallyrod_gateway_requests_total{code="502"}[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.instance }} has rejected a response or fails closed.", runbook: Gateway}

      - alert: TallyrodGatewayUnavailable
        expr: tallyrod_gateway_unavailable == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.instance }} gets no verified answer.", runbook: Gateway}

      - alert: TallyrodGatewayNotAttesting
        expr: tallyrod_gateway_unattested_age_seconds > 90 or up{job="tallyrod-gateway"} == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Gateway {{ $labels.instance }} is down or has not attested for 3 epochs.", runbook: Gateway}

      - alert: TallyrodCertificateExpiring
        expr: tallyrod_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: {severity: critical}
        annotations: {summary: "A certificate of {{ $labels.instance }} has expired or expires within 2 days.", runbook: Certificates}
