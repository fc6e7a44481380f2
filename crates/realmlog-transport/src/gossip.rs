//! Spreads directory entries between nodes.
//!
//! Two nodes reconcile by comparing digests, then versions, then exchanging what differs. That
//! happens when a session opens with unequal digests, after every change (with all siblings, and
//! from the gateway with a few random organizations), and periodically with one random organization.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use realmlog_crypto::Hash;
use realmlog_protocol::{OrganizationId, encode};

use crate::directory::{Directory, EntryVersion};
use crate::handler::{Frame, Handler};
use crate::link::Link;
use crate::records::DirectoryEntry;
use crate::root_gossip::exchange_roots;
use crate::session::Session;
use crate::transport::Transport;
use realmlog_engine::connection::framing::{Channel, Priority};

pub(crate) const GOSSIP_CHANNEL: Channel = Channel::new(0, Priority::Low);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an unresponsive sibling delays [`Transport::reconcile_with_siblings`].
const SIBLING_TIMEOUT: Duration = Duration::from_secs(2);
/// Collects the changes of one exchange into one round.
const CHANGE_DELAY: Duration = Duration::from_millis(100);
const ANTI_ENTROPY_INTERVAL: Duration = Duration::from_secs(15);
/// A change misses an organization with probability e^-8; anti-entropy then delivers it.
const CHANGE_FANOUT: usize = 8;
/// Bounds the signature checks that one message causes.
const MAX_ENTRIES_PER_MESSAGE: usize = 32;
/// Each entry fits a handshake, and this also holds the versions of 20,000 organizations.
const MAX_MESSAGE_BYTES: usize = MAX_ENTRIES_PER_MESSAGE * (64 << 10);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    /// Answered with the versions of all entries, or `None` if the digests are equal.
    Compare { digest: Hash },
    /// Answered with the entries of `requested`.
    Exchange { offered: Vec<DirectoryEntry>, requested: Vec<OrganizationId> },
}

pub(crate) type Versions = BTreeMap<OrganizationId, EntryVersion>;
pub(crate) type GossipResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

pub(crate) struct GossipHandler(pub Arc<Directory>);

impl Handler for GossipHandler {
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>) {
        for Frame { payload, responder } in frames {
            match (answer_request(&self.0, session, &payload), responder) {
                (Ok(response), Some(responder)) => responder.respond(&response),
                (Ok(_), None) => {}
                (Err(error), _) => return session.close_with_reason(&error.to_string()),
            }
        }
    }

    fn handle_session_up(&self, session: &Session) {
        let info = session.info();
        if info.is_outbound && info.directory_digest != self.0.compute_digest() {
            tokio::spawn(reconcile_directories(self.0.clone(), session.clone()));
        }
    }
}

pub(crate) fn decode_message<T: BorshDeserialize>(payload: &[u8]) -> GossipResult<T> {
    if payload.len() > MAX_MESSAGE_BYTES {
        let length = payload.len();
        return Err(
            format!("a message has {length} bytes, expected at most {MAX_MESSAGE_BYTES}").into()
        );
    }
    Ok(borsh::from_slice(payload)?)
}

fn answer_request(
    directory: &Directory,
    session: &Session,
    payload: &[u8],
) -> GossipResult<Vec<u8>> {
    Ok(match decode_message(payload)? {
        Request::Compare { digest } => {
            encode(&(digest != directory.compute_digest()).then(|| directory.list_versions()))
        }
        Request::Exchange { offered, requested } => {
            insert_entries(directory, session, offered)?;
            encode(&collect_entries(directory, &requested))
        }
    })
}

fn collect_entries(directory: &Directory, ids: &[OrganizationId]) -> Vec<DirectoryEntry> {
    let ids = ids.iter().take(MAX_ENTRIES_PER_MESSAGE);
    ids.filter_map(|id| Some(directory.get_organization(id)?.entry.clone())).collect()
}

fn get_claimed_id(entry: &DirectoryEntry) -> Option<OrganizationId> {
    entry.membership.as_ref().map(|membership| membership.content.organization)
}

fn insert_entries(
    directory: &Directory,
    session: &Session,
    entries: Vec<DirectoryEntry>,
) -> GossipResult<()> {
    // Only its own organization can give an entry many rotations, each of which costs a signature check.
    let mut ids = BTreeSet::new();
    let entries = entries.into_iter().take(MAX_ENTRIES_PER_MESSAGE);
    for entry in entries.filter(|entry| ids.insert(get_claimed_id(entry))) {
        let record = directory.verify_entry(entry)?;
        // Only a sibling may change where this node looks for its siblings.
        if session.is_own_organization() || record.id != session.info().local_node.organization {
            directory.merge_record(record)?;
        }
    }
    Ok(())
}

async fn reconcile_directories(directory: Arc<Directory>, session: Session) {
    if let Err(error) = exchange_entries(&directory, &session).await {
        tracing::debug!(peer = %session.peer(), %error, "directory exchange failed");
    }
}

async fn exchange_entries(directory: &Directory, session: &Session) -> GossipResult<()> {
    let call = |request: Request| {
        session.call_with_idle_timeout(GOSSIP_CHANNEL, &encode(&request), REQUEST_TIMEOUT)
    };
    let response = call(Request::Compare { digest: directory.compute_digest() }).await?;
    let Some(remote) = decode_message::<Option<Versions>>(&response)? else { return Ok(()) };
    // The statements decide which entries are accepted.
    exchange_roots(directory, session).await?;
    let local = directory.list_versions();
    for ids in list_newer_ids(&local, &remote).chunks(MAX_ENTRIES_PER_MESSAGE) {
        let offered = collect_entries(directory, ids);
        call(Request::Exchange { offered, requested: Vec::new() }).await?;
    }
    for ids in list_newer_ids(&remote, &local).chunks(MAX_ENTRIES_PER_MESSAGE) {
        let response =
            call(Request::Exchange { offered: Vec::new(), requested: ids.into() }).await?;
        let mut entries: Vec<DirectoryEntry> = decode_message(&response)?;
        let own_id = session.info().local_node.organization;
        entries.retain(|entry| ids.contains(&get_claimed_id(entry).unwrap_or(own_id)));
        insert_entries(directory, session, entries)?;
    }
    Ok(())
}

fn list_newer_ids(source: &Versions, destination: &Versions) -> Vec<OrganizationId> {
    let newer = source.iter().filter(|(id, version)| {
        destination.get(id).is_none_or(|stored| version.has_newer_part_than(stored))
    });
    newer.map(|(id, _)| *id).collect()
}

impl Transport {
    /// Exchanges directory entries with each connected sibling, and waits for the exchanges.
    pub async fn reconcile_with_siblings(&self) {
        let links = self.0.list_sibling_links().into_iter();
        let sessions = links.filter_map(|link| self.get_session(link));
        let exchanges =
            sessions.map(|session| reconcile_directories(self.directory().clone(), session));
        _ = tokio::time::timeout(SIBLING_TIMEOUT, join_all(exchanges)).await;
    }
}

/// Starts reconciliations after each change and at every anti-entropy interval.
pub(crate) async fn run_gossip(transport: Transport) {
    let mut changes = transport.directory().subscribe();
    changes.mark_changed();
    loop {
        let has_changed =
            tokio::time::timeout(ANTI_ENTROPY_INTERVAL, changes.changed()).await.is_ok();
        tokio::time::sleep(CHANGE_DELAY).await;
        if has_changed {
            changes.mark_unchanged();
        }
        let mut links = transport.0.list_sibling_links();
        if transport.0.is_gateway() {
            links.extend(select_random_links(
                &transport,
                if has_changed { CHANGE_FANOUT } else { 1 },
            ));
        }
        for link in links {
            let task_transport = transport.clone();
            transport.0.spawn(async move {
                if let Ok(session) = task_transport.connect(link, REQUEST_TIMEOUT).await {
                    reconcile_directories(task_transport.directory().clone(), session).await;
                }
            });
        }
    }
}

/// Selects a link to each of `count` random other organizations, an open one if there is one.
pub(crate) fn select_random_links(transport: &Transport, count: usize) -> Vec<Link> {
    let mut records = transport.directory().list_organizations();
    records.retain(|record| record.id != transport.local_node().organization);
    records.shuffle(&mut rand::rng());
    let select_link = |id: OrganizationId| match transport.get_session(Link::Organization(id)) {
        Some(session) => Some(session.link()),
        None => {
            transport.directory().list_nodes(&id).choose(&mut rand::rng()).copied().map(Link::Bulk)
        }
    };
    records.iter().filter_map(|record| select_link(record.id)).take(count).collect()
}
