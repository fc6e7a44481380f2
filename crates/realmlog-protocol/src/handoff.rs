//! What the first commit after a transfer or a recovery says about the log before it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::Hash;

use crate::{CommitCertificate, Domain, Generation};

/// Starts a generation, because a lost history may have used the commit's number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    /// The former station's certificate, if the commit also is the first after a transfer.
    pub handoff: Option<CommitCertificate>,
    pub generation: Generation,
}

/// The value of a commit's `handoff` field. [`Self::write_optional`] gives its encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Handoff {
    /// The former station's certificate for the transfer in the previous commit.
    Transfer(CommitCertificate),
    Succession(Succession),
}

impl Handoff {
    /// Returns the handoff that has exactly these parts, or `None` if there is neither.
    pub fn from_parts(
        certificate: Option<CommitCertificate>,
        generation: Option<Generation>,
    ) -> Option<Box<Self>> {
        Some(Box::new(match generation {
            Some(generation) => Self::Succession(Succession { handoff: certificate, generation }),
            None => Self::Transfer(certificate?),
        }))
    }

    /// Returns the former station's certificate for the previous commit.
    pub fn get_certificate(&self) -> Option<&CommitCertificate> {
        match self {
            Self::Transfer(certificate) => Some(certificate),
            Self::Succession(succession) => succession.handoff.as_ref(),
        }
    }

    /// Returns the generation that the commit starts.
    pub fn get_generation(&self) -> Option<Generation> {
        match self {
            Self::Transfer(_) => None,
            Self::Succession(succession) => Some(succession.generation),
        }
    }

    /// Returns the `handoff_hash` of the commit.
    pub fn compute_hash(&self) -> Hash {
        match self {
            Self::Transfer(certificate) => Domain::Handoff.hash(certificate),
            Self::Succession(succession) => Domain::Succession.hash(succession),
        }
    }

    /// Writes tag 0 for `None`, or tag 1 or 2 and the variant's value.
    pub fn write_optional(
        handoff: &Option<impl std::ops::Deref<Target = Self>>,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        match handoff.as_deref() {
            None => 0u8.serialize(writer),
            Some(Self::Transfer(certificate)) => (1u8, certificate).serialize(writer),
            Some(Self::Succession(succession)) => (2u8, succession).serialize(writer),
        }
    }

    /// Reverses [`Self::write_optional`].
    pub fn read_optional(reader: &mut impl io::Read) -> io::Result<Option<Box<Self>>> {
        let handoff = match u8::deserialize_reader(reader)? {
            0 => return Ok(None),
            1 => Self::Transfer(BorshDeserialize::deserialize_reader(reader)?),
            2 => Self::Succession(BorshDeserialize::deserialize_reader(reader)?),
            tag => {
                let message = format!("the handoff has tag {tag}, expected 0 to 2");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        Ok(Some(Box::new(handoff)))
    }
}
