//! Fetches the bodies of recovered commits. The peer that returns a commit first may be outside
//! its circle, so every peer is asked for the bodies that the governed ledger still lacks.

use realmlog_consensus::Priority;
use realmlog_ledger::{MissingBody, RepairScope};
use realmlog_protocol::{Cursor, OrganizationId, RealmId, Rejection, reject};

use crate::errors::convert_ledger_error;
use crate::machine::Command;
use crate::node::Node;

impl Node {
    /// Returns once the governed ledger holds every body that `peer` can supply.
    pub(super) async fn recover_bodies(&self, peer: OrganizationId) -> Result<(), Rejection> {
        let ledger = &self.ledgers.governed;
        for realm in ledger.list_realms_of_organization(&peer) {
            let plan = ledger
                .plan_body_repair(&realm, RepairScope::All, |_, _| true)
                .map_err(convert_ledger_error)?;
            let Some(commits) = plan.map(|plan| plan.get_commit_range()) else { continue };
            let mut start = Cursor { commit_number: commits.start, entry_index: 0 };
            while start.commit_number < commits.end {
                let page = ledger
                    .list_missing_bodies(&realm, start, |_| true)
                    .map_err(convert_ledger_error)?;
                self.import_bodies(peer, realm, &page.bodies).await?;
                if page.next.commit_number > page.head.number {
                    break;
                }
                start = page.next;
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    async fn import_bodies(
        &self,
        peer: OrganizationId,
        realm: RealmId,
        mut missing: &[MissingBody],
    ) -> Result<(), Rejection> {
        let peers = self.peers.get().expect("recovery starts once peer services are set");
        while !missing.is_empty() {
            let cursors = missing.iter().map(|body| body.position).collect();
            let answers = peers.request_bodies(peer, realm, cursors).await.ok_or_else(|| {
                reject!(
                    StationUnavailable,
                    "organization {peer} has not returned the bodies of realm {realm}"
                )
            })?;
            let (answered, remaining) = missing.split_at(answers.len().min(missing.len()));
            let bodies = answered.iter().zip(answers).filter_map(|(expected, body)| {
                Some((
                    expected.position,
                    body.filter(|body| body.compute_digest() == expected.digest)?,
                ))
            });
            let bodies: Vec<_> = bodies.collect();
            if !bodies.is_empty() {
                self.replicate_command(Command::ImportBodies { realm, bodies }, Priority::Normal)
                    .await?;
            }
            missing = remaining;
        }
        Ok(())
    }
}
