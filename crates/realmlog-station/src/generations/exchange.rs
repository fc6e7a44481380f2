//! The call in which two organizations tell each other the generations that version 0.3.0 stores
//! beside a realm's log.
//!
//! Each side stores only what the station of its own copy of a realm says.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{
    Generation, OrganizationId, RealmId, Rejection, decode, encode, reject, require,
};
use realmlog_transport::{Channel, Frame, Link, Priority, create_frame_handler};

use crate::errors::convert_ledger_error;
use crate::leader_requests::LeaderRequest;
use crate::machine::{Command, read_succession_headers};
use crate::node::Node;

/// A list of [`GenerationEntry`] to any node. The response is an optional list for the same realms.
const EXCHANGE_CHANNEL: Channel = Channel::new(27, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ENTRY_COUNT: usize = 4_096;
const MAX_PAYLOAD_BYTES: usize = 64 * MAX_ENTRY_COUNT;
const MAX_CALLS_PER_ORGANIZATION: usize = 8;

/// The calls of each organization that are in progress.
#[derive(Default)]
pub(super) struct CallCounts(Mutex<HashMap<OrganizationId, usize>>);

impl CallCounts {
    /// Returns false if `caller` has `max_count` calls in progress.
    pub fn begin_call(&self, caller: OrganizationId, max_count: usize) -> bool {
        let mut counts = self.0.lock();
        let count = counts.entry(caller).or_default();
        let is_admitted = *count < max_count;
        *count += usize::from(is_admitted);
        is_admitted
    }

    pub fn end_call(&self, caller: OrganizationId) {
        self.0.lock().entry(caller).and_modify(|count| *count -= 1);
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct GenerationEntry {
    pub realm: RealmId,
    pub generation: Generation,
    /// Whether the sender governs the realm. Only then does the entry replace another generation.
    pub is_governed: bool,
}

pub(super) fn register_exchange_handler(node: &Arc<Node>) {
    let handler = create_frame_handler(node, |node, session, Frame { payload, responder }| {
        let Some(responder) = responder else { return };
        let (node, caller) = (node.clone(), session.peer().organization);
        if !node.begin_call(caller) {
            return responder.respond(&encode(&None::<Vec<GenerationEntry>>));
        }
        tokio::spawn(async move {
            responder.respond(&encode(&node.answer_exchange(caller, &payload).await.ok()));
            node.end_call(caller);
        });
    });
    node.transport.register(EXCHANGE_CHANNEL, handler);
}

fn decode_payload<T: BorshDeserialize>(payload: &[u8]) -> Result<T, Rejection> {
    let byte_count = payload.len();
    require!(
        byte_count <= MAX_PAYLOAD_BYTES,
        LimitExceeded,
        "a list of generations has {byte_count} bytes, expected at most {MAX_PAYLOAD_BYTES}"
    );
    decode(payload)
}

impl Node {
    pub fn begin_call(&self, caller: OrganizationId) -> bool {
        self.generations.callers.begin_call(caller, MAX_CALLS_PER_ORGANIZATION)
    }

    pub fn end_call(&self, caller: OrganizationId) {
        self.generations.callers.end_call(caller);
    }

    async fn answer_exchange(
        &self,
        caller: OrganizationId,
        payload: &[u8],
    ) -> Result<Vec<GenerationEntry>, Rejection> {
        let entries: Vec<GenerationEntry> = decode_payload(payload)?;
        self.wait_for_barrier().await?;
        let (mut own_entries, reads_log) = (Vec::new(), self.has_known_peer_support(&caller));
        for entry in entries.iter().map(|entry| self.describe_generation(entry.realm)) {
            if !(entry.generation.is_original() || (reads_log && self.is_wholly_logged(&entry)?)) {
                own_entries.push(entry);
            }
        }
        self.require_intact_ledger()?;
        self.accept_generations(caller, entries).await?;
        Ok(own_entries)
    }

    /// Returns the generations of `realms` that `peer` holds, once both sides have stored theirs.
    pub(super) async fn exchange_generations(
        &self,
        peer: OrganizationId,
        realms: &[RealmId],
    ) -> Result<Vec<GenerationEntry>, Rejection> {
        let mut peer_entries = Vec::new();
        for realms in realms.chunks(MAX_ENTRY_COUNT) {
            let entries = realms.iter().map(|realm| self.describe_generation(*realm));
            peer_entries.extend(self.call_any_node(peer, &encode(&Vec::from_iter(entries))).await?);
        }
        self.accept_generations(peer, peer_entries.clone()).await?;
        Ok(peer_entries)
    }

    async fn call_any_node(
        &self,
        peer: OrganizationId,
        request: &[u8],
    ) -> Result<Vec<GenerationEntry>, Rejection> {
        for link in self.list_nodes_to_call(&peer).into_iter().map(Link::Bulk) {
            let call = self.transport.call_with_idle_timeout(
                link,
                EXCHANGE_CHANNEL,
                request,
                CALL_TIMEOUT,
            );
            if let Ok(response) = call.await
                && let Ok(Some(entries)) = decode_payload(&response)
            {
                return Ok(entries);
            }
        }
        Err(reject!(
            StationUnavailable,
            "organization {peer} has not confirmed the generations of its realms"
        ))
    }

    fn describe_generation(&self, realm: RealmId) -> GenerationEntry {
        let is_governed = self.ledgers.governed.is_governed_by(&realm, &self.organization);
        GenerationEntry { realm, generation: self.get_committed_generation(&realm), is_governed }
    }

    /// Returns whether the generation of `entry` begins at a succession of this station. A log that has any
    /// of its commits has it too, and a stored copy would give its tokens to the commits of another branch.
    fn is_wholly_logged(&self, entry: &GenerationEntry) -> Result<bool, Rejection> {
        let headers = read_succession_headers(&self.ledgers.governed, entry.realm);
        let headers = headers.map_err(convert_ledger_error)?;
        Ok(headers.iter().any(|header| header.number == entry.generation.first_commit))
    }

    /// Stores those of `entries` whose realm `sender` governs, and waits until this node has them.
    async fn accept_generations(
        &self,
        sender: OrganizationId,
        mut entries: Vec<GenerationEntry>,
    ) -> Result<(), Rejection> {
        entries.retain(|entry| {
            self.ledgers.get_head(&entry.realm).is_some_and(|head| head.station == sender)
                && self.is_new_generation(entry)
        });
        for entries in entries.chunks(MAX_ENTRY_COUNT) {
            let request = LeaderRequest::StoreGenerations(entries.to_vec());
            self.call_leader_and_apply::<()>(request).await?;
        }
        Ok(())
    }

    fn is_new_generation(&self, entry: &GenerationEntry) -> bool {
        let known = self.get_committed_generation(&entry.realm);
        entry.generation.is_successor()
            && self.ledgers.get_generation(&entry.realm).is_none()
            && entry.generation != known
            && (entry.is_governed || known.is_original())
    }

    /// Commits the new ones among `entries`. Only the leader calls it.
    pub async fn store_generations(&self, entries: &[GenerationEntry]) -> Result<(), Rejection> {
        let entries = entries.iter().filter(|entry| self.is_new_generation(entry));
        let generations = Vec::from_iter(entries.map(|entry| (entry.realm, entry.generation)));
        for generations in generations.chunks(MAX_ENTRY_COUNT) {
            let command = Command::PutGenerations(generations.to_vec());
            self.replicate_command(command, realmlog_consensus::Priority::High).await?;
        }
        Ok(())
    }
}
