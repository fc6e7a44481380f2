//! Takes back the redactions of closed realms, which are in no commit, from the members' nodes.

use foldhash::HashSet;
use realmlog_consensus::Priority;
use realmlog_protocol::{RealmId, Rejection, reject};
use realmlog_transport::NodeId;

use crate::errors::convert_ledger_error;
use crate::machine::{Command, Proposal, list_entry_evidence};
use crate::node::Node;
use crate::replication::EvidenceCollector;

impl Node {
    /// Returns once the governed ledger has each valid redaction that `node` holds of `realm`.
    pub(super) async fn recover_closed_redactions(
        &self,
        node: NodeId,
        realm: RealmId,
    ) -> Result<(), Rejection> {
        let (governed, peers) = (&self.ledgers.governed, self.get_peers()?);
        if !self.is_governed_by_own_station(&realm)
            || !governed.has_current_organization(&realm, &node.organization)
            || governed.is_closed(&realm) != Some(true)
        {
            return Ok(());
        }
        let stored = self.ledgers.governed.read_closed_redactions(&realm, 0, usize::MAX);
        let stored = stored.map_err(convert_ledger_error)?;
        let mut known_ids = HashSet::from_iter(stored.iter().map(|entry| entry.event.compute_id()));
        let mut received_ids = HashSet::default();
        loop {
            let page =
                peers.request_closed_redactions(node, realm, received_ids.len() as u64).await;
            let mut entries = page.ok_or_else(|| {
                reject!(
                    StationUnavailable,
                    "{node} has not returned the redactions of realm {realm}"
                )
            })?;
            // A list has no repetitions, so a node cannot make it endless.
            let received_count = received_ids.len();
            received_ids.extend(entries.iter().map(|entry| entry.event.compute_id()));
            if received_ids.len() == received_count {
                return Ok(());
            }
            entries.retain(|entry| known_ids.insert(entry.event.compute_id()));
            if entries.is_empty() {
                continue;
            }
            let mut evidence = EvidenceCollector::default();
            evidence.add_closures(&self.ledgers, list_entry_evidence(entries.iter()))?;
            let command = Some(Command::ImportClosedRedactions(entries));
            let proposal = Proposal { command, ..evidence.into_proposal() };
            self.replicate(proposal, Vec::new(), Priority::Normal).await?;
        }
    }
}
