//! Forwards other stations' runs to the targets that those stations have assigned.

use std::sync::Arc;

use realmlog_protocol::{CommitCertificate, RealmId};

use super::relay_duties::IntakePosition;
use super::runs::{OutgoingRun, is_too_large_to_push};
use super::{Action, CommitRun, LedgerRole, Ledgers, Publisher};
use crate::heads::HeadsKind;

impl Publisher {
    pub(super) fn relay_run(
        &mut self,
        CommitRun { head, commits }: CommitRun<'_>,
        certificate: &CommitCertificate,
        ledgers: &impl Ledgers,
    ) {
        let targets = self.duties.list_targets(&head.station, &head.realm);
        let Some(targets) = targets.filter(|_| !commits.is_empty()) else { return };
        let is_announced = is_too_large_to_push(commits);
        let run = Arc::new(OutgoingRun::new(commits.to_vec(), certificate.clone(), true));
        ledgers.read_membership(LedgerRole::Mirror, &head.realm, |state| {
            for target in targets {
                match run.select_for(target, state) {
                    Some(_) if is_announced => {
                        self.streams.send_heads(*target, HeadsKind::Changed, vec![head.into()])
                    }
                    Some(selection) => self.streams.buffer_run(*target, selection, ledgers),
                    None => {}
                }
            }
        });
    }

    /// Stops relaying to the withdrawn targets that have got their runs.
    pub(super) fn complete_withdrawals(
        &mut self,
        processed: IntakePosition,
        ledgers: &impl Ledgers,
    ) {
        let is_pending = |station, realm: &RealmId| ledgers.has_unapplied_commits(realm, station);
        for station in self.duties.complete_withdrawals(processed, is_pending) {
            self.streams.push_action(Action::SetRelayedStation { station, is_relayed: false });
        }
    }
}
