//! What a recovery of the organization's station has restored for a person, who must confirm it.

use realmlog_protocol::{Domain, KeyEpoch, RealmId, Signature, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Author, Client, RealmView, Result};

/// What the last recovery may have reverted. None of it is in effect until it is confirmed or set again.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RestoredState {
    /// Identifies the recovery. Null if there was none, or if the person has confirmed it.
    #[schema(value_type = Option<Object>)]
    pub key_epoch: Option<KeyEpoch>,
    /// The labelled persons.
    pub labels: Vec<Author>,
    /// The person's own display names.
    pub display_names: Vec<RestoredDisplayName>,
    /// The pending realms whose acceptance may have been lost.
    pub pending_realms: Vec<RealmView>,
    /// Whether the node lacks some of the person's realms, so that the last two lists may be too short.
    pub is_incomplete: bool,
}

/// A person's display name in one realm.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoredDisplayName {
    #[schema(value_type = String)]
    pub realm: RealmId,
    pub text: String,
}

/// A person's statement that their [`RestoredState`] is current.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoveryConfirmation {
    /// That of the [`RestoredState`].
    #[schema(value_type = Object)]
    pub key_epoch: KeyEpoch,
    /// By the token's key, over the hash of `key_epoch` in the domain `RecoveryConfirmation`.
    #[schema(value_type = String)]
    pub signature: Signature,
}

impl RecoveryConfirmation {
    /// Signs the confirmation with a person's `key`.
    pub fn new(key_epoch: KeyEpoch, key: &SigningKey) -> Self {
        Self { key_epoch, signature: key.sign(&Domain::RecoveryConfirmation.hash(&key_epoch)) }
    }

    /// Returns whether the signature holds under `key`.
    pub fn is_signed_by(&self, key: &VerifyingKey) -> bool {
        key.verify(&Domain::RecoveryConfirmation.hash(&self.key_epoch), &self.signature)
    }
}

impl Client {
    /// Returns what this person has yet to confirm after a recovery.
    pub async fn get_restored_state(&self) -> Result<RestoredState> {
        self.get_json("/v1/restored-state", &()).await
    }

    /// Confirms the [`RestoredState`] with `key_epoch`.
    pub async fn confirm_restored_state(&self, key_epoch: KeyEpoch) -> Result<()> {
        let confirmation = RecoveryConfirmation::new(key_epoch, self.credential().key());
        self.post_query::<RestoredState>("/v1/restored-state", &confirmation).await.map(drop)
    }
}
