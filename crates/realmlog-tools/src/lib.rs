//! What the command-line client and the access server share. All of it uses only the SDK.

mod complete_listings;
pub mod explanation;
pub mod mcp;
pub mod offboarding;
pub mod policies;
pub mod queries;
pub mod record_access;
pub mod results;
mod seen_version;
pub mod seen_versions;
mod task_versions;
pub mod tasks;
pub mod transactions;
mod unresolved_files;
mod version_files;
