//! Events: the producer-signed headers that a realm's log orders.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::{
    Action, Body, BodyDigest, CircleId, Domain, EventId, EvidenceId, RealmId, Rejection, Signable,
    Signed, Timestamp, TransactionLink, limits::MAX_BODY_BYTES, require,
};

/// The committed state that an event claims to follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Basis {
    pub commit_number: u64,
    pub state_digest: Hash,
}

impl Basis {
    /// The basis of a genesis and of a root-signed control event.
    pub const ZERO: Self = Self { commit_number: 0, state_digest: Hash::ZERO };
}

/// An event's header. A genesis has zero `realm`, `circle` and `basis`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub realm: RealmId,
    pub circle: CircleId,
    pub evidence_id: EvidenceId,
    pub basis: Basis,
    #[serde(with = "hex")]
    pub nonce: [u8; 8],
    /// The last commit time at which the event may commit.
    pub not_after: Option<Timestamp>,
    /// `None` has no bytes in the encoding, so other events keep their ids.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction: Option<Box<TransactionLink>>,
    pub action: Action,
    pub body: Option<BodyDigest>,
}

impl BorshSerialize for Event {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.serialize_with_link(self.transaction.as_deref(), writer)
    }
}

impl BorshDeserialize for Event {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (realm, circle, evidence_id, basis, nonce, not_after) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (transaction, action) = match u8::deserialize_reader(reader)? {
            TransactionLink::TAG => {
                let link = TransactionLink::deserialize_reader(reader)?;
                (Some(Box::new(link)), Action::deserialize_reader(reader)?)
            }
            variant_index => (None, Action::deserialize_variant(reader, variant_index)?),
        };
        let body = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { realm, circle, evidence_id, basis, nonce, not_after, transaction, action, body })
    }
}

impl Signable for Event {
    const DOMAIN: Domain = Domain::Event;
}

pub type SignedEvent = Signed<Event>;

/// Starts the nonce of an event that names a checked commit.
const CHECKED_COMMIT_PREFIX: [u8; 4] = *b"chck";

/// Returns the nonce of an event whose signer has checked its realm at the commit with the plain `number`.
/// The station refuses the event if a later commit has changed the result. No member checks that.
pub fn encode_checked_commit(number: u64) -> [u8; 8] {
    (u64::from(u32::from_be_bytes(CHECKED_COMMIT_PREFIX)) << 32 | u64::from(number as u32))
        .to_be_bytes()
}

/// Starts the nonce of an invitation's `member.add` that names no checked commit.
const INVITATION_PREFIX: [u8; 4] = *b"invt";

/// Returns the nonce of a `member.add` that the station commits only with the adjacent additions of
/// its invitation. No member checks that.
pub fn encode_invitation_nonce(random_bits: u32) -> [u8; 8] {
    (u64::from(u32::from_be_bytes(INVITATION_PREFIX)) << 32 | u64::from(random_bits)).to_be_bytes()
}

impl Event {
    /// Returns the member that this event adds, if its nonce makes it part of an invitation.
    #[inline]
    pub fn get_invited_member(&self) -> Option<crate::Identity> {
        let Action::MemberAdd { member, .. } = self.action else { return None };
        (self.nonce.starts_with(&INVITATION_PREFIX) || self.get_checked_commit().is_some())
            .then_some(member)
    }

    /// Returns the low 32 bits of the number that [`encode_checked_commit`] has put in the nonce.
    #[inline]
    pub fn get_checked_commit(&self) -> Option<u32> {
        let number = self.nonce.strip_prefix(&CHECKED_COMMIT_PREFIX)?;
        number.try_into().ok().map(u32::from_be_bytes)
    }

    pub fn compute_id(&self) -> EventId {
        EventId(self.compute_hash())
    }

    #[inline]
    pub(crate) fn serialize_with_link(
        &self,
        link: Option<&TransactionLink>,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        let Self { realm, circle, evidence_id, basis, nonce, not_after, action, body, .. } = self;
        BorshSerialize::serialize(&(realm, circle, evidence_id, basis, nonce, not_after), writer)?;
        if let Some(link) = link {
            BorshSerialize::serialize(&(TransactionLink::TAG, link), writer)?;
        }
        BorshSerialize::serialize(&(action, body), writer)
    }

    /// Returns the lowest `rules_version` that has this event. A build without that version cannot
    /// decode it.
    #[inline]
    pub fn get_rules_version(&self) -> u32 {
        match self.transaction.is_some() || self.action.needs_transaction() {
            true => 2,
            false => 1,
        }
    }

    /// Returns whether the event is an operation of a transaction, and not its first.
    #[inline]
    pub fn continues_transaction(&self) -> bool {
        self.transaction.as_ref().is_some_and(|link| !link.is_first())
    }

    /// Returns the realm whose log this event belongs in. `event_id` is this event's id.
    #[inline]
    pub fn get_target_realm(&self, event_id: EventId) -> RealmId {
        match self.action {
            Action::RealmCreate(_) => RealmId(event_id.0),
            _ => self.realm,
        }
    }

    /// Returns the circle whose members may read the body. `event_id` is this event's id.
    pub fn get_body_circle(&self, event_id: EventId) -> CircleId {
        match self.action {
            Action::RealmCreate(_) | Action::CircleCreate => CircleId(event_id.0),
            _ => self.circle,
        }
    }

    /// Like [`Self::get_body_circle`], and hashes the event only if it is not content.
    pub fn find_body_circle(&self) -> CircleId {
        self.get_body_circle(if self.action.is_content() {
            EventId::ZERO
        } else {
            self.compute_id()
        })
    }

    /// Returns the evidence that this event names: its bundle and a transfer's certificate.
    pub fn list_evidence_ids(&self) -> impl Iterator<Item = EvidenceId> + use<> {
        let acceptance_certificate = match &self.action {
            Action::RealmTransfer(transfer) => transfer.acceptance.station_certificate,
            _ => EvidenceId::ZERO,
        };
        [self.evidence_id, acceptance_certificate].into_iter().filter(|id| *id != EvidenceId::ZERO)
    }

    /// Checks that `body` is exactly the body that this header describes.
    pub fn check_body(&self, body: Option<&Body>) -> Result<(), Rejection> {
        check_body_length(body.map_or(0, |body| body.content.len()))?;
        let digest = body.map(Body::compute_digest);
        require!(
            digest == self.body,
            BodyMismatch,
            "the body's digest is {digest:?}, but the header has {:?}",
            self.body
        );
        Ok(())
    }

    /// Checks the part of rule V1 that needs only this header.
    pub fn check_structure(&self) -> Result<(), Rejection> {
        use Action::*;
        let name = self.action.get_name();
        match self.action {
            RealmCreate(_) => require!(
                self.realm == RealmId::ZERO
                    && self.circle == CircleId::ZERO
                    && self.basis == Basis::ZERO,
                Malformed,
                "{name} must have zero realm, circle and basis"
            ),
            RealmClose | RealmUpgrade { .. } | RealmTransfer(_) | OrganizationRemove { .. } => {
                require!(
                    self.circle == self.realm.get_root_circle(),
                    Malformed,
                    "{name} must name the root circle, not circle {}",
                    self.circle
                );
            }
            RecordProtect { ref policy, .. } | RecordReserve { policy: Some(ref policy), .. } => {
                policy.check_structure()?
            }
            _ => {}
        }
        require!(
            !self.action.needs_transaction() || (self.transaction.is_some() && self.body.is_none()),
            Malformed,
            "{name} must be an operation of a transaction, and have no body"
        );
        if let Some(link) = &self.transaction {
            link.check_structure(&self.action)?;
        }
        let needs_body = matches!(
            self.action,
            RealmCreate(_) | CircleCreate | MessagePost | MessageEdit(_) | RecordPut { .. }
        );
        require!(self.body.is_some() || !needs_body, Malformed, "{name} must have a body");
        check_body_length(self.body.map_or(0, |body| body.length as usize))
    }
}

fn check_body_length(length: usize) -> Result<(), Rejection> {
    require!(
        length <= MAX_BODY_BYTES,
        BodyTooLarge,
        "body length {length} exceeds {MAX_BODY_BYTES} bytes"
    );
    Ok(())
}

/// What a client submits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub event: SignedEvent,
    pub body: Option<Body>,
}
