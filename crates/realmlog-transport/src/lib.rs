//! Authenticated, framed, prioritized connections between nodes.
//!
//! A [`Transport`] keeps one mutual-TLS [`Session`] per [`Link`]. Components register a [`Handler`]
//! for a numbered [`Channel`] and send one-way frames or requests. Within one session, frames of
//! one [`Priority`] arrive in order and without gaps; a session that ends loses only a suffix.
//! Addresses come from the signed [`Directory`], which spreads between nodes by gossip.

mod acceptor;
mod address_probe;
mod connection;
mod counters;
mod descriptors;
mod dialer;
mod directory;
mod duplicates;
mod error;
mod faults;
#[doc(hidden)]
pub mod fuzzing;
mod gossip;
mod handler;
mod handshake;
mod io_threads;
mod link;
mod liveness;
mod peer_limits;
mod reachability;
mod records;
mod release_probe;
mod root_gossip;
mod session;
mod session_table;
mod successor;
pub mod testing;
mod tick;
mod tls;
mod tls_stream;
mod token_bucket;
mod transfer;
mod transport;
mod uplink_monitor;

pub use counters::TransportCounters;
pub use descriptors::DescriptorBudget;
pub use directory::Directory;
pub use error::{DirectoryError, TransportError};
pub use faults::{LinkFaults, LinkRule, PeerSelector};
pub use handler::{Frame, Handler, create_call_handler, create_frame_handler};
pub use io_threads::IoThreads;
pub use link::{Link, NodeId, NodeIndex};
pub use reachability::BOTH_UNREACHABLE_MESSAGE;
pub use realmlog_engine::connection::framing::{Channel, MAX_FRAME_BYTES, Priority};
pub use records::{
    AddressRecord, ConsortiumMembership, ConsortiumRoot, DirectoryEntry, MemberList, NodeAddress,
    OrganizationRecord, check_organization_name,
};
pub use release_probe::UPGRADE_MESSAGE;
pub use session::{MAX_QUEUED_BYTES, Responder, Session, SessionId};
pub use session_table::LinkStatus;
pub use successor::SUCCESSOR_NOTICE_PERIOD;
pub use tick::{DEFAULT_MAX_TICK_INTERVAL, TickHold, TickSocket, Ticker, UNTIL_NEXT_TICK};
pub use tls::ProtocolVersion;
pub use token_bucket::TokenBucket;
pub use transport::{Transport, TransportConfig, WITHDRAWAL_REASON};
pub use uplink_monitor::UplinkMonitor;
