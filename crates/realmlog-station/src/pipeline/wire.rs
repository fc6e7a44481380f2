//! The request in which one organization's leader sends events to another's. The response is one
//! outcome per item.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_engine::sequencer::{Lookup, Work};
use realmlog_protocol::{Body, Entry, SignedEvent};
use realmlog_transport::{Channel, Priority};

pub(super) const EVENT_CHANNEL: Channel = Channel::new(16, Priority::Normal);

#[derive(BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation for each event")]
pub(crate) enum WireItem<'a> {
    /// For the realm's station.
    Admitted(Cow<'a, Entry>, Cow<'a, Option<Body>>),
    /// For the realm's station.
    Lookup(Cow<'a, Lookup>),
    /// For the signer's organization.
    Bare(Cow<'a, SignedEvent>, Cow<'a, Option<Body>>),
}

impl WireItem<'_> {
    pub fn into_work(self) -> (Work, Option<Body>) {
        match self {
            Self::Admitted(entry, body) => {
                (Work::Admitted(Box::new([entry.into_owned()])), body.into_owned())
            }
            Self::Lookup(lookup) => (Work::Lookup(Box::new(lookup.into_owned())), None),
            Self::Bare(event, body) => {
                (Work::Bare(Box::new(event.into_owned())), body.into_owned())
            }
        }
    }
}
