//! Typed access to the station's replicated, write-once map, which holds names, labels, enrolments and
//! accepted realms.

use borsh::BorshSerialize;
use bytes::Bytes;
use realmlog_protocol::{Domain, Hash, OrganizationId, PersonId, PublicKey, RealmId, reject};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ApiState;
use crate::error::Result;

/// The variant order is part of the stored keys. Values are JSON.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub(crate) enum AnnotationKey {
    /// The text behind a `name_hash`.
    Name(Hash),
    /// The name in a person's first named grant.
    PersonName(PersonId),
    /// The expiry of an enrolment code.
    EnrolmentOffer(PublicKey),
    /// The first `Redemption` of a code.
    EnrolmentRedemption(PublicKey),
    /// The evidence id of the grant for a redemption.
    EnrolmentApproval(PublicKey),
    /// The person has accepted the realm.
    RealmAcceptance(PersonId, RealmId),
    /// The realm's commit number when the organization first ran a version with acceptance.
    EarlierRealmHead(RealmId),
    /// Every `EarlierRealmHead` is stored.
    EarlierRealmsRecorded,
    /// The person's change of a label with this index.
    LabelChange(PersonId, u32),
    /// The change with this index of the display names of the organization's persons.
    DisplayNameChange(OrganizationId, u32),
}

impl AnnotationKey {
    pub fn with_value(self, value: &impl Serialize) -> (Hash, Bytes) {
        let value = serde_json::to_vec(value).expect("annotation values serialize to JSON");
        (Domain::Annotation.hash(&self), value.into())
    }
}

impl ApiState {
    pub(crate) fn read_annotation<T: DeserializeOwned>(
        &self,
        key: AnnotationKey,
    ) -> Result<Option<T>> {
        let bytes = self.station.read_annotation(&Domain::Annotation.hash(&key))?;
        let value = bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose();
        Ok(value.map_err(|error| reject!(Internal, "annotation {key:?} is invalid: {error}"))?)
    }

    /// Returns the values under the consecutive indexes from `first_index`.
    pub(crate) fn read_annotation_log<T: DeserializeOwned>(
        &self,
        first_index: u32,
        get_key: impl Fn(u32) -> AnnotationKey,
    ) -> Result<Vec<T>> {
        (first_index..)
            .map_while(|index| self.read_annotation(get_key(index)).transpose())
            .collect()
    }

    /// Returns once this node has applied the writes. A key keeps its first value.
    pub(crate) async fn write_annotations(&self, annotations: Vec<(Hash, Bytes)>) -> Result<()> {
        for chunk in annotations.chunks(realmlog_client::MAX_BATCH_EVENTS) {
            self.station.write_annotations(chunk.to_vec()).await?;
        }
        Ok(())
    }
}
