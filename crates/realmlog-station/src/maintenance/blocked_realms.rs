//! The realms that this station should order and cannot.

use realmlog_protocol::{RealmId, Rejection, reject};

use crate::machine::RealmMark;
use crate::{ClosedRealm, Station};

impl Station {
    /// Lists the realms of this station that take no commits, each with the reason.
    pub fn list_blocked_realms(&self) -> Vec<(RealmId, Rejection)> {
        let node = &self.node;
        let (governed, mut blocked) = (&node.ledgers.governed, Vec::new());
        let closed_realms = node.describe_closed_realms();
        for head in node.ledgers.list_heads() {
            if head.station != node.organization
                || closed_realms.binary_search_by_key(&head.realm, |closed| closed.realm).is_ok()
            {
                continue;
            }
            let realm = head.realm;
            let imported_count = governed.get_commit_count(&realm);
            let failure = node.maintenance.transfer_failures.lock().get(&realm).cloned();
            let cause = failure.map(|failure| format!(": {}", failure.message)).unwrap_or_default();
            let state = node.read_state();
            let result = state.check_operational().and_then(|_| {
                RealmMark::check_lost_transfer(governed, &realm)?;
                if imported_count > head.number {
                    return state.check_realm_complete(governed, &realm).map_err(|rejection| {
                        Rejection::new(rejection.code, rejection.message + &cause)
                    });
                }
                Err(reject!(
                    StationUnavailable,
                    "this station has imported {imported_count} of the realm's {} commits{cause}",
                    head.number + 1
                ))
            });
            blocked.extend(result.err().map(|rejection| (realm, rejection)));
        }
        for ClosedRealm { realm, reason, .. } in closed_realms {
            let closure = reject!(StationUnavailable, "the recovery has not opened it: {reason}");
            let stop = RealmMark::check_lost_transfer(governed, &realm).err();
            blocked.push((realm, stop.unwrap_or(closure)));
        }
        blocked
    }
}
