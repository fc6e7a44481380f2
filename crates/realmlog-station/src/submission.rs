//! Takes a client's submissions on any node and hands them to the leader's queue.

mod parts;

use realmlog_consensus::NodeIndex;
use realmlog_engine::sequencer::{
    ClientId, MAX_REQUEST_BYTES, NewRequest, Sender, estimate_event_bytes, weaken_refusal,
};
use realmlog_protocol::{
    Outcome, Rejection, Submission, decode, encode, limits::MAX_BODY_BYTES, reject, require,
};
use realmlog_transport::{Channel, Link, Priority, TransportError, create_call_handler};
use std::borrow::Cow;
use std::sync::Arc;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::parts::{BlockedRealms, count_part_events, refuse_oversized_event};
use crate::node::Node;
use crate::pipeline::{OutcomeHandler, Reply, add_delivery_costs, check_receiver};

/// Carries `(ClientId, Vec<Submission>)` from a follower to the leader, and `Vec<Outcome>` back.
const SUBMISSION_CHANNEL: Channel = Channel::new(17, Priority::Normal);

pub(crate) fn register_submission_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, (client, submissions), responder| {
        if node.is_leader() {
            node.queue_submissions(client, submissions, Reply::Remote(responder));
        }
    });
    node.transport.register_internal(SUBMISSION_CHANNEL, handler);
}

/// Submits the requests of one client connection. See [`crate::Station::create_submitter`].
pub struct Submitter {
    node: Arc<Node>,
    client: ClientId,
    handler: Arc<OutcomeHandler>,
    /// The requests that this node cannot queue at once. They end with the connection.
    tasks: JoinSet<()>,
}

impl Submitter {
    pub(crate) fn new(
        node: Arc<Node>,
        client: ClientId,
        handle_outcomes: impl Fn(usize, &[Outcome]) + Send + Sync + 'static,
    ) -> Self {
        let counters = node.counters.clone();
        let send_outcomes = Arc::new(move |token, outcomes: &[Outcome]| {
            counters.record_outcomes(outcomes);
            handle_outcomes(token, outcomes);
        });
        let (weak_node, runtime) = (Arc::downgrade(&node), tokio::runtime::Handle::current());
        let handler = Arc::new(move |token, outcomes: &[Outcome]| {
            let outcomes = &*translate_outcomes(outcomes.into());
            let node = weak_node.upgrade().filter(|node| node.has_unconfirmed_generation(outcomes));
            let Some(node) = node else { return send_outcomes(token, outcomes) };
            let (send_outcomes, mut outcomes) = (send_outcomes.clone(), outcomes.to_vec());
            runtime.spawn(async move {
                node.confirm_generations(&mut outcomes).await;
                send_outcomes(token, &outcomes);
            });
        });
        Self { node, client, handler, tasks: JoinSet::new() }
    }

    /// Like [`crate::Station::submit`], but passes the outcomes to the handler with `token`,
    /// possibly before it returns.
    pub fn start_request(&mut self, token: usize, submissions: Vec<Submission>) {
        let (client, handler) = (self.client, self.handler.clone());
        if self.node.is_leader() && self.node.is_single_part(&submissions) {
            let reply = Reply::Handler(handler, token);
            return self.node.queue_submissions(client, submissions, reply);
        }
        while self.tasks.try_join_next().is_some() {}
        let node = self.node.clone();
        self.tasks.spawn(async move { handler(token, &node.submit(client, submissions).await) });
    }
}

impl Node {
    pub async fn submit(&self, client: ClientId, mut submissions: Vec<Submission>) -> Vec<Outcome> {
        // One byte over the limit gets the same refusal, and lets every event fit in a request.
        for body in submissions.iter_mut().flat_map(|submission| &mut submission.body) {
            if body.content.len() > MAX_REQUEST_BYTES / 2 {
                body.content.truncate(MAX_BODY_BYTES + 1);
            }
        }
        let mut outcomes = match self.is_single_part(&submissions) {
            true => self.submit_request(client, submissions).await,
            false => Box::pin(self.submit_in_sequence(client, submissions)).await,
        };
        if self.has_unconfirmed_generation(&outcomes) {
            Box::pin(self.confirm_generations(&mut outcomes)).await;
        }
        translate_outcomes(outcomes.into()).into_owned()
    }

    fn is_single_part(&self, submissions: &[Submission]) -> bool {
        count_part_events(self, submissions) == submissions.len()
            && submissions.iter().all(|item| refuse_oversized_event(&item.event).is_none())
    }

    /// Submits the parts of a batch one after the other, and leaves out the events that could
    /// overtake an earlier one.
    async fn submit_in_sequence(
        &self,
        client: ClientId,
        mut submissions: Vec<Submission>,
    ) -> Vec<Outcome> {
        let (mut outcomes, mut blocked_realms) = (Vec::new(), BlockedRealms::default());
        while !submissions.is_empty() {
            let (mut part, mut sent_events) = (Vec::new(), Vec::new());
            for submission in submissions.drain(..count_part_events(self, &submissions)) {
                let event = &submission.event;
                let outcome = refuse_oversized_event(event)
                    .or_else(|| blocked_realms.get_outcome(&event.realm));
                if outcome.is_none() {
                    sent_events.push((outcomes.len(), event.realm, event.action.clone()));
                    part.push(submission);
                }
                outcomes.push(outcome);
            }
            if part.is_empty() {
                continue;
            }
            let part_outcomes = self.submit_request(client, part).await;
            for ((index, realm, action), outcome) in sent_events.into_iter().zip(part_outcomes) {
                blocked_realms.record_outcome(realm, &action, &outcome);
                outcomes[index] = Some(outcome);
            }
        }
        let build_default = || Outcome::Unknown(reject!(Internal, "the leader gave no outcome"));
        outcomes.into_iter().map(|outcome| outcome.unwrap_or_else(build_default)).collect()
    }

    async fn submit_request(&self, client: ClientId, submissions: Vec<Submission>) -> Vec<Outcome> {
        if self.is_leader() {
            return self.submit_locally(client, submissions).await;
        }
        let event_count = submissions.len();
        let result = Box::pin(self.submit_to_leader(client, submissions)).await;
        result.unwrap_or_else(|rejection| vec![Outcome::Unknown(rejection); event_count])
    }

    async fn submit_locally(&self, client: ClientId, submissions: Vec<Submission>) -> Vec<Outcome> {
        let (sender, receiver) = oneshot::channel();
        self.queue_submissions(client, submissions, Reply::Task(sender));
        receiver.await.expect("a request sends its reply when it is dropped")
    }

    /// Sends the request again whenever the leader changes before it has answered.
    async fn submit_to_leader(
        &self,
        client: ClientId,
        submissions: Vec<Submission>,
    ) -> Result<Vec<Outcome>, Rejection> {
        let deadline = Instant::now() + self.config.request_timeout;
        let has_content = submissions.iter().any(|submission| submission.event.action.is_content());
        let byte_count =
            submissions.iter().map(|it| estimate_event_bytes(&it.event.action, &it.body)).sum();
        let reservation =
            self.follower_budget.try_reserve(identify_sender(client, &submissions), byte_count);
        require!(
            reservation.is_some() || !has_content,
            Overloaded,
            "this follower has no room for {byte_count} more bytes from this sender"
        );
        let payload = encode(&(client, &submissions));
        let channel = SUBMISSION_CHANNEL.with_priority(if has_content {
            Priority::Normal
        } else {
            Priority::High
        });
        let mut is_in_doubt = false;
        let outcomes = loop {
            let Some(leader) = self.wait_for_leader(deadline).await? else {
                break self.submit_locally(client, submissions).await;
            };
            if let Err(rejection) = self.check_leader_support(leader, &submissions) {
                break refuse_undecodable_request(&submissions, &rejection);
            }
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

    /// Fails if `leader` could not decode one of `submissions`.
    fn check_leader_support(
        &self,
        leader: NodeIndex,
        submissions: &[Submission],
    ) -> Result<(), Rejection> {
        let Some(item) = submissions.iter().find(|item| item.event.get_rules_version() > 1) else {
            return Ok(());
        };
        let session = self.transport.get_session(Link::Sibling(leader));
        session.map_or(Ok(()), |session| check_receiver(&session, &item.event))
    }

    fn queue_submissions(&self, client: ClientId, submissions: Vec<Submission>, reply: Reply) {
        let sender = identify_sender(client, &submissions);
        let person = submissions
            .first()
            .and_then(|first| self.evidence.find_person(&first.event.evidence_id));
        let mut request = NewRequest::from_submissions(sender, person, submissions);
        request.is_revoked = self.revoked_signers.has_sender(&sender);
        add_delivery_costs(self, &mut request);
        self.inbox.push_request(request, reply);
    }
}

fn translate_outcomes(mut outcomes: Cow<'_, [Outcome]>) -> Cow<'_, [Outcome]> {
    for index in 0..outcomes.len() {
        if let Some(translated) = outcomes[index].translate_for_client() {
            outcomes.to_mut()[index] = translated;
        }
    }
    outcomes
}

/// The other events of the request can be sent again without the refused ones.
fn refuse_undecodable_request(submissions: &[Submission], rejection: &Rejection) -> Vec<Outcome> {
    let build_outcome = |item: &Submission| match item.event.get_rules_version() {
        1 => Outcome::Unknown(reject!(
            Timeout,
            "the event was not sent, because another of its request got {rejection}"
        )),
        _ => Outcome::Refused(rejection.clone()),
    };
    submissions.iter().map(build_outcome).collect()
}

fn identify_sender(client: ClientId, submissions: &[Submission]) -> Sender {
    Sender::Client(client, submissions.first().map(|submission| submission.event.evidence_id))
}
