//! The name that a person shares with the members of a realm.

use realmlog_protocol::{Domain, RealmId, Signature, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Author, Client, Result};

/// A person's own name in a realm. It is signed because a read token only allows reads.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DisplayName {
    /// A realm of which the person is a member, in any role.
    #[schema(value_type = String)]
    pub realm: RealmId,
    /// Empty to remove the name.
    pub text: String,
    /// By the token's key, over the hash of `realm` and `text` in the domain `DisplayName`.
    #[schema(value_type = String)]
    pub signature: Signature,
    /// The node judges membership at this commit or a later one.
    pub min_commit: Option<u64>,
}

impl DisplayName {
    /// Signs the name with a person's `key`.
    pub fn new(realm: RealmId, text: &str, key: &SigningKey) -> Self {
        let signature = key.sign(&Domain::DisplayName.hash(&(realm, text)));
        Self { realm, text: text.to_owned(), signature, min_commit: None }
    }

    /// Returns whether the signature holds under `key`.
    pub fn is_signed_by(&self, key: &VerifyingKey) -> bool {
        key.verify(&Domain::DisplayName.hash(&(self.realm, &self.text)), &self.signature)
    }
}

impl Client {
    /// Shows `name` as this person's `display_name` throughout `realm`. An empty `name` removes it.
    /// Other organizations get it shortly after this returns.
    pub async fn share_name(&self, realm: RealmId, name: &str) -> Result<Author> {
        let request = DisplayName {
            min_commit: self.get_min_commit(realm),
            ..DisplayName::new(realm, name, self.credential().key())
        };
        self.submit_name_change("/v1/display-names", Some(realm), &request).await
    }
}
