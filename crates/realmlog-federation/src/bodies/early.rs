//! Circle bodies that the station sends directly while their commits travel through a relay.

use std::collections::VecDeque;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_core::VerifiedCommit;
use realmlog_protocol::{Body, Cursor, RealmId};
use realmlog_transport::Link;

use super::list_entries;
use crate::context::Context;

/// The oldest bodies beyond these bounds are dropped and fetched later.
const MAX_BODY_COUNT: usize = 16_384;
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
struct EarlyState {
    bodies: HashMap<(RealmId, Cursor), Body>,
    arrival_order: VecDeque<(RealmId, Cursor)>,
    byte_count: usize,
}

impl EarlyState {
    fn insert_body(&mut self, key: (RealmId, Cursor), body: Body) {
        self.take_body(&key);
        self.byte_count += body.content.len();
        self.bodies.insert(key, body);
        self.arrival_order.push_back(key);
        while (self.byte_count > MAX_BYTES || self.arrival_order.len() > MAX_BODY_COUNT)
            && let Some(oldest) = self.arrival_order.pop_front()
        {
            self.take_body(&oldest);
        }
    }

    fn take_body(&mut self, key: &(RealmId, Cursor)) -> Option<Body> {
        self.bodies.remove(key).inspect(|body| self.byte_count -= body.content.len())
    }
}

#[derive(Default)]
pub(crate) struct EarlyBodies(Mutex<EarlyState>);

impl EarlyBodies {
    /// Replaces each `None` in `bodies` for which an unchecked body has arrived.
    pub fn fill_bodies(&self, commits: &[VerifiedCommit], bodies: &mut [Option<Body>]) {
        let mut state = self.0.lock();
        if state.bodies.is_empty() {
            return;
        }
        let realm = commits[0].get_header().realm;
        for ((cursor, _), body) in commits.iter().flat_map(list_entries).zip(bodies) {
            if body.is_none() {
                *body = state.take_body(&(realm, cursor));
            }
        }
    }
}

impl Context {
    /// Handles bodies that the station or a sibling pushed. Others may not displace them.
    pub fn receive_bodies(&self, link: Link, realm: RealmId, mut bodies: Vec<(Cursor, Body)>) {
        let is_from_station =
            self.get_mirrored_station(&realm).map(Link::Organization) == Some(link);
        if is_from_station {
            let next_number = self.get_next_number(&realm);
            let mut state = self.early_bodies.0.lock();
            for (cursor, body) in
                bodies.extract_if(.., |(cursor, _)| cursor.commit_number >= next_number)
            {
                state.insert_body((realm, cursor), body);
            }
        } else if !matches!(link, Link::Sibling(_)) {
            return;
        }
        if let Err(error) = self.store_late_bodies(link, realm, bodies) {
            tracing::debug!(%realm, %error, "cannot store pushed bodies");
        }
    }
}
