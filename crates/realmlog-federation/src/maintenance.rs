//! The node's one periodic task: cursors, head comparison, quotas, and reactions to changes that
//! no listener reports.

use std::sync::Arc;
use std::time::Duration;

use realmlog_transport::Link;
use tokio::time::sleep;

use crate::context::Context;
use crate::wire::ChangeCursor;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Idle realms are compared again after this many intervals, and after a new session.
const FULL_COMPARISON_INTERVALS: u32 = 150;
const MIN_FULL_COMPARISON_INTERVALS: u32 = 3;
const MIN_DIRECTORY_INTERVAL: Duration = Duration::from_millis(250);

impl Context {
    pub async fn run_maintenance(self: Arc<Self>) {
        let get_epochs = || {
            [&self.ledgers.governed, &self.ledgers.mirror]
                .map(|ledger| ledger.get_change_cursor().epoch)
        };
        let mut epochs = get_epochs();
        let mut comparison_cursor = ChangeCursor::default();
        let (mut newest_session, mut interval_count) = (None, 0);
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let previous_epochs = std::mem::replace(&mut epochs, get_epochs());
            if previous_epochs != epochs {
                self.rebuild_topology();
            }
            if previous_epochs[1] != epochs[1] {
                self.handle_mirror_reset();
            }
            interval_count += 1;
            let session = self
                .transport
                .list_sessions()
                .iter()
                .filter(|session| matches!(session.link(), Link::Organization(_)))
                .map(|session| session.id())
                .max();
            if interval_count >= FULL_COMPARISON_INTERVALS
                || (session > newest_session && interval_count >= MIN_FULL_COMPARISON_INTERVALS)
            {
                (comparison_cursor, newest_session, interval_count) =
                    (ChangeCursor::default(), session, 0);
            }
            self.send_changed_heads_for_comparison(&mut comparison_cursor);
            self.send_cursors();
            self.enforce_byte_quota();
        }
    }

    /// Follows the directory, which may add a member organization or raise a key epoch.
    pub async fn watch_directory(self: Arc<Self>) {
        let mut updates = self.transport.directory().subscribe();
        let mut organization_count = 0;
        loop {
            self.observe_directory_key_epochs();
            let current_count = self.transport.directory().list_organizations().len();
            if std::mem::replace(&mut organization_count, current_count) != current_count {
                self.rebuild_topology();
                sleep(MIN_DIRECTORY_INTERVAL).await;
            }
            if updates.changed().await.is_err() {
                return;
            }
        }
    }

    fn handle_mirror_reset(self: &Arc<Self>) {
        self.load_policy_state();
        self.load_missing_bodies();
        if let Err(error) = self.rewrite_incidents() {
            tracing::error!(%error, "cannot store misbehaviour proofs in the new mirror");
        }
        let peers = self.transport.directory().list_organizations();
        let peers = peers.iter().map(|record| Link::Organization(record.id));
        peers.chain(self.list_sibling_links()).for_each(|link| self.resubscribe(link));
    }
}
