//! The reads with which a client can still sign in a realm that this node has no room to advance.

use realmlog_client::Head;
use realmlog_protocol::{Generation, RealmId};

use crate::ApiState;
use crate::error::Result;
use crate::read_memory::ReadResult;
use crate::reader::{Reader, RealmSource};

impl Reader {
    /// Like [`Reader::read_realm`], for a `read` whose result no later commit can change or redact.
    /// In a realm that has missed commits for lack of disk space, `read` gets the head to report, which
    /// is that of the last commit that the node has seen, and must return no body.
    pub async fn read_for_signing<T: ReadResult>(
        &self,
        state: &ApiState,
        realm: RealmId,
        min_commit: Option<u64>,
        read: impl Fn(&RealmSource<'_>, Option<Head>) -> Result<T>,
    ) -> Result<T> {
        let scanned_head = (state.node.check_disk_share(&realm).is_err())
            .then(|| state.node.get_scanned_head(&realm, &self.bundle.get_identity()))
            .flatten()
            .filter(|head| state.station.check_scanned_floor(&realm, head.number).is_ok());
        let head = scanned_head.map(|head| Head {
            commit_number: head.number,
            commit_hash: head.commit_hash,
            state_digest: head.state_digest,
            timestamp: head.timestamp,
            event_count: head.event_count,
            station: head.station,
            generation: Generation::default(),
        });
        let is_recent =
            |head: &Head| Some(state.encode_response(&realm, *head).get_min_commit()) >= min_commit;
        if let Some(head) = head.filter(is_recent) {
            let read = |source: &RealmSource<'_>| read(source, Some(head));
            // A refusal may not hold at that head.
            if let Ok(result) = self.read_stored_realm(state, realm, None, read).await {
                state.station.record_scanned_head(realm, head.commit_number).await?;
                return Ok(result);
            }
        }
        self.read_realm(state, realm, min_commit, |source| read(source, None)).await
    }
}
