//! The Rust SDK of realmlog.
//!
//! A [`Connection`] reaches the nodes of one organization. A [`Client`] adds a [`Credential`]: it
//! signs events locally, retries without duplicates and verifies receipts. [`types`] holds the
//! requests and responses of the HTTP API, which `docs/api.md` describes.
//!
//! ```no_run
//! use realmlog_client::{Client, Connection, ConnectionOptions, EventQuery};
//!
//! # async fn run() -> realmlog_client::Result<()> {
//! let connection = Connection::new(ConnectionOptions::new(["http://127.0.0.1:7000"]))?;
//! let client = Client::from_file(connection, "agent.json")?;
//! let (realm, circle) = client.resolve_circle("project/tasks").await?;
//! client.post_message(realm, circle, "ready").await?;
//!
//! let mut subscription = client.subscribe(realm, EventQuery::default());
//! println!("{:?}", subscription.next_event().await?.content);
//! # Ok(())
//! # }
//! ```

mod all_realms;
mod client;
pub mod coalescing;
mod connection;
mod contexts;
mod credential;
mod error;
pub mod files;
#[doc(hidden)]
pub mod fuzzing;
mod grant_proof;
mod grant_request;
mod markers;
mod names;
pub mod pipelining;
mod resuming_stream;
pub mod secrets;
mod signed_lifetime;
mod subscription;
mod transport;
pub mod types;

pub use all_realms::{AllRealmsItem, AllRealmsSubscription};
pub use client::{
    Citation, ClaimOptions, Client, Committed, CommittedTransaction, CopyObstacle, CopyOptions,
    CopyReport, DEFAULT_MAX_ATTEMPTS, DisplayName, Draft, IdempotentRequest, ListingChanges,
    NameVersion, NameVersionQuery, Operation, RecordListing, RecordWrite, RecoveryConfirmation,
    RestoredDisplayName, RestoredState, Task, TaskChange, TaskClaim, Transaction,
    TransactionResult,
};
pub use connection::{
    Attempts, Connection, ConnectionOptions, align_transaction_outcomes, conclude_transaction,
    may_precede_key_check, needs_retry,
};
pub use contexts::{Context, Contexts, get_home_directory};
pub use credential::{Credential, get_current_time, get_time_after};
pub use error::{ClientError, Result, collect_write_results};
pub use grant_proof::{verify_administrator, verify_grant};
pub use grant_request::GrantRequest;
pub use markers::{derive_marker_id, get_marker_ids, is_marker_id};
pub use names::{is_id_prefix, is_valid_person_name, select_by_name};
pub use realmlog_protocol as protocol;
pub use signed_lifetime::require_signed_lifetime;
pub use subscription::{Subscription, SubscriptionItem};
pub use types::*;
