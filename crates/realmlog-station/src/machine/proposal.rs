//! What the station writes to its Raft log, and what applying it returns.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_archive::{Annotation, ArchivedGrant, ArchivedRun, CatalogUpdate};
use realmlog_core::{AgentLineage, VerifiedEntry};
use realmlog_ledger::AppliedCommit;
use realmlog_protocol::{
    Body, CertifiedRun, CommitRun, Cursor, Entry, EvidenceId, EvidenceObject, Generation, GrantId,
    Hash, KeyEpoch, OrganizationId, PublicKey, RealmId, Rejection, RevocationSegment,
    SignedControlEvent, StationIdentity, Timestamp, encode, encode_with_capacity,
};
use tokio::sync::oneshot;

use super::entry_list::{ProposalFormat, encode_entries};
use super::state::RecoveryProgress;
use super::{
    GroupedEntries, IncomingCopy, MarkKind, OpeningUpdate, RealmMark, RecordKey, SignedCheckpoint,
};

/// The encoded size of a typical entry, rounded up.
const ENCODED_ENTRY_BYTES: usize = 640;
/// The first byte of a payload that has [`Proposal::revocations`] before its [`ProposalFormat`].
const REVOCATIONS_TAG: u8 = 3;

pub(crate) type EntryWithBody = (VerifiedEntry, Option<Body>);

/// What the proposer keeps in memory beside a proposal.
#[derive(Default)]
pub(crate) struct ProposalContext {
    pub entries: GroupedEntries,
    /// May receive the result instead of the Raft layer, which returns it only after all the
    /// proposals that are applied in the same call.
    pub early_result: Option<oneshot::Sender<Applied>>,
}

/// One Raft entry. The list of realm entries follows it in the payload, so that the leader, which
/// still has them in verified form, does not decode them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proposal {
    /// Valid segments to store first, each with the id of its last entry. They need
    /// `RELEASE_0_4_VERSION`.
    #[borsh(skip)]
    pub revocations: Vec<(EvidenceId, RevocationSegment)>,
    /// Valid objects to store next, dependencies first.
    pub evidence: Vec<EvidenceObject>,
    /// Objects that depend on long revocation logs. The proposer replicates their closures first.
    #[borsh(skip)]
    pub large_closure_roots: Vec<EvidenceId>,
    /// What other organizations have pushed. It takes effect before the entries.
    pub checkpoints: Vec<SignedCheckpoint>,
    /// `None` in a proposal of realm entries.
    pub command: Option<Command>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Command {
    /// Like `Control`, as builds before 0.2.0 wrote it: `Revoke` ends one grant of an agent.
    LegacyControl(Vec<(SignedControlEvent, PublicKey)>),
    /// Stores each value unless its key has one.
    PutRecords(Vec<(RecordKey, Bytes)>),
    /// Starts a key epoch. In a halted station it also starts recovery.
    CommitIdentity(Box<StationIdentity>),
    /// Allows realms to be created with, or upgraded to, this `rules_version`.
    EnableRulesVersion(u32),
    /// Appends verified commits that another station, or this one before it lost data, certified.
    ImportRun {
        run: Box<CertifiedRun>,
        bodies: Vec<Option<Body>>,
        is_last: bool,
    },
    /// Deletes this station's copy of a realm in which the next station has made a commit.
    ReleaseRealm(RealmId),
    /// Stops all signing because data may be lost, unless the key epoch is already higher.
    Halt {
        max_key_epoch: Option<KeyEpoch>,
    },
    /// Revokes again the grants of a revocation log that a peer has returned.
    RecoverRevocations(Vec<GrantId>),
    AdvanceRecovery(RecoveryProgress),
    /// Stores bodies of commits that were imported without them.
    ImportBodies {
        realm: RealmId,
        bodies: Vec<(Cursor, Body)>,
    },
    /// Control events, each with the key under which its signatures hold and, for a `Revoke`, the
    /// agent that the leader found for its grant.
    Control(Vec<(SignedControlEvent, PublicKey, Option<AgentLineage>)>),
    /// Starts a generation in each realm without a member elsewhere, as 0.2.0 did in a recovery.
    LegacyBeginGenerations,
    /// Sets the generation of each realm, governed or mirrored.
    PutGenerations(Vec<(RealmId, Generation)>),
    UpdateArchive(Box<CatalogUpdate>),
    /// Keeps a realm closed until an import reaches commit `last_number`, also if none has begun.
    AwaitCommits {
        realm: RealmId,
        last_number: u64,
    },
    /// Appends commits from the station's own archive. A run that fails does not stop the others.
    ImportArchivedRuns(Vec<ArchivedRun>),
    /// Opens a realm whose last run was imported without `is_last`.
    CompleteImport(RealmId),
    /// Gives each realm the mark, in place of one of the same kind.
    AddRealmMarks(RealmMark, Vec<RealmId>),
    RemoveRealmMarks(MarkKind, Vec<RealmId>),
    /// Stores verified redactions of closed realms that a member has returned.
    ImportClosedRedactions(Vec<Entry>),
    /// Appends the first commits of a run that is too large for one `ImportRun`, which follows.
    ImportRunPrefix {
        run: Box<CommitRun>,
        bodies: Vec<Option<Body>>,
    },
    /// Makes grants from the station's own archive live again. It needs `INTEGRITY_VERSION`.
    RecoverGrants(Vec<ArchivedGrant>),
    /// Undoes each `AwaitCommits` beyond commit `last_number`. It needs `INTEGRITY_VERSION`.
    LowerAwaitedCommit {
        realm: RealmId,
        last_number: u64,
    },
    /// Deletes the start of a released realm that has not returned. It needs `INTEGRITY_VERSION`.
    DiscardPartialImport(RealmId),
    /// Like `PutRecords`, and logs the keys for the archive.
    PutAnnotations(Vec<Annotation>),
    SetArchivedAnnotationBatchCount(u32),
    /// It needs `SUCCESSION_VERSION`.
    UpdateOpenings(OpeningUpdate),
    /// Applies the station's own rules to the proposal's entries, and commits none.
    CheckEntries,
    /// Commits the proposal's entries only if `head_hash` is the last commit of `realm`.
    OrderAfterHead {
        realm: RealmId,
        head_hash: Hash,
    },
    PutIncomingCopy(RealmId, IncomingCopy),
    /// Deletes the copy of a transfer that has failed.
    DiscardIncomingCopy(RealmId),
    UpdateSuccessions(super::SuccessionUpdate),
    /// Like `AdvanceRecovery`, only under the given key epoch. It needs `SUCCESSION_VERSION`.
    ResumeSigning(KeyEpoch, RecoveryProgress),
    /// Commits the proposal's entries, and records no key fence for these organizations, which have
    /// no room. It needs `RELEASE_0_4_VERSION`.
    OrderWithoutFences(Vec<OrganizationId>),
}

impl From<Command> for Proposal {
    fn from(command: Command) -> Self {
        Self { command: Some(command), ..Self::default() }
    }
}

impl Proposal {
    /// Returns a proposal that only stores `evidence`. A recovering station would refuse one without a command.
    pub fn from_evidence(evidence: Vec<EvidenceObject>) -> Self {
        Self { evidence, ..Command::PutRecords(Vec::new()).into() }
    }

    /// Returns about the length of the payload without entries.
    pub fn count_bytes(&self) -> usize {
        borsh::object_length(&(&self.revocations, self)).unwrap_or(0)
    }

    pub fn encode_with_entries(&self, entries: &[EntryWithBody]) -> Bytes {
        let body_bytes: usize =
            entries.iter().flat_map(|(_, body)| body).map(|body| body.content.len()).sum();
        let capacity = self.count_bytes() + 8 + entries.len() * ENCODED_ENTRY_BYTES + body_bytes;
        let header = (ProposalFormat::Compact, self);
        let mut payload = match self.revocations.as_slice() {
            [] => encode_with_capacity(&header, capacity),
            revocations => encode_with_capacity(&(REVOCATIONS_TAG, revocations, header), capacity),
        };
        let entries = entries.iter().map(|(entry, body)| (entry.get_entry(), body));
        encode_entries(entries, &mut payload).expect("a Vec accepts every write");
        payload.into()
    }

    /// Returns whether `payload` holds nothing but realm entries.
    pub fn has_only_entries(payload: &[u8]) -> bool {
        static PREFIX: LazyLock<Vec<u8>> =
            LazyLock::new(|| encode(&(ProposalFormat::Compact, Proposal::default())));
        payload.starts_with(&PREFIX)
    }

    /// Returns the proposal, its format and the encoded list of entries after it.
    pub fn decode(mut payload: &[u8]) -> io::Result<(Self, ProposalFormat, &[u8])> {
        let (mut version, mut revocations) = (u8::deserialize(&mut payload)?, Vec::new());
        if version == REVOCATIONS_TAG {
            (revocations, version) = BorshDeserialize::deserialize(&mut payload)?;
        }
        let format = borsh::from_slice(&[version]).map_err(|_| {
            io::Error::other(format!(
                "a Raft entry has format version {version}, but this build reads versions 1 to 3"
            ))
        })?;
        Ok((Self { revocations, ..Self::deserialize(&mut payload)? }, format, payload))
    }
}

/// Lists the evidence that `entries` name. Consecutive entries share the ids of one checkpoint.
pub(crate) fn list_entry_evidence<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<EvidenceId> {
    let (mut ids, mut previous_checkpoint) = (Vec::with_capacity(entries.size_hint().0 + 2), None);
    for entry in entries {
        let checkpoint = &entry.admission.checkpoint;
        match previous_checkpoint.replace(checkpoint) == Some(checkpoint) {
            true => ids.extend(entry.event.list_evidence_ids()),
            false => ids.extend(entry.list_evidence_ids()),
        }
    }
    ids
}

/// The result of one proposal.
#[derive(Default)]
pub(crate) struct Applied {
    /// Station time.
    pub time: Timestamp,
    /// How long this replica took to apply the proposal. No state depends on it.
    pub duration: Duration,
    pub commits: Vec<Arc<AppliedCommit>>,
    /// One for each realm entry.
    pub entry_verdicts: Vec<Result<EntryPosition, Rejection>>,
    /// What refusals have added to the ledger, by the organization of their signer.
    pub refusal_bytes: Vec<(OrganizationId, u64)>,
    /// For each control event, the number of the control commit in which it took effect.
    pub control_verdicts: Vec<Result<u64, Rejection>>,
}

/// An entry within a list of commits.
#[derive(Clone, Copy, Default)]
pub(crate) struct EntryPosition {
    pub commit_index: usize,
    pub entry_index: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_are_restored_and_no_changed_or_truncated_payload_panics() {
        let (organization, previous) = (Default::default(), EvidenceId::ZERO);
        let grants = vec![GrantId(Hash([7; 32])); 3];
        let segment = RevocationSegment { organization, first_count: 1, previous, grants };
        let revocations = vec![(EvidenceId(Hash([1; 32])), segment)];
        let proposal = Proposal { revocations: revocations.clone(), ..Proposal::default() };
        let payload = proposal.encode_with_entries(&[]);

        let (decoded, format, entries) = Proposal::decode(&payload).unwrap();
        assert_eq!((decoded.revocations, format), (revocations, ProposalFormat::Compact));
        assert!(!Proposal::has_only_entries(&payload));
        for index in 0..payload.len() - entries.len() {
            assert!(Proposal::decode(&payload[..index]).is_err());
            for byte in 0..=u8::MAX {
                let mut changed = payload.to_vec();
                changed[index] = byte;
                let _ = Proposal::decode(&changed);
            }
        }
    }

    #[test]
    fn a_command_never_counts_as_only_entries() {
        assert!(Proposal::has_only_entries(&Proposal::default().encode_with_entries(&[])));
        let control = Proposal::from(Command::Control(Vec::new()));
        assert!(!Proposal::has_only_entries(&control.encode_with_entries(&[])));
    }
}
