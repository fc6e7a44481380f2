//! Proposes commands together with the evidence that the replicated state still lacks.

use bytes::Bytes;
use foldhash::HashSet;
use realmlog_consensus::{PendingProposal, Priority};
use realmlog_ledger::{EvidenceBatch, EvidenceClosure, Ledgers};
use realmlog_protocol::limits::{MAX_CHAIN_LENGTH, MAX_ROOT_GENERATION};
use realmlog_protocol::{EvidenceId, Rejection, reject, require};
use tokio::sync::{mpsc, oneshot};

use crate::errors::{convert_consensus_error, convert_ledger_error};
use crate::machine::{Applied, Command, EntryWithBody, GroupedEntries, Proposal, ProposalContext};
use crate::node::Node;

/// Evidence beyond this size is replicated in proposals of its own.
const MAX_EVIDENCE_BYTES_PER_PROPOSAL: usize = 1 << 20;
/// The longest lineage, and the longest chain with a station certificate for each grant. A bundle
/// has more objects only if its grants are certified under conflicting lineages.
const MAX_NEW_OBJECTS_PER_EVENT_ID: usize = MAX_ROOT_GENERATION as usize + 1 + 2 * MAX_CHAIN_LENGTH;

const MAX_DEFERRED_BYTES: usize = 32 << 10;

/// A proposal that waits for the next cycle's Raft round.
pub(crate) struct DeferredCommand {
    payload: Bytes,
    result_sender: oneshot::Sender<PendingProposal<Result<Applied, Rejection>>>,
}

/// Gathers evidence that is not yet in the governed ledger, dependencies first and each object once.
#[derive(Default)]
pub(crate) struct EvidenceCollector {
    covered_ids: HashSet<EvidenceId>,
    batch: EvidenceBatch,
    /// Whether every replica decodes a proposal with segments.
    uses_segments: bool,
    large_closure_roots: Vec<EvidenceId>,
    /// The most keys and grants that one id may add.
    max_new_object_count: Option<usize>,
}

impl EvidenceCollector {
    /// Creates a collector for new events, which refuses evidence that would burden the members.
    pub fn for_new_events() -> Self {
        Self { max_new_object_count: Some(MAX_NEW_OBJECTS_PER_EVENT_ID), ..Self::default() }
    }

    /// Adds `ids` and their dependencies. Fails if neither ledger holds one of them.
    pub fn add_closures(
        &mut self,
        ledgers: &Ledgers,
        ids: impl IntoIterator<Item = EvidenceId>,
    ) -> Result<(), Rejection> {
        let is_replicated = |id: &EvidenceId| ledgers.governed.has_evidence(id).unwrap_or(false);
        self.uses_segments = ledgers.governed.has_revocation_segments();
        for id in ids {
            if id == EvidenceId::ZERO || self.covered_ids.contains(&id) {
                continue;
            }
            if !is_replicated(&id) {
                let is_known = |id: &EvidenceId| self.covered_ids.contains(id) || is_replicated(id);
                let closure = EvidenceClosure::find_missing(ledgers, &[id], is_known);
                self.add_closure(id, closure.map_err(convert_ledger_error)?)?;
            }
            self.covered_ids.insert(id);
        }
        Ok(())
    }

    /// Returns a proposal of the evidence alone.
    pub fn into_proposal(self) -> Proposal {
        let Self { batch, uses_segments, large_closure_roots, .. } = self;
        Proposal { large_closure_roots, ..build_proposal(batch, uses_segments) }
    }

    fn add_closure(
        &mut self,
        root: EvidenceId,
        closure: EvidenceClosure<'_, Ledgers>,
    ) -> Result<(), Rejection> {
        if let Some(max_count) = self.max_new_object_count {
            let count = closure.count_keys_and_grants();
            require!(
                count <= max_count,
                LimitExceeded,
                "evidence {root} has {count} new keys and grants, expected at most {max_count}"
            );
        }
        if closure.len() > 1 {
            self.large_closure_roots.push(root);
            return Ok(());
        }
        for batch in closure {
            let EvidenceBatch { segments, objects } = batch.map_err(convert_ledger_error)?;
            self.covered_ids.extend(segments.iter().map(|(last_id, _)| last_id));
            self.covered_ids.extend(objects.iter().map(|(id, _)| id));
            self.batch.segments.extend(segments);
            self.batch.objects.extend(objects);
        }
        Ok(())
    }
}

fn build_proposal(mut batch: EvidenceBatch, uses_segments: bool) -> Proposal {
    let revocations = if uses_segments { std::mem::take(&mut batch.segments) } else { Vec::new() };
    let evidence = batch.into_objects().into_iter().map(|(_, object)| object).collect();
    Proposal { revocations, evidence, ..Proposal::default() }
}

/// Returns the payload that only stores the evidence of `proposal`, and removes that evidence.
fn take_evidence_payload(proposal: &mut Proposal) -> Bytes {
    let revocations = std::mem::take(&mut proposal.revocations);
    Proposal { revocations, ..Proposal::from_evidence(std::mem::take(&mut proposal.evidence)) }
        .encode_with_entries(&[])
}

/// A proposal as Raft payloads.
pub(crate) struct EncodedProposal {
    large_closure_roots: Vec<EvidenceId>,
    /// The evidence that does not fit in `payload`, which commits before it.
    evidence_payloads: Vec<Bytes>,
    payload: Bytes,
    entries: GroupedEntries,
}

impl EncodedProposal {
    pub fn new(mut proposal: Proposal, entries: Vec<EntryWithBody>) -> Self {
        let (mut evidence_payloads, mut evidence_bytes) = (Vec::new(), 0);
        let mut reserve_bytes = |proposal: &mut Proposal, byte_count: std::io::Result<usize>| {
            if evidence_bytes > MAX_EVIDENCE_BYTES_PER_PROPOSAL {
                evidence_payloads.push(take_evidence_payload(proposal));
                evidence_bytes = 0;
            }
            evidence_bytes += byte_count.unwrap_or(0);
        };
        let objects = std::mem::take(&mut proposal.evidence);
        for segment in std::mem::take(&mut proposal.revocations) {
            reserve_bytes(&mut proposal, borsh::object_length(&segment));
            proposal.revocations.push(segment);
        }
        for object in objects {
            reserve_bytes(&mut proposal, borsh::object_length(&object));
            proposal.evidence.push(object);
        }
        let payload = proposal.encode_with_entries(&entries);
        Self {
            large_closure_roots: proposal.large_closure_roots,
            evidence_payloads,
            payload,
            entries: GroupedEntries::new(entries),
        }
    }
}

impl Node {
    /// Commits `proposal` and `entries` on a majority and returns the result of applying them.
    pub async fn replicate(
        &self,
        proposal: Proposal,
        entries: Vec<EntryWithBody>,
        priority: Priority,
    ) -> Result<Applied, Rejection> {
        self.replicate_encoded(EncodedProposal::new(proposal, entries), priority).await
    }

    pub async fn replicate_encoded(
        &self,
        proposal: EncodedProposal,
        priority: Priority,
    ) -> Result<Applied, Rejection> {
        if !self.has_base_machine_version()? {
            // Entries that waited here could overtake each other.
            require!(proposal.entries.is_empty(), StationUnavailable, "the station is starting");
            self.enable_base_machine_version().await?;
        }
        for root in proposal.large_closure_roots {
            Box::pin(self.replicate_large_closure(root, priority)).await?;
        }
        for payload in proposal.evidence_payloads {
            self.propose(payload, GroupedEntries::default(), priority).await?;
        }
        self.propose(proposal.payload, proposal.entries, priority).await
    }

    /// Replicates what the governed ledger lacks of the closure of `root`, one batch at a time.
    pub async fn replicate_large_closure(
        &self,
        root: EvidenceId,
        priority: Priority,
    ) -> Result<(), Rejection> {
        let (ledgers, (sender, mut batches)) = (self.ledgers.clone(), mpsc::channel(1));
        tokio::task::spawn_blocking(move || {
            let is_known = |id: &EvidenceId| ledgers.governed.has_evidence(id).unwrap_or(false);
            let send_batch = |batch| sender.blocking_send(batch).is_ok();
            match EvidenceClosure::find_missing(&ledgers, &[root], is_known) {
                Ok(mut closure) => closure.all(send_batch),
                Err(error) => send_batch(Err(error)),
            }
        });
        while let Some(batch) = batches.recv().await {
            let uses_segments = self.ledgers.governed.has_revocation_segments();
            let mut proposal = build_proposal(batch.map_err(convert_ledger_error)?, uses_segments);
            let payload = take_evidence_payload(&mut proposal);
            self.propose(payload, GroupedEntries::default(), priority).await?;
        }
        Ok(())
    }

    /// Commits a command that names no new evidence.
    pub async fn replicate_command(
        &self,
        command: Command,
        priority: Priority,
    ) -> Result<Applied, Rejection> {
        self.replicate(Proposal::from(command), Vec::new(), priority).await
    }

    /// Proposes `payload` as it is, under any version of the state machine.
    pub async fn propose(
        &self,
        payload: Bytes,
        entries: GroupedEntries,
        priority: Priority,
    ) -> Result<Applied, Rejection> {
        let (sender, receiver) = oneshot::channel();
        let early_result = (!entries.is_empty()).then_some(sender);
        let result =
            self.proposer.propose(payload, priority, ProposalContext { entries, early_result });
        // The sender is dropped unused when the proposal fails or Raft is to return its result.
        match receiver.await {
            Ok(applied) => Ok(applied),
            Err(_) => result.await.map_err(convert_consensus_error)?,
        }
    }

    /// Like [`Self::replicate`], but under load a small proposal shares the next cycle's Raft round.
    pub async fn replicate_with_next_cycle(
        &self,
        proposal: Proposal,
    ) -> Result<Applied, Rejection> {
        if !self.transport.ticker().is_paced()
            || !self.has_base_machine_version()?
            || !proposal.large_closure_roots.is_empty()
            || proposal.count_bytes() > MAX_DEFERRED_BYTES
        {
            return self.replicate(proposal, Vec::new(), Priority::Normal).await;
        }
        let (payload, (result_sender, receiver)) =
            (proposal.encode_with_entries(&[]), oneshot::channel());
        self.inbox.push_command(DeferredCommand { payload, result_sender });
        let pending =
            receiver.await.map_err(|_| reject!(StationUnavailable, "the node is shutting down"))?;
        pending.await.map_err(convert_consensus_error)?
    }

    pub fn propose_deferred(&self, DeferredCommand { payload, result_sender }: DeferredCommand) {
        // The proposal goes on if its caller has gone.
        let _ = result_sender.send(self.proposer.propose(
            payload,
            Priority::Normal,
            Default::default(),
        ));
    }
}
