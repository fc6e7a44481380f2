//! The operator interface: routes under `/operator` on the client listener, and their client.

mod client;
mod types;

pub use client::{Feed, OperatorClient};
pub use types::*;
