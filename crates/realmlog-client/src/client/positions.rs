//! The newest commit of each realm that a client has seen, and the generation of its tokens.

use std::time::Instant;

use realmlog_protocol::{
    Basis, CommitHeader, Cursor, ErrorCode, EvidenceId, Generation, KeyEpoch, OrganizationId,
    RealmId, Timestamp, reject,
};

use super::ClientState;
use crate::transport::Request;
use crate::{Client, ClientError, Draft, Head, Result};

#[derive(Clone, Copy)]
pub(super) struct RealmPosition {
    pub basis: Basis,
    pub station: OrganizationId,
    pub timestamp: Timestamp,
    pub observed_at: Instant,
    pub generation: Generation,
    /// A station certificate that was issued before `generation` was read.
    certificate: Option<EvidenceId>,
}

impl RealmPosition {
    /// Returns the position at which the genesis of a realm of `station` is signed.
    pub fn create_initial(station: OrganizationId) -> Self {
        let (basis, observed_at, generation) = (Basis::ZERO, Instant::now(), Generation::default());
        Self { basis, station, timestamp: 0, observed_at, generation, certificate: None }
    }

    pub(super) fn get_min_commit(&self) -> u64 {
        self.generation.encode_commit(self.basis.commit_number)
    }
}

impl ClientState {
    pub(super) fn get_min_commit(&self, realm: &RealmId) -> Option<u64> {
        let streamed_commit = self.streamed_commits.get(realm).copied();
        self.realms.get(realm).map(RealmPosition::get_min_commit).max(streamed_commit)
    }

    /// Removes the streamed token of `realm` if it is not of `generation`, whose head is `basis`.
    fn remove_replaced_commit(&mut self, realm: RealmId, generation: Generation, basis: Basis) {
        let Some(&token) = self.streamed_commits.get(&realm) else { return };
        let check_distance = |number| generation.check_distance(number, basis.commit_number);
        if generation.decode_commit(token).and_then(check_distance).is_err() {
            self.streamed_commits.remove(&realm);
        }
    }

    fn update_position(
        &mut self,
        realm: RealmId,
        basis: Basis,
        station: OrganizationId,
        timestamp: Timestamp,
        generation: Generation,
    ) -> RealmPosition {
        let known = self.realms.get(&realm).copied().filter(|known| known.generation == generation);
        if known.is_none() {
            self.remove_replaced_commit(realm, generation, basis);
        }
        if let Some(known) = known.filter(|known| known.basis.commit_number > basis.commit_number) {
            return known;
        }
        // The head of a page has an earlier time if its commit is hidden.
        let timestamp = known.map_or(timestamp, |known| timestamp.max(known.timestamp));
        let (observed_at, certificate) =
            (Instant::now(), known.and_then(|known| known.certificate));
        let position =
            RealmPosition { basis, station, timestamp, observed_at, generation, certificate };
        self.realms.insert(realm, position);
        position
    }
}

impl Client {
    pub(super) fn get_position(&self, realm: RealmId) -> Option<RealmPosition> {
        self.state.lock().realms.get(&realm).copied()
    }

    pub(super) fn get_generation(&self, realm: RealmId) -> Generation {
        self.get_position(realm).map(|position| position.generation).unwrap_or_default()
    }

    /// Returns the newest commit of `realm` that this client has seen, which its reads reflect.
    pub fn get_min_commit(&self, realm: RealmId) -> Option<u64> {
        self.state.lock().get_min_commit(&realm)
    }

    /// Makes later reads reflect the commit `token`, which a subscription has reached.
    pub(crate) fn observe_streamed_commit(&self, realm: RealmId, token: u64) {
        let mut state = self.state.lock();
        let streamed_commit = state.streamed_commits.entry(realm).or_default();
        *streamed_commit = token.max(*streamed_commit);
    }

    /// Returns the higher of `min_commit` and this client's own. A lost one stays, for the node to
    /// refuse.
    pub(crate) fn raise_min_commit(&self, realm: RealmId, min_commit: Option<u64>) -> Option<u64> {
        match min_commit.map(|token| self.get_generation(realm).decode_commit(token)) {
            Some(Err(_)) => min_commit,
            _ => min_commit.max(self.get_min_commit(realm)),
        }
    }

    /// Returns the newest known position. A head of another generation replaces any earlier one.
    pub(super) fn observe_head(&self, realm: RealmId, head: &Head) -> RealmPosition {
        let (mut state, basis) = (self.state.lock(), head.get_basis());
        state.update_position(realm, basis, head.station, head.timestamp, head.generation)
    }

    /// Reads the generation of `realm` if `certificate` is new. A receipt names no generation, and
    /// only a recovery starts one, always under a new key. A signer that may not read the realm has
    /// no use for its tokens, so a node's final refusal is ignored.
    pub(super) async fn observe_certificate(
        &self,
        realm: RealmId,
        certificate: EvidenceId,
    ) -> Result<()> {
        let station = self.connection.get_station_authority(certificate).await?;
        if station.key_epoch == KeyEpoch::default()
            || self.get_position(realm).is_some_and(|known| known.certificate == Some(certificate))
        {
            return Ok(());
        }
        match self.refresh_head(realm, Some(certificate)).await {
            Err(error @ ClientError::Api(_)) if !error.is_retryable() => return Ok(()),
            result => result?,
        }
        if let Some(position) = self.state.lock().realms.get_mut(&realm) {
            position.certificate = Some(certificate);
        }
        Ok(())
    }

    /// Records a verified receipt whose commit is of `generation`.
    pub(super) fn observe_receipt(
        &self,
        header: &CommitHeader,
        station: OrganizationId,
        generation: Generation,
    ) {
        let (mut state, CommitHeader { realm, timestamp, .. }) = (self.state.lock(), *header);
        if state.realms.get(&realm).is_none_or(|known| known.generation == generation) {
            state.update_position(realm, header.get_basis(), station, timestamp, generation);
        }
    }

    /// Lets later calls succeed if `code` may mean that this client's position has been lost.
    pub(crate) async fn observe_failure(&self, realm: RealmId, code: ErrorCode) {
        use ErrorCode::{InvalidCursor, UnknownBasis, WrongBasisDigest};
        if matches!(code, InvalidCursor | UnknownBasis | WrongBasisDigest)
            && self.refresh_generation(realm).await
            && let Some(RealmPosition { generation, basis, .. }) = self.get_position(realm)
            && !generation.is_original()
        {
            // A buffered event can bring back a token of an earlier generation.
            self.state.lock().remove_replaced_commit(realm, generation, basis);
        }
    }

    /// Replaces the version tokens in `drafts` with the versions to sign, and returns the position
    /// to sign them at. Its basis covers those versions, which ties them to their history.
    pub(super) async fn decode_versions(
        &self,
        realm: RealmId,
        mut position: RealmPosition,
        drafts: &mut [Draft],
    ) -> Result<RealmPosition> {
        let find_commit = |draft: &Draft| {
            Some(Cursor::from_record_version(draft.action.get_expected_version()?).commit_number)
        };
        let newest_token = drafts.iter().filter_map(find_commit).max().unwrap_or(0);
        if newest_token > position.get_min_commit() {
            position = self.observe_head(realm, &self.get_head(realm).await?);
        }
        // The station's own head is current, but a member may not have received the commit.
        let is_member = || position.station != self.credential().organization_id();
        if newest_token > position.get_min_commit() && is_member() {
            position = self.observe_head(realm, &self.wait_for_commit(realm, newest_token).await?);
        }
        let RealmPosition { generation, basis, .. } = position;
        for draft in drafts {
            generation.decode_action(&mut draft.action).map_err(ClientError::Refused)?;
            let Some(number) = find_commit(draft) else { continue };
            generation.check_distance(number, basis.commit_number).map_err(ClientError::Refused)?;
            if number > basis.commit_number {
                let message = "the expected version is of a commit that the realm does not have";
                return Err(ClientError::Refused(reject!(VersionConflict, "{message}")));
            }
        }
        Ok(position)
    }

    /// Returns whether the node has answered. Otherwise a token of the old generation gets an error,
    /// and another attempt.
    pub(super) async fn refresh_generation(&self, realm: RealmId) -> bool {
        self.refresh_head(realm, None).await.is_ok()
    }

    /// Reads the head without `min_commit`. Its generation covers the receipts under `certificate`.
    async fn refresh_head(&self, realm: RealmId, certificate: Option<EvidenceId>) -> Result<()> {
        let certificate_id = certificate.and_then(|id| id.to_string().try_into().ok());
        let request = Request::get(&format!("/v1/realms/{realm}/head"), &())?;
        let head: Head = Box::pin(self.fetch_json(Request { certificate_id, ..request })).await?;
        self.observe_head(realm, &head);
        Ok(())
    }
}
