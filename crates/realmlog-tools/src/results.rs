//! The names, paths and JSON values by which commands and tools report a result.

use std::collections::BTreeMap;
use std::fmt::Display;

use realmlog_client::{CircleView, ClientError, Committed};
use realmlog_protocol::{CircleDescriptor, Rejection};
use serde_json::{Value, json};

/// Digits of an id in a table. Commands accept such a prefix for the id.
const SHORT_ID_LENGTH: usize = 12;

pub fn shorten_id(id: impl Display) -> String {
    format!("{id:.SHORT_ID_LENGTH$}")
}

/// Returns `name`, or without one the start of `id`.
pub fn format_name(name: &Option<String>, id: impl Display) -> String {
    name.clone().unwrap_or_else(|| shorten_id(id))
}

pub fn describe_commit(committed: &Committed) -> Value {
    let Committed { event_id, commit_number, .. } = committed;
    json!({ "event_id": event_id, "commit_number": commit_number, "cursor": committed.get_cursor().to_string() })
}

pub fn describe_put(committed: &Committed) -> Value {
    let mut value = describe_commit(committed);
    value["version"] = committed.get_record_version().into();
    value
}

/// Returns each circle with its path, in order of path. `circles` has parents first.
pub fn list_paths(circles: &[CircleView]) -> Vec<(String, &CircleView)> {
    let mut paths = BTreeMap::new();
    for view in circles {
        let name = format_name(
            &view.name.clone().filter(|name| CircleDescriptor::check_name(name).is_ok()),
            view.id,
        );
        let parent = view.parent.and_then(|parent| paths.get(&parent));
        let path = parent.map_or(name.clone(), |(parent_path, _)| format!("{parent_path}/{name}"));
        paths.insert(view.id, (path, view));
    }
    let mut paths = Vec::from_iter(paths.into_values());
    paths.sort_by(|(left, _), (right, _)| left.cmp(right));
    paths
}

/// Returns the stable code and the message of `error`, if it has a code.
pub fn find_rejection(error: &anyhow::Error) -> Option<Rejection> {
    error.downcast_ref().map(ClientError::to_rejection).or_else(|| error.downcast_ref().cloned())
}
