//! Subscriptions.
//!
//! The [`Hub`] makes one read barrier per tick for all streams, and then releases the commits that
//! had arrived before it. Nothing is queued per subscriber: a stream holds a cursor and reads the
//! log when its connection can take more. Streams that are behind take turns, so that they delay
//! neither the streams that keep up nor commits. A stream never passes an event whose body is in
//! transit.

mod all_realms;
mod hub;
mod limits;
mod messages;
mod staleness;
mod stream;

pub(crate) use all_realms::open_all_realms;
pub(crate) use hub::Hub;
pub(crate) use stream::open_subscription;
