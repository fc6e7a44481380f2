//! The name that a person declares to a circle's readers. It is a record under a reserved key.

use realmlog_protocol::{CircleId, ExpectedVersion, GrantKind, Identity, RealmId, reject};

use crate::{Client, ClientError, Committed, MAX_NAME_BYTES, Result, is_valid_person_name};

/// Returns the key of the record that holds the display name of `person`.
pub fn format_display_name_key(Identity { organization, person }: Identity) -> String {
    format!("realmlog/display-name/{organization}/{person}")
}

impl Client {
    /// Shows `name` as this person's `display_name` to the readers of `circle`, in which the person
    /// must be a writer. An empty `name` removes it.
    pub async fn share_name(
        &self,
        realm: RealmId,
        circle: CircleId,
        name: &str,
    ) -> Result<Committed> {
        if self.credential().grant().kind != GrantKind::Person {
            return Err(ClientError::Refused(reject!(Forbidden, "only a person can share a name")));
        }
        let key = format_display_name_key(self.credential().identity());
        if name.is_empty() {
            return self.delete_record(realm, circle, &key, ExpectedVersion::Any).await;
        }
        if !is_valid_person_name(name) {
            let message = format!(
                "a display name must have at most {MAX_NAME_BYTES} bytes and no control character"
            );
            return Err(ClientError::InvalidInput(message));
        }
        self.put_record(realm, circle, &key, name.to_owned(), ExpectedVersion::Any).await
    }
}
