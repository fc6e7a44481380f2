//! The governed realms with a redaction after their remote prefix. It is realm metadata, so a restart
//! and an installed snapshot keep it.

use realmlog_protocol::{RealmId, decode, encode};

use crate::content::{Content, LedgerState};
use crate::ledger::{Ledger, LedgerKind};
use crate::realm::Realm;

/// The realm metadata that holds the commit count through the last such redaction.
pub(crate) const METADATA_NAME: &str = "unarchived_redactions";

impl Ledger {
    /// Lists the realms in which a commit after the remote prefix has a redaction or completes one.
    pub fn list_unarchived_redaction_realms(&self) -> Vec<RealmId> {
        self.list_realm_metadata(METADATA_NAME).into_iter().map(|(realm, _)| realm).collect()
    }
}

impl Content {
    /// Records that the head commit of `realm` has a redaction or completes one.
    pub fn record_unarchived_redaction(&self, realm: &Realm) {
        let commit_count = realm.get_commit_count();
        if self.kind == LedgerKind::Governed
            && commit_count > realm.summary.view.remote_commit_count
        {
            let (id, value) = (realm.get_head().realm, Some(encode(&commit_count).into()));
            self.state.lock().set_metadata(id, METADATA_NAME.to_owned(), value);
        }
    }
}

impl LedgerState {
    /// Forgets the redactions in the first `commit_count` commits of `realm`.
    pub fn clear_unarchived_redactions(&mut self, realm: &RealmId, commit_count: u64) {
        if let Some(values) = self.metadata.get_mut(METADATA_NAME)
            && let Some(value) = values.get(realm)
            && decode::<u64>(value).is_ok_and(|count| count <= commit_count)
        {
            values.remove(realm);
        }
    }
}
