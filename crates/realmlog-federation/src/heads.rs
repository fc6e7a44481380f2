//! Announced heads: those beyond the mirror go to [`crate::history`], and the others are compared with it.

use std::sync::Arc;

use realmlog_core::History;
use realmlog_transport::Link;

use crate::context::Context;
use crate::wire::{AnnouncedHead, HeadsKind};
use crate::workers::run_by_size;

impl Context {
    pub fn receive_heads(
        self: &Arc<Self>,
        link: Link,
        kind: HeadsKind,
        mut heads: Vec<AnnouncedHead>,
    ) {
        if let (HeadsKind::Complete, Link::Organization(station)) = (kind, link) {
            self.report_commits_ahead(station, &heads);
            self.compare_governed_heads(link, &heads);
        }
        let is_bulk = self.plan_listed_pulls(link, kind, &heads);
        heads.retain(|head| match self.ledgers.mirror.get_head(&head.realm) {
            Some(own) if own.number >= head.number => head
                .state_digest
                .is_some_and(|digest| (own.number, own.state_digest) != (head.number, digest)),
            own => {
                let is_station = own.is_some_and(|own| link == Link::Organization(own.station));
                let is_pushed = match kind {
                    HeadsKind::Relayed | HeadsKind::Comparison => true,
                    // The station has a new gateway. Its relays pull, and forward what they apply.
                    HeadsKind::Complete => is_station && self.intake.is_relayed(&head.realm),
                    HeadsKind::Changed | HeadsKind::Offloaded => false,
                };
                if is_pushed {
                    self.await_pushed_head(link, *head, kind == HeadsKind::Relayed);
                } else if self.record_announced_head(link, head, is_bulk) {
                    self.initial_heads.record_head(head.realm, link, head.number);
                }
                false
            }
        });
        self.compare_heads(link, heads);
    }

    /// Compares `heads`, which the mirror has reached, with its commits in the background.
    fn compare_heads(self: &Arc<Self>, link: Link, mut heads: Vec<AnnouncedHead>) {
        if heads.is_empty() {
            return;
        }
        let context = self.clone();
        self.spawn_peer_task(link, heads.len() * size_of::<AnnouncedHead>(), async move {
            // An earlier commit is read under its realm's lock, for which this thread must not wait.
            let reader = context.clone();
            let list_differing = move || {
                heads.retain(|head| reader.has_other_digest(head));
                heads
            };
            for head in run_by_size(true, list_differing).await.unwrap_or_default() {
                // The announcement is unsigned. Only the certified commit behind it can prove a fork.
                if context.get_stop_condition(&head.realm).is_none()
                    && let Err(error) = context.compare_commit(head.realm, link, head.number).await
                {
                    tracing::debug!(realm = %head.realm, ?link, %error, "cannot fetch a differing commit");
                }
            }
            Ok(())
        });
    }

    fn has_other_digest(&self, head: &AnnouncedHead) -> bool {
        let Some(digest) = head.state_digest else { return false };
        let summary =
            self.ledgers.mirror.read_partial_state_with_history(&head.realm, |_, history| {
                history.get_commit_summary(head.number)
            });
        matches!(summary, Ok(Ok(summary)) if summary.state_digest != digest)
    }
}
