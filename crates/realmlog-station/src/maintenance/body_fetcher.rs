//! Fetches bodies that this station lacks, for an imported page, the governed ledger or the archive.

use realmlog_ledger::{MissingBody, RealmHead};
use realmlog_protocol::{Body, Cursor, RealmId, Rejection, reject, require};
use realmlog_transport::{Link, NodeId};

use super::transfer_messages::MAX_REQUESTED_BODIES;
use crate::node::Node;

/// Who is asked, and what its denial of a body proves.
#[derive(Clone, Copy)]
pub(super) enum BodySource {
    /// A member. Its denial proves nothing.
    Peer(Link),
    /// The leader of a station that is transferring the realm here. It denies only lost and erased bodies.
    TransferringStation(Link),
    /// The same after the transfer has committed.
    FormerStation,
    /// One node, after the transfer that is the given head. It denies only what it does not store.
    Stored(NodeId, RealmHead),
}

impl BodySource {
    fn describe_failure(self, realm: RealmId) -> Rejection {
        let message = match self {
            Self::Peer(Link::Organization(peer)) => {
                format!("organization {peer} has not returned the bodies of realm {realm}")
            }
            Self::Peer(Link::Bulk(node)) => {
                format!("{node} has not returned the bodies of realm {realm}")
            }
            Self::Peer(Link::Sibling(index)) => {
                format!("node {index} has not returned the bodies of realm {realm}")
            }
            Self::TransferringStation(_) => {
                format!("the station has not sent all bodies of realm {realm}")
            }
            Self::FormerStation => {
                format!("the former station has not sent all bodies of realm {realm}")
            }
            Self::Stored(node, _) => {
                format!("{node} may hold bodies of realm {realm}, and is unreachable or behind")
            }
        };
        reject!(StationUnavailable, "{message}")
    }
}

/// Asks one source for a list of bodies, one response at a time.
pub(super) struct BodyFetcher<'a> {
    node: &'a Node,
    source: BodySource,
    realm: RealmId,
    unanswered: &'a [MissingBody],
}

impl<'a> BodyFetcher<'a> {
    pub fn new(
        node: &'a Node,
        source: BodySource,
        realm: RealmId,
        missing: &'a [MissingBody],
    ) -> Self {
        Self { node, source, realm, unanswered: missing }
    }

    /// Returns the bodies in the next response that match their digests, or `None` once the source has
    /// sent or denied every body.
    pub async fn fetch_page(&mut self) -> Result<Option<Vec<(Cursor, Body)>>, Rejection> {
        if self.unanswered.is_empty() {
            return Ok(None);
        }
        let (realm, mut bodies) = (self.realm, Vec::new());
        for answer in self.request_answers().await? {
            let Some(expected) = self.unanswered.split_off_first() else { break };
            let Some(body) = answer else { continue };
            if body.compute_digest() == expected.digest {
                bodies.push((expected.position, body));
                continue;
            }
            require!(
                matches!(self.source, BodySource::Peer(_) | BodySource::Stored(..)),
                StationUnavailable,
                "the station has sent an altered body for entry {} of realm {realm}",
                expected.position
            );
        }
        Ok(Some(bodies))
    }

    /// Returns one unchecked item for each of the first unanswered bodies, and at least one.
    async fn request_answers(&self) -> Result<Vec<Option<Body>>, Rejection> {
        let peers = self.node.peers.get().expect("an import starts once peer services are set");
        let requested = self.unanswered.iter().take(MAX_REQUESTED_BODIES);
        let (realm, cursors) = (self.realm, requested.map(|body| body.position).collect());
        let answers = match self.source {
            BodySource::Peer(link) => peers.request_bodies(link, realm, cursors).await,
            BodySource::TransferringStation(link) => {
                self.node.request_source_bodies(link, realm, cursors).await
            }
            BodySource::FormerStation => peers.request_transferred_bodies(realm, cursors).await,
            BodySource::Stored(node, transfer) => {
                let answers = peers.request_stored_bodies(node, transfer, cursors).await;
                require!(
                    answers.as_ref().is_none_or(|answers| !answers.is_empty()),
                    ReplicaBehind,
                    "{node} may hold bodies of realm {realm}, and cannot read them or has not applied its transfer"
                );
                answers
            }
        };
        let answers = answers.filter(|answers| !answers.is_empty());
        answers.ok_or_else(|| self.source.describe_failure(realm))
    }
}
