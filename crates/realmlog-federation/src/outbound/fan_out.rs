//! Sends one run to several organizations, each with the bodies to which it is entitled.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_core::{Circle, RealmState};
use realmlog_ledger::AppliedCommit;
use realmlog_protocol::{
    Body, CircleId, CommitCertificate, Cursor, OrganizationId, RealmId, encode,
};
use realmlog_transport::Link;

use super::streams::{MESSAGE_TARGET_BYTES, OutboundStream};
use crate::bodies::{is_entitled_to_circle, list_entries};
use crate::context::Context;
use crate::wire::{AnnouncedHead, HeadsKind, Message, encode_applied_run};

/// A larger run is announced instead of pushed, and pulled in pages.
const MAX_PUSHED_RUN_BYTES: usize = 4 << 20;
/// The size of an entry without its body in the compact encoding.
const TYPICAL_ENTRY_BYTES: usize = 400;
/// The same if the dictionary lacks its values.
const MAX_ENTRY_BYTES: usize = 1_024;

pub(super) type Streams = HashMap<Link, OutboundStream>;

/// Consecutive applied commits of one realm, and the sender's state after them or later.
pub(super) struct OutgoingRun<'a> {
    pub commits: &'a [Arc<AppliedCommit>],
    pub certificate: &'a CommitCertificate,
    pub state: &'a RealmState,
}

/// The bodies of a run in each circle but the root, which are all that a relay can lack.
pub(super) type CircleBodies<'a> = Vec<(&'a Circle, Vec<(Cursor, &'a Body)>)>;

impl<'a> OutgoingRun<'a> {
    /// Yields every entry's position, circle and body.
    fn list_bodies(&self) -> impl Iterator<Item = (Cursor, CircleId, Option<&'a Body>)> {
        self.commits.iter().flat_map(|applied| {
            list_entries(&applied.commit).map(|(cursor, entry)| {
                let body = applied.bodies.get(cursor.entry_index as usize).and_then(Option::as_ref);
                (cursor, entry.get_event().get_body_circle(entry.get_event_id()), body)
            })
        })
    }

    pub fn group_circle_bodies(&self) -> CircleBodies<'a> {
        let (root, mut bodies) = (self.state.get_realm().get_root_circle(), HashMap::default());
        for (cursor, circle, body) in self.list_bodies().filter(|(_, circle, _)| *circle != root) {
            bodies.entry(circle).or_insert_with(Vec::new).extend(body.map(|body| (cursor, body)));
        }
        let find_circle = |(id, bodies)| Some((self.state.get_circle(&id)?, bodies));
        bodies.into_iter().filter_map(find_circle).collect()
    }

    /// Returns false for an organization that the state no longer includes.
    pub fn is_visible_to(&self, receiver: &OrganizationId) -> bool {
        is_entitled_to_circle(self.state, receiver, &self.state.get_realm().get_root_circle())
    }
}

pub(super) fn count_events(commits: &[Arc<AppliedCommit>]) -> usize {
    commits.iter().map(|applied| applied.commit.get_entries().len()).sum()
}

fn count_body_bytes(commits: &[Arc<AppliedCommit>]) -> usize {
    let bodies = commits.iter().flat_map(|applied| &applied.bodies).flatten();
    bodies.map(|body| body.content.len()).sum()
}

/// Returns the typical size of `commits` on a stream, with all bodies.
pub(super) fn estimate_bytes(commits: &[Arc<AppliedCommit>]) -> usize {
    count_body_bytes(commits) + count_events(commits) * TYPICAL_ENTRY_BYTES
}

pub(super) fn is_too_large_to_push(commits: &[Arc<AppliedCommit>]) -> bool {
    count_body_bytes(commits) + count_events(commits) * MAX_ENTRY_BYTES > MAX_PUSHED_RUN_BYTES
}

impl Context {
    /// Adds `run` to the stream's buffer. A receiver without a stream gets the head when it subscribes.
    pub(super) fn buffer_run(
        self: &Arc<Self>,
        streams: &mut Streams,
        run: &OutgoingRun<'_>,
        receiver: &OrganizationId,
    ) {
        let stream = streams.get_mut(&Link::Organization(*receiver));
        let Some(stream) = stream.filter(|stream| !stream.is_overflowed) else { return };
        let realm = run.commits[0].commit.get_header().realm;
        let announced_number = stream.announced_numbers.get(&realm).copied();
        let is_announced = |applied: &Arc<AppliedCommit>| {
            Some(applied.commit.get_header().number) <= announced_number
        };
        let commits = &run.commits[run.commits.partition_point(is_announced)..];
        if commits.is_empty() {
            return;
        }
        stream.announced_numbers.remove(&realm);
        if commits.iter().any(|applied| applied.commit.has_extended_format())
            && !self.can_send_succession(&stream.session)
        {
            // The receiver pulls the commits before that one, and the rest after its upgrade.
            let number = commits[commits.len() - 1].commit.get_header().number;
            let heads = vec![AnnouncedHead { realm, number, state_digest: None, event_count: 0 }];
            return stream.send_message(&Message::Heads { kind: HeadsKind::Changed, heads });
        }
        let run = OutgoingRun { commits, ..*run };
        let mut body_bytes = 0;
        let bodies = run.list_bodies().map(|(_, circle, body)| {
            body.filter(|_| is_entitled_to_circle(run.state, receiver, &circle))
        });
        let bodies = bodies.inspect(|body| body_bytes += body.map_or(0, |body| body.content.len()));
        encode_applied_run(
            run.commits,
            run.certificate,
            bodies,
            &mut stream.encoder,
            stream.buffer.get_output(),
        );
        self.counters.live_events_sent.add(count_events(run.commits));
        self.counters.live_body_bytes_sent.add(body_bytes);
        if stream.buffer.get_content_length() >= MESSAGE_TARGET_BYTES {
            self.counters.live_bytes_sent.add(stream.send_buffer());
            self.detect_overflow(stream);
        }
    }

    /// Sends `receiver` the bodies that its `relay` is not entitled to, and so cannot forward.
    pub(super) fn send_bodies_past_relay(
        &self,
        streams: &mut Streams,
        realm: RealmId,
        circle_bodies: &CircleBodies<'_>,
        [relay, receiver]: [&OrganizationId; 2],
    ) {
        let circles = circle_bodies.iter().filter(|(circle, _)| {
            !circle.member_counts.contains_key(relay) && circle.member_counts.contains_key(receiver)
        });
        let bodies = circles.flat_map(|(_, bodies)| bodies);
        let bodies = Vec::from_iter(bodies.map(|(cursor, body)| (*cursor, Body::clone(body))));
        if let Some(stream) =
            streams.get_mut(&Link::Organization(*receiver)).filter(|_| !bodies.is_empty())
        {
            self.counters
                .live_body_bytes_sent
                .add(bodies.iter().map(|(_, body)| body.content.len()).sum());
            let payload = encode(&Message::Bodies { realm, bodies });
            self.counters.live_bytes_sent.add(payload.len());
            stream.send_payload(&payload);
        }
    }

    /// Returns the number of streams that had runs.
    pub(super) fn send_buffers(self: &Arc<Self>, streams: &mut Streams) -> usize {
        let mut stream_count = 0;
        for stream in streams.values_mut().filter(|stream| stream.buffer.get_content_length() > 0) {
            stream_count += 1;
            self.counters.live_bytes_sent.add(stream.send_buffer());
            self.detect_overflow(stream);
        }
        stream_count
    }
}
