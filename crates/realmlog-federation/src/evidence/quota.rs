//! How many bytes of evidence each organization can make this node store. Evidence is never deleted.
//!
//! A run's evidence counts against its station, whose allowance grows with the events that it
//! commits. Other evidence, and what exceeds that allowance, counts against its sender, whose
//! allowance grows with time. An honest realm can therefore be slowed, but never stopped, unless
//! the disk is nearly full.

use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{EvidenceId, OrganizationId, decode, encode};

use crate::context::Context;
use crate::error::{FederationError, Result};

const METADATA_NAME: &str = "evidence bytes";
/// Above the 272 keys and grants that a station lets one ordinary event add.
const BYTES_PER_EVENT: u64 = 64 << 10;
/// A sender's allowance grows by `evidence_quota_bytes` in this time.
const REFILL_SECONDS: u64 = 8_192;
/// The id, the record's header and the index entry.
const STORED_OVERHEAD_BYTES: usize = 64;

/// What one revocation entry counts as: its bytes in the mirror and in the revocation index.
pub(super) const REVOCATION_BYTES: usize = 105 + STORED_OVERHEAD_BYTES;

pub(super) fn estimate_stored_bytes(encoded_length: usize) -> usize {
    encoded_length + STORED_OVERHEAD_BYTES
}

/// Who answers for the evidence of one resolution.
#[derive(Clone, Copy)]
pub(super) struct Payer {
    pub sender: OrganizationId,
    /// The organization whose current key has certified the run that names the evidence.
    pub certifier: Option<OrganizationId>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum SenderAccount {
    /// Apart from fetches, which a verdict waits for.
    Pushes(OrganizationId),
    Fetches(OrganizationId),
}

#[derive(Default)]
pub(super) struct EvidenceQuotas {
    /// The time of the first charge, and the bytes since then.
    senders: Mutex<HashMap<SenderAccount, (Instant, u64)>>,
    /// Each station's last computed allowance. Its bytes are in the mirror's metadata.
    station_allowances: Mutex<HashMap<OrganizationId, u64>>,
}

impl Context {
    /// Returns the bytes of evidence that this node has fetched for runs of `station`.
    pub fn get_evidence_bytes(&self, station: &OrganizationId) -> u64 {
        let key = station.derive_control_realm();
        let value = self.ledgers.mirror.get_realm_metadata(&key, METADATA_NAME);
        value.and_then(|value| decode(&value).ok()).unwrap_or(0)
    }

    /// Returns whether `sender` may push `byte_count` more bytes, and counts them if so.
    pub(super) fn charge_push(&self, sender: OrganizationId, byte_count: usize) -> bool {
        self.charge_sender(SenderAccount::Pushes(sender), byte_count)
    }

    /// Counts `byte_count` bytes that are fetched for `id`. Fails if `payer` has no allowance left.
    /// The last charge may exceed it, so that any size makes progress.
    pub(super) fn charge_fetch(
        &self,
        payer: Payer,
        id: EvidenceId,
        byte_count: usize,
    ) -> Result<()> {
        if payer.sender == self.organization
            || payer
                .certifier
                .map_or(Ok(false), |station| self.charge_station(station, byte_count))?
            || self.charge_sender(SenderAccount::Fetches(payer.sender), byte_count)
        {
            return Ok(());
        }
        self.counters.evidence_quota_refusals.add(1);
        Err(FederationError::EvidenceQuotaExceeded { sender: payer.sender, id })
    }

    fn charge_sender(&self, account: SenderAccount, byte_count: usize) -> bool {
        let mut senders = self.evidence_fetcher.quotas.senders.lock();
        let (start, used_bytes) = senders.entry(account).or_insert_with(|| (Instant::now(), 0));
        let quota = self.config.evidence_quota_bytes.get();
        let refilled_bytes = quota.saturating_mul(start.elapsed().as_secs()) / REFILL_SECONDS;
        let is_allowed = *used_bytes < quota.saturating_add(refilled_bytes)
            && self.evidence_shares.has_share(&account, Instant::now());
        if is_allowed {
            self.evidence_shares.record_growth(account, byte_count as u64);
            *used_bytes += byte_count as u64;
        }
        is_allowed
    }

    /// Anyone can invent a station, so only a member that the mirror policy admits has an allowance.
    fn charge_station(&self, station: OrganizationId, byte_count: usize) -> Result<bool> {
        if self.transport.directory().get_organization(&station).is_none()
            || self.find_station_refusal(&station).is_some()
            || !self.has_station_share(&station)
        {
            return Ok(false);
        }
        let mut allowances = self.evidence_fetcher.quotas.station_allowances.lock();
        let quota = self.config.evidence_quota_bytes.get();
        let allowance = allowances.entry(station).or_insert(quota);
        let used_bytes = self.get_evidence_bytes(&station);
        if used_bytes >= *allowance {
            let heads = self.list_mirrored_heads(&station);
            let event_count: u64 = heads.iter().map(|head| head.event_count).sum();
            *allowance = quota.saturating_add(event_count.saturating_mul(BYTES_PER_EVENT));
        }
        let is_allowed = used_bytes < *allowance;
        if is_allowed && byte_count > 0 {
            let value = encode(&(used_bytes + byte_count as u64)).into();
            let mut batch = self.ledgers.mirror.begin_batch();
            batch.set_evidence_metadata(&station.derive_control_realm(), METADATA_NAME, value)?;
            batch.finish()?;
            self.record_station_growth(&station, byte_count as u64);
        }
        Ok(is_allowed)
    }
}
