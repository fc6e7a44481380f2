//! What a node must know before it drops history, and its own mirror does not show: whether the
//! station is intact, how far it has archived, and how a realm that is being replayed ends.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_ledger::{AppliedBatch, RealmHead};
use realmlog_protocol::{Action, OrganizationId, RealmId, Timestamp};
use realmlog_transport::{Frame, Handler, Link, Session, SessionId};
use tokio::sync::Notify;

use crate::context::Context;
use crate::wire::{DROPPING_CHANNEL, DroppingSummary, KeptCommits, MAX_FRAME_ITEMS, RealmCoverage};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);

type SummariesByLink = Mutex<HashMap<Link, (SessionId, Arc<DroppingSummary>)>>;

#[derive(Default)]
pub(super) struct Summaries {
    /// Each one outlasts its session, so that a sibling's restart frees no commits that it keeps.
    received: SummariesByLink,
    sent: SummariesByLink,
    /// The last session on which each link has finished a listing of heads.
    listed_sessions: Mutex<HashMap<Link, SessionId>>,
    /// Ends the interval early when the last summaries cover too much.
    send_request: Notify,
}

impl DroppingSummary {
    fn find_time(&self, station: &OrganizationId) -> Option<Timestamp> {
        let index = self.stations.binary_search_by_key(station, |(id, _)| *id).ok()?;
        Some(self.stations[index].1)
    }

    fn find_entry(&self, realm: &RealmId, sender: &OrganizationId) -> Option<RealmCoverage> {
        let index =
            self.realms.binary_search_by_key(&(*realm, *sender), |it| (it.realm, it.sender));
        Some(self.realms[index.ok()?])
    }
}

struct SummaryHandler(Weak<Context>);

impl Handler for SummaryHandler {
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>) {
        let Some(context) = self.0.upgrade() else { return };
        for frame in frames {
            match DroppingSummary::decode_frame(&frame.payload, session.protocol_version()) {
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
        let weak_context = Arc::downgrade(self);
        self.ledgers.governed.add_listener(Arc::new(move |batch: &Arc<AppliedBatch>| {
            let last_commits = batch.runs.iter().filter_map(|run| run.commits.last());
            let mut last_entries = last_commits.filter_map(|it| it.commit.get_entries().last());
            if last_entries.any(|it| matches!(it.get_event().action, Action::RealmTransfer(_)))
                && let Some(context) = weak_context.upgrade()
            {
                context.dropping.summaries.send_request.notify_one();
            }
        }));
        let context = self.clone();
        self.spawn_task(async move {
            loop {
                let request = context.dropping.summaries.send_request.notified();
                let _ = tokio::time::timeout(ANNOUNCEMENT_INTERVAL, request).await;
                context.forget_finished_replays();
                let released_realms = context.station.get().map(|it| it.list_released_realms());
                *context.dropping.released_realms.lock() = released_realms;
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
        self.find_current_summary(station)?.find_time(station)
    }

    /// Like [`Self::find_archived_time`], but only to be compared for equality. While `station` announces
    /// counts instead of a time, it grows with them.
    pub(super) fn find_archive_progress(&self, station: &OrganizationId) -> Option<u64> {
        let summary = self.find_current_summary(station)?;
        let time = summary.find_time(station)?;
        if time != 1 {
            return Some(time);
        }
        let entries =
            summary.realms.iter().filter(|it| it.sender == *station && it.tenure_start == 0);
        Some(entries.fold(time, |sum, entry| sum.saturating_add(entry.commit_count)))
    }

    /// Like [`Self::find_archived_time`], with the entry that `station` has announced for `realm`.
    pub(super) fn find_announcement(
        &self,
        station: &OrganizationId,
        realm: &RealmId,
    ) -> Option<(Timestamp, Option<RealmCoverage>)> {
        let summary = self.find_current_summary(station)?;
        let find_departure = || {
            summary.realms.first()?;
            summary.find_entry(&RealmCoverage::for_departure(realm, *station).realm, station)
        };
        Some((
            summary.find_time(station)?,
            summary.find_entry(realm, station).or_else(find_departure),
        ))
    }

    fn find_current_summary(&self, station: &OrganizationId) -> Option<Arc<DroppingSummary>> {
        let link = match self.transport.gateway().filter(|_| !self.is_gateway()) {
            Some(gateway) => Link::Sibling(gateway),
            None => Link::Organization(*station),
        };
        let (summaries, session) =
            (&self.dropping.summaries, self.transport.get_session(link)?.id());
        if summaries.listed_sessions.lock().get(&link) != Some(&session) {
            return None;
        }
        let (id, summary) = summaries.received.lock().get(&link).cloned()?;
        (id == session).then_some(summary)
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
                summary.stations = Vec::from_iter(own_entry);
                summary.kept_commits = Vec::new();
                summary.realms.retain(|entry| entry.sender == peer);
                summary.realms.sort_unstable();
                summary.realms.dedup_by_key(|entry| entry.realm);
            }
        }
        let entry = (session.id(), Arc::new(summary));
        self.dropping.summaries.received.lock().insert(session.link(), entry);
        self.update_archived_shares();
    }

    /// Sends each of `sessions` its summary, if that has changed.
    pub fn send_dropping_summaries(&self, sessions: &[Session]) {
        // Locked throughout, so that no summary overtakes a later one.
        let sent = &mut *self.dropping.summaries.sent.lock();
        let (mut for_peers, mut for_siblings) = (None, None);
        for session in sessions {
            let summary = match session.link() {
                Link::Bulk(_) => continue,
                Link::Organization(peer) => {
                    let (stations, realms) = for_peers.get_or_insert_with(|| {
                        (Vec::from_iter(self.find_own_archived_time()), self.list_own_coverage())
                    });
                    let realms = realms.list_entries(&peer);
                    let stations = stations.iter().map(|time| (self.organization, *time)).collect();
                    Arc::new(DroppingSummary { stations, kept_commits: Vec::new(), realms })
                }
                Link::Sibling(_) => for_siblings
                    .get_or_insert_with(|| Arc::new(self.build_sibling_summary()))
                    .clone(),
            };
            let entry = (session.id(), summary.clone());
            if sent.get(&session.link()) != Some(&entry)
                && session
                    .send(DROPPING_CHANNEL, &summary.encode_frame(session.protocol_version()))
                    .is_ok()
            {
                sent.insert(session.link(), entry);
            }
        }
    }

    /// A station that is halted or recovering may need its members' copies. Without an archive, its last
    /// backup stands for one.
    fn find_own_archived_time(&self) -> Option<Timestamp> {
        let archived_time = match self.ledgers.governed.get_archived_time(&self.organization) {
            0 => self.station.get().map_or(0, |station| station.read_backup_time()),
            time => time,
        };
        self.certify_commits(&[]).map(|_| archived_time)
    }

    fn build_sibling_summary(&self) -> DroppingSummary {
        // The stations come first, since a listing precedes the kept commits that it causes.
        let (mut stations, mut realms) = (Vec::new(), Vec::new());
        let mirror = &self.ledgers.mirror;
        for session in self.transport.list_sessions().iter().filter(|_| self.is_gateway()) {
            if let Link::Organization(peer) = session.link()
                && let Some(summary) = self.find_current_summary(&peer)
            {
                let mut entries = summary.realms.clone();
                entries.retain(|entry| {
                    entry.is_departure() || mirror.get_head(&entry.realm).is_some()
                });
                // A station's time without its entries would cover too much.
                if realms.len() + entries.len() <= MAX_FRAME_ITEMS {
                    stations.extend(summary.find_time(&peer).map(|time| (peer, time)));
                    realms.extend(entries);
                }
            }
        }
        stations.sort_unstable();
        realms.sort_unstable();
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
        DroppingSummary { stations, kept_commits, realms }
    }
}
