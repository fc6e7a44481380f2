//! Evidence exchange: push ahead of use, single-flight fetch, and serving entitled peers.

mod fetch;
mod gathering;
mod large_resolutions;
mod pools;
mod push;
mod push_queue;
mod quota;
mod resolve;
mod revocation_log;
mod revocation_pushes;
mod serve;
mod storage;

use std::ops::Deref;
use std::sync::Arc;

pub(crate) use fetch::EvidenceFetcher;
pub(crate) use pools::EvidencePools;
pub(crate) use quota::SenderAccount;
pub(crate) use realmlog_engine::publisher::Urgency;
use realmlog_protocol::{EvidenceId, EvidenceObject};
pub(crate) use serve::EvidenceSource;

use crate::wire::EvidenceRequest;

pub(crate) type SharedObject = Arc<EvidenceObject>;

const MAX_SMALL_REQUEST_OBJECTS: usize = 64;

/// A large request prefers bulk links, and is served at the priority of history.
pub(crate) fn is_large_request(requests: &[EvidenceRequest]) -> bool {
    let object_counts = requests.iter().map(|request| 1 + u64::from(request.ancestor_count));
    object_counts.sum::<u64>() > MAX_SMALL_REQUEST_OBJECTS as u64
}

/// Returns the objects that `visit` yields, starting at `roots`, with dependencies first.
///
/// `visit` must yield each object at most once. The walk does not continue past a `None`.
pub(crate) fn walk_dependencies<Object: Deref<Target = EvidenceObject>>(
    roots: impl IntoIterator<Item = EvidenceId>,
    mut visit: impl FnMut(&EvidenceId) -> Option<Object>,
) -> Vec<Object> {
    enum Step<Object> {
        Visit(EvidenceId),
        Emit(Object),
    }
    let mut steps: Vec<_> = roots.into_iter().map(Step::Visit).collect();
    let mut objects = Vec::new();
    while let Some(step) = steps.pop() {
        match step {
            Step::Emit(object) => objects.push(object),
            Step::Visit(id) => {
                let Some(object) = visit(&id) else { continue };
                let dependencies = object.list_dependencies();
                steps.push(Step::Emit(object));
                steps.extend(dependencies.map(Step::Visit));
            }
        }
    }
    objects
}

/// Returns whether `object` is a genesis, a root rotation or a station certificate.
fn is_key(object: &EvidenceObject) -> bool {
    !matches!(object, EvidenceObject::Grant(_) | EvidenceObject::Revocation(_))
}

pub(crate) fn is_revocation(object: &EvidenceObject) -> bool {
    matches!(object, EvidenceObject::Revocation(_))
}
