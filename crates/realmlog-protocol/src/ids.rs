//! Typed 32-byte identifiers. Each prints and parses as 64 hexadecimal digits.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::Domain;

macro_rules! define_ids {
    ($($(#[$attribute:meta])* $name:ident,)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub Hash);

        impl $name {
            /// The all-zero value, which means "none" wherever the protocol allows it.
            pub const ZERO: Self = Self(Hash::ZERO);

            /// Returns the 32 bytes.
            pub const fn as_bytes(&self) -> &[u8; 32] {
                &self.0.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({})", stringify!($name), self.0)
            }
        }

        impl FromStr for $name {
            type Err = <Hash as FromStr>::Err;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    )*};
}

define_ids! {
    /// The evidence id of an organization's genesis.
    OrganizationId,
    /// A person within one organization. It survives key rotation.
    PersonId,
    /// An agent of one person. It survives key rotation.
    AgentId,
    /// The hash of a grant, without its signature.
    GrantId,
    /// The id of a realm's genesis event.
    RealmId,
    /// The id of the event that created a circle, so the root circle's id is the realm's.
    CircleId,
    /// The hash of an event, without its signature.
    EventId,
    /// The hash of an evidence object, signatures included.
    EvidenceId,
    /// The hash of a message's realm, circle, author and `message.post` event id.
    MessageId,
    /// A record's plaintext key, hashed with its circle's secret.
    RecordKey,
    /// The hash of a transaction's operations.
    TransactionId,
}

impl OrganizationId {
    /// Returns the id of this organization's control realm.
    pub fn derive_control_realm(&self) -> RealmId {
        RealmId(Domain::ControlRealm.hash(self))
    }
}

impl RealmId {
    /// Returns the id of the circle that holds every member of this realm.
    pub const fn get_root_circle(&self) -> CircleId {
        CircleId(self.0)
    }
}

/// A person as realms name them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Identity {
    pub organization: OrganizationId,
    pub person: PersonId,
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.person, self.organization)
    }
}

/// The signer of an event: a person, or one of that person's agents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Actor {
    pub identity: Identity,
    /// Zero when the person signs with their own key.
    pub agent: AgentId,
}
