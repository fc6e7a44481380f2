//! The node's numeric values, as JSON counters and in the Prometheus text format.
//!
//! No series has a label, so their number does not depend on realms, peers or signers.

use std::fmt;

use serde::Serialize;
use serde_json::json;

use crate::node::Node;
use crate::operator::Counters;
use crate::process::{ResourceUsage, count_open_files};

#[derive(Clone, Copy)]
enum Kind {
    Counter,
    Gauge,
}

/// One reading of all values. `Display` gives the Prometheus text format.
pub(crate) struct Metrics {
    samples: Vec<(String, Kind, u64)>,
    process: Option<ResourceUsage>,
}

impl Metrics {
    pub fn collect(node: &Node) -> Self {
        let (status, federation) = (node.build_status(), node.federation.get_status());
        let consensus = &status.consensus;
        let count_links = |is_sibling, is_connected| {
            status
                .links
                .iter()
                .filter(|link| (link.is_sibling, link.is_connected) == (is_sibling, is_connected))
                .count()
        };
        let condition = *node.leader_condition.lock();
        let node_counters =
            json!({ "surveys": condition.survey_count, "handovers": condition.handover_count });
        let node_gauges = json!({
            "is_ready": status.is_ready,
            "is_leader": status.is_leader,
            "is_impaired": condition.impairment.is_some(),
            "uptime_seconds": status.uptime_seconds,
            "time_seconds": status.time_ms / 1000,
            "open_files": count_open_files(status.process_id).ok(),
        });
        let disk_gauges = json!({
            "available_bytes": status.disk_available_bytes,
            "size_bytes": status.disk_size_bytes,
            "used_bytes": node.disk.get_budget().get_used_bytes(),
            "budget_bytes": node.disk.get_budget().get_limit_bytes(),
            "appended_bytes": node.ledgers.governed.count_appended_bytes() + node.ledgers.mirror.count_appended_bytes(),
            "is_full": node.is_disk_full(&status),
            "scrub_errors": node.scrubber.get_status().errors.len(),
        });
        let catalog = realmlog_archive::Catalog::read(&node.ledgers.governed);
        let archive_gauges = json!({
            "volumes": catalog.volume_count,
            "bytes": catalog.byte_count,
            "is_failing": node.archive.as_ref().is_some_and(|archive| archive.get_error().is_some()),
        });
        let tls_gauges = json!({
            "certificate_remaining_seconds": node.read_certificate_remaining_seconds().unwrap_or(0),
        });
        let raft_gauges = json!({
            "term": consensus.health.term,
            "voters": consensus.members.iter().filter(|member| member.is_voter).count(),
            "last_log_index": consensus.last_log_index,
            "applied_index": consensus.applied_index,
            "checkpoint_index": consensus.checkpoint_index,
            "log_bytes": consensus.log_bytes,
            "needs_forced_recovery": consensus.needs_forced_recovery,
        });
        let station = node.station.get_status();
        let station_gauges = json!({
            "queued_bytes": station.queued_bytes,
            "revocations": station.checkpoint.revocation_count,
            "rules_version": station.rules_version,
            "is_halted": station.is_halted,
        });
        let raft_counters =
            json!({ "fsyncs": consensus.fsync_count, "read_rounds": consensus.read_round_count });
        let transport_gauges = json!({
            "connected_siblings": count_links(true, true),
            "disconnected_siblings": count_links(true, false),
            "duplicated_siblings": status.links.iter().filter(|link| link.is_duplicated).count(),
            "connected_organizations": count_links(false, true),
            "disconnected_organizations": count_links(false, false),
        });
        let federation_gauges = json!({
            "governed_realms": node.ledgers.governed.get_realm_count(),
            "mirrored_realms": node.ledgers.mirror.get_realm_count(),
            "loaded_realm_states": node.ledgers.governed.count_loaded_states() + node.ledgers.mirror.count_loaded_states(),
            "stopped_realms": federation.stopped_realm_count,
            "stalled_realms": node.stalls.count_realms(),
            "refused_histories": federation.refused_histories.len(),
            "catching_up_realms": federation.catching_up_realm_count,
            "lag_commits": federation.peers.iter().map(|peer| peer.lag_commit_count).fold(0, u64::saturating_add),
            "queued_bytes": federation.peers.iter().map(|peer| peer.queued_bytes).sum::<u64>(),
        });

        let mut metrics =
            Self { samples: Vec::new(), process: ResourceUsage::read(status.process_id).ok() };
        metrics.add_fields("node", Kind::Gauge, node_gauges);
        metrics.add_fields("node", Kind::Counter, node_counters);
        metrics.add_fields("disk", Kind::Gauge, disk_gauges);
        metrics.add_fields("archive", Kind::Gauge, archive_gauges);
        metrics.add_fields("tls", Kind::Gauge, tls_gauges);
        metrics.add_fields("grants", Kind::Gauge, node.count_expiring_grants());
        metrics.add_fields("raft", Kind::Gauge, raft_gauges);
        metrics.add_fields("raft", Kind::Counter, raft_counters);
        metrics.add_fields("station", Kind::Gauge, station_gauges);
        metrics.add_fields("station", Kind::Counter, node.station.get_counters());
        metrics.add_fields("federation", Kind::Gauge, federation_gauges);
        metrics.add_fields("federation", Kind::Counter, node.federation.get_counters());
        metrics.add_fields("transport", Kind::Gauge, transport_gauges);
        metrics.add_fields("transport", Kind::Counter, node.transport.get_counters());
        metrics
    }

    pub fn to_counters(&self) -> Counters {
        self.samples.iter().map(|(name, _, value)| (name.clone(), *value)).collect()
    }

    /// Adds each integer or Boolean field of `fields` as `COMPONENT_FIELD`.
    fn add_fields(&mut self, component: &str, kind: Kind, fields: impl Serialize) {
        let Ok(serde_json::Value::Object(fields)) = serde_json::to_value(fields) else { return };
        for (field, value) in fields {
            if let Some(value) = value.as_u64().or(value.as_bool().map(u64::from)) {
                self.samples.push((format!("{component}_{field}"), kind, value));
            }
        }
    }
}

impl fmt::Display for Metrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, kind, value) in &self.samples {
            write_sample(formatter, &format!("realmlog_{name}"), *kind, value)?;
        }
        let Some(process) = &self.process else { return Ok(()) };
        write_sample(formatter, "process_cpu_seconds", Kind::Counter, process.cpu_seconds)?;
        write_sample(
            formatter,
            "process_resident_memory_bytes",
            Kind::Gauge,
            process.resident_memory_bytes,
        )?;
        write_sample(formatter, "process_threads", Kind::Gauge, process.threads)
    }
}

fn write_sample(
    formatter: &mut fmt::Formatter<'_>,
    name: &str,
    kind: Kind,
    value: impl fmt::Display,
) -> fmt::Result {
    let (suffix, type_name, meaning) = match kind {
        Kind::Counter => ("_total", "counter", "Total since the process started"),
        Kind::Gauge => ("", "gauge", "Current value"),
    };
    writeln!(formatter, "# HELP {name}{suffix} {meaning}: {}.", name.replace('_', " "))?;
    writeln!(formatter, "# TYPE {name}{suffix} {type_name}\n{name}{suffix} {value}")
}
