//! Presents the governed ledger's bodies as the items that a sibling can repair.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use realmlog_consensus::{ItemStore, StateMachineError};
use realmlog_ledger::Ledger;
use realmlog_protocol::{Cursor, RealmId, encode};

use super::convert_storage_error;

pub(super) struct BodyItems(pub Arc<Ledger>);

fn decode_key(key: &[u8]) -> io::Result<(RealmId, Cursor)> {
    borsh::from_slice(key)
}

impl ItemStore for BodyItems {
    fn list_damaged_items(&self) -> Result<Vec<Bytes>, StateMachineError> {
        let bodies =
            self.0.list_damaged_bodies().map_err(|error| convert_storage_error(error.into()))?;
        Ok(bodies.iter().map(|key| encode(key).into()).collect())
    }

    fn read_item(&self, key: &[u8]) -> Result<Option<Bytes>, StateMachineError> {
        let (realm, position) = decode_key(key)?;
        self.0
            .read_intact_body(&realm, position)
            .map_err(|error| convert_storage_error(error.into()))
    }

    fn repair_item(&self, key: &[u8], content: &Bytes) -> Result<(), StateMachineError> {
        let (realm, position) = decode_key(key)?;
        self.0
            .repair_body(&realm, position, content)
            .map_err(|error| convert_storage_error(error.into()))
    }
}
