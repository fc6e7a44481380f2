//! The operator interface: routes under `/operator` on the client listener, and their client.

mod client;
mod diagnostics;
mod feed;
mod membership;
mod routes;
mod station;
mod types;

pub use client::{Feed, OperatorClient};
pub use realmlog_station::StationStatus;
pub(crate) use routes::build_router;
pub use types::*;
