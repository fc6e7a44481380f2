# Run with `promtool test rules alerts_test.yml`. Each input is healthy for 10 minutes, then faulty.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="realmlog"}', values: 1x10 0x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogNodeDown"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_node_is_ready{job="realmlog"}', values: 1x10 0x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogNodeNotReady"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_station_is_halted{job="realmlog"}', values: 0x10 1x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogRecoveryNeedsRootKey"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_transport_disconnected_siblings{job="realmlog"}', values: 0x10 1x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogSiblingUnreachable"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_raft_term{job="realmlog"}', values: 1x10 2+1x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogFrequentElections"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_transport_disconnected_organizations{job="realmlog"}', values: 0x10 1x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogOrganizationUnreachable"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_federation_stopped_realms{job="realmlog"}', values: 0x10 1x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogRealmStopped"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_federation_stalled_realms{job="realmlog"}', values: 0x10 1x30 }
    promql_expr_test:
      - { eval_time: 15m, expr: 'ALERTS{alertstate="firing"}', exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogRealmStalled"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_federation_lag_commits{job="realmlog"}', values: 10x10 5000x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogMirrorLagging"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_station_events_shed_total{job="realmlog"}', values: 0x10 100+100x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogOverloaded"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_disk_available_bytes{job="realmlog"}', values: 50x10 5x30 }
      - { series: 'realmlog_disk_size_bytes{job="realmlog"}', values: 100x41 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogDiskAlmostFull"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_disk_used_bytes{job="realmlog"}', values: 60x10 85x30 }
      - { series: 'realmlog_disk_budget_bytes{job="realmlog"}', values: 100x41 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogDiskBudgetLow"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_archive_is_failing{job="realmlog"}', values: 0x10 1x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogArchiveFailing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_disk_is_full{job="realmlog"}', values: 0x10 1x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogDiskFull"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_tls_certificate_remaining_seconds{job="realmlog"}', values: 2592000x10 86400x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogCertificateExpiring"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_grants_expiring_administrators{job="realmlog"}', values: 0x10 1x30 }
      - { series: 'realmlog_grants_expiring_people{job="realmlog"}', values: 0x41 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogGrantExpiring"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'realmlog_transport_duplicated_siblings{job="realmlog"}', values: 0x10 1x30 }
    promql_expr_test:
      - { eval_time: 10m, expr: ALERTS, exp_samples: [] }
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="RealmlogNodeDuplicated"}', value: 1 }]
