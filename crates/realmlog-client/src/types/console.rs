//! The renewal of a console link's token.

use realmlog_protocol::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Names the link whose token is stored or fetched.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsoleLink {
    /// 32 random bytes in hexadecimal, which only the link and the command that printed it have.
    #[schema(value_type = String)]
    pub secret: Hash,
}

/// The latest token of a link.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsoleToken {
    /// Null if this node has none.
    pub token: Option<String>,
}
