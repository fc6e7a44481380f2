//! Realms that this node does not advance for a local reason: policy, quota or an old build.

use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use realmlog_ledger::RealmHead;
use realmlog_protocol::{OrganizationId, RealmId};

use crate::RealmCondition;
use crate::context::Context;
use crate::erasure::CLOSED_REDACTION_BYTES;

/// Beyond this count the refusal of a new realm is not remembered, and is decided again when the realm
/// is offered. Those of mirrored realms are always remembered.
const MAX_PAUSED_REALMS: usize = 65_536;

#[derive(Default)]
pub(crate) struct PolicyState {
    paused_realms: RwLock<HashMap<RealmId, RealmCondition>>,
    realm_counts: Mutex<HashMap<OrganizationId, u64>>,
    stations_over_quota: Mutex<HashSet<OrganizationId>>,
    /// The commit through which a recovery copies each realm although the policy refuses it.
    exempt_numbers: Mutex<HashMap<RealmId, u64>>,
    /// The refused realms whose cause is the exclusion of a station, which may be a former one.
    /// Each has whether a replay past that station has begun.
    excluded_realms: Mutex<HashMap<RealmId, bool>>,
}

impl PolicyState {
    pub fn get_condition(&self, realm: &RealmId) -> Option<RealmCondition> {
        self.paused_realms.read().get(realm).cloned()
    }

    pub fn record_replay(&self, realm: RealmId) {
        self.excluded_realms.lock().entry(realm).and_modify(|has_begun| *has_begun = true);
    }

    pub fn has_begun_replay(&self, realm: &RealmId) -> bool {
        self.excluded_realms.lock().get(realm) == Some(&true)
    }

    pub fn list_paused_realms(&self) -> Vec<RealmId> {
        self.paused_realms.read().keys().copied().collect()
    }

    /// Stops `realm` until the process restarts, which a new policy or build requires.
    pub fn pause_realm(&self, realm: RealmId, condition: RealmCondition) {
        let mut paused_realms = self.paused_realms.write();
        if let Entry::Vacant(entry) = paused_realms.entry(realm) {
            tracing::warn!(%realm, ?condition, "the realm is not mirrored further");
            entry.insert(condition);
        }
    }

    fn refuse_realm(&self, realm: RealmId, reason: String) {
        self.pause_realm(realm, RealmCondition::RefusedByPolicy { reason });
    }
}

impl Context {
    /// Returns the account whose quotas the realms of `station` use. Anyone can invent a station, so all
    /// those outside the directory share one.
    pub fn get_quota_account(&self, station: &OrganizationId) -> OrganizationId {
        let record = self.transport.directory().get_organization(station);
        record.map_or(OrganizationId::ZERO, |record| record.id)
    }

    pub fn count_new_realm(&self, station: &OrganizationId) {
        *self.policy.realm_counts.lock().entry(self.get_quota_account(station)).or_default() += 1;
    }

    /// Applies the policy to the realms that the mirror already holds.
    pub fn load_policy_state(&self) {
        for realm in &self.config.mirror_policy.denied_realms {
            self.enforce_realm_policy(*realm);
        }
        self.policy.realm_counts.lock().clear();
        for head in self.ledgers.mirror.list_heads() {
            self.count_new_realm(&head.station);
            self.enforce_station_policy(head.realm, &head.station);
        }
    }

    /// Pauses `realm` if it is in `denied_realms`, or if the policy excludes the station of its mirror.
    pub fn enforce_realm_policy(&self, realm: RealmId) {
        if self.config.mirror_policy.denied_realms.contains(&realm)
            && !self.is_exempt_from_policy(&realm)
        {
            self.policy.refuse_realm(realm, "the realm is in denied_realms".to_owned());
        } else if let Some(head) = self.ledgers.mirror.get_head(&realm) {
            self.enforce_station_policy(realm, &head.station);
        }
    }

    pub fn is_refused_by_policy(&self, realm: &RealmId) -> bool {
        matches!(self.policy.get_condition(realm), Some(RealmCondition::RefusedByPolicy { .. }))
    }

    /// Returns whether the policy has paused the realm of `head` for its size, and denies neither it nor its station.
    pub fn is_paused_for_quota(&self, head: &RealmHead) -> bool {
        let policy = &self.config.mirror_policy;
        self.is_refused_by_policy(&head.realm)
            && !policy.denied_realms.contains(&head.realm)
            && policy.find_station_exclusion(&head.station).is_none()
    }

    /// Returns whether the policy refuses only an earlier station of `realm`, which this one now governs.
    pub fn has_obsolete_refusal(&self, realm: &RealmId) -> bool {
        self.is_refused_by_policy(realm)
            && !self.config.mirror_policy.denied_realms.contains(realm)
            && self.ledgers.governed.is_governed_by(realm, &self.organization)
    }

    /// Suspends the refusal of `realm` until the mirror has commit `last_number`.
    pub fn exempt_from_policy(&self, realm: RealmId, last_number: u64) {
        let mut exempt_numbers = self.policy.exempt_numbers.lock();
        let number = exempt_numbers.entry(realm).or_default();
        *number = last_number.max(*number);
        self.policy.paused_realms.write().remove(&realm);
    }

    fn is_exempt_from_policy(&self, realm: &RealmId) -> bool {
        let last_number = self.policy.exempt_numbers.lock().get(realm).copied();
        last_number.is_some_and(|number| self.get_next_number(realm) <= number)
    }

    /// Pauses `realm` if the policy excludes its `station`.
    pub fn enforce_station_policy(&self, realm: RealmId, station: &OrganizationId) {
        if let Some(reason) = self.find_station_refusal(station)
            && !self.is_exempt_from_policy(&realm)
        {
            self.refuse_station_realm(realm, station, reason);
        }
    }

    fn refuse_station_realm(&self, realm: RealmId, station: &OrganizationId, reason: String) {
        let policy = &self.config.mirror_policy;
        if policy.find_station_exclusion(station).is_some()
            && !policy.denied_realms.contains(&realm)
        {
            self.policy.excluded_realms.lock().entry(realm).or_default();
        }
        self.policy.refuse_realm(realm, reason);
    }

    /// Returns whether the policy refuses `realm` only because it excludes the station of its genesis,
    /// or of the mirror's head.
    pub fn has_excluded_station(&self, realm: &RealmId) -> bool {
        self.is_refused_by_policy(realm) && self.policy.excluded_realms.lock().contains_key(realm)
    }

    pub fn is_station_over_quota(&self, station: &OrganizationId) -> bool {
        self.policy.stations_over_quota.lock().contains(&self.get_quota_account(station))
    }

    /// Ends the refusal of `realm` if the policy admits the station of the mirror's head. Returns
    /// whether it did.
    pub fn resume_transferred_realm(&self, realm: RealmId) -> bool {
        let head = self.ledgers.mirror.get_head(&realm);
        let is_resumed = self.has_excluded_station(&realm)
            && head.is_some_and(|head| self.find_station_refusal(&head.station).is_none());
        if is_resumed {
            self.policy.excluded_realms.lock().remove(&realm);
            self.policy.paused_realms.write().remove(&realm);
            // Another source's pull can have applied a transfer to an excluded station meanwhile.
            self.enforce_realm_policy(realm);
        }
        is_resumed
    }

    /// Returns whether a new `realm` of `station` may be mirrored, and records a refusal.
    pub fn admit_new_realm(&self, realm: RealmId, station: &OrganizationId) -> bool {
        let limit = self.config.mirror_policy.max_realms_per_station;
        let account = self.get_quota_account(station);
        let realm_count = self.policy.realm_counts.lock().get(&account).copied().unwrap_or(0);
        let refusal = self.find_station_refusal(station);
        let refusal = refusal.filter(|_| !self.is_replaying_excluded(&realm)).or_else(|| {
            (realm_count >= limit && *station != self.organization)
                .then(|| format!("station {station} has reached max_realms_per_station = {limit}"))
        });
        let Some(reason) = refusal.filter(|_| !self.is_exempt_from_policy(&realm)) else {
            return self.has_station_share(station);
        };
        if self.policy.paused_realms.read().len() < MAX_PAUSED_REALMS {
            self.refuse_station_realm(realm, station, reason);
        }
        false
    }

    /// Pauses the realms of every station that has reached `max_bytes_per_station`.
    pub fn enforce_byte_quota(&self) {
        let Some(limit) = self.config.mirror_policy.max_bytes_per_station else { return };
        let heads = self.ledgers.mirror.list_heads();
        let mut byte_counts = HashMap::<OrganizationId, u64>::default();
        for head in &heads {
            let usage = self.ledgers.mirror.get_realm_usage(&head.realm).unwrap_or_default();
            let redaction_count = self.ledgers.mirror.get_closed_redactions(&head.realm).count;
            *byte_counts.entry(self.get_quota_account(&head.station)).or_default() +=
                usage.get_total_bytes() + redaction_count * CLOSED_REDACTION_BYTES;
        }
        byte_counts
            .retain(|station, byte_count| *byte_count + self.get_evidence_bytes(station) >= limit);
        *self.policy.stations_over_quota.lock() = byte_counts.into_keys().collect();
        heads.iter().for_each(|head| self.enforce_station_policy(head.realm, &head.station));
    }

    /// Returns why the policy excludes `station`, if it does.
    pub fn find_station_refusal(&self, station: &OrganizationId) -> Option<String> {
        let policy = &self.config.mirror_policy;
        let cause = if *station == self.organization {
            return None;
        } else if let Some(cause) = policy.find_station_exclusion(station) {
            cause
        } else if self.is_station_over_quota(station) {
            "has reached max_bytes_per_station"
        } else {
            return None;
        };
        Some(format!("station {station} {cause}"))
    }
}
