//! The greeting that follows the TLS handshake and binds each TLS key to a node.
//!
//! The chain is: organization id, genesis, root rotations, station certificate, station key,
//! [`NodeKey`], TLS key. The dialer sends a [`Request`]; the acceptor answers with a [`Response`].
//! The refusal of a retired key is followed by the [`StationIdentity`] that has retired it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::Hash;
use realmlog_protocol::{KeyStanding, Signed, StationIdentity};
use tokio::time::Instant;

use crate::link::{Link, NodeId, NodeIndex};
use crate::records::{DirectoryEntry, NodeKey, OrganizationRecord};
use crate::release_probe::UPGRADE_MESSAGE;
use crate::tls::{ProtocolVersion, TlsStream, get_peer_key, get_protocol_version};
use crate::transport::Shared;

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_MESSAGE_BYTES: u32 = 64 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Greeting {
    entry: DirectoryEntry,
    node_key: Signed<NodeKey>,
    gateway_term: u64,
    directory_digest: Hash,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Purpose {
    Sibling,
    /// The dialer looks for the gateway, and cannot reach the node `unreachable`.
    Gateway {
        unreachable: Option<NodeIndex>,
    },
    Bulk,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Request {
    pub greeting: Greeting,
    pub target: NodeId,
    pub purpose: Purpose,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Response {
    pub greeting: Greeting,
    pub verdict: Verdict,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Verdict {
    Accepted,
    /// The acceptor is not the gateway; it names the gateway if it knows one.
    Redirected(Option<NodeIndex>),
    Refused(String),
}

/// What a handshake established.
pub(crate) struct SessionInfo {
    pub local_node: NodeId,
    pub peer: NodeId,
    pub link: Link,
    pub is_outbound: bool,
    /// The entry that the peer presented.
    pub record: Arc<OrganizationRecord>,
    /// New in each process of the peer.
    pub tls_key: Vec<u8>,
    pub protocol_version: ProtocolVersion,
    pub gateway_term: u64,
    pub directory_digest: Hash,
    pub opened_at: Instant,
}

impl Greeting {
    pub fn new(shared: &Shared) -> Self {
        let credential = shared.credential.read().clone();
        let mut entry = shared.directory.get_own_organization().entry.clone();
        if entry.addresses.content.identity != credential.addresses.content.identity {
            // A sibling has published a station key that this node does not hold yet.
            entry.addresses = credential.addresses;
        }
        Self {
            entry,
            node_key: credential.node_key,
            gateway_term: shared.gateway.borrow().term,
            directory_digest: shared.directory.compute_digest(),
        }
    }

    /// Returns the directory's key of the peer's organization, if it is later than the presented one.
    pub fn find_later_identity(&self, shared: &Shared) -> Option<StationIdentity> {
        let organization = self.entry.membership.as_ref()?.organization;
        let stored = shared.directory.get_organization(&organization)?;
        let is_later = stored.key_epoch > self.entry.addresses.identity.certificate.key_epoch
            && shared.directory.verify_entry(self.entry.clone()).is_ok_and(|it| it.id == stored.id);
        is_later.then(|| stored.entry.addresses.identity.clone())
    }

    /// Checks the chain from the peer's TLS key to its organization id, and stores its entry.
    pub fn authenticate(
        self,
        shared: &Shared,
        stream: &TlsStream,
        purpose: Purpose,
    ) -> io::Result<SessionInfo> {
        let record = shared.directory.verify_entry(self.entry).map_err(io::Error::other)?;
        let peer = NodeId { organization: record.id, index: self.node_key.content.index };
        let fail = |problem: &str| Err(io::Error::other(format!("node {peer} {problem}")));
        if get_peer_key(stream) != Some(&self.node_key.content.tls_key)
            || !self.node_key.is_signed_by(&record.station_key)
        {
            return fail("presented a TLS key that its station key did not certify");
        }
        let standing = shared.directory.judge_key(record.get_lineage());
        if standing != KeyStanding::Current {
            return fail(&format!("presented key {}, which is {standing}", record.key_epoch));
        }
        let tls_key = self.node_key.content.tls_key;
        if shared.probed_processes.look_up_support(peer, &tls_key) == Some(false) {
            return fail(UPGRADE_MESSAGE);
        }
        let link = match (purpose, peer.organization == shared.local_node.organization) {
            _ if peer == shared.local_node => return fail("has this node's own index"),
            (Purpose::Sibling, true) => Link::Sibling(peer.index),
            (Purpose::Gateway { .. }, false) => Link::Organization(peer.organization),
            (Purpose::Bulk, _) => Link::Bulk(peer),
            _ => return fail("belongs to the wrong organization for this link"),
        };
        shared.directory.merge_record(record.clone()).map_err(io::Error::other)?;
        Ok(SessionInfo {
            local_node: shared.local_node,
            peer,
            link,
            is_outbound: stream.tls.is_client(),
            record,
            tls_key,
            protocol_version: get_protocol_version(stream)?,
            gateway_term: self.gateway_term,
            directory_digest: self.directory_digest,
            opened_at: Instant::now(),
        })
    }
}

pub(crate) async fn write_message(
    stream: &mut TlsStream,
    message: &impl BorshSerialize,
) -> io::Result<()> {
    let payload = borsh::to_vec(message)?;
    stream.write_bytes(&[&(payload.len() as u32).to_le_bytes(), &payload[..]].concat()).await
}

pub(crate) async fn read_message<T: BorshDeserialize>(stream: &mut TlsStream) -> io::Result<T> {
    let length = borsh::from_slice::<u32>(&stream.read_bytes(size_of::<u32>()).await?)?;
    if length > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!(
            "greeting length {length} exceeds {MAX_MESSAGE_BYTES}"
        )));
    }
    borsh::from_slice(&stream.read_bytes(length as usize).await?)
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{Signable, SigningKey};

    use super::*;
    use crate::testing::TestNetwork;

    #[tokio::test]
    async fn uncertified_tls_key_is_refused_in_both_directions() {
        let network = TestNetwork::new();
        let nodes = network.add_generated_organization("alpha", 3);
        nodes.iter().for_each(|node| network.start(node));
        let get_node_key = |index: usize| nodes[index].0.credential.read().node_key.clone();
        let signed_by_other_key = get_node_key(1).content.sign(&SigningKey::generate());
        for node_key in [signed_by_other_key, get_node_key(2)] {
            nodes[1].0.credential.write().node_key = node_key;
            for (dialer, acceptor) in [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])] {
                let result =
                    dialer.connect(Link::Bulk(acceptor.local_node()), HANDSHAKE_TIMEOUT).await;
                let error = result.unwrap_err().to_string();
                assert!(error.contains("did not certify"), "{error}");
            }
        }
    }
}
