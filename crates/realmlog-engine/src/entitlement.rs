//! Which bodies an organization may receive.

use realmlog_core::{RealmState, VerifiedCommit, VerifiedEntry};
use realmlog_protocol::{CircleId, Cursor, OrganizationId};

/// A circle's bodies go only to the station and to organizations with a member in the circle.
pub fn is_entitled_to_circle(
    state: &RealmState,
    organization: &OrganizationId,
    circle: &CircleId,
) -> bool {
    state.has_organization_in_circle(organization, circle)
        || state.get_settings().is_some_and(|settings| settings.station == *organization)
}

/// Returns the entries of `commit` with their positions.
pub fn list_entries(commit: &VerifiedCommit) -> impl Iterator<Item = (Cursor, &VerifiedEntry)> {
    let commit_number = commit.get_header().number;
    (0..)
        .zip(commit.get_entries())
        .map(move |(entry_index, entry)| (Cursor { commit_number, entry_index }, entry))
}
