//! The requests, responses and limits of the HTTP API. The server uses the same types.

mod console;
mod continuations;
mod control;
mod effective_scope;
pub(crate) mod encoding;
mod enrolment;
mod events;
mod problem;
mod realms;
mod records;
mod roster;
mod submissions;
mod transactions;

use std::time::Duration;

pub use console::*;
pub use continuations::*;
pub use control::*;
pub use effective_scope::*;
pub use encoding::Content;
pub use enrolment::*;
pub use events::*;
pub use problem::*;
pub use realms::*;
pub use records::*;
pub use roster::*;
pub use submissions::*;
pub use transactions::*;

/// The response header in which a follower gives the client URL of its leader.
pub const LEADER_HEADER: &str = "realmlog-leader";
/// The request header in which a client names the station certificate of its last receipt.
pub const CERTIFICATE_HEADER: &str = "realmlog-certificate";
/// The path of the binary submission endpoint.
pub const BATCH_PATH: &str = "/v1/batch";
/// [`BATCH_PATH`] with the query that announces a body in zlib format.
pub const COMPRESSED_BATCH_TARGET: &str = "/v1/batch?encoding=zlib";
/// Bytes in one request body.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// Events or control events in one request.
pub const MAX_BATCH_EVENTS: usize = 4_096;
/// Items in one page.
pub const MAX_PAGE_ITEMS: usize = 10_000;
/// Items in a page whose request has no `limit`.
pub const DEFAULT_PAGE_ITEMS: usize = 1_000;
/// Tasks that one request asks for.
pub const MAX_CLAIMED_TASKS: usize = 1_000;
/// Bytes in the name of a grant's subject.
pub const MAX_NAME_BYTES: usize = 256;
/// How far in the future a read token may expire.
pub const MAX_TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
/// An idle subscription sends a `progress` message at this interval.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
