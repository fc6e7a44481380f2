//! The path of every write: choose a basis, sign, submit and verify the receipt.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use realmlog_protocol::{
    Action, CircleId, CommitCertificate, CommitHeader, Cursor, ErrorCode, EventId, Generation,
    OrganizationId, Outcome, RealmId, Receipt, Submission, encode_checked_commit,
};
use tokio::time::Instant;

use super::RealmPosition;
use super::signer::is_grant_error;
use crate::{Client, ClientError, CommitStations, Head, ReadQuery, Result};

/// The head is read again before a write if the known one is older than this.
const MAX_BASIS_AGE: Duration = Duration::from_secs(60);

/// An event before it has a basis and a signature.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The circle that the action applies to.
    pub circle: CircleId,
    /// What the event does.
    pub action: Action,
    /// The body's content.
    pub content: Bytes,
    /// Replaces the random nonce and salt.
    pub citation: Option<Citation>,
}

/// The values with which an event of a successor realm cites its original.
#[derive(Clone, Copy, Debug)]
pub struct Citation {
    /// For a record, the original's version without a generation's offset.
    pub nonce: u64,
    /// The salt of the original's body.
    pub salt: [u8; 16],
}

impl Draft {
    /// Creates a draft.
    pub fn new(circle: CircleId, action: Action, content: impl Into<Bytes>) -> Self {
        Self { circle, action, content: content.into(), citation: None }
    }

    /// Makes the station refuse the event if a commit after the plain `number` has changed what the
    /// caller has checked. docs/api.md lists those checks.
    pub(crate) fn with_checked_commit(self, number: u64) -> Self {
        self.with_nonce(encode_checked_commit(number))
    }

    pub(crate) fn with_nonce(self, nonce: [u8; 8]) -> Self {
        let nonce = u64::from_le_bytes(nonce);
        Self { citation: Some(Citation { nonce, salt: rand::random() }), ..self }
    }
}

/// A committed event with its verified receipt.
#[derive(Clone, Debug)]
pub struct Committed {
    /// The event's id.
    pub event_id: EventId,
    /// The commit that holds the event, as a `min_commit`. `receipt` has the plain number.
    pub commit_number: u64,
    /// The event's index in that commit.
    pub entry_index: u32,
    /// The station's proof.
    pub receipt: Box<Receipt>,
}

impl Committed {
    /// Returns the event's position.
    pub fn get_cursor(&self) -> Cursor {
        Cursor { commit_number: self.commit_number, entry_index: self.entry_index }
    }

    /// Returns the version that a `record.put` gave its record.
    pub fn get_record_version(&self) -> u64 {
        self.get_cursor().to_record_version()
    }
}

impl Client {
    /// Commits one event. Concurrent calls for one realm share a request, in no particular order.
    pub async fn send(
        &self,
        realm: RealmId,
        circle: CircleId,
        action: Action,
        content: impl Into<Bytes>,
    ) -> Result<Committed> {
        self.send_all(realm, vec![Draft::new(circle, action, content)]).await?.swap_remove(0)
    }

    /// Commits `drafts` in order and returns one result for each. The outer error means that
    /// nothing was sent; it is `overloaded` if too many writes already wait for the station.
    ///
    /// A draft is signed again, and then follows the others, only if its basis was too old or its
    /// grant has been renewed, no copy of the first event can commit, and no later draft of its
    /// circle can have committed.
    pub async fn send_all(
        &self,
        realm: RealmId,
        drafts: Vec<Draft>,
    ) -> Result<Vec<Result<Committed>>> {
        let flow =
            self.connection.get_flow(self.get_position(realm).map(|position| position.station));
        let byte_count = drafts.iter().map(|draft| draft.content.len()).sum();
        let is_content = drafts.iter().all(|draft| draft.action.is_content());
        let admission = flow.backlog.admit_writes(drafts.len(), byte_count, is_content);
        let admission = admission.map_err(ClientError::Refused)?;
        // Boxed so that a refused write allocates little.
        let results = Box::pin(self.commit_drafts(realm, drafts)).await?;
        if results.iter().any(Result::is_ok) {
            admission.record_commit();
        }
        Ok(results)
    }

    /// Returns a position that is recent enough to be a basis.
    pub(super) async fn get_recent_position(&self, realm: RealmId) -> Result<RealmPosition> {
        match self.get_position(realm) {
            Some(position) if position.observed_at.elapsed() < MAX_BASIS_AGE => Ok(position),
            _ => {
                let read = async { Ok(self.observe_head(realm, &self.get_head(realm).await?)) };
                Box::pin(self.head_reads.run_read(realm, read)).await
            }
        }
    }

    async fn commit_drafts(
        &self,
        realm: RealmId,
        mut drafts: Vec<Draft>,
    ) -> Result<Vec<Result<Committed>>> {
        let position = self.get_recent_position(realm).await?;
        let mut position = self.decode_versions(realm, position, &mut drafts).await?;
        let mut backoff = self.connection.transport().start_backoff();
        let mut credential = self.credential();
        let has_transfer =
            drafts.iter().any(|draft| matches!(draft.action, Action::RealmTransfer(_)));
        let mut submit_time = Instant::now();
        let mut results = self.sign_and_submit(realm, position, drafts.clone()).await;
        loop {
            // The copy for a transfer can outlast the event's basis.
            if has_transfer && submit_time.elapsed() > self.connection.transport().retry_timeout {
                backoff = self.connection.transport().start_backoff();
            }
            let was_renewed = match results.iter().find_map(find_grant_error) {
                Some(code) => self.wait_for_renewal(&credential, code).await,
                None => false,
            };
            let outdated = list_replaceable(&drafts, &results, |result| {
                needs_new_basis(result) || (was_renewed && find_grant_error(result).is_some())
            });
            if outdated.is_empty() || !backoff.wait().await {
                return Ok(results);
            }
            let min_commit = position.basis.commit_number + u64::from(!was_renewed);
            let Ok(head) =
                self.wait_for_commit(realm, position.generation.encode_commit(min_commit)).await
            else {
                return Ok(results);
            };
            (position, credential) = (self.observe_head(realm, &head), self.credential());
            let replacements = outdated.iter().map(|index| drafts[*index].clone()).collect();
            submit_time = Instant::now();
            let new_results = self.sign_and_submit(realm, position, replacements).await;
            for (index, result) in outdated.into_iter().zip(new_results) {
                results[index] = result;
            }
        }
    }

    pub(super) async fn sign_and_submit(
        &self,
        realm: RealmId,
        position: RealmPosition,
        drafts: Vec<Draft>,
    ) -> Vec<Result<Committed>> {
        let credential = self.credential();
        let sign = |draft: Draft| credential.sign_draft(realm, position.basis, draft);
        let submissions: Vec<_> = drafts.into_iter().map(sign).collect();
        if submissions.is_empty() {
            return Vec::new();
        }
        let (outcomes, generation) = self.submit_signed(position.station, &submissions).await;
        let mut results = Vec::with_capacity(outcomes.len());
        for (submission, outcome) in submissions.into_iter().zip(outcomes) {
            results
                .push(self.accept_outcome(submission, outcome, position.station, generation).await);
        }
        let codes = results.iter().filter_map(|result| match result.as_ref().err()? {
            ClientError::Unknown { reason, .. } => Some(reason.code),
            error => Some(error.code()),
        });
        for code in BTreeSet::from_iter(codes) {
            self.observe_failure(realm, code).await;
        }
        results
    }

    async fn accept_outcome(
        &self,
        submission: Submission,
        outcome: Outcome,
        station: OrganizationId,
        generation: Generation,
    ) -> Result<Committed> {
        let reason = match outcome {
            Outcome::Refused(reason) => return Err(ClientError::Refused(reason)),
            Outcome::Expired(reason) => return Err(ClientError::Expired(reason)),
            Outcome::Unknown(reason) => reason,
            Outcome::Committed(receipt) => {
                let event_id = submission.event.compute_id();
                let realm = submission.event.get_target_realm(event_id);
                match self.verify_receipt(realm, event_id, receipt, station, generation).await {
                    Ok(committed) => return Ok(committed),
                    Err(error) => error.to_rejection(),
                }
            }
        };
        Err(ClientError::Unknown { reason, submission: Box::new(submission) })
    }

    pub(super) async fn verify_receipt(
        &self,
        realm: RealmId,
        event_id: EventId,
        receipt: Box<Receipt>,
        station: OrganizationId,
        generation: Generation,
    ) -> Result<Committed> {
        let header = receipt.header;
        if header.realm != realm || !receipt.includes_event(&event_id) {
            let message = format!("the receipt does not prove event {event_id} in realm {realm}");
            return Err(ClientError::InvalidResponse(message));
        }
        let signer = self.verify_commit(&header, &receipt.certificate, station).await?;
        self.observe_receipt(&header, signer, generation);
        Ok(Committed {
            event_id,
            commit_number: generation.encode_commit(header.number),
            entry_index: receipt.entry_index,
            receipt,
        })
    }

    /// Checks that `known_station`, the station at that commit or a later one certified
    /// `header`. Returns that station.
    pub(super) async fn verify_commit(
        &self,
        header: &CommitHeader,
        certificate: &CommitCertificate,
        known_station: OrganizationId,
    ) -> Result<OrganizationId> {
        let signer = self.connection.verify_certificate(header.compute_hash(), certificate).await?;
        let CommitHeader { realm, number, .. } = *header;
        if signer == known_station
            || self.get_position(realm).is_some_and(|position| position.station == signer)
            || Box::pin(self.wait_for_commit_number(realm, number)).await?.station == signer
            || Box::pin(self.list_commit_stations(realm, number)).await?.contains(&signer)
        {
            return Ok(signer);
        }
        let message = format!(
            "commit {number} is certified by {signer}, which is not the station of realm {realm}"
        );
        Err(ClientError::InvalidResponse(message))
    }

    /// Lists the stations that may certify the commit with the plain `number`.
    async fn list_commit_stations(
        &self,
        realm: RealmId,
        number: u64,
    ) -> Result<Vec<OrganizationId>> {
        let path = format!("/v1/realms/{realm}/commits/{number}/stations");
        let query = ReadQuery { min_commit: self.get_min_commit(realm) };
        Ok(self.get_json::<CommitStations>(&path, &query).await?.stations)
    }

    /// Waits for a commit whose `number` is plain, and whose generation this client may not know.
    async fn wait_for_commit_number(&self, realm: RealmId, number: u64) -> Result<Head> {
        let wait = || self.wait_for_commit(realm, self.get_generation(realm).encode_commit(number));
        match wait().await {
            // The failure has made this client read the generation.
            Err(error) if error.code() == ErrorCode::InvalidCursor => wait().await,
            result => result,
        }
    }
}

/// Lists the indexes of the drafts to sign again. It leaves out those whose replacement could
/// commit behind a later draft of the same circle.
fn list_replaceable(
    drafts: &[Draft],
    results: &[Result<Committed>],
    is_outdated: impl Fn(&Result<Committed>) -> bool,
) -> Vec<usize> {
    let (mut indexes, mut written_circles) = (Vec::new(), BTreeSet::new());
    for (index, (draft, result)) in drafts.iter().zip(results).enumerate().rev() {
        if result.as_ref().err().is_none_or(ClientError::is_outcome_unknown) {
            written_circles.insert(draft.circle);
        } else if is_outdated(result) && !written_circles.contains(&draft.circle) {
            indexes.push(index);
        }
    }
    indexes.reverse();
    indexes
}

fn find_grant_error(result: &Result<Committed>) -> Option<ErrorCode> {
    match result {
        Err(ClientError::Refused(reason)) if is_grant_error(reason.code) => Some(reason.code),
        _ => None,
    }
}

fn needs_new_basis(result: &Result<Committed>) -> bool {
    match result {
        Err(ClientError::Expired(_)) => true,
        Err(ClientError::Refused(reason)) => reason.code == ErrorCode::RoleNewerThanBasis,
        _ => false,
    }
}
