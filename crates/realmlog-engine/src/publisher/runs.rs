//! A certified run that all its receivers share, and the part of it that each one gets.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_core::{AppliedCommit, RealmState, VerifiedEntry};
use realmlog_protocol::{Body, CircleId, CommitCertificate, Cursor, OrganizationId, RealmId};

use crate::entitlement::{is_entitled_to_circle, list_entries};
use crate::index_set::IndexSet;

/// A larger run is announced instead of pushed, and pulled in pages.
const MAX_PUSHED_RUN_BYTES: usize = 4 << 20;
/// The size of an entry without its body in the compact encoding.
const TYPICAL_ENTRY_BYTES: usize = 400;
/// The same if the dictionary lacks its values.
const MAX_ENTRY_BYTES: usize = 1_024;

/// Consecutive applied commits of one realm, and the certificate of the last.
#[derive(Debug)]
pub(super) struct OutgoingRun {
    pub realm: RealmId,
    pub commits: Vec<Arc<AppliedCommit>>,
    certificate: CommitCertificate,
    is_relayed: bool,
    pub estimated_bytes: usize,
    pub has_extended_format: bool,
    /// The index of each circle other than the root that has an entry.
    circle_indexes: HashMap<CircleId, usize>,
}

/// The bodies of a run in each circle but the root, which are all that a relay can lack.
pub(super) type CircleBodies<'a> = HashMap<CircleId, Vec<(Cursor, &'a Body)>>;

impl OutgoingRun {
    /// `commits` must not be empty.
    pub fn new(
        commits: Vec<Arc<AppliedCommit>>,
        certificate: CommitCertificate,
        is_relayed: bool,
    ) -> Self {
        let (realm, mut circle_indexes) =
            (commits[0].commit.get_header().realm, HashMap::default());
        let circles = list_bodies(&commits).map(|(_, circle, _)| circle);
        for circle in circles.filter(|circle| *circle != realm.get_root_circle()) {
            let next_index = circle_indexes.len();
            circle_indexes.entry(circle).or_insert(next_index);
        }
        Self {
            realm,
            estimated_bytes: estimate_bytes(&commits),
            has_extended_format: has_extended_format(&commits),
            commits,
            certificate,
            is_relayed,
            circle_indexes,
        }
    }

    /// Returns the run with the bodies that `receiver` may see, or `None` if it may see no commit.
    /// `state` is the sender's, after the run or later.
    pub fn select_for(
        self: &Arc<Self>,
        receiver: &OrganizationId,
        state: &RealmState,
    ) -> Option<RunSelection> {
        is_entitled_to_circle(state, receiver, &self.realm.get_root_circle()).then(|| {
            let circles = self.circle_indexes.iter();
            let circles = circles.filter(|(id, _)| is_entitled_to_circle(state, receiver, id));
            let entitled_circles = circles.map(|(_, index)| *index).collect();
            RunSelection { run: self.clone(), first_commit_index: 0, entitled_circles }
        })
    }

    pub fn group_circle_bodies(&self) -> CircleBodies<'_> {
        let mut bodies = CircleBodies::default();
        for (cursor, circle, body) in list_bodies(&self.commits) {
            if let Some(body) = body.filter(|_| circle != self.realm.get_root_circle()) {
                bodies.entry(circle).or_default().push((cursor, body));
            }
        }
        bodies
    }
}

/// What one receiver gets of a run.
#[derive(Debug)]
pub struct RunSelection {
    pub(super) run: Arc<OutgoingRun>,
    pub(super) first_commit_index: usize,
    entitled_circles: IndexSet,
}

impl RunSelection {
    pub fn get_commits(&self) -> &[Arc<AppliedCommit>] {
        &self.run.commits[self.first_commit_index..]
    }

    pub fn get_certificate(&self) -> &CommitCertificate {
        &self.run.certificate
    }

    /// Returns whether another station has certified the run.
    pub fn is_relayed(&self) -> bool {
        self.run.is_relayed
    }

    /// Yields one item per entry: its body, if the sender has it and the receiver may see it.
    pub fn list_bodies(&self) -> impl Iterator<Item = Option<&Body>> {
        list_bodies(self.get_commits()).map(|(_, circle, body)| {
            let index = self.run.circle_indexes.get(&circle);
            body.filter(|_| index.is_none_or(|index| self.entitled_circles.contains(*index)))
        })
    }
}

/// Yields every entry's position, circle and body.
fn list_bodies(
    commits: &[Arc<AppliedCommit>],
) -> impl Iterator<Item = (Cursor, CircleId, Option<&Body>)> {
    let get_circle =
        |entry: &VerifiedEntry| entry.get_event().get_body_circle(entry.get_event_id());
    commits.iter().flat_map(move |applied| {
        list_entries(&applied.commit).map(move |(cursor, entry)| {
            let body = applied.bodies.get(cursor.entry_index as usize).and_then(Option::as_ref);
            (cursor, get_circle(entry), body)
        })
    })
}

pub fn count_events(commits: &[Arc<AppliedCommit>]) -> usize {
    commits.iter().map(|applied| applied.commit.get_entries().len()).sum()
}

fn count_body_bytes(commits: &[Arc<AppliedCommit>]) -> usize {
    let bodies = commits.iter().flat_map(|applied| &applied.bodies).flatten();
    bodies.map(|body| body.content.len()).sum()
}

/// Returns the typical size of `commits` on a stream, with all bodies.
pub(super) fn estimate_bytes(commits: &[Arc<AppliedCommit>]) -> usize {
    count_body_bytes(commits) + count_events(commits).max(commits.len()) * TYPICAL_ENTRY_BYTES
}

pub(super) fn is_too_large_to_push(commits: &[Arc<AppliedCommit>]) -> bool {
    count_body_bytes(commits) + count_events(commits) * MAX_ENTRY_BYTES > MAX_PUSHED_RUN_BYTES
}

pub(super) fn has_extended_format(commits: &[Arc<AppliedCommit>]) -> bool {
    commits.iter().any(|applied| applied.commit.has_extended_format())
}
