//! Publishes the governed ledger: after each cycle, one run per realm under one signature.

use std::cell::LazyCell;
use std::sync::Arc;

use foldhash::HashMap;
use realmlog_ledger::{AppliedBatch, AppliedCommit, RealmHead};
use realmlog_protocol::{Action, CommitCertificate, OrganizationId, RealmId};
use realmlog_transport::Link;

use super::OutboundState;
use super::fan_out::{OutgoingRun, Streams, count_events, is_too_large_to_push};
use crate::context::Context;
use crate::topology::Audience;
use crate::wire::{HeadsKind, Message};
use crate::workers::run_by_size;

/// Events times receivers. More take over 1 ms to encode.
const MAX_INLINE_DELIVERIES: usize = 512;

/// The commits of one realm since the last publication.
struct RealmUpdate {
    head: RealmHead,
    commits: Vec<Arc<AppliedCommit>>,
    audience: Arc<Audience>,
}

impl Context {
    /// The governed ledger's listener.
    pub fn handle_governed_batch(self: &Arc<Self>, batch: &Arc<AppliedBatch>) {
        self.update_topology(batch);
        if !self.is_gateway() {
            self.track_standby_realms(batch);
        } else if !batch.runs.is_empty() {
            self.outbound.unpublished.lock().push(batch.clone());
            self.outbound.publish_request.notify_one();
        }
    }

    /// Publishes one batch at a time. A busy leader's runtime thread is its bottleneck, so large
    /// batches are signed and encoded on another thread.
    pub async fn run_publisher(self: Arc<Self>) {
        loop {
            self.outbound.publish_request.notified().await;
            let _hold = self.transport.ticker().hold_tick();
            let batches = std::mem::take(&mut *self.outbound.unpublished.lock());
            let (context, is_large) = (self.clone(), self.are_batches_large(&batches));
            run_by_size(is_large, move || context.publish_batches(&batches)).await;
        }
    }

    fn are_batches_large(&self, batches: &[Arc<AppliedBatch>]) -> bool {
        let mut delivery_count = 0;
        batches.iter().flat_map(|batch| &batch.runs).any(|run| {
            let audience = self.topology.get_audience(&run.head.realm);
            let receiver_count = audience.map_or(0, |audience| audience.organizations.len());
            delivery_count += count_events(&run.commits) * receiver_count;
            delivery_count > MAX_INLINE_DELIVERIES
        })
    }

    /// Sends the runs of `batches`, and announces heads to those who must pull instead.
    fn publish_batches(self: &Arc<Self>, batches: &[Arc<AppliedBatch>]) {
        let Some(last_batch) = batches.last() else { return };
        let updates = self.merge_batches(batches);
        let mut announcements = self.list_removed_members(batches);
        let hashes: Vec<_> = updates.iter().map(|update| update.head.commit_hash).collect();
        let certificates = if hashes.is_empty() { None } else { self.certify_commits(&hashes) };
        let certificates = certificates.unwrap_or_default();

        let state = &mut *self.outbound.state.lock();
        for (index, update) in updates.iter().enumerate() {
            let skipped = match certificates.get(index) {
                Some(certificate) => self.publish_update(state, update, certificate),
                None => update.audience.organizations.clone(),
            };
            announcements.extend(skipped.into_iter().map(|peer| (update.head, peer)));
        }
        self.send_buffers(&mut state.streams);
        self.announce_heads(&mut state.streams, announcements);
        state.published_cursor = last_batch.change_cursor;
    }

    /// Lists the organizations that `batches` have removed, each with its realm's head.
    fn list_removed_members(
        &self,
        batches: &[Arc<AppliedBatch>],
    ) -> Vec<(RealmHead, OrganizationId)> {
        let mut removed = Vec::new();
        for run in batches.iter().flat_map(|batch| &batch.runs).filter(|run| run.membership_changed)
        {
            let is_removed = |peer: &_| !self.is_current_receiver(&run.head.realm, peer);
            removed.extend(
                list_removal_subjects(&run.commits).filter(is_removed).map(|peer| (run.head, peer)),
            );
        }
        removed
    }

    /// Returns one update per realm that has other organizations. Realms with the same audience
    /// are adjacent, so that their certificates share more of the Merkle path.
    fn merge_batches(&self, batches: &[Arc<AppliedBatch>]) -> Vec<RealmUpdate> {
        self.refresh_topology();
        let mut updates = HashMap::<RealmId, RealmUpdate>::default();
        let incoming_copies = self.ledgers.governed.list_incoming_copies();
        for run in
            batches.iter().flat_map(|batch| &batch.runs).filter(|run| !run.commits.is_empty())
        {
            // Another station still certifies and publishes these.
            if incoming_copies.contains(&run.head.realm) {
                continue;
            }
            if let Some(update) = updates.get_mut(&run.head.realm) {
                if update.head.number + 1 != run.commits[0].commit.get_header().number {
                    update.commits.clear();
                }
                update.head = run.head;
                update.commits.extend_from_slice(&run.commits);
            } else if let Some(audience) = self.topology.get_audience(&run.head.realm)
                && !audience.organizations.is_empty()
            {
                updates.insert(
                    run.head.realm,
                    RealmUpdate { head: run.head, commits: run.commits.clone(), audience },
                );
            }
        }
        let mut updates: Vec<_> = updates.into_values().collect();
        updates.sort_unstable_by(|left, right| left.audience.indexes.cmp(&right.audience.indexes));
        updates
    }

    /// Returns the organizations that must pull instead: those that a later commit has removed, or
    /// all that have no relay if the run is too large.
    fn publish_update(
        self: &Arc<Self>,
        outbound: &mut OutboundState,
        update: &RealmUpdate,
        certificate: &CommitCertificate,
    ) -> Vec<OrganizationId> {
        let RealmUpdate { head, commits, audience } = update;
        self.track_wide_realm(outbound, head, commits, audience);
        let OutboundState { streams, wide_realms, .. } = outbound;
        let wide_realm = wide_realms.get(&head.realm);
        if is_too_large_to_push(commits) {
            let is_direct = |id: &_| wide_realm.is_none_or(|realm| realm.find_relay(id).is_none());
            return audience.organizations.iter().copied().filter(is_direct).collect();
        }
        let mut skipped = Vec::new();
        self.ledgers.governed.read_state(&head.realm, |state| {
            let run = OutgoingRun { commits, certificate, state };
            let circle_bodies = LazyCell::new(|| run.group_circle_bodies());
            for receiver in &audience.organizations {
                match wide_realm.and_then(|realm| realm.find_relay(receiver)) {
                    _ if !run.is_visible_to(receiver) => skipped.push(*receiver),
                    Some(relay) => self.send_bodies_past_relay(
                        streams,
                        head.realm,
                        &circle_bodies,
                        [relay, receiver],
                    ),
                    None => self.buffer_run(streams, &run, receiver),
                }
            }
        });
        skipped
    }

    /// Tells each organization the last commit that it may pull.
    fn announce_heads(
        &self,
        streams: &mut Streams,
        announcements: Vec<(RealmHead, OrganizationId)>,
    ) {
        let mut heads_by_peer = HashMap::<_, Vec<_>>::default();
        for (head, peer) in announcements {
            if let Some(visible_head) = self.build_visible_head(&head, &peer)
                && self.register_peer(peer).is_some()
            {
                heads_by_peer.entry(peer).or_default().push(visible_head);
            }
        }
        for (peer, heads) in heads_by_peer {
            if let Some(stream) = streams.get_mut(&Link::Organization(peer)) {
                self.counters.heads_sent.add(heads.len());
                stream.send_message(&Message::Heads { kind: HeadsKind::Changed, heads });
            }
        }
    }
}

/// Lists the organizations from which `commits` remove a member.
fn list_removal_subjects(commits: &[Arc<AppliedCommit>]) -> impl Iterator<Item = OrganizationId> {
    let entries = commits.iter().flat_map(|applied| applied.commit.get_entries());
    entries.filter_map(|entry| match entry.get_event().action {
        Action::MemberRemove { member } => Some(member.organization),
        Action::MemberLeave => Some(entry.get_bundle().get_organization()),
        Action::OrganizationRemove { organization } => Some(organization),
        _ => None,
    })
}
