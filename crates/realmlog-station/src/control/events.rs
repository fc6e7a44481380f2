//! Commits grants, revocations and annotations on the leader. They bypass the queue of content.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_archive::Annotation;
use realmlog_consensus::Priority;
use realmlog_core::{SignaturePolicy, verify_control_events};
use realmlog_engine::sequencer::MAX_REQUEST_BYTES;
use realmlog_protocol::{
    AgentId, ControlAction, EventId, EvidenceId, GrantId, Rejection, SignedControlEvent, reject,
    require,
};
use tokio::time::{Instant, sleep};

use super::screening::{can_share_reserve, screen_events, select_priority};
use crate::ClientId;
use crate::budget::Budget;
use crate::errors::make_retryable;
use crate::leader_requests::LeaderRequest;
use crate::machine::{Applied, Command, Proposal, RecordKey, StationState};
use crate::node::Node;

/// The most control events, or annotations, in one call.
pub const MAX_CONTROL_EVENTS: usize = 4096;
const MAX_ANNOTATION_BYTES: usize = 1024;
/// Events in one control commit. It bounds the time for which an enrolment delays a revocation.
const MAX_EVENTS_PER_COMMIT: usize = 256;
/// More events than this take over 2 ms to verify, and leave the async threads.
const MAX_INLINE_EVENTS: usize = 64;
const CONTROL_BUDGET_BYTES: usize = 16 << 20;
/// How long a station that has just started may take to enable its machine version.
const VERSION_TIMEOUT: Duration = Duration::from_secs(2);
const VERSION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The confirmation of a control event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ControlReceipt {
    /// The id of the submitted event.
    pub event_id: EventId,
    /// The control commit in which the action first took effect.
    pub commit_number: u64,
    /// A length of the revocation log that includes the action.
    pub revocation_count: u64,
    /// For a grant, the id of its bundle, which the station's replicas then store.
    pub evidence_id: Option<EvidenceId>,
    /// The agent that a revocation has ended as a whole. The node that answers the client sets it.
    #[borsh(skip)]
    pub revoked_agent: Option<AgentId>,
}

/// Bounds the control requests in progress, fairly per connection.
pub(crate) struct ControlLimits {
    grants: Arc<Budget<ClientId>>,
    revocations: Arc<Budget<ClientId>>,
    annotations: Arc<Budget<()>>,
    /// A full station proposes one batch at a time, so that concurrent copies enter its log once.
    reserve_lock: tokio::sync::Mutex<()>,
}

impl Default for ControlLimits {
    fn default() -> Self {
        Self {
            grants: Budget::new(CONTROL_BUDGET_BYTES),
            revocations: Budget::new(CONTROL_BUDGET_BYTES),
            annotations: Budget::new(CONTROL_BUDGET_BYTES),
            reserve_lock: Default::default(),
        }
    }
}

impl Node {
    /// Has the leader commit `events`, and returns once this node has applied them.
    pub async fn submit_control_events(
        self: &Arc<Self>,
        client: ClientId,
        events: Vec<SignedControlEvent>,
    ) -> Result<Vec<Result<ControlReceipt, Rejection>>, Rejection> {
        measure_control_request(&events)?;
        let is_person_action = |event: &SignedControlEvent| {
            matches!(
                event.action,
                ControlAction::RevokePerson { .. } | ControlAction::ReplaceGrants(_)
            )
        };
        if events.iter().any(is_person_action) {
            self.wait_for_authority().await?;
            self.require_person_revocations().await?;
        }
        self.wait_for_replacement_check().await?;
        let request = LeaderRequest::SubmitControl(client, events.clone());
        let results: Vec<Result<ControlReceipt, Rejection>> =
            self.call_leader_and_apply(request).await.map_err(make_retryable)?;
        let confirm =
            |(event, result): (&SignedControlEvent, Result<ControlReceipt, Rejection>)| {
                let receipt = result?;
                let lineage = self.find_target_agent(&event.action).map_err(make_retryable)?;
                Ok(ControlReceipt { revoked_agent: lineage.map(|it| it.get_agent()), ..receipt })
            };
        Ok(events.iter().zip(results).map(confirm).collect())
    }

    /// Fails unless every replica can revoke and restore a person as a whole.
    pub async fn require_person_revocations(&self) -> Result<(), Rejection> {
        let deadline = Instant::now() + VERSION_TIMEOUT;
        while !self.has_machine_version(StationState::SUCCESSION_VERSION)? {
            require!(
                Instant::now() < deadline,
                UpgradeRequired,
                "this needs every node of the station to run a version after 0.3.0"
            );
            sleep(VERSION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns one result per event. After an error, the same call can be repeated.
    pub async fn commit_control_events(
        &self,
        client: ClientId,
        events: Vec<SignedControlEvent>,
    ) -> Result<Vec<Result<ControlReceipt, Rejection>>, Rejection> {
        let limits = &self.control_limits;
        let budget = if has_grant(&events) { &limits.grants } else { &limits.revocations };
        let _reservation =
            budget.try_reserve(client, measure_control_request(&events)?).ok_or_else(|| {
                reject!(Overloaded, "too many control events of this connection are in progress")
            })?;
        let time = match self.names_unknown_grant(&events) {
            // Such an event can be decided without a proposal, so the state must be current.
            true => self.wait_for_authority().await?,
            false => 0,
        };
        let mut results = Vec::with_capacity(events.len());
        let is_full = self.consensus.check_disk_space(Priority::Normal, 0).is_err();
        let can_share = |first: &SignedControlEvent, second: &SignedControlEvent| {
            !is_full || can_share_reserve(&self.read_state().control, first, second)
        };
        let batches = events.chunk_by(can_share).flat_map(|it| it.chunks(MAX_EVENTS_PER_COMMIT));
        for events in Vec::from_iter(batches) {
            // A revocation needs neither a read barrier nor a signature, which would make this check.
            self.wait_for_replacement_check().await?;
            let verdicts = self.decide_control_events(events, is_full).await?;
            self.wait_for_replacement_check().await?;
            let explain = |(event, verdict): (&SignedControlEvent, Result<_, _>)| {
                verdict.map_err(|rejection| self.explain_unknown_signer(event, rejection, time))
            };
            let verdicts = events.iter().zip(verdicts).map(explain).collect();
            results.extend(self.build_control_receipts(events, verdicts).await?);
        }
        Ok(results)
    }

    /// Returns whether a signer, or the target of a `Revoke`, is not live in this node's state.
    fn names_unknown_grant(&self, events: &[SignedControlEvent]) -> bool {
        let control = &self.read_state().control;
        let has_unknown_target = |event: &SignedControlEvent| matches!(&event.action, ControlAction::Revoke(id) if control.get_grant(id).is_none());
        events.iter().any(has_unknown_target)
            || control.resolve_signer_keys(events).iter().any(Result::is_err)
    }

    /// Returns the number of the commit in which each event's action took effect.
    async fn decide_control_events(
        &self,
        events: &[SignedControlEvent],
        is_full: bool,
    ) -> Result<Vec<Result<u64, Rejection>>, Rejection> {
        let mut verdicts = Vec::with_capacity(events.len());
        let (mut unverified_events, mut lineages) = (Vec::new(), Vec::new());
        let target_agents = events.iter().map(|event| self.find_target_agent(&event.action));
        let target_agents = target_agents.collect::<Result<Vec<_>, _>>()?;
        {
            let control = &self.read_state().control;
            let keys = control.resolve_signer_keys(events);
            for ((event, key), lineage) in events.iter().zip(keys).zip(target_agents) {
                match (control.find_original(&event.action, lineage.as_ref()), key) {
                    (Ok(Some(commit_number)), _) => verdicts.push(Some(Ok(commit_number))),
                    (Err(rejection), _) | (_, Err(rejection)) => {
                        verdicts.push(Some(Err(rejection)))
                    }
                    (Ok(None), Ok(key)) => {
                        verdicts.push(None);
                        unverified_events.push((event.clone(), key));
                        lineages.push(lineage);
                    }
                }
            }
        }
        let is_long = unverified_events.len() > MAX_INLINE_EVENTS;
        let results = self
            .auxiliary_workers
            .run_job(is_long, || verify_control_events(unverified_events, SignaturePolicy::Verify))
            .await;
        let mut candidates = Vec::with_capacity(results.len());
        for ((verdict, result), lineage) in
            verdicts.iter_mut().filter(|verdict| verdict.is_none()).zip(results).zip(lineages)
        {
            match result {
                Ok(event) => {
                    let event = event.include_agent(lineage.clone()).separate_ids();
                    candidates.push((verdict, event, lineage));
                }
                Err(rejection) => *verdict = Some(Err(rejection)),
            }
        }
        let screen = |time| {
            // Grants expire by the clocks, which the state machine does not follow across an ignored jump.
            let min_time = self.consensus.find_first_ignored_time().map_or(0, |_| time);
            let events = candidates.iter().map(|it| &it.1);
            screen_events(&self.read_state().control, events, time, min_time)
        };
        let mut time = self.consensus.compute_agreed_time().unwrap_or(0);
        let mut early_verdicts = screen(time);
        if early_verdicts.iter().flatten().any(Result::is_err) {
            // A refusal without a proposal needs the current state.
            time = self.wait_for_authority().await?;
            early_verdicts = screen(time);
        }
        let mut _reserve_guard = None;
        if is_full && early_verdicts.iter().any(Option::is_none) {
            _reserve_guard = Some(self.control_limits.reserve_lock.lock().await);
            early_verdicts = screen(time);
        }
        let mut accepted_events = Vec::with_capacity(candidates.len());
        for ((verdict, event, lineage), early_verdict) in candidates.into_iter().zip(early_verdicts)
        {
            *verdict = early_verdict;
            if verdict.is_none() {
                accepted_events.push((event, lineage));
            }
        }
        let priority = select_priority(
            &self.read_state().control,
            accepted_events.iter().map(|it| &it.0),
            time,
        );
        let verified_events =
            Vec::from_iter(accepted_events.into_iter().map(|(event, lineage)| {
                (event.get_event().clone(), event.get_signer_key(), lineage)
            }));
        let applied = match verified_events.is_empty() {
            true => Applied::default(),
            false => {
                let proposal = Command::Control(verified_events).into();
                self.replicate_control_proposal(proposal, priority).await?
            }
        };
        let mut applied_verdicts = applied.control_verdicts.into_iter();
        Ok(verdicts
            .into_iter()
            .filter_map(|verdict| verdict.or_else(|| applied_verdicts.next()))
            .collect())
    }

    pub(super) async fn replicate_control_proposal(
        &self,
        proposal: Proposal,
        priority: Priority,
    ) -> Result<Applied, Rejection> {
        match priority {
            Priority::Normal => self.replicate_with_next_cycle(proposal).await,
            _ => self.replicate(proposal, Vec::new(), priority).await,
        }
    }

    async fn build_control_receipts(
        &self,
        events: &[SignedControlEvent],
        verdicts: Vec<Result<u64, Rejection>>,
    ) -> Result<Vec<Result<ControlReceipt, Rejection>>, Rejection> {
        let find_grant_id = |(event, verdict): (&SignedControlEvent, &Result<_, _>)| {
            event.action.get_new_grant().filter(|_| verdict.is_ok()).map(|it| it.compute_id())
        };
        let grant_ids: Vec<_> = events.iter().zip(&verdicts).map(find_grant_id).collect();
        // A replacement has ended the person's other keys, so a full station stores its bundle too.
        let priority = if has_grant(events) { Priority::Normal } else { Priority::High };
        self.store_credentials(grant_ids.iter().flatten().copied().collect(), priority).await?;
        let revocation_count = self.read_state().control.get_checkpoint().revocation_count;
        let find_evidence_id = |grant_id: GrantId| {
            if let Some(evidence_id) = self.find_credential_id(&grant_id)? {
                return Ok(evidence_id);
            }
            let revocation = self.read_state().control.find_revocation_commit(&grant_id)?;
            require!(
                revocation.is_none(),
                GrantRevoked,
                "grant {grant_id} was revoked as soon as it committed"
            );
            Err(reject!(
                UnknownGrant,
                "grant {grant_id} expired, or an ancestor ended, as soon as it committed"
            ))
        };
        let build_receipt = |(index, verdict): (usize, Result<u64, Rejection>)| {
            Ok(ControlReceipt {
                event_id: events[index].compute_id(),
                commit_number: verdict?,
                revocation_count,
                evidence_id: grant_ids[index].map(find_evidence_id).transpose()?,
                revoked_agent: None,
            })
        };
        Ok(verdicts.into_iter().enumerate().map(build_receipt).collect())
    }

    pub async fn commit_annotations(&self, annotations: Vec<Annotation>) -> Result<(), Rejection> {
        let byte_count = borsh::object_length(&annotations).unwrap_or(0);
        let _reservation = self
            .control_limits
            .annotations
            .try_reserve((), byte_count)
            .ok_or_else(|| reject!(Overloaded, "too many annotations are in progress"))?;
        let command = match self.has_machine_version(StationState::SUCCESSION_VERSION)? {
            true => Command::PutAnnotations(annotations),
            false => Command::PutRecords(
                annotations
                    .into_iter()
                    .map(|it| (RecordKey::Annotation(it.key), it.value))
                    .collect(),
            ),
        };
        self.replicate_with_next_cycle(command.into()).await.map(drop)
    }
}

fn has_grant(events: &[SignedControlEvent]) -> bool {
    events.iter().any(|event| matches!(event.action, ControlAction::Grant(_)))
}

/// Returns the size of `events`, or an error if they exceed the limits of one call.
fn measure_control_request(events: &[SignedControlEvent]) -> Result<usize, Rejection> {
    let (event_count, byte_count) =
        (events.len(), borsh::object_length(events).unwrap_or(usize::MAX));
    require!(
        event_count <= MAX_CONTROL_EVENTS && byte_count <= MAX_REQUEST_BYTES,
        RequestTooLarge,
        "the request has {event_count} control events of {byte_count} bytes; the limits are {MAX_CONTROL_EVENTS} and {MAX_REQUEST_BYTES}"
    );
    Ok(byte_count)
}

pub(crate) fn check_annotation_limits(annotations: &[Annotation]) -> Result<(), Rejection> {
    let max_length = annotations.iter().map(|it| it.value.len()).max().unwrap_or(0);
    require!(
        annotations.len() <= MAX_CONTROL_EVENTS && max_length <= MAX_ANNOTATION_BYTES,
        RequestTooLarge,
        "the request has {} annotations of up to {max_length} bytes; the limits are {MAX_CONTROL_EVENTS} and {MAX_ANNOTATION_BYTES}",
        annotations.len()
    );
    Ok(())
}
