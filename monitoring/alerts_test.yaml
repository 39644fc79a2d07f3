# Run with: promtool test rules alerts_test.yaml
# Every series is healthy for 10 minutes and then fails.
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'tallyrod_problem{job="tallyrod-dashboard", code="ledger_refuses_writes", severity="critical"}', values: 0x40 1x40}
      - {series: 'up{job="tallyrod-dashboard", instance="dashboard-1"}', values: 1x40 0x40}
      - {series: 'tallyrod_convictions{job="tallyrod-aggregator", instance="aggregator-0"}', values: 0x40 1x40}
      - {series: 'tallyrod_verdicts_total{job="tallyrod-aggregator", instance="aggregator-0", outcome="unverified"}', values: 0x70 1x10}
      - {series: 'tallyrod_withheld_deletion{job="tallyrod-aggregator", instance="aggregator-0", key="alice/phone"}', values: _x40 1x40}
      - {series: 'tallyrod_withheld_deletion{job="tallyrod-aggregator", instance="aggregator-1", key="alice/phone"}', values: _x40 1x40}
      - {series: 'tallyrod_last_verdict_age_seconds{job="tallyrod-aggregator", instance="aggregator-0"}', values: 20x40 20+15x40}
      - {series: 'tallyrod_replay_lag_entries{job="tallyrod-aggregator", instance="aggregator-0"}', values: 500x80}
      - {series: 'tallyrod_replayed_entries{job="tallyrod-aggregator", instance="aggregator-0"}', values: 0+60000x40 2400000x40}
      - {series: 'up{job="tallyrod-aggregator", instance="aggregator-0"}', values: 1x40 0x40}
      - {series: 'tallyrod_values_lag_entries{job="tallyrod-aggregator", instance="aggregator-0"}', values: 200x40 200+60000x40}
      - {series: 'tallyrod_mirror_age_seconds{job="tallyrod-mirror", instance="mirror"}', values: 7x40 7+15x40}
      - {series: 'tallyrod_ledger_final_height{job="tallyrod-validator", instance="validator-0"}', values: 0+30x40 1200x40}
      - {series: 'up{job="tallyrod-validator", instance="validator-0"}', values: 1x40 0x40}
      - {series: 'tallyrod_server_serving{job="tallyrod-server", instance="server-0"}', values: 1x40 0x40}
      - {series: 'tallyrod_gateway_violation{job="tallyrod-gateway", instance="gateway-0"}', values: 0x40 1x40}
      - {series: 'tallyrod_gateway_unavailable{job="tallyrod-gateway", instance="gateway-0"}', values: 0x40 1x40}
      - {series: 'tallyrod_gateway_unattested_age_seconds{job="tallyrod-gateway", instance="gateway-0"}', values: 20x40 20+15x40}
      - {series: 'tallyrod_certificate_expiry_timestamp_seconds{job="tallyrod-server", instance="server-0"}', values: 173400x80}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="TallyrodProblem"}', value: 1}
          - {labels: '{alertname="TallyrodDiagnosisMissing"}', value: 1}
          - {labels: '{alertname="TallyrodConvicted"}', value: 1}
          - {labels: '{alertname="TallyrodEpochUnverified"}', value: 1}
          - {labels: '{alertname="TallyrodDeletionWithheld"}', value: 1}
          - {labels: '{alertname="TallyrodVerdictOverdue"}', value: 1}
          - {labels: '{alertname="TallyrodAggregatorMissing"}', value: 1}
          - {labels: '{alertname="TallyrodReplayLagging"}', value: 1}
          - {labels: '{alertname="TallyrodValuesLagging"}', value: 1}
          - {labels: '{alertname="TallyrodMirrorStale"}', value: 1}
          - {labels: '{alertname="TallyrodFinalityStalled"}', value: 1}
          - {labels: '{alertname="TallyrodValidatorDown"}', value: 1}
          - {labels: '{alertname="TallyrodServerNotServing"}', value: 1}
          - {labels: '{alertname="TallyrodNoServerServing"}', value: 1}
          - {labels: '{alertname="TallyrodCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TallyrodGatewayFailing"}', value: 1}
          - {labels: '{alertname="TallyrodGatewayUnavailable"}', value: 1}
          - {labels: '{alertname="TallyrodGatewayNotAttesting"}', value: 1}
