//! Finds the realms that cannot commit, catch up or be read, for `doctor`, clients and metrics.
//!
//! Every component only lists what its realms are waiting for now. A realm is *stalled* once it has
//! had such a wait, without progress, in several consecutive samples.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_api::NodeView;
use realmlog_federation::RealmCondition;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{OrganizationId, RealmId};

use crate::node::Node;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// Spans 10 s, which is longer than a failover.
const STALLED_SAMPLE_COUNT: u32 = 3;

/// What a realm waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum WaitKind {
    OwnStation,
    OtherStation,
    /// The commits after this many.
    Commits(u64),
    Bodies,
    ReadGate,
}

type Waits = BTreeMap<(RealmId, WaitKind), String>;

/// Why a realm is stalled.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Stall {
    pub cause: String,
    /// Whether it holds up this organization's own station or the reads of a realm that it has.
    pub is_local: bool,
}

#[derive(Default)]
struct StallState {
    sample_counts: BTreeMap<(RealmId, WaitKind), u32>,
    stalls: BTreeMap<RealmId, Stall>,
}

#[derive(Default)]
pub(crate) struct Stalls(Mutex<StallState>);

impl Stalls {
    pub fn get_stall(&self, realm: &RealmId) -> Option<Stall> {
        self.0.lock().stalls.get(realm).cloned()
    }

    pub fn list_stalls(&self) -> BTreeMap<RealmId, Stall> {
        self.0.lock().stalls.clone()
    }

    pub fn count_realms(&self) -> usize {
        self.0.lock().stalls.len()
    }

    fn add_sample(&self, waits: Waits) {
        let (mut state, mut next) = (self.0.lock(), StallState::default());
        for (key @ (realm, kind), cause) in waits {
            let count = state.sample_counts.get(&key).map_or(1, |count| count.saturating_add(1));
            next.sample_counts.insert(key, count);
            if count >= STALLED_SAMPLE_COUNT {
                let stall = next.stalls.entry(realm).or_default();
                stall.cause += if stall.cause.is_empty() { "" } else { "; " };
                stall.cause += &cause;
                stall.is_local |= matches!(kind, WaitKind::OwnStation | WaitKind::ReadGate);
            }
        }
        *state = next;
    }
}

pub(crate) async fn watch_stalls(node: Arc<Node>) {
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let partners = node.federation.list_partner_organizations();
        let disconnected = node.peer_contact.list_disconnected(&partners).await;
        let node = node.clone();
        let add_sample = move || node.stalls.add_sample(node.list_waits(&disconnected));
        if tokio::task::spawn_blocking(add_sample).await.is_err() {
            return;
        }
    }
}

impl Node {
    fn list_waits(&self, disconnected: &BTreeSet<OrganizationId>) -> Waits {
        let mut waits = Waits::new();
        for (realm, rejection) in self.station.list_blocked_realms() {
            waits.insert((realm, WaitKind::OwnStation), rejection.message);
        }
        for head in self.ledgers.list_heads() {
            if disconnected.contains(&head.station) && self.expects_commits(&head) {
                let name = self.get_organization_name(&head.station);
                let cause = format!("its station {name} is unreachable");
                waits.insert((head.realm, WaitKind::OtherStation), cause);
            }
            // Only a scanned floor refuses a realm that is not paused. A pause is reported as a lag.
            if self.federation.check_disk_share(&head.realm).is_ok()
                && let Err(rejection) = self.check_disk_share(&head.realm)
            {
                let cause = format!(
                    "{} (if the station is gone, the operator runs `realmlog station accept-state`)",
                    rejection.message
                );
                waits.insert((head.realm, WaitKind::ReadGate), cause);
            }
        }
        for realm in self.federation.list_lagging_realms() {
            if let Some(condition @ RealmCondition::CatchingUp { applied_commit_count, .. }) =
                self.federation.get_realm_condition(&realm)
            {
                let cause = format!("it makes no progress and {condition}");
                waits.insert((realm, WaitKind::Commits(applied_commit_count)), cause);
            }
        }
        for (realm, cause) in self.federation.list_body_failures() {
            waits.insert((realm, WaitKind::Bodies), cause);
        }
        for (realm, rejection) in self.station.list_unreadable_realms() {
            waits.insert((realm, WaitKind::ReadGate), rejection.message);
        }
        // A stopped realm is reported as such.
        waits.retain(|(realm, kind), _| {
            *kind == WaitKind::OwnStation || self.federation.check_realm(realm).is_ok()
        });
        waits
    }

    /// Returns whether the realm of `head` is open and this organization has a member in it.
    fn expects_commits(&self, head: &RealmHead) -> bool {
        let (realm, organization) = (&head.realm, self.station.get_organization());
        let is_expected = self.ledgers.select_ledger(realm).and_then(|ledger| {
            ledger.read_membership(realm, |state| {
                state.get_settings().is_some_and(|settings| !settings.closed)
                    && state.has_organization_in_circle(&organization, &realm.get_root_circle())
            })
        });
        is_expected == Some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_realm_is_stalled_only_while_one_wait_lasts() {
        let (stalls, realm) = (Stalls::default(), RealmId::default());
        let add_sample = |kinds: &[WaitKind]| {
            stalls.add_sample(
                kinds.iter().map(|kind| ((realm, *kind), format!("{kind:?}"))).collect(),
            );
            stalls.list_stalls().remove(&realm).map(|stall| (stall.cause, stall.is_local))
        };
        for commit_count in [1, 2, 3, 3] {
            assert_eq!(add_sample(&[WaitKind::Commits(commit_count)]), None);
        }
        let both = [WaitKind::Commits(3), WaitKind::OwnStation];
        for _ in 0..2 {
            assert_eq!(add_sample(&both), Some(("Commits(3)".to_owned(), false)));
        }
        assert_eq!(add_sample(&both), Some(("OwnStation; Commits(3)".to_owned(), true)));
        assert_eq!(add_sample(&[]), None);
    }
}
