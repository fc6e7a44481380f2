//! Takes a client's submissions on any node and hands them to the leader's queue.

use foldhash::HashSet;
use realmlog_protocol::{
    EvidenceId, Outcome, RealmId, Rejection, Submission, decode, encode, limits::MAX_BODY_BYTES,
    reject,
};
use realmlog_transport::{Channel, Frame, Priority, Session, TransportError};
use std::sync::Arc;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::errors::weaken_refusal;
use crate::node::Node;
use crate::scheduling::{MAX_REQUEST_BYTES, Reply, Sender, Work, estimate_event_bytes};

/// Carries `Vec<Submission>` from a follower to the leader, and `Vec<Outcome>` back.
const SUBMISSION_CHANNEL: Channel = Channel::new(17, Priority::Normal);

pub(crate) fn register_submission_handler(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    let handle_frames = move |_: &Session, frames: Vec<Frame>| {
        let Some(node) = weak_node.upgrade().filter(|node| node.is_leader()) else { return };
        for Frame { payload, responder } in frames {
            if let (Ok(submissions), Some(responder)) = (decode(&payload), responder) {
                node.queue_submissions(submissions, Reply::Remote(responder));
            }
        }
    };
    node.transport.register_internal(SUBMISSION_CHANNEL, Arc::new(handle_frames));
}

impl Node {
    pub async fn submit(&self, mut submissions: Vec<Submission>) -> Vec<Outcome> {
        // One byte over the limit gets the same refusal, and lets every event fit in a request.
        for body in submissions.iter_mut().flat_map(|submission| &mut submission.body) {
            if body.content.len() > MAX_REQUEST_BYTES / 2 {
                body.content.truncate(MAX_BODY_BYTES + 1);
            }
        }
        let outcomes = match count_request_events(&submissions) == submissions.len() {
            true => self.submit_request(submissions).await,
            false => Box::pin(self.submit_in_sequence(submissions)).await,
        };
        for outcome in &outcomes {
            match outcome {
                Outcome::Committed(_) => self.counters.submissions_committed.add(1),
                Outcome::Refused(_) => self.counters.submissions_refused.add(1),
                Outcome::Expired(_) => self.counters.submissions_expired.add(1),
                Outcome::Unknown(_) => self.counters.submissions_unknown.add(1),
            }
        }
        outcomes
    }

    /// Submits a batch that exceeds one request. To keep each realm's order, its requests run one
    /// after the other, and stop before an event could overtake one whose outcome is unknown.
    async fn submit_in_sequence(&self, mut submissions: Vec<Submission>) -> Vec<Outcome> {
        let (mut outcomes, event_count) = (Vec::new(), submissions.len());
        let mut uncertain_realms = HashSet::default();
        while !submissions.is_empty() {
            let request: Vec<_> = submissions.drain(..count_request_events(&submissions)).collect();
            let realms: Vec<RealmId> =
                request.iter().map(|submission| submission.event.realm).collect();
            if realms.iter().any(|realm| uncertain_realms.contains(realm)) {
                break;
            }
            for (realm, outcome) in realms.into_iter().zip(self.submit_request(request).await) {
                if matches!(outcome, Outcome::Unknown(_)) {
                    uncertain_realms.insert(realm);
                }
                outcomes.push(outcome);
            }
        }
        let rejection = reject!(
            Timeout,
            "the event was not sent, because an earlier event of its batch has no final outcome"
        );
        outcomes.resize(event_count, Outcome::Unknown(rejection));
        outcomes
    }

    async fn submit_request(&self, submissions: Vec<Submission>) -> Vec<Outcome> {
        if self.is_leader() {
            return self.submit_locally(submissions).await;
        }
        let event_count = submissions.len();
        let result = Box::pin(self.submit_to_leader(submissions)).await;
        result.unwrap_or_else(|rejection| vec![Outcome::Unknown(rejection); event_count])
    }

    async fn submit_locally(&self, submissions: Vec<Submission>) -> Vec<Outcome> {
        let (sender, receiver) = oneshot::channel();
        self.queue_submissions(submissions, Reply::Local(sender));
        receiver.await.expect("a request sends its reply when it is dropped")
    }

    /// Sends the request again whenever the leader changes before it has answered.
    async fn submit_to_leader(
        &self,
        submissions: Vec<Submission>,
    ) -> Result<Vec<Outcome>, Rejection> {
        let deadline = Instant::now() + self.config.request_timeout;
        let payload = encode(&submissions);
        let has_content = submissions.iter().any(|submission| submission.event.action.is_content());
        let channel = SUBMISSION_CHANNEL.with_priority(if has_content {
            Priority::Normal
        } else {
            Priority::High
        });
        let mut is_in_doubt = false;
        let outcomes = loop {
            let Some(leader) = self.wait_for_leader(deadline).await? else {
                break self.submit_locally(submissions).await;
            };
            match self.call_leader_node(leader, channel, &payload, deadline).await {
                Ok(response) => {
                    break decode(&response)
                        .map_err(|rejection| reject!(Internal, "{}", rejection.message))?;
                }
                Err(error) => is_in_doubt |= !matches!(error, TransportError::NotConnected),
            }
        };
        Ok(if is_in_doubt { outcomes.into_iter().map(weaken_refusal).collect() } else { outcomes })
    }

    fn queue_submissions(&self, submissions: Vec<Submission>, reply: Reply) {
        let signer =
            submissions.first().map_or(EvidenceId::ZERO, |submission| submission.event.evidence_id);
        let items =
            submissions.into_iter().map(|Submission { event, body }| (Work::Bare(event), body));
        self.queue.accept_request(Sender::Signer(signer), items.collect(), reply);
    }
}

/// Returns how many of the first `submissions` fit in one request.
fn count_request_events(submissions: &[Submission]) -> usize {
    let mut byte_count = 0;
    let fits_request = |submission: &&Submission| {
        byte_count += estimate_event_bytes(&submission.body);
        byte_count <= MAX_REQUEST_BYTES
    };
    submissions.iter().take_while(fits_request).count()
}
