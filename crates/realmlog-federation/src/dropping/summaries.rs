//! What a node must know before it drops history, and its own mirror does not show: whether the
//! station is intact, how far it has archived, and how a realm that is being replayed ends.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{OrganizationId, Timestamp, decode, encode};
use realmlog_transport::{Frame, Handler, Link, Session, SessionId};

use crate::context::Context;
use crate::wire::{DROPPING_CHANNEL, DroppingSummary, KeptCommits};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);

type SummariesByLink = Mutex<HashMap<Link, (SessionId, Arc<DroppingSummary>)>>;

#[derive(Default)]
pub(super) struct Summaries {
    /// Each one outlasts its session, so that a sibling's restart frees no commits that it keeps.
    received: SummariesByLink,
    sent: SummariesByLink,
    /// The last session on which each link has finished a listing of heads.
    listed_sessions: Mutex<HashMap<Link, SessionId>>,
}

struct SummaryHandler(Weak<Context>);

impl Handler for SummaryHandler {
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>) {
        let Some(context) = self.0.upgrade() else { return };
        for frame in frames {
            match decode(&frame.payload) {
                Ok(summary) => context.store_dropping_summary(session, summary),
                Err(_) => context.counters.messages_malformed.add(1),
            }
        }
    }

    fn handle_session_up(&self, session: &Session) {
        if let Some(context) = self.0.upgrade() {
            context.send_dropping_summaries(std::slice::from_ref(session));
        }
    }
}

impl Context {
    pub(super) fn start_dropping_summaries(self: &Arc<Self>) {
        self.transport.register(DROPPING_CHANNEL, Arc::new(SummaryHandler(Arc::downgrade(self))));
        let context = self.clone();
        self.spawn_task(async move {
            loop {
                tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
                context.forget_finished_replays();
                context.send_dropping_summaries(&context.transport.list_sessions());
            }
        });
    }

    /// Notes that `link` has listed its heads, which shows the commits that it has lost.
    pub fn record_listing(&self, link: Link) {
        let session = self.transport.get_session(link);
        let listed_sessions = &mut *self.dropping.summaries.listed_sessions.lock();
        listed_sessions.extend(session.map(|session| (link, session.id())));
    }

    /// Returns the commit time up to which `station` has archived, or `None` unless the gateway knows
    /// that it can supply its history now.
    pub(super) fn find_archived_time(&self, station: &OrganizationId) -> Option<Timestamp> {
        let link = match self.transport.gateway().filter(|_| !self.is_gateway()) {
            Some(gateway) => Link::Sibling(gateway),
            None => Link::Organization(*station),
        };
        let (summaries, session) =
            (&self.dropping.summaries, self.transport.get_session(link)?.id());
        if summaries.listed_sessions.lock().get(&link) != Some(&session) {
            return None;
        }
        let received = summaries.received.lock().get(&link).cloned();
        match received.filter(|(id, _)| *id == session) {
            Some((_, summary)) => {
                let index = summary.stations.binary_search_by_key(station, |(id, _)| *id).ok()?;
                Some(summary.stations[index].1)
            }
            // No summary has arrived in this session.
            None => self.is_connected_to(station).then_some(0),
        }
    }

    /// Returns the first commit of the realm of `head` that its station cannot supply, if this node or
    /// a sibling knows of one.
    pub(super) fn find_first_kept_commit(&self, head: &RealmHead) -> Option<u64> {
        if self.is_ahead_of_station(head) {
            return Some(0);
        }
        let received = self.dropping.summaries.received.lock();
        let find_commits = |(_, summary): &(_, Arc<DroppingSummary>)| {
            let index = summary.kept_commits.binary_search_by_key(&head.realm, |kept| kept.realm);
            Some(summary.kept_commits[index.ok()?]).filter(|kept| head.number <= kept.last_number)
        };
        received.values().filter_map(find_commits).map(|kept| kept.first_number).min()
    }

    fn store_dropping_summary(&self, session: &Session, mut summary: DroppingSummary) {
        match session.link() {
            Link::Bulk(_) => return,
            Link::Sibling(_) => {}
            Link::Organization(peer) => {
                let own_entry = summary.stations.into_iter().find(|(station, _)| *station == peer);
                summary =
                    DroppingSummary { stations: Vec::from_iter(own_entry), ..Default::default() };
            }
        }
        let entry = (session.id(), Arc::new(summary));
        self.dropping.summaries.received.lock().insert(session.link(), entry);
        self.update_archived_shares();
    }

    /// Sends each of `sessions` its summary, if that has changed.
    fn send_dropping_summaries(&self, sessions: &[Session]) {
        // Locked throughout, so that no summary overtakes a later one.
        let sent = &mut *self.dropping.summaries.sent.lock();
        let (mut for_peers, mut for_siblings) = (None, None);
        for session in sessions {
            let summary = match session.link() {
                Link::Bulk(_) => continue,
                Link::Organization(_) => {
                    for_peers.get_or_insert_with(|| Arc::new(self.build_station_summary()))
                }
                Link::Sibling(_) => {
                    for_siblings.get_or_insert_with(|| Arc::new(self.build_sibling_summary()))
                }
            };
            let entry = (session.id(), summary.clone());
            if sent.get(&session.link()) != Some(&entry)
                && session.send(DROPPING_CHANNEL, &encode(&**summary)).is_ok()
            {
                sent.insert(session.link(), entry);
            }
        }
    }

    /// A station that is halted or recovering may need its members' copies. Without an archive, its last
    /// backup stands for one.
    fn build_station_summary(&self) -> DroppingSummary {
        let archived_time = match self.ledgers.governed.get_archived_time(&self.organization) {
            0 => self.station.get().map_or(0, |station| station.read_backup_time()),
            time => time,
        };
        let own_entry = self.certify_commits(&[]).map(|_| (self.organization, archived_time));
        DroppingSummary { stations: Vec::from_iter(own_entry), ..Default::default() }
    }

    fn build_sibling_summary(&self) -> DroppingSummary {
        // The stations come first, since a listing precedes the kept commits that it causes.
        let mut stations = Vec::new();
        for session in self.transport.list_sessions().iter().filter(|_| self.is_gateway()) {
            if let Link::Organization(peer) = session.link() {
                stations.extend(self.find_archived_time(&peer).map(|time| (peer, time)));
            }
        }
        stations.sort_unstable();
        let mirror = &self.ledgers.mirror;
        let find_kept_commits = |head: RealmHead| {
            let first_number = if self.is_gateway() && self.is_ahead_of_station(&head) {
                0
            } else if self.is_former_member(&head) {
                mirror.count_remote_commits(&head.realm)
            } else {
                return None;
            };
            let kept = KeptCommits { realm: head.realm, first_number, last_number: head.number };
            (first_number <= head.number).then_some(kept)
        };
        let mut kept_commits =
            Vec::from_iter(mirror.list_heads().into_iter().filter_map(find_kept_commits));
        kept_commits.sort_unstable();
        DroppingSummary { stations, kept_commits }
    }
}
