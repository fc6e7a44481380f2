//! Typed access to the station's replicated, write-once map, which holds names, labels, enrolments and
//! accepted realms.

use borsh::BorshSerialize;
use realmlog_protocol::{
    Domain, GrantId, Hash, Identity, KeyEpoch, OrganizationId, PersonId, PublicKey, RealmId, reject,
};
use realmlog_station::Annotation;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ApiState;
use crate::error::Result;

/// The variant order is part of the stored keys. Values are JSON.
/// `ArchivedGrant::compute_name_keys` computes the keys of the first two variants.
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
    /// The change with this index among those of the display names of the organization's persons.
    OrganizationNameChange(OrganizationId, u32),
    /// The change with this index of the person's display name in the realm.
    MemberNameChange(RealmId, Identity, u32),
    /// The key epoch of the last recovery before the offer of an enrolment code, if there was one.
    EnrolmentOfferEpoch(PublicKey),
    /// The organization has mirrored a realm of this station.
    MirroredStation(OrganizationId),
    /// The station time of `EarlierRealmsRecorded`, if the recording node may have lacked a realm.
    EarlierRealmsTime,
    /// The person has confirmed what the recovery under this key epoch has restored.
    RecoveryConfirmation(PersonId, KeyEpoch),
    /// The number of the person's label changes before their first one after that recovery.
    RestoredLabelCount(PersonId, KeyEpoch),
    /// The roster's change with this index.
    RosterChange(u32),
    /// A person who has had the email address with this hash as their name.
    AddressPerson(Hash),
    /// `AddressPerson` covers the persons whom earlier versions enrolled.
    EarlierAddressesRecorded,
    /// The name that the rename with this index has given a person's grant.
    GrantRename(GrantId, u32),
}

impl AnnotationKey {
    #[expect(clippy::expect_used, reason = "it depends only on the type of `value`")]
    pub fn with_value(self, value: &impl Serialize) -> Annotation {
        let value = serde_json::to_vec(value).expect("annotation values serialize to JSON");
        let previous_key = self.get_previous_key().map(|key| Domain::Annotation.hash(&key));
        Annotation { key: Domain::Annotation.hash(&self), previous_key, value: value.into() }
    }

    /// Returns the key before this one in its log.
    fn get_previous_key(mut self) -> Option<Self> {
        let (Self::LabelChange(_, index)
        | Self::RosterChange(index)
        | Self::GrantRename(_, index)
        | Self::OrganizationNameChange(_, index)
        | Self::MemberNameChange(_, _, index)) = &mut self
        else {
            return None;
        };
        *index = index.checked_sub(1)?;
        Some(self)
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

    /// Iterates over the values of a log, whose keys have consecutive indexes, from `first_index`.
    pub(crate) fn read_annotation_log<T: DeserializeOwned>(
        &self,
        first_index: u32,
        get_key: impl Fn(u32) -> AnnotationKey,
    ) -> impl Iterator<Item = Result<T>> {
        (first_index..).map_while(move |index| self.read_annotation(get_key(index)).transpose())
    }

    /// Returns the length of such a log and its last value, by an exponential search.
    pub(crate) fn read_last_annotation<T: DeserializeOwned>(
        &self,
        get_key: impl Fn(u32) -> AnnotationKey,
    ) -> Result<(u32, Option<T>)> {
        let (mut min_length, mut max_length, mut last_value) = (0, u32::MAX, None);
        while min_length < max_length {
            let index = min_length
                .midpoint(max_length)
                .min(min_length.saturating_sub(1) * 2)
                .max(min_length);
            match self.read_annotation(get_key(index))? {
                Some(value) => (min_length, last_value) = (index + 1, Some(value)),
                None => max_length = index,
            }
        }
        Ok((min_length, last_value))
    }

    /// Returns once this node has applied the writes. A key keeps its first value.
    pub(crate) async fn write_annotations(&self, annotations: Vec<Annotation>) -> Result<()> {
        for chunk in annotations.chunks(realmlog_client::MAX_BATCH_EVENTS) {
            self.station.write_annotations(chunk.to_vec()).await?;
        }
        Ok(())
    }
}
