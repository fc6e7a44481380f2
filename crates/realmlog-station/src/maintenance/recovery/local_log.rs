//! Reads what the leader's two ledgers hold of a realm that is being recovered.

use std::collections::BTreeMap;

use realmlog_core::RealmState;
use realmlog_ledger::{CommitId, Ledger, LedgerError, Ledgers, allow_remote_wait};
use realmlog_protocol::{KeyEpoch, KeyStanding, OrganizationId, RealmId, Rejection, reject};

use super::decision::LocalLog;
use crate::errors::convert_ledger_error;
use crate::machine::{Claim, Opening};
use crate::node::Node;

/// Returns the first commit number and the station of each tenure.
pub(super) fn list_tenures(ledger: &Ledger, realm: &RealmId) -> Vec<(u64, OrganizationId)> {
    ledger.list_tenures(realm).unwrap_or_default()
}

impl Node {
    /// Runs `read` on a thread on which it can wait for archived commits.
    pub(super) async fn read_ledgers<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Ledgers) -> Result<T, LedgerError> + Send + 'static,
    ) -> Result<T, Rejection> {
        let ledgers = self.ledgers.clone();
        let result = tokio::task::spawn_blocking(move || allow_remote_wait((), || read(&ledgers)));
        result.await.map_err(|error| reject!(Internal, "{error}"))?.map_err(convert_ledger_error)
    }

    pub(super) fn get_opening(&self, realm: &RealmId) -> Option<Opening> {
        self.read_state().openings.realms.get(realm).cloned()
    }

    pub(super) fn find_released_count(&self, realm: &RealmId) -> Result<Option<u64>, Rejection> {
        let count = self.read_state().find_released_count(&self.ledgers.governed, realm);
        count.map_err(convert_ledger_error)
    }

    /// Returns [`LocalLog::final_count`].
    pub(super) fn count_final_commits(&self, realm: &RealmId) -> Result<u64, Rejection> {
        let governed_count = self.ledgers.governed.get_commit_count(realm);
        Ok(self.find_released_count(realm)?.unwrap_or(0).max(governed_count))
    }

    /// Returns whether the mirror of `realm` has commits after the final ones, and continues them.
    pub(super) async fn does_mirror_extend(&self, realm: RealmId) -> Result<bool, Rejection> {
        let (governed, mirror) = (&self.ledgers.governed, &self.ledgers.mirror);
        if mirror.get_commit_count(&realm) <= self.count_final_commits(&realm)? {
            return Ok(false);
        }
        if let Some(released_count) = self.find_released_count(&realm)? {
            let is_departure = |pair: &[(u64, OrganizationId)]| {
                pair[0].1 == self.organization && pair[1].0 == released_count
            };
            if !list_tenures(mirror, &realm).windows(2).any(is_departure) {
                return Ok(false);
            }
        }
        let Some(head) = governed.get_head(&realm) else { return Ok(true) };
        let hash = self.read_ledgers(move |it| it.mirror.read_commit_hash(&realm, head.number));
        Ok(hash.await? == Some(head.commit_hash))
    }

    /// Also returns the ledger that holds the end of the log.
    pub(super) async fn read_local_log(
        &self,
        realm: RealmId,
        claims: &[Claim],
    ) -> Result<(LocalLog, &Ledger), Rejection> {
        let final_count = self.count_final_commits(&realm)?;
        let is_extended = self.does_mirror_extend(realm).await?;
        let ledger = if is_extended { &self.ledgers.mirror } else { &self.ledgers.governed };
        let commits = claims.iter().flat_map(|claim| [Some(claim.commit), claim.fork]).flatten();
        let (numbers, source) = (Vec::from_iter(commits.map(|it| it.number)), ledger.clone());
        let read_hashes = move |_: &Ledgers| {
            let mut hashes = BTreeMap::new();
            for number in numbers {
                hashes.extend(source.read_commit_hash(&realm, number)?.map(|hash| (number, hash)));
            }
            Ok(hashes)
        };
        let has_claims = !claims.is_empty();
        let log = LocalLog {
            final_count,
            commit_count: ledger.get_commit_count(&realm).max(final_count),
            hashes: if has_claims {
                self.read_ledgers(read_hashes).await?
            } else {
                BTreeMap::new()
            },
            last_transfer_number: list_tenures(ledger, &realm)
                .last()
                .and_then(|(start, _)| start.checked_sub(1)),
            admission_epoch: match has_claims {
                true => self.find_admission_epoch(ledger, &realm),
                false => KeyEpoch::default(),
            },
        };
        Ok((log, ledger))
    }

    /// Returns [`LocalLog::admission_epoch`].
    fn find_admission_epoch(&self, ledger: &Ledger, realm: &RealmId) -> KeyEpoch {
        let read_frontier = |state: &RealmState| state.get_frontier(&self.organization).copied();
        let find_key = || {
            let id =
                ledger.read_partial_state(realm, read_frontier)??.checkpoint.station_certificate;
            self.load_evidence(&id).ok()?;
            self.evidence.find_station(&id)
        };
        let key = find_key().filter(|key| self.judge_key(key) != KeyStanding::Conflicting);
        key.map(|key| key.key_epoch).unwrap_or_default()
    }

    /// Returns the claim that the mirror itself holds beyond the final commits of `realm`.
    pub(super) async fn read_mirrored_claim(
        &self,
        realm: RealmId,
    ) -> Result<Option<Claim>, Rejection> {
        let Some(head) = self.ledgers.mirror.get_head(&realm) else { return Ok(None) };
        let tenures = list_tenures(&self.ledgers.mirror, &realm);
        let Some(index) = tenures.iter().rposition(|(_, station)| *station == self.organization)
        else {
            return Ok(None);
        };
        let number = tenures.get(index + 1).map_or(head.number, |(start, _)| start - 1);
        if number < self.count_final_commits(&realm)? || !self.does_mirror_extend(realm).await? {
            return Ok(None);
        }
        let read_commit = move |Ledgers { mirror, .. }: &Ledgers| {
            Ok((mirror.read_commit_hash(&realm, number)?, mirror.read_certificate(&realm, number)?))
        };
        let (Some(hash), certificate) = self.read_ledgers(read_commit).await? else {
            return Ok(None);
        };
        let is_takeover = number < tenures[index].0;
        let key = match (is_takeover, certificate) {
            (true, _) => self.judge_acceptance_key(&self.read_acceptance(realm, number)?.1)?,
            (false, Some(certificate)) => {
                self.load_evidence(&certificate.station_certificate)?;
                let key = self.evidence.find_station(&certificate.station_certificate);
                key.map(|key| (key.key_epoch, self.judge_key(&key)))
            }
            (false, None) => None,
        };
        let key = key.filter(|(_, standing)| *standing != KeyStanding::Conflicting);
        let build_claim = |(key_epoch, _)| Claim {
            is_takeover,
            ..Claim::new(CommitId { number, hash }, key_epoch)
        };
        Ok(key.map(build_claim))
    }
}
