//! Erasures that are not in a realm's log: a station's retention, the redactions of closed realms, and
//! those of commits that the mirror has no room for.
//!
//! A gateway announces the first two to each peer and sibling when a session starts and after each change.
//! They have a channel of their own, which builds without it ignore.

mod closed_realms;
mod missed_commits;
mod missed_entries;
mod retention;

use std::sync::{Arc, Weak};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_ledger::LedgerError;
use realmlog_protocol::{OrganizationId, RealmId, decode, encode};
use realmlog_transport::{Frame, Handler, Link, Session, SessionId};

pub(crate) use self::closed_realms::CLOSED_REDACTION_BYTES;
use self::closed_realms::RedactionCursors;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{ERASURE_CHANNEL, ErasureSummary, RedactionPage};

#[derive(Default)]
pub(crate) struct Erasures {
    sent: Mutex<HashMap<SessionId, ErasureSummary>>,
    received: Mutex<HashMap<Link, ReceivedSummary>>,
    /// The realms for which a task fetches lost redactions.
    repairing_realms: Mutex<HashSet<RealmId>>,
    missed_commits: missed_commits::MissedCommits,
}

#[derive(Clone)]
struct ReceivedSummary {
    session: Session,
    summary: Arc<ErasureSummary>,
    /// Locked by the task that fetches from `session`.
    cursors: Arc<tokio::sync::Mutex<RedactionCursors>>,
}

struct ErasureHandler(Weak<Context>);

/// Returns `None` for a failed read, since a recovering station takes an absent page for the list's end.
fn encode_redaction_page(page: Result<RedactionPage>) -> Option<Vec<u8>> {
    use FederationError::{Ledger, NotFound};
    matches!(page, Ok(_) | Err(NotFound | Ledger(LedgerError::UnknownRealm(_))))
        .then(|| encode(&page.ok()))
}

impl Handler for ErasureHandler {
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>) {
        let Some(context) = self.0.upgrade() else { return };
        for Frame { payload, responder } in frames {
            let result = match responder {
                Some(responder) => decode(&payload).map(|request| {
                    context.answer_in_background(session, responder, move |context, caller| {
                        encode_redaction_page(context.serve_closed_redactions(caller, request))
                    })
                }),
                None => decode(&payload).map(|summary| context.keep_summary(session, summary)),
            };
            context.counters.messages_malformed.add(usize::from(result.is_err()));
        }
    }

    /// A member must know the retention before it gets a message that it could pass on.
    fn handle_session_up(&self, session: &Session) {
        if let (Some(context), Link::Organization(_)) = (self.0.upgrade(), session.link())
            && let Some(retention_ms) = context.get_own_retention()
        {
            let retentions = vec![(context.organization, Some(retention_ms))];
            let summary = ErasureSummary {
                retentions,
                closed_realms: Vec::new(),
                connected_stations: Vec::new(),
            };
            // After a failure, `announce_erasures` sends it.
            let _ = session.send(ERASURE_CHANNEL, &encode(&summary));
        }
    }
}

impl Context {
    pub fn register_erasure_handler(self: &Arc<Self>) {
        self.transport.register(ERASURE_CHANNEL, Arc::new(ErasureHandler(Arc::downgrade(self))));
    }

    fn keep_summary(&self, session: &Session, summary: ErasureSummary) {
        if matches!(session.link(), Link::Bulk(_)) {
            return;
        }
        let mut received = self.erasures.received.lock();
        let previous = received.remove(&session.link());
        let previous = previous.filter(|previous| previous.session.id() == session.id());
        let is_first = previous.is_none() && !session.is_own_organization();
        let cursors = previous.map(|previous| previous.cursors).unwrap_or_default();
        let (session, summary) = (session.clone(), Arc::new(summary));
        let link = session.link();
        received.insert(link, ReceivedSummary { session, summary: summary.clone(), cursors });
        drop(received);
        if is_first {
            // After a failure, `follow_announced_erasures` stores them.
            let _ = self.store_retentions(link, &summary.retentions);
        }
    }

    /// Returns whether the own gateway has a session with `station`, as far as this node knows.
    pub fn is_connected_to(&self, station: &OrganizationId) -> bool {
        let Some(gateway) = self.transport.gateway().filter(|_| !self.is_gateway()) else {
            return self.transport.get_session(Link::Organization(*station)).is_some();
        };
        let received = self.erasures.received.lock();
        let summary = received.get(&Link::Sibling(gateway)).map(|received| &received.summary);
        summary.is_some_and(|summary| summary.connected_stations.binary_search(station).is_ok())
    }

    /// Sends each session its summary, if that has changed.
    pub fn announce_erasures(&self) {
        let mut sent = self.erasures.sent.lock();
        let mut previous = std::mem::take(&mut *sent);
        if !self.is_gateway() {
            return;
        }
        let closed_realms = self.list_closed_realms();
        let sessions = self.transport.list_sessions();
        let peers =
            sessions.iter().filter(|session| matches!(session.link(), Link::Organization(_)));
        let mut connected_stations =
            Vec::from_iter(peers.map(|session| session.peer().organization));
        connected_stations.sort_unstable();
        for session in sessions {
            let summary = match session.link() {
                Link::Bulk(_) => continue,
                Link::Sibling(_) => ErasureSummary {
                    retentions: self.list_known_retentions(),
                    closed_realms: self.ledgers.mirror.list_closed_redactions(),
                    connected_stations: connected_stations.clone(),
                },
                Link::Organization(peer) => ErasureSummary {
                    retentions: vec![(self.organization, self.get_own_retention())],
                    closed_realms: closed_realms.get(&peer).cloned().unwrap_or_default(),
                    connected_stations: Vec::new(),
                },
            };
            if previous.remove(&session.id()).as_ref() == Some(&summary)
                || session.send(ERASURE_CHANNEL, &encode(&summary)).is_ok()
            {
                sent.insert(session.id(), summary);
            }
        }
    }

    /// Stores the announced retentions, and fetches the announced redactions that the mirror lacks.
    pub fn follow_announced_erasures(self: &Arc<Self>) {
        let summaries = {
            let mut received = self.erasures.received.lock();
            received.retain(|_, received| !received.session.is_closed());
            Vec::from_iter(received.values().cloned())
        };
        for ReceivedSummary { session, summary, cursors } in summaries {
            // A former gateway's summary is outdated.
            if session.is_own_organization()
                && self.transport.gateway() != Some(session.peer().index)
            {
                continue;
            }
            if let Err(error) = self.store_retentions(session.link(), &summary.retentions) {
                tracing::warn!(%error, "cannot store the retention of a station");
            }
            if !summary.closed_realms.is_empty()
                && let Ok(mut cursors) = cursors.try_lock_owned()
            {
                let context = self.clone();
                self.spawn_task(async move {
                    context.fetch_closed_redactions(&session, &summary, &mut cursors).await
                });
            }
        }
    }
}
