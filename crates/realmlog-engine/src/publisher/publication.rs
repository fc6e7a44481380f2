//! Publishes governed commits: one run per realm under one signature, and one frame per peer.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use realmlog_core::{AppliedCommit, RealmHead, RealmState};
use realmlog_protocol::{self as protocol, Body, CommitCertificate, Cursor, OrganizationId};

use super::pending_runs::PendingRun;
use super::runs::{CircleBodies, OutgoingRun, is_too_large_to_push};
use super::{Action, CommitRun, LedgerRole, Ledgers, Publisher, StreamMessage};
use crate::entitlement::is_entitled_to_circle;
use crate::heads::HeadsKind;

/// The peers that must pull a realm instead, each with that realm's head.
type Announcements = Vec<(OrganizationId, RealmHead)>;

impl Publisher {
    pub(super) fn add_governed_run(
        &mut self,
        run: CommitRun<'_>,
        has_membership_change: bool,
        ledgers: &impl Ledgers,
        now: Instant,
    ) {
        let audience = ledgers.get_audience(&run.head.realm);
        let Some(audience) = audience.filter(|_| !run.commits.is_empty()) else { return };
        // Clients act on a new realm or membership at once, and a relay adds a hop.
        let is_urgent = has_membership_change || self.has_relay_tree(&run.head.realm);
        if has_membership_change {
            let removed = list_removal_subjects(run.commits).filter(|id| !audience.contains(id));
            let announcements = Vec::from_iter(removed.map(|peer| (peer, *run.head)));
            for (peer, _) in &announcements {
                self.streams.push_action(Action::MaintainLink(*peer));
            }
            self.streams.announce_heads(HeadsKind::Changed, announcements, ledgers);
        }
        if !audience.organizations.is_empty() {
            self.pending_runs.add_run(run, audience, is_urgent, now);
        }
    }

    pub(super) fn publish_due_runs(
        &mut self,
        tick_interval: Option<Duration>,
        ledgers: &impl Ledgers,
        now: Instant,
    ) {
        let mut runs = self.pending_runs.take_due_runs(tick_interval, now);
        if self.pending_runs.is_empty() {
            self.published_cursor = self.pending_runs.cursor;
        }
        if runs.is_empty() {
            return;
        }
        // The certificates of adjacent realms share more of their Merkle paths.
        runs.sort_unstable_by(|left, right| left.audience.indexes.cmp(&right.audience.indexes));
        let hashes = Vec::from_iter(runs.iter().map(|run| run.head.commit_hash));
        let mut certificates = ledgers.certify_commits(&hashes).unwrap_or_default().into_iter();
        let mut announcements = Announcements::new();
        for run in runs {
            match certificates.next() {
                Some(certificate) => {
                    self.publish_run(run, certificate, &mut announcements, ledgers, now)
                }
                None => announcements
                    .extend(run.audience.organizations.iter().map(|peer| (*peer, run.head))),
            }
        }
        self.streams.flush_runs();
        self.streams.announce_heads(HeadsKind::Changed, announcements, ledgers);
    }

    /// An organization must pull instead if a later commit has removed it, or if the run is too large
    /// and it has no relay.
    fn publish_run(
        &mut self,
        PendingRun { head, commits, audience, .. }: PendingRun,
        certificate: CommitCertificate,
        announcements: &mut Announcements,
        ledgers: &impl Ledgers,
        now: Instant,
    ) {
        let Self { streams, offloads, wide_realms, .. } = self;
        let run = CommitRun { head: &head, commits: &commits };
        wide_realms.track_run(run, &audience, streams, ledgers, now);
        let plan = wide_realms.find_plan(&head.realm);
        let find_relay = |peer: &OrganizationId| plan?.find_relay(peer);
        if is_too_large_to_push(&commits) {
            let direct_peers = audience.organizations.iter().filter(|id| find_relay(id).is_none());
            return announcements.extend(direct_peers.map(|peer| (*peer, head)));
        }
        let run = Arc::new(OutgoingRun::new(commits, certificate, false));
        let circle_bodies = LazyCell::new(|| run.group_circle_bodies());
        ledgers.read_membership(LedgerRole::Governed, &head.realm, |state| {
            for peer in &audience.organizations {
                match find_relay(peer) {
                    Some(relay)
                        if is_entitled_to_circle(state, peer, &head.realm.get_root_circle()) =>
                    {
                        let bodies = list_unrelayed_bodies(&circle_bodies, state, relay, peer);
                        if !bodies.is_empty() {
                            let realm = head.realm;
                            streams.send_message(*peer, StreamMessage::Bodies { realm, bodies });
                        }
                    }
                    // A whole group waits for the runs of a relay.
                    None if plan.is_none() && offloads.try_hold_head(peer, &head) => {}
                    _ => match run.select_for(peer, state) {
                        Some(selection) => streams.buffer_run(*peer, selection, ledgers),
                        None => announcements.push((*peer, head)),
                    },
                }
            }
        });
    }
}

/// Lists the bodies that `target` may see and its `relay` may not, and so cannot forward.
fn list_unrelayed_bodies(
    circle_bodies: &CircleBodies<'_>,
    state: &RealmState,
    relay: &OrganizationId,
    target: &OrganizationId,
) -> Vec<(Cursor, Body)> {
    let circles = circle_bodies.iter().filter(|(id, _)| {
        state.get_circle(id).is_some_and(|circle| {
            !circle.member_counts.contains_key(relay) && circle.member_counts.contains_key(target)
        })
    });
    let bodies = circles.flat_map(|(_, bodies)| bodies);
    bodies.map(|(cursor, body)| (*cursor, Body::clone(body))).collect()
}

/// Lists the organizations from which `commits` remove a member.
fn list_removal_subjects(commits: &[Arc<AppliedCommit>]) -> impl Iterator<Item = OrganizationId> {
    let entries = commits.iter().flat_map(|applied| applied.commit.get_entries());
    entries.filter_map(|entry| match entry.get_event().action {
        protocol::Action::MemberRemove { member } => Some(member.organization),
        protocol::Action::MemberLeave => Some(entry.get_bundle().get_organization()),
        protocol::Action::OrganizationRemove { organization } => Some(organization),
        _ => None,
    })
}
