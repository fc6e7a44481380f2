//! Finds the bodies that a recovery has not taken back.

use realmlog_ledger::RepairScope;
use realmlog_protocol::{Cursor, OrganizationId, RealmId, Rejection, reject};

use crate::errors::convert_ledger_error;
use crate::node::Node;
use crate::{MissingBodies, Station};

impl Station {
    /// Returns whether the unfinished recovery awaits an organization that has received the commit of
    /// `position`, and would import the body there.
    pub fn may_body_return(&self, realm: RealmId, position: Cursor) -> bool {
        let (node, governed) = (&self.node, &self.node.ledgers.governed);
        let is_awaited = |id: &OrganizationId| {
            governed.get_last_visible_commit(&realm, id) >= Some(position.commit_number)
        };
        let is_recovering = node.shared_state.mode.borrow().is_recovering;
        is_recovering
            && governed.is_governed_by(&realm, &node.organization)
            && node.list_unreported_organizations().unwrap_or_default().iter().any(is_awaited)
            && !governed.is_body_erased(&realm, position).unwrap_or(false)
            && node.select_unexpired_bodies(realm, vec![(position, ())]) != Ok(Vec::new())
    }

    /// Lists, in id order, the open realms of this station whose local commits lack bodies that are
    /// neither redacted nor expired.
    pub async fn list_missing_bodies(&self) -> Result<Vec<MissingBodies>, Rejection> {
        self.node.wait_for_barrier().await?;
        let node = self.node.clone();
        let scan_realms = move || {
            let mut realms = Vec::new();
            for head in node.ledgers.governed.list_heads() {
                if head.station == node.organization
                    && node.get_opening(&head.realm).is_none_or(|opening| opening.is_open())
                {
                    realms.extend(node.find_missing_bodies(head.realm)?);
                }
            }
            realms.sort_by_key(|missing| missing.realm);
            Ok(realms)
        };
        let result = tokio::task::spawn_blocking(scan_realms).await;
        result.map_err(|error| reject!(Internal, "{error}"))?
    }
}

impl Node {
    fn find_missing_bodies(&self, realm: RealmId) -> Result<Option<MissingBodies>, Rejection> {
        let ledger = &self.ledgers.governed;
        let plan = ledger.plan_body_repair(&realm, RepairScope::All, |_, _| true);
        let Some(plan) = plan.map_err(convert_ledger_error)? else { return Ok(None) };
        let (commits, mut result) = (plan.get_commit_range(), None::<MissingBodies>);
        let commit_number = commits.start.max(ledger.count_remote_commits(&realm));
        let mut start = Cursor { commit_number, entry_index: 0 };
        while start.commit_number < commits.end {
            let page = ledger.list_missing_bodies(&realm, start, |_| true);
            let page = page.map_err(convert_ledger_error)?;
            let positions = page.bodies.iter().map(|body| (body.position, ())).collect();
            for (Cursor { commit_number, .. }, ()) in
                self.select_unexpired_bodies(realm, positions)?
            {
                let missing = result.get_or_insert(MissingBodies {
                    realm,
                    body_count: 0,
                    first_commit: commit_number,
                    last_commit: commit_number,
                });
                missing.body_count += 1;
                missing.last_commit = commit_number;
            }
            if page.next.commit_number > page.head.number {
                break;
            }
            start = page.next;
        }
        Ok(result)
    }
}
