# Alert rules for nodes scraped under the job name "realmlog".
# `realmlog doctor` on the alerting instance names the cause.
groups:
  - name: realmlog
    rules:
      - alert: RealmlogNodeDown
        expr: up{job="realmlog"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node does not answer scrapes.
      - alert: RealmlogNodeNotReady
        expr: realmlog_node_is_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The node has no leader, may not sign, has a full disk or is much slower than a sibling.
      - alert: RealmlogRecoveryNeedsRootKey
        expr: realmlog_raft_needs_forced_recovery == 1 or realmlog_station_is_halted == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The station may have lost data and waits for a recovery with the root key.
      - alert: RealmlogSiblingUnreachable
        expr: realmlog_transport_disconnected_siblings > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A sibling is unreachable, so the station tolerates fewer failures.
      - alert: RealmlogFrequentElections
        expr: delta(realmlog_raft_term[10m]) > 5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Leadership changes often; check disk latency and the network between the nodes.
      - alert: RealmlogOrganizationUnreachable
        expr: realmlog_transport_disconnected_organizations > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: An organization that shares a realm is unreachable.
      - alert: RealmlogRealmStopped
        expr: realmlog_federation_stopped_realms > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A realm is quarantined, has diverged, exceeds a quota or needs an upgrade.
      - alert: RealmlogRealmStalled
        expr: realmlog_federation_stalled_realms > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A realm cannot commit, catch up or be read; `realmlog doctor` names it and the cause.
      - alert: RealmlogMirrorLagging
        expr: realmlog_federation_lag_commits > 1000
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Mirrors stay more than 1,000 commits behind their stations.
      - alert: RealmlogOverloaded
        expr: rate(realmlog_station_events_shed_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The submission queue is full, so clients get `overloaded`.
      - alert: RealmlogDiskAlmostFull
        expr: realmlog_disk_available_bytes / realmlog_disk_size_bytes < 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Less than 10% of the data disk is available.
      - alert: RealmlogDiskBudgetLow
        expr: realmlog_disk_used_bytes / realmlog_disk_budget_bytes > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node uses over 80% of its disk budget; raise it, or set up or repair the archive.
      - alert: RealmlogArchiveFailing
        expr: realmlog_archive_is_failing == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The node cannot use its archive, so old history is unreadable and no space is freed.
      - alert: RealmlogDiskFull
        expr: realmlog_disk_is_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The data disk is full; only revocations and key rotations can use its reserve.
      - alert: RealmlogScrubFailed
        expr: realmlog_disk_scrub_errors > 0
        labels: { severity: critical }
        annotations:
          summary: The last scrub found a damaged or unreadable file; `realmlog doctor` names it.
      - alert: RealmlogCertificateExpiring
        expr: realmlog_tls_certificate_remaining_seconds < 14 * 24 * 3600
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The TLS certificate for clients expires within 14 days, or its files cannot be loaded.
      - alert: RealmlogGrantExpiring
        expr: realmlog_grants_expiring_administrators + realmlog_grants_expiring_people > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The last grant of an administrator or person expires within 14 days; `realmlog doctor` names it.
      - alert: RealmlogNodeDuplicated
        expr: realmlog_transport_duplicated_siblings > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Two processes run as one sibling; `realmlog doctor` names it. Stop the copy.
