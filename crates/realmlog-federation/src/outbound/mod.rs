//! What this node pushes: the publisher's output to other organizations, and its mirror to siblings.

mod driver;
mod ledgers;
mod offload;
mod publication;
mod relay;
mod send_queue;
mod sibling_streams;
mod siblings;

pub(crate) use driver::Outbound;
pub(crate) use siblings::SiblingOutbox;
