//! Owns the [`Publisher`], and executes its actions on the sessions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_engine::publisher::{
    Action, Input, Publisher, RelayThresholds, RunSelection, StreamMessage, count_events,
};
use realmlog_protocol::{OrganizationId, encode};
use realmlog_transport::{Link, Session};
use tokio::sync::Notify;

use super::ledgers::NodeLedgers;
use super::publication::GovernedBatch;
use super::send_queue::{QueueMonitor, send_stream_frame};
use super::sibling_streams::SiblingStreams;
use crate::RelayConfig;
use crate::context::Context;
use crate::counters::Counters;
use crate::wire::{
    ByteMessage, ChangeCursor, HeadsKind, Message, MessageBuffer, StreamEncoder, encode_applied_run,
};

/// How long a paced node lets a cursor wait for another frame. An older cursor only lengthens a listing.
const MAX_CURSOR_DELAY: Duration = Duration::from_secs(10);
/// The same for the heads of a comparison.
const MAX_COMPARISON_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct Outbound {
    /// A large publication holds this for milliseconds, so the path of a commit never waits for it.
    pub(super) driver: Mutex<Driver>,
    /// Applied batches that the publisher has not seen.
    pub(super) governed_batches: Mutex<Vec<GovernedBatch>>,
    /// Wakes [`Context::run_publisher`].
    pub(super) wakeup: Notify,
    /// A copy of [`Publisher::is_relaying`].
    pub(super) is_relaying: AtomicBool,
    pub(super) sibling_streams: SiblingStreams,
}

impl Outbound {
    pub fn new(config: RelayConfig) -> Self {
        let RelayConfig { min_organization_count, min_deliveries_per_second, max_bytes_per_second } =
            config;
        let publisher = Publisher::new(RelayThresholds {
            min_organization_count,
            min_deliveries_per_second,
            max_bytes_per_second,
        });
        let (sessions, buffer) = Default::default();
        Self {
            driver: Mutex::new(Driver { publisher, sessions, buffer }),
            governed_batches: Mutex::default(),
            wakeup: Notify::new(),
            is_relaying: AtomicBool::new(false),
            sibling_streams: SiblingStreams::default(),
        }
    }
}

pub(super) struct Driver {
    pub publisher: Publisher,
    sessions: HashMap<OrganizationId, (Session, StreamEncoder, QueueMonitor)>,
    /// Every frame of runs is encoded here.
    buffer: MessageBuffer,
}

impl Driver {
    /// Passes `input` to the publisher, and executes the resulting actions.
    pub fn handle_input(&mut self, context: &Arc<Context>, input: Input<'_>, now: Instant) {
        let previous_timeout = self.publisher.poll_timeout();
        self.publisher.handle_input(input, &NodeLedgers(context), now);
        while let Some(action) = self.publisher.poll_action() {
            self.execute_action(context, action, now);
        }
        context.outbound.is_relaying.store(self.publisher.is_relaying(), Ordering::Release);
        let timeout = self.publisher.poll_timeout();
        if timeout.is_some_and(|time| previous_timeout.is_none_or(|previous| time < previous)) {
            context.outbound.wakeup.notify_one();
        }
    }

    fn execute_action(&mut self, context: &Arc<Context>, action: Action, now: Instant) {
        match action {
            Action::Send(peer, message) => self.send_message(context, peer, message, now),
            Action::AssignRelay { relay, realm, targets } => context
                .send_message(Link::Organization(relay), &Message::AssignRelay { realm, targets }),
            Action::Probe { member, realm, commit_number } => {
                context.start_probe(member, realm, commit_number)
            }
            Action::MaintainLink(peer) => _ = context.register_peer(peer),
            Action::SetRelayedStation { station, is_relayed } => {
                context.intake.set_relayed_station(Link::Organization(station), is_relayed)
            }
            Action::RequestIntakeBatch => context.intake.request_batch(),
        }
    }

    fn send_message(
        &mut self,
        context: &Arc<Context>,
        peer: OrganizationId,
        message: StreamMessage,
        now: Instant,
    ) {
        let Some((session, encoder, queue)) = self.sessions.get_mut(&peer) else { return };
        let counters = &context.counters;
        let send = |message: Message, delay| {
            let payload = encode(&message);
            send_stream_frame(session, &payload, delay);
            payload.len()
        };
        match message {
            StreamMessage::Runs(runs) => {
                let is_delayed = queue.detect_delay(session.queued_bytes(), now);
                encode_runs(&runs, encoder, self.buffer.get_output(), counters);
                counters.live_bytes_sent.add(self.buffer.get_content_length());
                let payload = self.buffer.finish_payload(ByteMessage::CompactRuns);
                send_stream_frame(session, payload, Duration::ZERO);
                self.buffer.clear();
                if context.detect_overflow(session, |context, session| {
                    context.send_publisher_input(Input::QueueDrained(session.peer().organization))
                }) {
                    let input = Input::QueueOverflowed(peer);
                    self.publisher.handle_input(input, &NodeLedgers(context), now);
                } else if is_delayed && let Some(input) = context.offload_delayed_stream(session) {
                    self.publisher.handle_input(input, &NodeLedgers(context), now);
                }
            }
            StreamMessage::Bodies { realm, bodies } => {
                let lengths = bodies.iter().map(|(_, body)| body.content.len());
                counters.live_body_bytes_sent.add(lengths.sum());
                counters
                    .live_bytes_sent
                    .add(send(Message::Bodies { realm, bodies }, Duration::ZERO));
            }
            StreamMessage::Heads { kind, heads } => {
                if matches!(kind, HeadsKind::Complete | HeadsKind::Changed | HeadsKind::Offloaded) {
                    counters.heads_sent.add(heads.len());
                }
                let is_lazy = kind == HeadsKind::Comparison;
                let delay = if is_lazy { MAX_COMPARISON_DELAY } else { Duration::ZERO };
                send(Message::Heads { kind, heads }, delay);
            }
            StreamMessage::Cursor { cursor, ends_listing } => {
                let delay = if ends_listing { Duration::ZERO } else { MAX_CURSOR_DELAY };
                send(Message::Cursor(cursor), delay);
            }
        }
    }
}

fn encode_runs(
    runs: &[RunSelection],
    encoder: &mut StreamEncoder,
    output: &mut Vec<u8>,
    counters: &Counters,
) {
    let (mut event_count, mut relayed_count, mut body_bytes) = (0, 0, 0);
    for run in runs {
        let bodies = run.list_bodies();
        let bodies = bodies.inspect(|body| body_bytes += body.map_or(0, |body| body.content.len()));
        encode_applied_run(run.get_commits(), run.get_certificate(), bodies, encoder, output);
        let run_event_count = count_events(run.get_commits());
        event_count += run_event_count;
        relayed_count += if run.is_relayed() { run_event_count } else { 0 };
    }
    counters.live_events_sent.add(event_count);
    counters.relayed_events_sent.add(relayed_count);
    counters.live_body_bytes_sent.add(body_bytes);
}

impl Context {
    pub fn send_publisher_input(self: &Arc<Self>, input: Input<'_>) {
        self.outbound.driver.lock().handle_input(self, input, Instant::now());
    }

    pub fn open_outbound_stream(self: &Arc<Self>, session: &Session) {
        let Link::Organization(peer) = session.link() else {
            return self.outbound.sibling_streams.open_stream(session);
        };
        let mut driver = self.outbound.driver.lock();
        driver
            .sessions
            .insert(peer, (session.clone(), StreamEncoder::default(), QueueMonitor::default()));
        driver.handle_input(self, Input::SessionOpened(peer), Instant::now());
    }

    pub fn close_outbound_stream(self: &Arc<Self>, link: Link) {
        let Link::Organization(peer) = link else {
            return self.outbound.sibling_streams.close_stream(link);
        };
        let mut driver = self.outbound.driver.lock();
        driver.sessions.remove(&peer);
        let push_count = self.intake.count_received_pushes();
        driver.handle_input(self, Input::SessionClosed { peer, push_count }, Instant::now());
    }

    /// Sends a peer the governed heads that changed since `cursor`, and a sibling all mirrored ones.
    pub fn answer_subscription(self: &Arc<Self>, link: Link, cursor: ChangeCursor) {
        match link {
            Link::Organization(peer) => {
                self.send_publisher_input(Input::Subscribed { peer, cursor })
            }
            _ => self.list_heads_for_sibling(link),
        }
    }
}
