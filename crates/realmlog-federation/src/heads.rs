//! Announced heads: what they make this node fetch, and their comparison with the mirror.

use std::sync::Arc;
use std::time::{Duration, Instant};

use realmlog_core::History;
use realmlog_transport::Link;

use crate::context::Context;
use crate::wire::{AnnouncedHead, HeadsKind, Message};
use crate::workers::run_by_size;

/// How long commits may take to arrive by their usual route after another route announced them.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Commits that keep arriving by push are not pulled as well until they are this late. A second
/// copy would add load to a node or relay that is already short of CPU time.
const MAX_PUSH_DELAY: Duration = Duration::from_secs(8);
/// Pushes have stopped if none is applied for this long.
const PUSH_PROGRESS_INTERVAL: Duration = Duration::from_millis(750);

impl Context {
    pub fn receive_heads(
        self: &Arc<Self>,
        link: Link,
        kind: HeadsKind,
        mut heads: Vec<AnnouncedHead>,
    ) {
        if let (HeadsKind::Complete, Link::Organization(station)) = (kind, link) {
            self.report_commits_ahead(station, &heads);
        }
        let is_urgent = matches!(kind, HeadsKind::Complete | HeadsKind::Changed);
        for head in heads.iter().filter(|_| is_urgent) {
            if self.record_announced_head(link, head) {
                self.initial_heads.record_head(head.realm, link, head.number);
            }
        }
        heads.retain(|head| self.compare_digest(head).map_or(!is_urgent, |is_equal| !is_equal));
        if heads.is_empty() {
            return;
        }
        // A node that is already catching up cannot blame its relay.
        let is_awaited = |head: &&AnnouncedHead| {
            kind == HeadsKind::Relayed && !self.has_unmet_claim(&head.realm, link)
        };
        let awaited_from_relay: Vec<_> = heads.iter().filter(is_awaited).copied().collect();
        let context = self.clone();
        self.spawn_peer_task(link, heads.len() * size_of::<AnnouncedHead>(), async move {
            match is_urgent {
                true => context.follow_up_heads(link, heads).await,
                false => context.wait_for_pushes(link, heads, awaited_from_relay).await,
            }
            Ok(())
        });
    }

    /// Follows up each of `heads` after the grace period, once its realm has stopped advancing.
    async fn wait_for_pushes(
        self: &Arc<Self>,
        link: Link,
        mut heads: Vec<AnnouncedHead>,
        mut awaited_from_relay: Vec<AnnouncedHead>,
    ) {
        let deadline = Instant::now() + MAX_PUSH_DELAY;
        tokio::time::sleep(GRACE_PERIOD - PUSH_PROGRESS_INTERVAL).await;
        while !heads.is_empty() {
            let numbers: Vec<_> =
                heads.iter().map(|head| self.get_next_number(&head.realm)).collect();
            tokio::time::sleep(PUSH_PROGRESS_INTERVAL).await;
            // A node that is behind on what it has received must not blame its relay or pull.
            self.intake_queue.wait_for_received_pushes().await;
            awaited_from_relay.drain(..).for_each(|head| self.report_stalled_relay(link, head));
            let mut numbers = numbers.into_iter();
            let is_due = |head: &mut AnnouncedHead| {
                let next_number = self.get_next_number(&head.realm);
                numbers.next() == Some(next_number)
                    || next_number > head.number
                    || Instant::now() > deadline
            };
            let due_heads = heads.extract_if(.., is_due).collect();
            self.follow_up_heads(link, due_heads).await;
        }
    }

    async fn follow_up_heads(self: &Arc<Self>, link: Link, heads: Vec<AnnouncedHead>) {
        // An earlier commit is read under its realm's lock, for which this thread must not wait.
        let reads_history = heads
            .iter()
            .any(|head| head.number.saturating_add(1) < self.get_next_number(&head.realm));
        let context = self.clone();
        let compare = move || {
            Vec::from_iter(heads.into_iter().map(|head| (head, context.compare_digest(&head))))
        };
        for (head, is_equal) in run_by_size(reads_history, compare).await.unwrap_or_default() {
            self.follow_up_head(link, head, is_equal).await;
        }
    }

    /// The relay has also failed if `head` was pulled meanwhile because of another announcement.
    fn report_stalled_relay(&self, station: Link, head: AnnouncedHead) {
        if self.evidence_fetcher.large_resolutions.has_recent_miss(&head.realm) {
            // The relay must fetch the same evidence, and its successor would start again.
            return;
        }
        let is_missing = self.get_next_number(&head.realm) <= head.number
            && !self.live_runs.is_waiting_for_evidence(&head.realm);
        let was_pulled =
            self.reorder_buffer.get_last_pulled_number(&head.realm) >= Some(head.number);
        if (is_missing || was_pulled) && self.is_accepting_commits(&head.realm, station.into()) {
            self.counters.relay_bypasses.add(1);
            self.send_message(station, &Message::BypassRelay(head.realm));
        }
    }

    async fn follow_up_head(
        self: &Arc<Self>,
        link: Link,
        head: AnnouncedHead,
        is_equal: Option<bool>,
    ) {
        match is_equal {
            None => _ = self.record_announced_head(link, &head),
            // The announcement is unsigned. Only the certified commit behind it can prove a fork.
            Some(false) if self.get_stop_condition(&head.realm).is_none() => {
                if let Err(error) = self.compare_commit(head.realm, link, head.number).await {
                    tracing::debug!(realm = %head.realm, ?link, %error, "cannot fetch a differing commit");
                }
            }
            Some(_) => {}
        }
    }

    /// Returns whether the mirror agrees with `head`, or `None` if it has not reached that commit.
    fn compare_digest(&self, head: &AnnouncedHead) -> Option<bool> {
        let mirror = &self.ledgers.mirror;
        let own_head = mirror.get_head(&head.realm).filter(|own| own.number >= head.number)?;
        let Some(digest) = head.state_digest else { return Some(true) };
        if own_head.number == head.number {
            return Some(own_head.state_digest == digest);
        }
        let summary = mirror.read_state_with_history(&head.realm, |_, history| {
            history.get_commit_summary(head.number)
        });
        Some(!matches!(summary, Ok(Ok(summary)) if summary.state_digest != digest))
    }
}
