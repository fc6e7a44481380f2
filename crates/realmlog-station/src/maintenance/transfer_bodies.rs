//! Completes the pages of a transfer. No replica fetches a body after the import, and the former
//! station then deletes its copy.

use bytes::Bytes;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{
    Body, CommitRun, Cursor, Domain, ErrorCode, Event, Hash, RealmId, Rejection, Signed, reject,
    require,
};
use realmlog_transport::NodeId;

use crate::Station;
use crate::errors::convert_ledger_error;
use crate::machine::RecordKey;
use crate::node::Node;

/// An entry of an imported page, and the slot for its body.
type AbsentBody<'a> = (Cursor, &'a Signed<Event>, &'a mut Option<Body>);

/// Returns the annotation key of the operator's skip for the transfer in commit `mirror_head`.
fn compute_skip_key(mirror_head: &RealmHead) -> Hash {
    Domain::StateKey.hash(&("skipped bodies", mirror_head.realm, mirror_head.number))
}

impl Station {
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

    /// Lists the unredacted bodies of `run` that `bodies`, which has one item per entry, lacks.
    pub(super) fn list_absent_bodies<'a>(
        &self,
        run: &'a CommitRun,
        bodies: &'a mut [Option<Body>],
    ) -> Vec<AbsentBody<'a>> {
        let entries = (run.first_number..).zip(&run.commits).flat_map(|(commit_number, commit)| {
            let cursors = (0..).map(move |entry_index| Cursor { commit_number, entry_index });
            cursors.zip(&commit.entries)
        });
        let (mirror, mut absent) = (&self.ledgers.mirror, Vec::new());
        for ((cursor, entry), body) in entries.zip(bodies) {
            if entry.event.body.is_some()
                && body.is_none()
                && !mirror
                    .is_redacted(&run.realm, &entry.event)
                    .is_ok_and(|is_redacted| is_redacted)
            {
                absent.push((cursor, &entry.event, body));
            }
        }
        absent
    }

    /// Asks the former station for each unredacted body of `run` that `bodies` lacks. The mirror
    /// does not fetch again what its own retention has expired. After the operator's skip of the transfer
    /// at `mirror_head`, the members' nodes must answer instead. `lost_nodes` collects the former
    /// station's nodes that have not answered, so that one import waits for each only once.
    pub(super) async fn fetch_absent_bodies(
        &self,
        mirror_head: &RealmHead,
        run: &CommitRun,
        bodies: &mut [Option<Body>],
        lost_nodes: &mut Vec<NodeId>,
    ) -> Result<(), Rejection> {
        let realm = run.realm;
        let mut absent = self.list_absent_bodies(run, bodies);
        if self.has_body_skip(mirror_head)? {
            return self.fetch_from_members(mirror_head, absent, lost_nodes).await;
        }
        while !absent.is_empty() {
            let peers = self.peers.get().expect("an import starts once peer services are set");
            let cursors = absent.iter().map(|(cursor, ..)| *cursor).collect();
            let answers =
                peers.request_transferred_bodies(realm, cursors).await.ok_or_else(|| {
                    reject!(
                        StationUnavailable,
                        "the former station has not sent all bodies of realm {realm}"
                    )
                })?;
            for ((cursor, event, body), answer) in absent.drain(..answers.len()).zip(answers) {
                require!(
                    answer.is_none() || event.check_body(answer.as_ref()).is_ok(),
                    StationUnavailable,
                    "the former station has sent an altered body for entry {cursor} of realm {realm}"
                );
                *body = answer;
            }
        }
        Ok(())
    }

    /// Fills `absent` from the nodes of the members and of the former station: any one of them can
    /// alone hold a body. Fails if a body remains that a member's node may hold, or
    /// that a running node withholds.
    async fn fetch_from_members(
        &self,
        mirror_head: &RealmHead,
        mut absent: Vec<AbsentBody<'_>>,
        lost_nodes: &mut Vec<NodeId>,
    ) -> Result<(), Rejection> {
        let directory = self.transport.directory();
        let former_station = self.find_certifying_station(mirror_head);
        let mut sources = self.ledgers.mirror.list_current_organizations(&mirror_head.realm);
        sources.retain(|id| Some(*id) != former_station);
        sources.extend(former_station);
        sources.retain(|id| !directory.is_peer_withdrawn(id));
        let mut result = Ok(());
        for node in sources.iter().flat_map(|id| directory.list_nodes(id)) {
            if node == self.transport.local_node() || lost_nodes.contains(&node) {
                continue;
            }
            match self.fetch_from_node(node, mirror_head, &mut absent).await {
                Err(Rejection { code: ErrorCode::StationUnavailable, .. })
                    if Some(node.organization) == former_station =>
                {
                    lost_nodes.push(node)
                }
                node_result => result = result.and(node_result),
            }
            absent.retain(|(.., body)| body.is_none());
        }
        match result {
            Err(Rejection { message, .. }) if !absent.is_empty() => {
                Err(reject!(StationUnavailable, "{message}"))
            }
            _ => Ok(()),
        }
    }

    /// Fills `absent` with the bodies that `node` holds. Fails if it may hold further ones.
    async fn fetch_from_node(
        &self,
        node: NodeId,
        mirror_head: &RealmHead,
        absent: &mut [AbsentBody<'_>],
    ) -> Result<(), Rejection> {
        let realm = mirror_head.realm;
        let peers = self.peers.get().expect("an import starts once peer services are set");
        let mut index = 0;
        while index < absent.len() {
            let cursors = absent[index..].iter().map(|(cursor, ..)| *cursor).collect();
            let answers = peers
                .request_stored_bodies(node, *mirror_head, cursors)
                .await
                .ok_or_else(|| {
                    reject!(
                        StationUnavailable,
                        "{node} may hold bodies of realm {realm}, and is unreachable or behind"
                    )
                })?;
            require!(
                !answers.is_empty(),
                ReplicaBehind,
                "{node} may hold bodies of realm {realm}, and cannot read them or has not applied its transfer"
            );
            for ((_, event, body), answer) in absent[index..].iter_mut().zip(answers) {
                **body = answer.filter(|answer| event.check_body(Some(answer)).is_ok());
                index += 1;
            }
        }
        Ok(())
    }
}
