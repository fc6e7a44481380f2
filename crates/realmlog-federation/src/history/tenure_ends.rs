//! Whether a transfer that only a retired key has certified is the one that its station made.
//!
//! The next station's certificate proves nothing about that: whoever has the retired key can name
//! an accomplice. The former station is therefore asked, on sessions under its current key. It
//! cannot be required to answer, because a realm must outlive it.

use std::time::Duration;

use futures::future::join_all;
use realmlog_core::VerifiedStation;
use realmlog_ledger::{Ledger, LedgerKind};
use realmlog_protocol::RealmId;

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{Request, Response, TenureEnd};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

impl Context {
    pub fn serve_tenure_end(&self, end: &TenureEnd) -> Response {
        match self.judge_tenure_end(end) {
            Ok(is_genuine) => Response::TenureEnd { is_genuine },
            Err(FederationError::NotFound) => Response::NotFound,
            Err(_) => Response::Unavailable,
        }
    }

    /// Fails with `NotFound` unless a ledger of this node confirms or contradicts `end`.
    fn judge_tenure_end(&self, end: &TenureEnd) -> Result<bool> {
        for ledger in [&self.ledgers.governed, &self.ledgers.mirror] {
            if ledger.get_head(&end.realm).is_none() {
                continue;
            }
            if let Some(header) = ledger.read_commit_header(&end.realm, end.commit_number)? {
                return Ok(header.compute_hash() == end.commit_hash);
            }
            if self.excludes_later_end(ledger, end) {
                return Ok(false);
            }
        }
        Err(FederationError::NotFound)
    }

    /// Returns whether the tenure of `end` has ended in `ledger`, or this station still governs.
    fn excludes_later_end(&self, ledger: &Ledger, end: &TenureEnd) -> bool {
        let settings = ledger.read_state(&end.realm, |state| state.get_settings().copied());
        settings.flatten().is_some_and(|settings| {
            settings.tenure > end.tenure
                || (ledger.get_kind() == LedgerKind::Governed
                    && settings.station == self.organization)
        })
    }

    /// Fails if the organization of the retired `certifier` disowns `end`. It also fails if that
    /// organization is silent, and has certified the mirror's head with a later key.
    pub(super) async fn confirm_tenure_end(
        &self,
        end: TenureEnd,
        certifier: &VerifiedStation,
    ) -> Result<()> {
        let (station, request) = (certifier.organization, Request::TenureEnd(end));
        let ask_node = async |link| match self.call_peer(link, &request, REQUEST_TIMEOUT).await? {
            Response::TenureEnd { is_genuine } => Ok(is_genuine),
            _ => Err(FederationError::Unavailable),
        };
        let mut verdicts = join_all(self.list_bulk_links(station).into_iter().map(ask_node)).await;
        verdicts.extend((station == self.organization).then(|| self.judge_tenure_end(&end)));

        let is_unknown = |verdict: &Result<bool>| matches!(verdict, Err(FederationError::NotFound));
        // A replica that lags disowns a transfer that the others confirm.
        let problem = match verdicts.iter().flatten().max() {
            Some(true) => return Ok(()),
            Some(false) => "disowns it",
            None if !verdicts.is_empty() && verdicts.iter().all(is_unknown) => return Ok(()),
            None if !self.has_later_certificate(&end.realm, certifier)? => return Ok(()),
            None => "has used a later key in this realm and does not confirm it",
        };
        Err(FederationError::InvalidResponse(format!(
            "a retired key certified the transfer in commit {}, and organization {station} {problem}",
            end.commit_number
        )))
    }

    /// Returns whether a successor of `certifier` has certified the mirror's head of `realm`.
    fn has_later_certificate(&self, realm: &RealmId, certifier: &VerifiedStation) -> Result<bool> {
        let Some(head) = self.ledgers.mirror.get_head(realm) else { return Ok(false) };
        let certificate = self.ledgers.mirror.read_certificate(realm, head.number)?;
        let key = certificate.and_then(|stored| self.load_station(&stored.station_certificate));
        Ok(key.is_some_and(|key| {
            key.organization == certifier.organization && key.key_epoch > certifier.key_epoch
        }))
    }
}
