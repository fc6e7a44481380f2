//! The one path by which the generator submits events: it retries at the SDK's pace,
//! checks each answer and records it.

use std::num::NonZeroU64;

use realmlog_client::{Attempts, needs_retry};
use realmlog_protocol::{ErrorCode, EventId, Outcome, Receipt, Rejection};

use super::{FailedEvent, PendingEvent, RevocationSample, Worker};
use crate::clock::get_time;
use crate::observer::{EventClass, ReceiptRecord, ViolationKind, get_id_prefix};

/// An event with a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommittedEvent {
    /// Differs from the submitted event's id if that was signed again after its basis went stale.
    pub event_id: EventId,
    pub commit_number: u64,
}

/// The final answer to one event.
pub type EventResult = Result<CommittedEvent, Rejection>;

impl Worker {
    /// Submits one event. See [`Self::submit_events`].
    pub async fn submit_event(&self, event: PendingEvent) -> EventResult {
        self.submit_events(vec![event]).await.swap_remove(0)
    }

    /// Sends `events` in one request to their signers' organization, and repeats those without a final
    /// answer until each has one. If the future is dropped, the remaining events count as unanswered.
    pub async fn submit_events(&self, events: Vec<PendingEvent>) -> Vec<EventResult> {
        self.tally.lock().submitted_count += events.len() as u64;
        let Some(context) = events.first().map(|event| &event.context) else { return Vec::new() };
        let connections = match context.class {
            EventClass::Backlog => &self.backlog_connections,
            _ => &self.connections,
        };
        let station = self.driver.organizations[context.realm.station].station.organization;
        let mut attempts = connections[context.signer.organization].start_attempts(Some(station));
        let mut request =
            Request { worker: self, events: events.into_iter().map(EventState::new).collect() };
        request.send_unanswered(&mut attempts).await;
        while request.events.iter().any(|state| state.result.is_none()) {
            request.send_unanswered(&mut attempts).await;
            self.tally.lock().retry_count += 1;
        }
        request.events.iter().filter_map(|state| state.result.clone()).collect()
    }

    /// Submits `events` twice: at the same time, or the second time after the first answer.
    pub(super) async fn submit_twice(
        &self,
        events: Vec<PendingEvent>,
        is_concurrent: bool,
    ) -> Vec<EventResult> {
        let copies: Vec<_> =
            events.iter().map(|event| PendingEvent { is_copy: true, ..event.clone() }).collect();
        if is_concurrent {
            return tokio::join!(self.submit_events(events), self.submit_events(copies)).0;
        }
        let event_ids: Vec<_> = events.iter().map(|event| event.event_id).collect();
        let results = self.submit_events(events).await;
        for (index, second) in self.submit_events(copies).await.into_iter().enumerate() {
            if let (Ok(first), Err(rejection)) = (&results[index], second)
                && first.event_id == event_ids[index]
            {
                let describe = || {
                    format!(
                        "committed event {} was submitted again and got {rejection}",
                        first.event_id
                    )
                };
                self.driver.observer.report_violation(ViolationKind::DuplicateCommits, describe);
            }
        }
        results
    }
}

struct EventState {
    event: PendingEvent,
    /// Whether the signer's revocation had committed before the first attempt.
    was_revoked: bool,
    /// Whether a copy without an answer may have reached the station.
    is_in_doubt: bool,
    last_code: ErrorCode,
    result: Option<EventResult>,
}

struct Request<'a> {
    worker: &'a Worker,
    events: Vec<EventState>,
}

impl Request<'_> {
    async fn send_unanswered(&mut self, attempts: &mut Attempts<'_>) {
        let unanswered = self.events.iter().filter(|state| state.result.is_none());
        let submissions: Vec<_> = unanswered.map(|state| state.event.submission.clone()).collect();
        let outcomes = attempts.submit(&submissions).await;
        for (state, outcome) in
            self.events.iter_mut().filter(|state| state.result.is_none()).zip(outcomes)
        {
            state.apply_outcome(self.worker, outcome);
        }
    }
}

impl Drop for Request<'_> {
    fn drop(&mut self) {
        let mut tally = self.worker.tally.lock();
        tally.answered_count +=
            self.events.iter().filter(|state| state.result.is_some()).count() as u64;
        for state in self.events.iter().filter(|state| !matches!(state.result, Some(Ok(_)))) {
            let context = &state.event.context;
            let may_commit = context.class != EventClass::Invalid && !state.was_revoked;
            tally.unresolved_count +=
                u64::from(may_commit && (state.is_in_doubt || state.result.is_none()));
            match context.class {
                EventClass::Backlog => {
                    tally.unanswered_backlog_count += u64::from(state.result.is_none())
                }
                EventClass::Invalid if state.result.is_none() => {
                    tally.count_operations("invalid.unanswered", 1)
                }
                EventClass::Invalid => {}
                _ if state.event.is_copy || !context.is_signer_authorized() => {}
                _ => tally.failed_events.push(FailedEvent {
                    scheduled_time: context.scheduled_time,
                    organization: context.signer.organization,
                    station: context.realm.station,
                    code: state.last_code,
                }),
            }
        }
    }
}

impl EventState {
    fn new(event: PendingEvent) -> Self {
        let was_revoked = !event.is_copy && event.context.signer.is_revoked();
        Self { event, was_revoked, is_in_doubt: false, last_code: ErrorCode::Timeout, result: None }
    }

    fn apply_outcome(&mut self, worker: &Worker, outcome: Outcome) {
        let may_change = needs_retry(&outcome);
        let rejection = match outcome {
            Outcome::Committed(receipt) => {
                self.result = Some(Ok(self.record_receipt(worker, &receipt)));
                return;
            }
            Outcome::Unknown(rejection) => {
                self.is_in_doubt = true;
                rejection
            }
            Outcome::Expired(rejection) => {
                self.is_in_doubt = false;
                rejection
            }
            Outcome::Refused(rejection) => rejection,
        };
        // Only the generator knows that an invalid event's realm will never reach the node.
        let is_final = !may_change
            || (self.event.context.class == EventClass::Invalid
                && rejection.code == ErrorCode::UnknownRealm);
        self.last_code = rejection.code;
        let may_sign_again = !self.is_in_doubt
            && !self.event.is_copy
            && self.event.context.class != EventClass::Invalid;
        if is_final
            && !(rejection.code == ErrorCode::StaleBasis && may_sign_again && self.sign_again())
        {
            self.result = Some(Err(rejection));
        }
    }

    /// Replaces the event with one that follows the head. Returns `false` if it already does.
    fn sign_again(&mut self) -> bool {
        let (mut context, submission) = (self.event.context.clone(), &self.event.submission);
        let head = context.realm.log.lock().get_head();
        if std::mem::replace(&mut context.basis, head) == head {
            return false;
        }
        let content = submission.body.as_ref().map(|body| body.content.clone()).unwrap_or_default();
        self.event = context.sign_event(submission.event.action.clone(), content);
        true
    }

    fn record_receipt(&self, worker: &Worker, receipt: &Receipt) -> CommittedEvent {
        let PendingEvent { context, event_id, .. } = &self.event;
        let (observer, realm, organization) =
            (&worker.driver.observer, &context.realm, context.signer.organization);
        let record = ReceiptRecord {
            commit_number: receipt.header.number as u32,
            entry_index: u16::try_from(receipt.entry_index).unwrap_or(u16::MAX),
            organization: organization as u16,
            event_id_prefix: get_id_prefix(event_id.as_bytes()),
            circle_id_prefix: get_id_prefix(context.circle.as_bytes()) as u32,
            class: context.class,
            scheduled_time: context.scheduled_time,
            answer_time: NonZeroU64::new(get_time()),
        };
        let commit_time = observer.record_receipt(
            realm.id,
            &mut realm.log.lock(),
            receipt.header.get_basis(),
            record,
        );
        worker.verifier.lock().add_receipt(&worker.driver, &self.event, receipt);
        if context.class == EventClass::Invalid || self.was_revoked {
            let describe = || {
                format!(
                    "invalid event {event_id} (revoked key: {}) committed at {} of realm {}",
                    self.was_revoked,
                    receipt.get_cursor(),
                    realm.id
                )
            };
            observer.report_violation(ViolationKind::InvalidEventsAccepted, describe);
        }
        if let Some(submit_time) =
            context.signer.get_revocation_submit_time().filter(|time| *time < commit_time)
        {
            let sample =
                RevocationSample { organization, station: realm.station, submit_time, commit_time };
            worker.tally.lock().revoked_key_commits.push(sample);
        }
        CommittedEvent { event_id: *event_id, commit_number: receipt.header.number }
    }
}
