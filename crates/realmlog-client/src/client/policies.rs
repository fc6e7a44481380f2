//! Protected records, reserved keys and a circle's maximum hold.

use std::time::Duration;

use bytes::Bytes;
use realmlog_protocol::{CircleId, RealmId, StoredPolicy, WritePolicy};

use super::transactions::remove_operation_index;
use crate::{Client, Committed, Operation, RecordQuery, RecordResponse, RecordWrite, Result};

impl Client {
    /// Like [`Self::put_record`], and restricts the record's writers until it is deleted. Fails with
    /// `not_author` unless the put creates the record, or this person has set its protection.
    pub async fn put_protected_record(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
        value: impl Into<Bytes>,
        write: impl Into<RecordWrite>,
        policy: WritePolicy,
    ) -> Result<Committed> {
        let operations = [
            Operation::put(circle, key, value, write),
            Operation::Protect { circle, key: key.to_owned(), policy },
        ];
        let transaction = self.commit_transaction(realm, &operations, None).await;
        Ok(transaction.map_err(remove_operation_index)?.operations.remove(0))
    }

    /// Restricts the writers of a record that does not exist, or with `None` ends that. It needs the
    /// admin role and the permission `member.set_role`. The reservation outlasts a deletion.
    pub async fn reserve_record(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
        policy: Option<WritePolicy>,
    ) -> Result<Committed> {
        self.commit_operation(realm, Operation::Reserve { circle, key: key.to_owned(), policy })
            .await
    }

    /// Returns the reservation of `key`, whether or not its record exists.
    pub async fn get_reservation(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
    ) -> Result<Option<StoredPolicy>> {
        let query = RecordQuery {
            key: key.to_owned(),
            proof: false,
            min_commit: self.get_min_commit(realm),
        };
        let RecordResponse { head, reservation, .. } =
            self.get_json(&format!("/v1/realms/{realm}/circles/{circle}/record"), &query).await?;
        self.observe_head(realm, &head);
        Ok(reservation)
    }

    /// Limits the later holds and delays in `circle`. It needs the rights of [`Self::reserve_record`].
    pub async fn set_max_hold(
        &self,
        realm: RealmId,
        circle: CircleId,
        max_hold: Duration,
    ) -> Result<Committed> {
        self.commit_operation(realm, Operation::SetMaxHold { circle, max_hold }).await
    }
}
