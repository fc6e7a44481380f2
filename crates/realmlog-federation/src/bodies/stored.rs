//! The bodies that one node stores, for a station that is recovering, or is new and has lost the former one.
//!
//! `Request::Bodies` cannot show that a node lacks a body: the node denies
//! those of foreign circles until it has applied the transfer, and fails for commits that it has dropped.

use std::sync::Arc;
use std::time::Duration;

use realmlog_ledger::LedgerError;
use realmlog_protocol::{Body, Cursor, OrganizationId, encode};
use realmlog_store::StoreError;
use realmlog_transport::{Channel, Link, NodeId, Priority, Responder, Session};

use super::collect_body_page;
use super::repair::extract_bodies;
use crate::context::{Context, decode_response};
use crate::error::{FederationError, Result};
use crate::intake::{Origin, Route};
use crate::wire::{CommitReference, MAX_PAGE_BYTES, MAX_REQUEST_ITEMS, Response};
use crate::workers::run_remote_read;

/// The request is a transfer's commit and cursors, and the answer a [`Response::Bodies`].
const STORED_BODIES_CHANNEL: Channel = Channel::new(44, Priority::Low);
const PULL_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(6);

impl Context {
    pub fn register_stored_bodies_handler(self: &Arc<Self>) {
        self.register_call_handler(STORED_BODIES_CHANNEL, Self::answer_stored_bodies);
    }

    /// Like [`Self::request_bodies`], for the realm that `transfer` has moved to this station. An item is
    /// `None` only if `node` lacks that body, or withholds it as expired. The list is empty if `node`
    /// runs and cannot send the first body.
    pub async fn request_stored_bodies(
        &self,
        node: NodeId,
        transfer: CommitReference,
        cursors: &[Cursor],
    ) -> Result<Vec<Option<Body>>> {
        let (link, cursors) = (Link::Bulk(node), &cursors[..cursors.len().min(MAX_REQUEST_ITEMS)]);
        let session = self.get_call_session(link, CALL_TIMEOUT).await?;
        let request = encode(&(transfer, cursors));
        let response =
            session.call_with_idle_timeout(STORED_BODIES_CHANNEL, &request, CALL_TIMEOUT);
        match decode_response(&response.await?)? {
            Response::Bodies(bodies) if bodies.is_empty() => Ok(bodies),
            response => extract_bodies(response, cursors.len()),
        }
    }

    fn answer_stored_bodies(
        self: &Arc<Self>,
        session: &Session,
        (transfer, cursors): (CommitReference, Vec<Cursor>),
        responder: Responder,
    ) {
        let (context, realm) = (self.clone(), transfer.realm);
        let (link, caller) = (Link::Bulk(session.peer()), session.peer().organization);
        self.spawn_peer_task(link, MAX_PAGE_BYTES as usize, async move {
            if (1..=transfer.number).contains(&context.get_next_number(&realm))
                && context.is_accepting_commits(&realm, link.into())
            {
                let pull = context.pull_commits(realm, link.into(), transfer.number);
                // The missing commits may admit the caller.
                if !matches!(tokio::time::timeout(PULL_TIMEOUT, pull).await, Ok(Ok(())))
                    && !context.ledgers.mirror.has_current_organization(&realm, &caller)
                {
                    responder.respond(&encode(&Response::Unavailable));
                    return Ok(());
                }
            }
            let governed = &context.ledgers.governed;
            // This node of the station may have missed the caller's invitation too. Its answer to a
            // caller that cannot prove the transfer must not depend on the commits and bodies that it has.
            let is_unknown_member = governed.is_governed_by(&realm, &context.organization)
                && !governed.has_current_organization(&realm, &caller);
            if is_unknown_member {
                // A key that this node has installed since then does not void the transfer's certificate.
                let key_epoch = context.station.get().and_then(|it| it.get_committed_key_epoch());
                let origin = key_epoch.map_or(link.into(), |min_key_epoch| Origin {
                    link,
                    route: Route::Recovery { min_key_epoch },
                });
                let fetch = context.fetch_transfer_target(realm, origin, transfer.number);
                let result = tokio::time::timeout(PULL_TIMEOUT, fetch).await;
                if !matches!(result, Ok(Ok(Some(station))) if station == caller) {
                    responder.respond(&encode(&Response::Bodies(Vec::new())));
                    return Ok(());
                }
            }
            let reader = context.clone();
            let read_page = move || {
                collect_body_page(&cursors, |cursor| {
                    reader.read_stored_body(&caller, transfer, cursor, is_unknown_member)
                })
            };
            let bodies = match context.ledgers.governed.get_head(&realm) {
                // A node of the former station also reads its archive.
                Some(head) if head.station == caller => {
                    run_remote_read(read_page).await.unwrap_or_default()
                }
                _ => context.workers.run_job(true, read_page).await,
            };
            responder.respond(&encode(&Response::Bodies(bodies)));
            Ok(())
        });
    }

    /// Fails for a body that this node stores, and may send to `caller` only after `transfer`.
    /// `is_unknown_member` says that `caller` has proven that commit, and has no member in this node's state.
    fn read_stored_body(
        &self,
        caller: &OrganizationId,
        transfer: CommitReference,
        cursor: Cursor,
        is_unknown_member: bool,
    ) -> Result<Option<Body>> {
        let (realm, mirror) = (&transfer.realm, &self.ledgers.mirror);
        let read_body =
            |reader| match self.read_entitled_body(reader, realm, cursor) {
                Err(FederationError::Ledger(LedgerError::Store(
                    StoreError::RemoteUnavailable(_),
                ))) if cursor.commit_number < mirror.count_remote_commits(realm) => Ok(None),
                result => result,
            };
        let body = read_body(caller)?;
        let is_withheld = body.is_none()
            && self.ledgers.select_ledger(realm).is_some_and(|ledger| {
                ledger.get_commit_count(realm) <= transfer.number
                    && (is_unknown_member || ledger.has_current_organization(realm, caller))
            })
            && read_body(&self.organization)?.is_some();
        if is_withheld { Err(FederationError::Unavailable) } else { Ok(body) }
    }
}
