//! Completes the pages of a transfer. No replica fetches a body after the import, and the former
//! station then deletes its copy.

use realmlog_protocol::{Body, CommitRun, Cursor, Rejection, reject, require};

use crate::node::Node;

impl Node {
    /// Asks the former station for each unredacted body of `run` that `bodies` lacks. The mirror
    /// does not fetch again what its own retention has expired.
    pub(super) async fn fetch_absent_bodies(
        &self,
        run: &CommitRun,
        bodies: &mut [Option<Body>],
    ) -> Result<(), Rejection> {
        let realm = run.realm;
        let entries = (run.first_number..).zip(&run.commits).flat_map(|(commit_number, commit)| {
            let cursors = (0..).map(move |entry_index| Cursor { commit_number, entry_index });
            cursors.zip(&commit.entries)
        });
        let (mirror, mut absent) = (&self.ledgers.mirror, Vec::new());
        for ((cursor, entry), body) in entries.zip(bodies) {
            if entry.event.body.is_some()
                && body.is_none()
                && !mirror.is_redacted(&realm, &entry.event).is_ok_and(|is_redacted| is_redacted)
            {
                absent.push((cursor, &entry.event, body));
            }
        }
        while !absent.is_empty() {
            let peers = self.peers.get().expect("an import starts once peer services are set");
            let cursors = absent.iter().map(|(cursor, ..)| *cursor).collect();
            let answers =
                peers.request_transferred_bodies(realm, cursors).await.ok_or_else(|| {
                    reject!(
                        StationUnavailable,
                        "the former station has not sent all bodies of realm {realm}"
                    )
                })?;
            for ((cursor, event, body), answer) in absent.drain(..answers.len()).zip(answers) {
                require!(
                    answer.is_none() || event.check_body(answer.as_ref()).is_ok(),
                    StationUnavailable,
                    "the former station has sent an altered body for entry {cursor} of realm {realm}"
                );
                *body = answer;
            }
        }
        Ok(())
    }
}
