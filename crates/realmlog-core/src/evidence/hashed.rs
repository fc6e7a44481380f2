//! Evidence objects together with their ids, so that each is hashed once.

use std::{ops::Deref, sync::Arc};

use realmlog_protocol::{EvidenceId, EvidenceObject};

/// An object, valid or not, and its id. Dereferences to the object.
#[derive(Clone, Debug)]
pub struct HashedEvidence {
    id: EvidenceId,
    object: Arc<EvidenceObject>,
}

impl HashedEvidence {
    /// Computes the ids of `objects` in parallel lanes.
    pub fn hash_objects(objects: &[Arc<EvidenceObject>]) -> Vec<Self> {
        let ids = EvidenceObject::compute_ids(objects.iter().map(Arc::as_ref));
        ids.zip(objects).map(|(id, object)| Self { id, object: object.clone() }).collect()
    }

    pub fn get_id(&self) -> EvidenceId {
        self.id
    }

    pub fn get_object(&self) -> &Arc<EvidenceObject> {
        &self.object
    }
}

impl Deref for HashedEvidence {
    type Target = EvidenceObject;

    fn deref(&self) -> &EvidenceObject {
        &self.object
    }
}
