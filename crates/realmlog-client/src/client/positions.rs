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

    fn get_min_commit(&self) -> u64 {
        self.generation.encode_commit(self.basis.commit_number)
    }
}

impl ClientState {
    pub(super) fn get_min_commit(&self, realm: &RealmId) -> Option<u64> {
        let streamed_commit = self.streamed_commits.get(realm).copied();
        self.realms.get(realm).map(RealmPosition::get_min_commit).max(streamed_commit)
    }
}

impl Client {
    pub(super) fn get_position(&self, realm: RealmId) -> Option<RealmPosition> {
        self.state.lock().realms.get(&realm).copied()
    }

    pub(super) fn get_generation(&self, realm: RealmId) -> Generation {
        self.get_position(realm).map(|position| position.generation).unwrap_or_default()
    }

    pub(crate) fn get_min_commit(&self, realm: RealmId) -> Option<u64> {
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
        self.update_position(
            realm,
            head.get_basis(),
            head.station,
            head.timestamp,
            Some(head.generation),
        )
    }

    /// Records a verified receipt, and returns the generation of its commit.
    pub(super) async fn observe_receipt(
        &self,
        header: &CommitHeader,
        certificate: EvidenceId,
    ) -> Result<Generation> {
        let (realm, station) =
            (header.realm, self.connection.get_station_authority(certificate).await?);
        // A receipt names no generation. Only a recovery starts one, always under a new key.
        if station.key_epoch != KeyEpoch::default()
            && self.get_position(realm).is_none_or(|known| known.certificate != Some(certificate))
        {
            self.refresh_generation(realm).await;
        }
        self.update_position(
            realm,
            header.get_basis(),
            station.organization,
            header.timestamp,
            None,
        );
        let mut state = self.state.lock();
        let position = state.realms.get_mut(&realm).expect("positions are never removed");
        position.certificate = Some(certificate);
        Ok(position.generation)
    }

    /// Lets later calls succeed if `code` may mean that this client's position has been lost.
    pub(crate) async fn observe_failure(&self, realm: RealmId, code: ErrorCode) {
        use ErrorCode::{InvalidCursor, UnknownBasis, WrongBasisDigest};
        if matches!(code, InvalidCursor | UnknownBasis | WrongBasisDigest) {
            self.refresh_generation(realm).await;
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

    /// A failure is ignored: a token of the old generation then gets an error, and another attempt.
    async fn refresh_generation(&self, realm: RealmId) {
        let Ok(request) = Request::get(&format!("/v1/realms/{realm}/head"), &()) else { return };
        if let Ok(head) = Box::pin(self.fetch_json(request)).await {
            self.observe_head(realm, &head);
        }
    }

    fn update_position(
        &self,
        realm: RealmId,
        basis: Basis,
        station: OrganizationId,
        timestamp: Timestamp,
        generation: Option<Generation>,
    ) -> RealmPosition {
        let mut state = self.state.lock();
        let known = state.realms.get(&realm).copied();
        if let (Some(generation), Some(&token)) = (generation, state.streamed_commits.get(&realm)) {
            let check_distance = |number| generation.check_distance(number, basis.commit_number);
            let is_new = known.is_none_or(|known| known.generation != generation);
            if is_new && generation.decode_commit(token).and_then(check_distance).is_err() {
                state.streamed_commits.remove(&realm);
            }
        }
        let generation = generation.or(known.map(|known| known.generation)).unwrap_or_default();
        if let Some(known) = known
            && known.generation == generation
            && known.basis.commit_number > basis.commit_number
        {
            return known;
        }
        // The head of a page has an earlier time if its commit is hidden.
        let same_history = known.filter(|known| known.generation == generation);
        let timestamp = same_history.map_or(timestamp, |known| timestamp.max(known.timestamp));
        let (observed_at, certificate) =
            (Instant::now(), known.and_then(|known| known.certificate));
        let position =
            RealmPosition { basis, station, timestamp, observed_at, generation, certificate };
        state.realms.insert(realm, position);
        position
    }
}
