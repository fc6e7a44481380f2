//! The access server, which `docs/access.md` describes. It uses only the public API, through the SDK.

mod accounts;
pub mod administration;
mod config;
mod console;
mod deactivation;
mod directory;
mod discarded_persons;
mod error;
#[doc(hidden)]
pub mod fuzzing;
mod http_client;
mod issuer;
mod jwt;
mod key_replacement;
mod keys;
mod listener;
pub mod login;
mod login_renewal;
mod mcp;
mod oauth;
mod offboarding;
mod pages;
mod rate_limit;
mod roster_cache;
mod scim;
mod server;
mod sessions;
mod sign_in;
mod state_history;
mod store;
mod uploads;
mod workload;

pub use self::config::{CONFIG_FILE_NAME, Config};
pub use self::http_client::{
    REQUEST_TIMEOUT, create_http_client, estimate_upload_duration, parse_secure_url,
};
pub use self::server::run_server;
