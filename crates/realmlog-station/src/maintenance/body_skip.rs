//! The operator's skip of a former station that was lost after it had committed a transfer, and before
//! this station had copied the bodies.

use bytes::Bytes;
use realmlog_ledger::{HistoryPage, RealmHead};
use realmlog_protocol::{
    Cursor, Domain, ErrorCode, Hash, KeyEpoch, RealmId, Rejection, reject, require,
};

use super::body_fetcher::BodySource;
use super::importer::{Importer, list_missing_bodies};
use crate::Station;
use crate::errors::convert_ledger_error;
use crate::machine::RecordKey;
use crate::node::Node;

/// Returns the annotation key of the operator's skip for the transfer in commit `mirror_head`.
fn compute_skip_key(mirror_head: &RealmHead) -> Hash {
    Domain::StateKey.hash(&("skipped bodies", mirror_head.realm, mirror_head.number))
}

impl Station {
    /// Returns the key epoch in the replicated state of this node, which may have installed a later key.
    pub fn get_committed_key_epoch(&self) -> Option<KeyEpoch> {
        self.node.read_state().get_key_epoch()
    }

    /// Lets the committed transfer of `realm` to this station end without the bodies that only its
    /// former station holds. Fails while that station answers.
    pub async fn skip_transferred_bodies(&self, realm: RealmId) -> Result<(), Rejection> {
        let node = &self.node;
        let head = node.ledgers.mirror.get_head(&realm).filter(|head| {
            node.is_incoming_transfer(head)
                && node.ledgers.governed.get_commit_count(&realm) <= head.number
        });
        let (Some(head), Some(peers)) = (head, node.peers.get()) else {
            return Err(reject!(
                InvalidRequest,
                "this node knows no unfinished transfer of realm {realm} to its station"
            ));
        };
        let cursor = Cursor { commit_number: head.number, entry_index: 0 };
        require!(
            peers.request_transferred_bodies(realm, vec![cursor]).await.is_none(),
            InvalidRequest,
            "the former station of realm {realm} answers, so no body needs to be skipped"
        );
        self.write_annotations(vec![crate::Annotation {
            key: compute_skip_key(&head),
            previous_key: None,
            value: Bytes::new(),
        }])
        .await
    }
}

impl Node {
    /// Returns whether the operator has skipped the former station's bodies in the transfer at `mirror_head`.
    pub(super) fn has_body_skip(&self, mirror_head: &RealmHead) -> Result<bool, Rejection> {
        let value =
            RecordKey::Annotation(compute_skip_key(mirror_head)).read_value(&self.ledgers.governed);
        Ok(value.map_err(convert_ledger_error)?.is_some())
    }
}

impl Importer<'_> {
    /// Fills `page` from the nodes of the members and of the former station: any one of them can alone
    /// hold a body. Fails if a body remains that a member's node may hold, or that a running node withholds.
    pub(super) async fn fill_page_from_members(
        &mut self,
        mirror_head: &RealmHead,
        page: &mut HistoryPage,
    ) -> Result<(), Rejection> {
        let Node { transport, ledgers, .. } = self.node;
        let directory = transport.directory();
        let former_station = self.node.find_certifying_station(mirror_head);
        let mut sources = ledgers.mirror.list_current_organizations(&mirror_head.realm);
        sources.retain(|id| Some(*id) != former_station);
        sources.extend(former_station);
        sources.retain(|id| !directory.is_peer_withdrawn(id));
        let mut result = Ok(());
        for node in sources.iter().flat_map(|id| directory.list_nodes(id)) {
            if node == transport.local_node() || self.silent_nodes.contains(&node) {
                continue;
            }
            match self.fill_page(BodySource::Stored(node, *mirror_head), page).await {
                Err(Rejection { code: ErrorCode::StationUnavailable, .. })
                    if Some(node.organization) == former_station =>
                {
                    self.silent_nodes.push(node)
                }
                node_result => result = result.and(node_result),
            }
        }
        match result {
            Err(Rejection { message, .. })
                if !list_missing_bodies(&ledgers.mirror, page).is_empty() =>
            {
                Err(reject!(StationUnavailable, "{message}"))
            }
            _ => Ok(()),
        }
    }
}
