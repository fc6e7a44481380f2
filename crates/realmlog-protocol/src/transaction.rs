//! Transactions: consecutive events of one commit, each of which signs the whole group.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS};
use crate::{
    Action, Actor, Domain, ErrorCode, Event, Rejection, Timestamp, TransactionId, reject, require,
};

/// Makes an event an operation of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TransactionLink {
    pub id: TransactionId,
    pub index: u16,
    pub count: u16,
    /// Only operation 0 can have it.
    pub idempotency: Option<Idempotency>,
}

/// Lets an actor's transaction commit at most once per key. The rules only compare these hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Idempotency {
    pub key: Hash,
    /// Equal for the repetitions of one request, although their events differ.
    pub fingerprint: Hash,
}

/// The first use of an idempotency key, as the state holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdempotencyRecord {
    /// Encodes the position of operation 0: see [`crate::Cursor::from_record_version`].
    pub position: u64,
    pub operation_count: u16,
    pub fingerprint: Hash,
    /// The commit time from which the key is free again.
    pub expires_at: Timestamp,
}

impl Idempotency {
    /// Returns the hash under which the state holds the use of `key` by `actor`.
    pub fn hash_actor_key(actor: &Actor, key: &Hash) -> Hash {
        Domain::IdempotencyKey.hash(&(actor, key))
    }
}

impl TransactionLink {
    /// Precedes the link in an event's encoding, at the offset of the action's variant index.
    pub(crate) const TAG: u8 = 0x80;

    pub const fn is_first(&self) -> bool {
        self.index == 0
    }

    pub const fn is_last(&self) -> bool {
        self.index as usize + 1 == self.count as usize
    }

    /// Checks the part of rule V1 that concerns the link of an event with `action`.
    pub(crate) fn check_structure(&self, action: &Action) -> Result<(), Rejection> {
        let Self { index, count, .. } = *self;
        require!(
            index < count && usize::from(count) <= MAX_TRANSACTION_OPERATIONS,
            Malformed,
            "the event is operation {index} of {count}; a transaction has 1 to {MAX_TRANSACTION_OPERATIONS}"
        );
        require!(
            self.is_first() || self.idempotency.is_none(),
            Malformed,
            "operation {index} has an idempotency key, which only operation 0 may"
        );
        require!(
            matches!(
                action,
                Action::MessagePost | Action::RecordPut { .. } | Action::RecordDelete { .. }
            ) || action.needs_transaction(),
            Malformed,
            "{} cannot be an operation of a transaction",
            action.get_name()
        );
        Ok(())
    }
}

/// Starts the nonce of a keyed transaction's operation 0, or of a `record.put` outside a transaction, if
/// its signer follows [`find_fence_token`].
const FENCE_NONCE_PREFIX: [u8; 4] = *b"fenc";
const FENCE_MESSAGE: &str = "the transaction may precede a refusal under its idempotency key; sign it again with fence token ";

/// Returns a nonce that subjects a keyed transaction to the station's fences. `token` is random,
/// unless the station has dictated one.
pub fn encode_fence_token(token: u32) -> [u8; 8] {
    (u64::from(u32::from_be_bytes(FENCE_NONCE_PREFIX)) << 32 | u64::from(token)).to_be_bytes()
}

/// Returns the expiry of a transaction behind a fence, which dictates `token` for its replacement.
pub fn build_fence_rejection(token: u32) -> Rejection {
    reject!(StaleBasis, "{FENCE_MESSAGE}{token:08x}")
}

/// Returns the token of a [`build_fence_rejection`].
pub fn find_fence_token(rejection: &Rejection) -> Option<u32> {
    let digits = rejection.message.strip_prefix(FENCE_MESSAGE)?;
    u32::from_str_radix(digits, 16).ok().filter(|_| rejection.code == ErrorCode::StaleBasis)
}

impl Event {
    /// Returns the token that [`encode_fence_token`] has put in the nonce.
    pub fn get_fence_token(&self) -> Option<u32> {
        self.nonce.strip_prefix(&FENCE_NONCE_PREFIX)?.try_into().ok().map(u32::from_be_bytes)
    }

    /// Returns the key whose fence a refusal of this event sets. An actor's puts outside a transaction
    /// share the zero key.
    #[inline]
    pub fn get_fence_key(&self) -> Option<Hash> {
        match (&self.transaction, &self.action) {
            (Some(link), _) => link.idempotency.map(|idempotency| idempotency.key),
            (None, Action::RecordPut { .. }) => self.get_fence_token().map(|_| Hash::ZERO),
            (None, _) => None,
        }
    }
}

/// Encodes as the `Vec<Event>` of the events without their links.
struct UnlinkedEvents<Events>(Events);

impl<'a, Events: ExactSizeIterator<Item = &'a Event> + Clone> BorshSerialize
    for UnlinkedEvents<Events>
{
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.0.len() as u32), writer)?;
        self.0.clone().try_for_each(|event| event.serialize_with_link(None, writer))
    }
}

fn compute_id<'a>(
    idempotency: Option<Idempotency>,
    events: impl ExactSizeIterator<Item = &'a Event> + Clone,
) -> TransactionId {
    TransactionId(Domain::Transaction.hash(&(idempotency, UnlinkedEvents(events))))
}

/// Makes `events` the operations of one transaction. Sign them afterwards.
pub fn link_transaction(events: &mut [Event], idempotency: Option<Idempotency>) -> TransactionId {
    let id = compute_id(idempotency, events.iter());
    let count = u16::try_from(events.len()).unwrap_or(u16::MAX);
    for (index, event) in (0..=u16::MAX).zip(events) {
        let idempotency = idempotency.filter(|_| index == 0);
        event.transaction = Some(Box::new(TransactionLink { id, index, count, idempotency }));
    }
    id
}

/// Checks that `events` begin with a whole transaction, and returns its number of operations.
pub fn check_transaction<'a>(
    events: impl ExactSizeIterator<Item = &'a Event> + Clone,
) -> Result<usize, Rejection> {
    let first = events.clone().next();
    let Some((first, link)) = first.and_then(|event| Some((event, **event.transaction.as_ref()?)))
    else {
        return Err(reject!(InvalidTransaction, "the first event is not part of a transaction"));
    };
    let (id, count, mut byte_count) = (link.id, usize::from(link.count), 0);
    let mut remaining_events = events.clone();
    for index in 0..link.count {
        let has_link = |event: &&Event| {
            (event.transaction.as_ref()).is_some_and(|other| {
                (other.id, other.index, other.count) == (id, index, link.count)
            })
        };
        let event = remaining_events.next().filter(has_link).ok_or_else(|| {
            reject!(
                InvalidTransaction,
                "operation {index} of transaction {id} is missing or out of order"
            )
        })?;
        require!(
            (event.evidence_id, event.basis, event.not_after)
                == (first.evidence_id, first.basis, first.not_after),
            InvalidTransaction,
            "operation {index} of transaction {id} has another evidence_id, basis or not_after than operation 0"
        );
        byte_count += event.body.map_or(0, |body| body.length as usize);
    }
    require!(
        byte_count <= MAX_TRANSACTION_BYTES,
        InvalidTransaction,
        "the bodies of transaction {id} have {byte_count} bytes; the limit is {MAX_TRANSACTION_BYTES}"
    );
    require!(
        count > 0 && compute_id(link.idempotency, events.take(count)) == id,
        InvalidTransaction,
        "the operations of transaction {id} do not hash to its id"
    );
    Ok(count)
}

/// Returns the index of the refusal that explains the others, given the `codes` of a transaction's
/// operations. The others only repeat that an operation has failed or is missing.
pub fn find_failed_operation(codes: impl Iterator<Item = ErrorCode>) -> Option<usize> {
    let rank = |code| match code {
        ErrorCode::TransactionAborted => 2,
        ErrorCode::InvalidTransaction => 1,
        _ => 0,
    };
    codes.enumerate().min_by_key(|(_, code)| rank(*code)).map(|(index, _)| index)
}
