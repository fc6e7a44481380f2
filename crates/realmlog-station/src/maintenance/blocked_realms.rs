//! The realms that this station should order and cannot.

use realmlog_protocol::{RealmId, Rejection, reject};

use crate::Station;
use crate::machine::RealmMark;

impl Station {
    /// Lists the realms of this station that take no commits, each with the reason.
    pub fn list_blocked_realms(&self) -> Vec<(RealmId, Rejection)> {
        let node = &self.node;
        let (governed, mut blocked) = (&node.ledgers.governed, Vec::new());
        for head in node.ledgers.list_heads() {
            if head.station != node.organization {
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
        for realm in node.list_realms_awaiting_commits() {
            if blocked.iter().all(|(id, _)| *id != realm) {
                let rejection = reject!(
                    StationUnavailable,
                    "this station awaits lost commits that its members have dropped"
                );
                blocked.push((realm, rejection));
            }
        }
        blocked
    }
}
