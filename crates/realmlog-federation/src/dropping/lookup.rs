//! Finds events and edits in dropped history, whose index entries the mirror has dropped too.

use std::sync::Arc;

use realmlog_ledger::RemoteKey;
use realmlog_protocol::{OrganizationId, RealmId, decode, encode};
use realmlog_transport::Link;

use super::fetch::REQUEST_TIMEOUT;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{LOOKUP_CHANNEL, LookupRequest, LookupResponse};

impl Context {
    pub(super) fn register_lookup_handler(self: &Arc<Self>) {
        self.register_call_handler(LOOKUP_CHANNEL, |context, session, request, responder| {
            context.answer_in_background(session, responder, move |context, caller| {
                encode(&context.serve_lookup(caller, request))
            })
        });
    }

    /// Only a station's index is complete, so only it can say that a key matches nothing.
    fn serve_lookup(
        &self,
        caller: &OrganizationId,
        request: LookupRequest,
    ) -> Option<LookupResponse> {
        let LookupRequest { realm, key, last_number } = request;
        let is_permitted = self.get_last_visible_commit(&realm, caller) >= Some(last_number);
        (is_permitted && self.has_authority(&realm, last_number)).then_some(())?;
        let mut commit_numbers = self.ledgers.governed.find_commits(&realm, key).ok()?;
        commit_numbers.retain(|number| *number <= last_number);
        Some(LookupResponse { commit_numbers })
    }

    /// Asks the station. If it is unreachable, reads the history from any source.
    pub(super) async fn find_dropped_commits(
        self: &Arc<Self>,
        realm: RealmId,
        key: RemoteKey,
    ) -> Result<Vec<u64>> {
        let commit_count = self.ledgers.mirror.count_remote_commits(&realm);
        let request =
            encode(&LookupRequest { realm, key, last_number: commit_count.saturating_sub(1) });
        for link in self.list_block_sources(&realm).0 {
            if let Ok(Some(response)) = self.request_lookup(link, &request).await {
                return Ok(response.commit_numbers);
            }
        }
        let _scanning =
            self.dropping.scan_lock.try_lock().map_err(|_| FederationError::Unavailable)?;
        let (mut numbers, mut end) = (Vec::new(), commit_count);
        while end > 0 && (numbers.is_empty() || matches!(key, RemoteKey::Message(_))) {
            let commits = self.fetch_dropped_block(realm, end - 1).await?;
            end = commits[0].number;
            let matches =
                commits.iter().filter(|commit| commit.list_keys(realm).any(|other| other == key));
            numbers.extend(matches.map(|commit| commit.number));
        }
        Ok(numbers)
    }

    async fn request_lookup(&self, link: Link, request: &[u8]) -> Result<Option<LookupResponse>> {
        let session = self.get_call_session(link, REQUEST_TIMEOUT).await?;
        Ok(decode(&session.call(LOOKUP_CHANNEL, request, REQUEST_TIMEOUT).await?)?)
    }
}
