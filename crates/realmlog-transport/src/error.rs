//! Errors of sending, calling and updating the directory.

use std::time::Duration;

use realmlog_protocol::OrganizationId;

/// Why a frame was not queued or a request got no response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    #[error("no session is open on this link")]
    NotConnected,
    #[error("the session was closed")]
    SessionClosed,
    #[error("the send queue holds {queued_bytes} bytes; the limit is {limit}")]
    QueueFull { queued_bytes: usize, limit: usize },
    #[error("the frame has {byte_count} bytes; the limit is {limit}")]
    FrameTooLarge { byte_count: usize, limit: usize },
    #[error("no response within the timeout of {0:?}")]
    Timeout(Duration),
    #[error("the peer dropped the request without a response")]
    NoResponse,
    #[error("cannot connect: {0}")]
    ConnectFailed(String),
}

/// Why a directory entry or a station identity was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryError {
    #[error("the station identity is invalid: {0}")]
    InvalidIdentity(String),
    #[error("the address record of organization {0} is not signed by its station key")]
    InvalidAddressSignature(OrganizationId),
    #[error("the address record is invalid: {0}")]
    InvalidAddresses(String),
    #[error("organization {0} has no membership signed by the pinned consortium key")]
    NotAMember(OrganizationId),
    #[error(
        "organization name {0:?} must be 1 to 63 characters of a-z, 0-9, '-' and '.', \
         starting with a letter or digit"
    )]
    InvalidName(String),
    #[error("the identity belongs to organization {actual}; expected {expected}")]
    WrongOrganization { expected: OrganizationId, actual: OrganizationId },
    #[error("the root statement for organization {0} is not one of the pinned consortium key")]
    InvalidRootStatement(OrganizationId),
    #[error("a sibling has a later station key than this node; use it, or install the key here")]
    OutdatedKey,
    #[error("the directory is full: the limit is {0} organizations")]
    Full(usize),
}
