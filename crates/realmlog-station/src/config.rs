//! The settings of one station node.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use realmlog_protocol::{OrganizationId, RULES_VERSION};

use crate::machine::StationState;

/// The settings of one station node. None of them affects a verdict.
#[derive(Clone, Debug)]
pub struct StationConfig {
    /// The time after which a submission that has reached no station is answered `unknown`.
    pub request_timeout: Duration,
    /// The memory for submissions that are not yet answered. Each event counts as its body plus
    /// 1 KiB, and one signer or organization can hold at most 56%.
    pub max_queued_bytes: usize,
    /// The rate beyond which the content of a person and their agents yields to that of others.
    pub person_events_per_second: u32,
    /// The number of cores that the node may use.
    pub core_count: usize,
    /// The number of realms that the signers of one other organization may create at this station.
    pub max_hosted_realms_per_organization: u64,
    /// Exceptions to that number. Zero denies an organization.
    pub hosted_realm_limits: BTreeMap<OrganizationId, u64>,
    /// The highest `rules_version` that this node offers to enable.
    pub max_rules_version: u32,
    /// The highest version of the state machine that this node offers to enable.
    pub max_machine_version: u32,
    /// A file outside the data directory, with which a recovery can prove that it has lost no commit.
    pub head_log_path: Option<PathBuf>,
    /// Where the node runs. Without it the node only reads an archive.
    pub site: Option<crate::NodeSite>,
}

impl Default for StationConfig {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_secs(4),
            max_queued_bytes: 64 << 20,
            person_events_per_second: 5_000,
            core_count: std::thread::available_parallelism().map_or(1, usize::from),
            max_hosted_realms_per_organization: 10_000,
            hosted_realm_limits: BTreeMap::new(),
            max_rules_version: RULES_VERSION,
            max_machine_version: StationState::LATEST_VERSION,
            head_log_path: None,
            site: None,
        }
    }
}

impl StationConfig {
    /// Returns the number of threads that verify, sign and encode. Apply has a thread of its own.
    pub(crate) fn get_worker_count(&self) -> usize {
        self.core_count.saturating_sub(1).clamp(2, 6)
    }

    pub(crate) fn get_hosted_realm_limit(&self, creator: &OrganizationId) -> u64 {
        *self.hosted_realm_limits.get(creator).unwrap_or(&self.max_hosted_realms_per_organization)
    }
}
