//! The call in which two organizations tell each other their generations of some realms.
//!
//! Each side stores only what the station of its own copy of a realm says.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{Generation, OrganizationId, RealmId, Rejection, decode, encode, require};
use realmlog_transport::{Channel, Frame, Link, Priority, TransportError, create_frame_handler};

use crate::leader_requests::LeaderRequest;
use crate::machine::{Command, StationState};
use crate::node::Node;

/// A list of [`GenerationEntry`] to any node. The response is an optional list for the same realms.
const EXCHANGE_CHANNEL: Channel = Channel::new(27, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ENTRY_COUNT: usize = 4_096;
const MAX_PAYLOAD_BYTES: usize = 64 * MAX_ENTRY_COUNT;
const MAX_CALLS_PER_ORGANIZATION: usize = 8;

/// The calls of each organization that are in progress.
pub(super) type CallCounts = Mutex<HashMap<OrganizationId, usize>>;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct GenerationEntry {
    pub realm: RealmId,
    pub generation: Generation,
    /// Whether the sender governs the realm. Only then does the entry replace another generation.
    pub is_governed: bool,
}

/// Which nodes of the other organization an exchange calls.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Recipients {
    AnyNode,
    /// Only a node that holds a realm can tell that the caller is its station.
    AllReachableNodes,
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
    /// Returns false if `caller` has too many calls in progress.
    pub fn begin_call(&self, caller: OrganizationId) -> bool {
        let mut counts = self.generations.callers.lock();
        let count = counts.entry(caller).or_default();
        let is_admitted = *count < MAX_CALLS_PER_ORGANIZATION;
        *count += usize::from(is_admitted);
        is_admitted
    }

    pub fn end_call(&self, caller: OrganizationId) {
        self.generations.callers.lock().entry(caller).and_modify(|count| *count -= 1);
    }

    async fn answer_exchange(
        &self,
        caller: OrganizationId,
        payload: &[u8],
    ) -> Result<Vec<GenerationEntry>, Rejection> {
        let entries: Vec<GenerationEntry> = decode_payload(payload)?;
        self.wait_for_barrier().await?;
        let own_entries = entries.iter().map(|entry| self.describe_generation(entry.realm));
        let own_entries = own_entries.filter(|entry| !entry.generation.is_original()).collect();
        self.require_intact_ledger()?;
        // During an upgrade this organization does not delay the caller. It asks again afterwards.
        if self.has_machine_version(StationState::GENERATION_VERSION)? {
            self.accept_generations(caller, entries).await?;
        }
        Ok(own_entries)
    }

    /// Like [`Self::exchange_generations`] with all nodes of `peer`. If one does not answer, it may be
    /// the only one that holds a realm, so another must show that the organization has the generation.
    pub(super) async fn deliver_generations(
        &self,
        peer: OrganizationId,
        realms: &[RealmId],
    ) -> Result<Vec<GenerationEntry>, Rejection> {
        let (entries, has_all_answers) =
            self.exchange_generations(peer, realms, Recipients::AllReachableNodes).await?;
        if has_all_answers {
            return Ok(entries);
        }
        let (stored, _) = self.exchange_generations(peer, realms, Recipients::AnyNode).await?;
        let stored: HashMap<_, _> =
            stored.iter().map(|entry| (entry.realm, entry.generation)).collect();
        for realm in realms {
            let GenerationEntry { generation, is_governed, .. } = self.describe_generation(*realm);
            require!(
                generation.is_original()
                    || !is_governed
                    || stored.get(realm) == Some(&generation)
                    || !self.ledgers.governed.has_current_organization(realm, &peer),
                AuthorityUnavailable,
                "no reachable node of organization {peer} has stored the generation of realm {realm}"
            );
        }
        Ok(entries)
    }

    /// Returns the generations of `realms` that `peer` holds, once both sides have stored theirs, and
    /// whether every called node has answered. A build that lacks the call holds none.
    pub(super) async fn exchange_generations(
        &self,
        peer: OrganizationId,
        realms: &[RealmId],
        recipients: Recipients,
    ) -> Result<(Vec<GenerationEntry>, bool), Rejection> {
        let (mut peer_entries, mut has_all_answers) = (Vec::new(), true);
        for realms in realms.chunks(MAX_ENTRY_COUNT) {
            let entries = realms.iter().map(|realm| self.describe_generation(*realm));
            let (request, mut is_answered) = (encode(&Vec::from_iter(entries)), false);
            for node in self.list_nodes_to_call(&peer) {
                let link = Link::Bulk(node);
                let response = self.transport.call_with_idle_timeout(
                    link,
                    EXCHANGE_CHANNEL,
                    &request,
                    CALL_TIMEOUT,
                );
                let response = response.await;
                let is_older_build = response == Err(TransportError::NoResponse);
                is_answered |= is_older_build;
                let entries: Option<Vec<GenerationEntry>> =
                    response.ok().and_then(|response| decode_payload(&response).ok()?);
                has_all_answers &= is_older_build || entries.is_some();
                let Some(entries) = entries else { continue };
                is_answered = true;
                peer_entries.extend(entries);
                if recipients == Recipients::AnyNode {
                    break;
                }
            }
            require!(
                is_answered,
                StationUnavailable,
                "organization {peer} has not confirmed the generations of its realms"
            );
        }
        self.accept_generations(peer, peer_entries.clone()).await?;
        Ok((peer_entries, has_all_answers))
    }

    fn describe_generation(&self, realm: RealmId) -> GenerationEntry {
        let head = self.ledgers.governed.get_head(&realm);
        let is_governed = head.is_some_and(|head| head.station == self.organization);
        GenerationEntry { realm, generation: self.get_generation(&realm), is_governed }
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
            self.require_generation_version()?;
            let request = LeaderRequest::StoreGenerations(entries.to_vec());
            self.call_leader_and_apply::<()>(request).await?;
        }
        Ok(())
    }

    fn is_new_generation(&self, entry: &GenerationEntry) -> bool {
        let known = self.get_generation(&entry.realm);
        entry.generation.is_successor()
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

    pub fn require_generation_version(&self) -> Result<(), Rejection> {
        require!(
            self.has_machine_version(StationState::GENERATION_VERSION)?,
            StationUnavailable,
            "a generation can be stored only once every node of the station runs this version"
        );
        Ok(())
    }
}
