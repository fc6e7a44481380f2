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
    /// Computes the id of `object`.
    pub fn new(object: Arc<EvidenceObject>) -> Self {
        Self { id: object.compute_id(), object }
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
