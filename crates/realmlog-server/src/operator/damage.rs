//! The findings of `doctor` about damage in the mirror that no other node has repaired.

use super::{Finding, Severity};
use crate::node::Node;

pub(super) fn check_mirror(node: &Node) -> Vec<Finding> {
    let mirror = &node.ledgers.mirror;
    let damage = mirror.get_mirror_damage();
    let mut problems = Vec::from_iter(damage.first_error.map(|error| {
        format!("{error}; the mirror is rebuilt once other nodes offer the commits that it lacks")
    }));
    problems.extend(damage.bodies.keys().next().map(|(realm, position)| {
        format!(
            "the mirror has damaged bodies that no other node has supplied: {} in all, the first at \
             {position} in realm {realm}",
            damage.bodies.len()
        )
    }));
    problems.extend(mirror.list_salvaged_realms().into_iter().map(|(directory, salvaged)| {
        let (directory, commit_count) = (directory.display(), salvaged.commit_count);
        let Some(realm) = salvaged.realm else {
            return format!("{directory} has commits of a realm whose id is damaged");
        };
        match mirror.get_commit_count(&realm) {
            number if number < commit_count => format!(
                "realm {realm} waits for another node to supply commit {number}; {directory} keeps \
                 what is intact of its {commit_count} commits"
            ),
            _ => format!("{directory} has commits of realm {realm} that the mirror has not taken"),
        }
    }));
    let create_finding = |problem| {
        Finding::new("files", Severity::Failure, format!("{problem}; see \"Damage\" in storage.md"))
    };
    problems.into_iter().map(create_finding).collect()
}
