//! Which peers may be sent a commit in the extended format: with a succession, or with an event of
//! rules version 2. A node of 0.3.0 cannot decode one, and would close the session.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::RwLock;
use realmlog_ledger::Ledger;
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_transport::{Frame, Handler, ProtocolVersion, Session};

use crate::context::Context;
use crate::wire::SUCCESSION_SUPPORT_CHANNEL;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The other organizations that have announced their support to this process.
#[derive(Default)]
pub(crate) struct SuccessionSupport(RwLock<HashSet<OrganizationId>>);

struct SupportHandler(Weak<Context>);

impl Handler for SupportHandler {
    fn handle_frames(&self, session: &Session, _: Vec<Frame>) {
        let (Some(context), peer) = (self.0.upgrade(), session.peer().organization) else { return };
        if context.succession_support.0.write().insert(peer) {
            context.repeat_incidents(peer);
        }
    }

    fn handle_session_up(&self, session: &Session) {
        if self.0.upgrade().is_some_and(|context| context.has_own_succession_support()) {
            announce_support(session);
        }
    }
}

fn announce_support(session: &Session) {
    if !session.is_own_organization()
        && session.protocol_version() >= ProtocolVersion::V3
        && session.send(SUCCESSION_SUPPORT_CHANNEL, &[]).is_err()
    {
        session.close();
    }
}

impl Context {
    /// Announces the support on every session, from when all own nodes have it.
    pub fn start_announcing_succession_support(self: &Arc<Self>) {
        let (context, handler) = (self.clone(), SupportHandler(Arc::downgrade(self)));
        self.transport.register(SUCCESSION_SUPPORT_CHANNEL, Arc::new(handler));
        self.spawn_task(async move {
            while !context.has_own_succession_support() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            context.transport.list_sessions().iter().for_each(announce_support);
        });
    }

    pub fn has_own_succession_support(&self) -> bool {
        self.station.get().is_some_and(|station| station.has_succession_support())
    }

    /// Returns whether every node of `organization` is known to decode a succession.
    pub fn has_succession_support(&self, organization: &OrganizationId) -> bool {
        match *organization == self.organization {
            true => self.has_own_succession_support(),
            false => self.succession_support.0.read().contains(organization),
        }
    }

    pub fn can_send_succession(&self, session: &Session) -> bool {
        session.protocol_version() >= ProtocolVersion::V3
            && (session.is_own_organization()
                || self.has_succession_support(&session.peer().organization))
    }

    fn has_later_rules(&self, realm: &RealmId) -> bool {
        let read_settings = |ledger: &Arc<Ledger>| {
            ledger.read_partial_state(realm, |state| state.get_settings().copied())
        };
        let settings = self.ledgers.select_ledger(realm).and_then(read_settings).flatten();
        settings.is_some_and(|settings| settings.rules_version > 1)
    }

    /// Lists the connected organizations without support, and for each the realms
    /// in which it waits before such a commit.
    pub fn list_members_awaiting_upgrade(&self) -> Vec<(OrganizationId, Vec<RealmId>)> {
        let mut sessions = self.transport.list_sessions();
        sessions.retain(|session| !self.can_send_succession(session));
        let mut peers = Vec::from_iter(sessions.iter().map(|session| session.peer().organization));
        peers.sort_unstable();
        peers.dedup();
        let list_realms = |peer: OrganizationId| {
            let mut realms = self.ledgers.list_realms_of_organization(&peer);
            realms.retain(|realm| {
                (self.ledgers.get_generation(realm).is_some() || self.has_later_rules(realm))
                    && self.is_current_receiver(realm, &peer)
            });
            (!realms.is_empty()).then_some((peer, realms))
        };
        peers.into_iter().filter_map(list_realms).collect()
    }
}
