//! Keeps an import from bringing back messages that are past retention.

use realmlog_ledger::HistoryPage;
use realmlog_protocol::{Action, Body, CommitRun, Cursor, Event, RealmId, Rejection};

use super::importer::{list_entries, list_missing_bodies};
use crate::errors::convert_ledger_error;
use crate::machine::{MarkKind, RealmMark};
use crate::node::Node;

fn is_message(event: &Event) -> bool {
    matches!(event.action, Action::MessagePost | Action::MessageEdit(_))
}

impl Node {
    /// Removes the messages past retention from `bodies`, which has one item per entry of `run`.
    pub(super) fn remove_expired_bodies(&self, run: &CommitRun, bodies: &mut [Option<Body>]) {
        let cutoff = self.ledgers.governed.get_expiry_cutoff();
        let commits = run.commits.iter().take_while(|commit| commit.timestamp < cutoff);
        for (entry, body) in commits.flat_map(|commit| &commit.entries).zip(bodies) {
            body.take_if(|_| is_message(&entry.event));
        }
    }

    /// Records the last message of the transferred `page` that lacks its body and whose commit is past
    /// retention. The ledger counts such a body as missing, so a recovery would import it.
    pub(super) async fn mark_expired_messages(&self, page: &HistoryPage) -> Result<(), Rejection> {
        let run = &page.run;
        // In a recovery, the former station may instead have deleted its copy after a lost takeover.
        if !self.shared_state.mode.borrow().is_whole() {
            return Ok(());
        }
        let cutoff = self.peers.get().map_or(0, |peers| peers.find_expiry_cutoff(&run.realm));
        // A transfer can precede the former station's first announcement of its retention.
        let cutoff = cutoff.max(self.ledgers.governed.get_expiry_cutoff());
        let expired_count = run.commits.partition_point(|commit| commit.timestamp < cutoff);
        let end_number = run.first_number + expired_count as u64;
        let missing = list_missing_bodies(&self.ledgers.mirror, page);
        let last_number = list_entries(run)
            .filter(|(position, entry)| {
                position.commit_number < end_number
                    && is_message(&entry.event)
                    && missing.binary_search_by_key(position, |body| body.position).is_ok()
            })
            .last()
            .map(|(position, _)| position.commit_number);
        let Some(last_number) = last_number else { return Ok(()) };
        self.add_marks(RealmMark::ExpiredBeforeTransfer(last_number + 1), &[run.realm]).await
    }

    /// Leaves out the messages past this or a former station's retention, which a member without that
    /// setting still has.
    pub(super) fn select_unexpired_bodies<T>(
        &self,
        realm: RealmId,
        bodies: Vec<(Cursor, T)>,
    ) -> Result<Vec<(Cursor, T)>, Rejection> {
        let ledger = &self.ledgers.governed;
        let cutoff = ledger.get_expiry_cutoff();
        let expired_count = match MarkKind::ExpiredBeforeTransfer.read_mark(ledger, &realm) {
            Some(RealmMark::ExpiredBeforeTransfer(commit_count)) => commit_count,
            _ if cutoff == 0 => return Ok(bodies),
            _ => 0,
        };
        let mut unexpired_bodies = Vec::new();
        for (position, body) in bodies {
            let entry = ledger.read_entry(&realm, position).map_err(convert_ledger_error)?;
            let is_expired = entry.is_some_and(|stored| {
                is_message(&stored.entry.event)
                    && (stored.timestamp < cutoff || position.commit_number < expired_count)
            });
            unexpired_bodies.extend((!is_expired).then_some((position, body)));
        }
        Ok(unexpired_bodies)
    }
}
