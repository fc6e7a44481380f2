//! Operator settings of the federation layer.

use std::collections::BTreeSet;
use std::num::NonZero;

use realmlog_protocol::{Hash, OrganizationId, RealmId};
use serde::{Deserialize, Serialize};

/// The `[federation]` table of a node's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FederationConfig {
    /// Threads that read and verify history. 0 means one per core, one fewer from four cores on,
    /// and at most 16.
    pub replay_thread_count: usize,
    /// Sends evidence ahead of its first use. Turn it off only to measure lost pushes.
    pub push_evidence: bool,
    /// The bytes of evidence that an organization may make this node store, before its allowance
    /// has grown with time or with the events that it commits.
    pub evidence_quota_bytes: NonZero<u64>,
    /// Limits the interval between the node's ticks, on which commits are published.
    pub max_publish_interval_ms: u16,
    /// The commit hashes of transfers that a retired key has certified, and that the operator
    /// confirms in place of their former station.
    pub confirmed_transfers: BTreeSet<Hash>,
    pub mirror_policy: MirrorPolicy,
    pub relay: RelayConfig,
}

impl FederationConfig {
    /// Returns the default `replay_thread_count`. From four cores on, one is left to the thread
    /// that applies pages, which is the serial stage of a replay.
    pub fn select_replay_thread_count(core_count: usize) -> usize {
        (core_count - usize::from(core_count >= 4)).min(16)
    }
}

impl Default for FederationConfig {
    fn default() -> Self {
        Self {
            replay_thread_count: 0,
            push_evidence: true,
            evidence_quota_bytes: const { NonZero::new(1 << 30).unwrap() },
            max_publish_interval_ms: 66,
            confirmed_transfers: BTreeSet::new(),
            mirror_policy: MirrorPolicy::default(),
            relay: RelayConfig::default(),
        }
    }
}

/// Decides which foreign realms this node mirrors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MirrorPolicy {
    /// If not empty, only realms of these stations are mirrored.
    pub allowed_stations: BTreeSet<OrganizationId>,
    pub denied_stations: BTreeSet<OrganizationId>,
    pub denied_realms: BTreeSet<RealmId>,
    /// No history of these realms is dropped, even if they are denied or the disk is short.
    pub kept_realms: BTreeSet<RealmId>,
    /// New realms of a station are refused beyond this count.
    pub max_realms_per_station: u64,
    /// A station's realms stop advancing once they use this many bytes on disk.
    pub max_bytes_per_station: Option<u64>,
}

impl MirrorPolicy {
    /// Returns how `denied_stations` or `allowed_stations` excludes `station`, if either does.
    pub fn find_station_exclusion(&self, station: &OrganizationId) -> Option<&'static str> {
        if self.denied_stations.contains(station) {
            Some("is in denied_stations")
        } else if !self.allowed_stations.is_empty() && !self.allowed_stations.contains(station) {
            Some("is not in allowed_stations")
        } else {
            None
        }
    }
}

impl Default for MirrorPolicy {
    fn default() -> Self {
        Self {
            allowed_stations: BTreeSet::new(),
            denied_stations: BTreeSet::new(),
            denied_realms: BTreeSet::new(),
            kept_realms: BTreeSet::new(),
            max_realms_per_station: 100_000,
            max_bytes_per_station: None,
        }
    }
}

/// Decides which governed realms are delivered through relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayConfig {
    /// A realm with fewer connected member organizations is always delivered directly.
    pub min_organization_count: usize,
    /// A realm is relayed once its events per second times its organizations reach this value.
    pub min_deliveries_per_second: u64,
    /// A realm gets a third level of delivery if a station or relay would otherwise send more of it.
    /// The default is a quarter of 1 Gbit/s, which leaves room for circle bodies and for catching up.
    pub max_bytes_per_second: u64,
}

impl Default for RelayConfig {
    fn default() -> Self {
        Self {
            min_organization_count: 32,
            min_deliveries_per_second: 10_000,
            max_bytes_per_second: 32_000_000,
        }
    }
}
