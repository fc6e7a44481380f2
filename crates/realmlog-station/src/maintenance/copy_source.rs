//! Answers the next station of a pending transfer, and asks such questions for it.

use std::sync::Arc;
use std::time::Duration;

use realmlog_core::RealmState;
use realmlog_ledger::{BodyStatus, Ledger, allow_remote_wait};
use realmlog_protocol::{Body, Cursor, OrganizationId, RealmId, Rejection, decode, encode};
use realmlog_transport::{Link, Priority, ProtocolVersion, Responder, create_call_handler};
use tokio::sync::Semaphore;

use super::transfer_messages::{
    MAX_REQUESTED_BODIES, SOURCE_CHANNEL, SourceRequest, SourceResponse,
};
use crate::machine::StationState;
use crate::node::Node;

/// A response takes no further body beyond this size.
const MAX_RESPONSE_BYTES: usize = 1 << 20;
const MAX_CONCURRENT_STATUS_REQUESTS: usize = 64;
const BODY_TIMEOUT: Duration = Duration::from_secs(6);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn register_source_handler(node: &Arc<Node>) {
    let status_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_STATUS_REQUESTS));
    let handler = create_call_handler(node, move |node, session, request, responder| {
        let (node, caller) = (node.clone(), session.peer().organization);
        match request {
            SourceRequest::Bodies { realm, cursors } => {
                send_bodies(node, caller, realm, cursors, responder)
            }
            SourceRequest::Status { realm, tenure } => {
                let Ok(permit) = status_permits.clone().try_acquire_owned() else { return };
                tokio::spawn(async move {
                    let status = node.get_source_status(&caller, realm, tenure).await;
                    responder.respond(&encode(&status.unwrap_or(SourceResponse::Unknown)));
                    drop(permit);
                });
            }
            SourceRequest::Denials(transfers) => {
                let permit = status_permits.clone().try_acquire_owned();
                // A dropped request would count as the answer of version 0.3.0.
                tokio::spawn(async move {
                    let realms = match &permit {
                        Ok(_) => node.list_denied_transfers(caller, transfers).await.ok(),
                        Err(_) => None,
                    };
                    let response = realms.map_or(SourceResponse::Unknown, SourceResponse::Denials);
                    responder.respond(&encode(&response));
                });
            }
            SourceRequest::Branches(realms) => {
                let permit = status_permits.clone().try_acquire_owned();
                tokio::task::spawn_blocking(move || {
                    let response = match &permit {
                        Ok(_) => SourceResponse::Branches(node.list_other_branches(realms)),
                        Err(_) => SourceResponse::Unknown,
                    };
                    responder.respond(&encode(&response));
                });
            }
        }
    });
    node.transport.register(SOURCE_CHANNEL, handler);
}

fn send_bodies(
    node: Arc<Node>,
    caller: OrganizationId,
    realm: RealmId,
    mut cursors: Vec<Cursor>,
    responder: Responder,
) {
    let entitlement = node.maintenance.outgoing_transfers.find_entitlement(&realm, &caller);
    let permit = entitlement.as_ref().and_then(|it| it.body_reads.clone().try_acquire_owned().ok());
    let Some((entitlement, permit)) = entitlement.zip(permit) else {
        return responder.respond(&encode(&SourceResponse::Unknown));
    };
    cursors.truncate(MAX_REQUESTED_BODIES);
    tokio::spawn(async move {
        let last_number = cursors.iter().map(|cursor| cursor.commit_number).max().unwrap_or(0);
        if node.check_entitlement(caller, &entitlement, last_number).await.is_err() {
            return responder.respond(&encode(&SourceResponse::Unknown));
        }
        tokio::task::spawn_blocking(move || {
            let governed = &node.ledgers.governed;
            let bodies = allow_remote_wait(permit, || read_bodies(governed, &realm, &cursors));
            // The caller takes an absent body for lost, which only a whole and intact copy can show.
            let is_whole = node.require_intact_ledger().is_ok()
                && node.read_state().check_realm_complete(governed, &realm).is_ok();
            let response =
                if is_whole { SourceResponse::Bodies(bodies) } else { SourceResponse::Unknown };
            responder.respond(&encode(&response));
        });
    });
}

/// Returns one item for each of the first `cursors`. The list ends at an entry that cannot be read.
fn read_bodies(governed: &Ledger, realm: &RealmId, cursors: &[Cursor]) -> Vec<Option<Body>> {
    let (mut bodies, mut byte_count) = (Vec::new(), 0);
    for cursor in cursors {
        let Ok(Some(entry)) = governed.read_entry(realm, *cursor) else { break };
        bodies.push(match entry.body {
            BodyStatus::Present(body) => {
                byte_count += body.content.len();
                Some(body)
            }
            _ => None,
        });
        if byte_count >= MAX_RESPONSE_BYTES {
            break;
        }
    }
    bodies
}

impl Node {
    async fn get_source_status(
        &self,
        caller: &OrganizationId,
        realm: RealmId,
        tenure: u32,
    ) -> Result<SourceResponse, Rejection> {
        if !self.has_machine_version(StationState::SUCCESSION_VERSION)? {
            return Ok(SourceResponse::Unsupported);
        }
        // In this order, because a transfer is pending until its proposal is decided.
        let entitlement = self.maintenance.outgoing_transfers.find_entitlement(&realm, caller);
        let health = self.consensus.get_health();
        self.wait_for_authority().await?;
        let governed = &self.ledgers.governed;
        self.read_state().check_realm_complete(governed, &realm)?;
        let is_in_previous_tenure = |state: &RealmState| {
            state.get_settings().is_some_and(|settings| {
                settings.station == self.organization && settings.tenure + 1 == tenure
            })
        };
        let has_no_transfer = entitlement.is_none()
            && health.is_leader()
            && governed.get_last_visible_commit(&realm, caller).is_some()
            && governed.read_partial_state(&realm, is_in_previous_tenure) == Some(true);
        Ok(if has_no_transfer { SourceResponse::NoTransfer } else { SourceResponse::Unknown })
    }

    /// Asks `station` about its transfer of `realm` that would begin `tenure` here. Returns `None` if it
    /// does not answer.
    pub(super) async fn request_source_status(
        &self,
        station: OrganizationId,
        realm: RealmId,
        tenure: u32,
    ) -> Option<SourceResponse> {
        let session =
            self.transport.connect(Link::Organization(station), STATUS_TIMEOUT).await.ok()?;
        if session.protocol_version() < ProtocolVersion::V3 {
            return Some(SourceResponse::Unsupported);
        }
        let request = encode(&SourceRequest::Status { realm, tenure });
        decode(&session.call(SOURCE_CHANNEL, &request, STATUS_TIMEOUT).await.ok()?).ok()
    }

    /// Returns what the leader at `link` holds at the first `cursors` of the realm that it is transferring.
    pub(super) async fn request_source_bodies(
        &self,
        link: Link,
        realm: RealmId,
        cursors: Vec<Cursor>,
    ) -> Option<Vec<Option<Body>>> {
        let request = encode(&SourceRequest::Bodies { realm, cursors });
        let channel = SOURCE_CHANNEL.with_priority(Priority::Low);
        let response = self.transport.call_with_idle_timeout(link, channel, &request, BODY_TIMEOUT);
        match decode(&response.await.ok()?).ok()? {
            SourceResponse::Bodies(bodies) => Some(bodies),
            _ => None,
        }
    }
}
