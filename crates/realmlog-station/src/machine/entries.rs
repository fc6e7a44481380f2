//! Prepares the entries of one proposal: decodes them, and applies the station's own rules.

mod foreign_checkpoints;

use realmlog_core::{
    CheckError, Pending, SignaturePolicy, Unverified, VerifiedCheckpoint, Verifier,
};
use realmlog_protocol::{AuthorityCheckpoint, Entry, RealmId, Rejection, reject, require};

use super::entry_list::{Part, ProposalFormat, decode_parts};
use super::{
    EntryPosition, EntryWithBody, Failure, GroupedEntries, Machine, Proposal, RealmMark,
    StationState, list_entry_evidence,
};

impl Machine {
    fn resolve_checkpoint(
        &self,
        checkpoint: &AuthorityCheckpoint,
    ) -> Result<VerifiedCheckpoint, Failure> {
        loop {
            match self.ledger.get_evidence_cache().resolve_checkpoint(checkpoint) {
                Err(CheckError::Pending(Pending::MissingEvidence(id))) => {
                    self.load_evidence(&id)?
                }
                result => return Ok(result?),
            }
        }
    }

    /// Decodes the entries of `payload` if the cache holds their evidence. Like the proposer's own
    /// entries, the result does not depend on the state, so any thread can compute it in advance.
    pub(super) fn restore_cached_entries(&self, payload: &[u8]) -> Option<GroupedEntries> {
        let (_, format, encoded_entries) = Proposal::decode(payload).ok()?;
        let verifier = Verifier::new(self.ledger.get_evidence_cache(), SignaturePolicy::Trusted);
        let parts = decode_parts(format, encoded_entries).ok()?;
        let mut restored = Vec::with_capacity(count_entries(&parts));
        for (entries, bodies) in parts {
            for (result, body) in verifier.verify_boxed_entries(entries).into_iter().zip(bodies) {
                restored.push((result.ok()?, body));
            }
        }
        Some(GroupedEntries::new(restored))
    }

    /// Returns the `prepared` entries, or decodes them without checking signatures.
    pub(super) fn restore_entries(
        &self,
        prepared: Option<GroupedEntries>,
        format: ProposalFormat,
        encoded_entries: &[u8],
    ) -> Result<GroupedEntries, Failure> {
        if let Some(entries) = prepared {
            self.require_evidence(&entries.evidence_ids)?;
            entries.prefetch_entries();
            return Ok(entries);
        }
        let parts =
            decode_parts(format, encoded_entries).map_err(|error| Failure::Fatal(error.into()))?;
        let mut entries = Vec::with_capacity(count_entries(&parts));
        for part in parts {
            entries.extend(self.restore_part(part)?);
        }
        Ok(GroupedEntries::new(entries))
    }

    fn restore_part(&self, (entries, bodies): Part) -> Result<Vec<EntryWithBody>, Failure> {
        self.load_required_evidence(&list_entry_evidence(entries.iter().map(|entry| &entry[0])))?;
        let verifier = Verifier::new(self.ledger.get_evidence_cache(), SignaturePolicy::Trusted);
        let conclude_entry = |(mut result, body): (Result<_, Box<Unverified<Entry>>>, _)| loop {
            match result.map_err(|unverified| *unverified) {
                Ok(entry) => return Ok((entry, body)),
                // The cache has evicted a bundle since it was loaded.
                Err(Unverified {
                    input,
                    error: CheckError::Pending(Pending::MissingEvidence(id)),
                }) => {
                    self.load_evidence(&id)?;
                    result = verifier.verify_entries(vec![input]).swap_remove(0);
                }
                Err(Unverified { error, .. }) => return Err(error.into()),
            }
        };
        verifier.verify_boxed_entries(entries).into_iter().zip(bodies).map(conclude_entry).collect()
    }

    /// Applies the station's own rules, which are stricter than the realm's. The positions in the
    /// result are placeholders.
    pub(super) fn screen_entries(
        &self,
        entries: &GroupedEntries,
    ) -> Result<Vec<Result<EntryPosition, Rejection>>, Failure> {
        let mut state = self.shared.state.write();
        state
            .check_operational()
            .map_err(|rejection| reject!(StationUnavailable, "{}", rejection.message))?;
        let observes_refused_entries =
            !state.has_machine_version(&self.ledger, StationState::LINEAGE_VERSION)?;
        let screen_entry = |member| {
            let (realm, entry) = entries.get_entry(member);
            if observes_refused_entries {
                self.observe_entry(&mut state, entry)?;
            }
            // Only a genesis can commit in a realm that the ledger lacks.
            if member.rules_version.is_some() && self.has_lost_realm(realm)? {
                return Ok(Err(reject!(
                    StationUnavailable,
                    "this station has lost realm {realm}, and a member has dropped its commits"
                )));
            }
            Ok(self
                .check_against_kept(&state, entry)?
                .and_then(|()| self.check_availability(&state, realm, member.rules_version))
                .map(|()| EntryPosition::default()))
        };
        entries.members.iter().map(screen_entry).collect()
    }

    /// Checks that this station may now order an entry of `realm` that asks for `rules_version`.
    fn check_availability(
        &self,
        state: &StationState,
        realm: &RealmId,
        rules_version: Option<u32>,
    ) -> Result<(), Rejection> {
        state.check_realm_complete(&self.ledger, realm)?;
        RealmMark::check_lost_transfer(&self.ledger, realm)?;
        let Some(rules_version) = rules_version else { return Ok(()) };
        require!(
            rules_version <= state.rules_version,
            UpgradeRequired,
            "rules_version {rules_version} is above {}, the highest that all replicas of the station support",
            state.rules_version
        );
        Ok(())
    }
}

fn count_entries(parts: &[Part]) -> usize {
    parts.iter().map(|(entries, _)| entries.len()).sum()
}
