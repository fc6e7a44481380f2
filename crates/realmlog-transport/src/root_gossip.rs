//! Spreads the consortium's root statements.
//!
//! A request holds all the sender's statements, and its response those that are newer.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_protocol::{Signed, encode};

use crate::directory::Directory;
use crate::gossip::{GossipResult, REQUEST_TIMEOUT, decode_message};
use crate::handler::{Frame, Handler};
use crate::records::ConsortiumRoot;
use crate::session::Session;
use realmlog_engine::connection::framing::{Channel, Priority};

pub(crate) const ROOT_GOSSIP_CHANNEL: Channel = Channel::new(1, Priority::Low);

pub(crate) type Statements = Vec<Signed<ConsortiumRoot>>;

pub(crate) struct RootGossipHandler(pub Arc<Directory>);

impl Handler for RootGossipHandler {
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>) {
        for Frame { payload, responder } in frames {
            let Some(responder) = responder else { continue };
            match merge_statements(&self.0, &payload) {
                Ok(newer_statements) => responder.respond(&encode(&newer_statements)),
                Err(error) => return session.close_with_reason(&error.to_string()),
            }
        }
    }
}

pub(crate) async fn exchange_roots(directory: &Directory, session: &Session) -> GossipResult<()> {
    let request = encode(&directory.list_confirmed_roots());
    let response = session.call(ROOT_GOSSIP_CHANNEL, &request, REQUEST_TIMEOUT).await?;
    merge_statements(directory, &response).map(drop)
}

/// Stores the statements of `payload`, and returns the stored ones that it lacks. Only a new
/// statement costs a signature check, and the first invalid one ends the call.
fn merge_statements(directory: &Directory, payload: &[u8]) -> GossipResult<Statements> {
    let mut versions = HashMap::default();
    for statement in decode_message::<Statements>(payload)? {
        versions.insert(statement.organization, statement.version);
        directory.insert_confirmed_root(statement)?;
    }
    let mut statements = directory.list_confirmed_roots();
    statements.retain(|stored| versions.get(&stored.organization) < Some(&stored.version));
    Ok(statements)
}
