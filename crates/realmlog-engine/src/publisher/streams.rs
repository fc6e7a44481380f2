//! The sending side of each live stream, and the queue of actions.
//!
//! A stream never buffers more than the transport's queue. If that is full, the stream is suspended:
//! its messages are dropped, and the heads that changed meanwhile are announced afterwards.

use std::collections::VecDeque;

use foldhash::HashMap;
use realmlog_core::{ChangeCursor, RealmHead};
use realmlog_protocol::{OrganizationId, RealmId};

use super::ledgers::build_visible_head;
use super::runs::has_extended_format;
use super::{Action, Ledgers, RunSelection, StreamMessage};
use crate::heads::{AnnouncedHead, HeadsKind};

/// Runs are sent in messages of about this size.
const MESSAGE_TARGET_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Stream {
    buffered_runs: Vec<RunSelection>,
    buffered_bytes: usize,
    /// The last cursor that was sent, or `None` until the peer has subscribed.
    pub cursor: Option<ChangeCursor>,
    has_sent_since_cursor: bool,
    pub is_suspended: bool,
    /// Heads that a returning peer learned before their commits were published. It pulls those.
    pub announced_numbers: HashMap<RealmId, u64>,
    /// The mirror's cursor and the round when this peer was last sent heads for comparison.
    pub comparison_cursor: ChangeCursor,
    pub comparison_round: u64,
}

impl Stream {
    fn take_buffered_runs(&mut self) -> Vec<RunSelection> {
        self.buffered_bytes = 0;
        std::mem::take(&mut self.buffered_runs)
    }

    fn build_action(&mut self, peer: OrganizationId, message: StreamMessage) -> Option<Action> {
        if self.is_suspended {
            return None;
        }
        self.has_sent_since_cursor = !matches!(message, StreamMessage::Cursor { .. });
        if let StreamMessage::Cursor { cursor, .. } = message {
            self.cursor = Some(cursor);
        }
        Some(Action::Send(peer, message))
    }
}

#[derive(Default)]
pub(super) struct Streams {
    pub by_peer: HashMap<OrganizationId, Stream>,
    /// The peers that have had a run buffered since the last flush.
    unflushed_peers: Vec<OrganizationId>,
    actions: VecDeque<Action>,
}

impl Streams {
    pub fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn pop_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Reconnecting does not move a peer ahead of the others, so it starts at `comparison_round`.
    pub fn open_stream(&mut self, peer: OrganizationId, comparison_round: u64) {
        self.by_peer.insert(peer, Stream { comparison_round, ..Stream::default() });
    }

    pub fn close_stream(&mut self, peer: &OrganizationId) {
        self.by_peer.remove(peer);
    }

    /// Also drops the messages for `peer` that have not been polled.
    pub fn suspend_stream(&mut self, peer: OrganizationId) {
        let Some(stream) = self.by_peer.get_mut(&peer) else { return };
        stream.is_suspended = true;
        stream.take_buffered_runs();
        self.actions.retain(|action| !matches!(action, Action::Send(other, _) if *other == peer));
    }

    /// A peer without a stream gets the heads when it subscribes.
    pub fn send_message(&mut self, peer: OrganizationId, message: StreamMessage) {
        let stream = self.by_peer.get_mut(&peer);
        self.actions.extend(stream.and_then(|stream| stream.build_action(peer, message)));
    }

    pub fn send_heads(&mut self, peer: OrganizationId, kind: HeadsKind, heads: Vec<AnnouncedHead>) {
        self.send_message(peer, StreamMessage::Heads { kind, heads });
    }

    /// Sends each peer one message, with what it may know of its governed heads.
    pub fn announce_heads(
        &mut self,
        kind: HeadsKind,
        announcements: impl IntoIterator<Item = (OrganizationId, RealmHead)>,
        ledgers: &impl Ledgers,
    ) {
        let mut heads_by_peer = HashMap::<_, Vec<_>>::default();
        for (peer, head) in announcements {
            if let Some(visible_head) = build_visible_head(&head, &peer, ledgers) {
                heads_by_peer.entry(peer).or_default().push(visible_head);
            }
        }
        heads_by_peer.into_iter().for_each(|(peer, heads)| self.send_heads(peer, kind, heads));
    }

    /// Adds `selection` to the next message of runs for `peer`.
    pub fn buffer_run(
        &mut self,
        peer: OrganizationId,
        mut selection: RunSelection,
        ledgers: &impl Ledgers,
    ) {
        let stream = self.by_peer.get_mut(&peer);
        let Some(stream) = stream.filter(|stream| !stream.is_suspended) else { return };
        let (run, realm) = (&selection.run, selection.run.realm);
        let get_number = |index: usize| run.commits[index].commit.get_header().number;
        let last_number = get_number(run.commits.len() - 1);
        if let Some(&announced_number) = stream.announced_numbers.get(&realm) {
            if announced_number >= last_number {
                return;
            }
            stream.announced_numbers.remove(&realm);
            selection.first_commit_index =
                (announced_number + 1).saturating_sub(get_number(0)) as usize;
        }
        if run.has_extended_format
            && has_extended_format(selection.get_commits())
            && !ledgers.supports_extended_format(&peer)
        {
            // The receiver pulls the commits before that one, and the rest after its upgrade.
            let heads = vec![AnnouncedHead::without_digest(realm, last_number)];
            return self.send_heads(peer, HeadsKind::Changed, heads);
        }
        if stream.buffered_runs.is_empty() {
            self.unflushed_peers.push(peer);
        }
        stream.buffered_bytes += run.estimated_bytes;
        stream.buffered_runs.push(selection);
        if stream.buffered_bytes >= MESSAGE_TARGET_BYTES {
            let message = StreamMessage::Runs(stream.take_buffered_runs());
            self.actions.extend(stream.build_action(peer, message));
        }
    }

    pub fn has_buffered_runs(&self) -> bool {
        !self.unflushed_peers.is_empty()
    }

    pub fn flush_runs(&mut self) {
        for peer in self.unflushed_peers.drain(..) {
            let stream = self.by_peer.get_mut(&peer);
            if let Some(stream) = stream.filter(|stream| !stream.buffered_runs.is_empty()) {
                let message = StreamMessage::Runs(stream.take_buffered_runs());
                self.actions.extend(stream.build_action(peer, message));
            }
        }
    }

    /// Tells each subscriber that has received something how far its stream is complete.
    pub fn send_cursors(&mut self, cursor: ChangeCursor) {
        let is_behind =
            |sent: ChangeCursor| sent.epoch == cursor.epoch && sent.sequence < cursor.sequence;
        for (peer, stream) in &mut self.by_peer {
            if stream.has_sent_since_cursor && stream.cursor.is_some_and(is_behind) {
                let message = StreamMessage::Cursor { cursor, ends_listing: false };
                self.actions.extend(stream.build_action(*peer, message));
            }
        }
    }
}
