//! Replaces the source of a pull that delivers no page, once another source has delivered one.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use realmlog_protocol::RealmId;
use realmlog_transport::Link;
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::error::Result;
use crate::hedging::{HEDGE_DELAY, wait_for_backup_source};

/// How long a backup that has overtaken the source may pull, before the sources are ranked again.
const MAX_BACKUP_PULL_DURATION: Duration = Duration::from_secs(16);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Context {
    /// Awaits `pull`, which reads from `source`. If another source overtakes it, returns `Ok` after
    /// pulling from that one, possibly before `last_number`.
    pub(super) async fn pull_with_backups(
        self: &Arc<Self>,
        realm: RealmId,
        source: Link,
        last_number: u64,
        pull: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let backup = tokio::select! {
            biased;
            result = pull => return result,
            backup = self.wait_for_faster_source(realm, source) => backup,
        };
        let pull = self.pull_commits(realm, backup.into(), last_number).boxed();
        let _ = timeout(MAX_BACKUP_PULL_DURATION, pull).await;
        Ok(())
    }

    /// Returns a source that has supplied the next commit of `realm` while `source` sent no page.
    async fn wait_for_faster_source(self: &Arc<Self>, realm: RealmId, source: Link) -> Link {
        let organization = self.get_link_organization(source);
        loop {
            sleep(HEDGE_DELAY).await;
            if self.page_budgets.has_recent_arrival(organization, HEDGE_DELAY) {
                continue;
            }
            let number = self.get_next_number(&realm);
            let mut backups = self.list_fallback_sources(&realm);
            backups.retain(|link| *link != source);
            let pull_commit = |link: Link| {
                let pull = self.pull_commits(realm, link.into(), number);
                pull.map(move |result| result.ok().map(|()| link)).boxed()
            };
            let wait_for_commit = async {
                while self.get_next_number(&realm) == number {
                    sleep(POLL_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                backup = wait_for_backup_source(backups, pull_commit) => {
                    if !self.page_budgets.has_recent_arrival(organization, HEDGE_DELAY) {
                        return backup;
                    }
                }
                () = wait_for_commit => {}
            }
        }
    }
}
