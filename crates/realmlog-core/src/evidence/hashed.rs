//! Evidence objects together with their ids, so that each is hashed and measured once.

use std::{ops::Deref, sync::Arc};

use realmlog_protocol::{EvidenceId, EvidenceObject};

/// An object, valid or not, and its id. Dereferences to the object.
#[derive(Clone, Debug)]
pub struct HashedEvidence {
    id: EvidenceId,
    encoded_length: usize,
    object: Arc<EvidenceObject>,
}

impl HashedEvidence {
    /// Computes the ids of `objects` in parallel lanes.
    pub fn hash_objects(objects: &[Arc<EvidenceObject>]) -> Vec<Self> {
        let ids = EvidenceObject::compute_ids(objects.iter().map(Arc::as_ref));
        let build_item = |(id, object): (_, &Arc<EvidenceObject>)| {
            let encoded_length = borsh::object_length(object).unwrap_or(0);
            Self { id, encoded_length, object: object.clone() }
        };
        ids.zip(objects).map(build_item).collect()
    }

    pub fn get_id(&self) -> EvidenceId {
        self.id
    }

    /// Returns the length of the object's canonical encoding.
    pub fn get_encoded_length(&self) -> usize {
        self.encoded_length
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
