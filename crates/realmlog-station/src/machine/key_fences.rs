//! Makes the refusal of a keyed transaction final for all earlier calls under its idempotency key.
//!
//! A refusal leaves the key free, so a delayed transaction of another client could still commit. The
//! station therefore records a fence, and from then on takes only what was signed after it. A later
//! basis proves that. An idle realm has none, so a nonce that the station has dictated proves it too.
//!
//! A single put can ask for the same, if something may repeat its request without its client's knowledge.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::{History, VerifiedEntry};
use realmlog_ledger::{LedgerBatch, LedgerError};
use realmlog_protocol::{
    Actor, Domain, ErrorCode, Hash, Idempotency, OrganizationId, RealmId, Rejection, Timestamp,
    build_fence_rejection, decode, encode, find_failed_operation, reject,
};

use super::{Applied, EntryPosition, GroupedEntries, Machine, StationState, read_last_recovery};

/// What a fence adds to the ledger's log, rounded up.
const FENCE_BYTES: u64 = 128;

/// The last refusal of the keys that share a metadata name in one realm.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Fence {
    refusal_count: u64,
    /// The lowest basis that no transaction before the refusal can have.
    min_basis: u64,
}

/// The keys of a person and their agents share 256 fences per realm, which bounds their memory. The
/// refusal of another key with the same name costs a round trip.
fn format_metadata_name(actor: &Actor, key: &Hash) -> String {
    let [index, ..] = Idempotency::hash_actor_key(actor, key).0;
    let person_hash = Domain::StateKey.hash(&("key fence", actor.identity));
    let person_prefix = u64::from_be_bytes(std::array::from_fn(|index| person_hash.0[index]));
    format!("key_fence {person_prefix:016x} {index}")
}

fn truncate_hash(hash: &Hash) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| hash.0[index]))
}

/// A keyed transaction or single put that has passed its key's fence.
pub(super) struct KeyedTransaction {
    realm: RealmId,
    organization: OrganizationId,
    metadata_name: String,
    head_number: u64,
    /// The index in the proposal of operation 0.
    first_index: usize,
    operation_count: usize,
}

impl KeyedTransaction {
    /// Returns whether `verdicts` refuse it for a reason that may not hold for a delayed call. That
    /// includes a conflict with an exact version, because the other call can have read a later one.
    fn needs_fence(&self, verdicts: &[Result<EntryPosition, Rejection>]) -> bool {
        let verdicts = &verdicts[self.first_index..][..self.operation_count];
        let list_codes = || verdicts.iter().map_while(|it| Some(it.as_ref().err()?.code));
        let cause = find_failed_operation(list_codes()).and_then(|index| list_codes().nth(index));
        cause.is_some_and(|code| {
            // The other permanent refusals depend on the event's basis or credential.
            !(code.is_expiry()
                || matches!(
                    code,
                    ErrorCode::DuplicateTransaction
                        | ErrorCode::IdempotencyConflict
                        | ErrorCode::RealmClosed
                ))
        })
    }
}

impl Machine {
    /// Refuses in `applied` the transactions that may have been signed before a fence of their key.
    /// Returns the others, to pass to [`Self::record_key_fences`].
    pub(super) fn refuse_fenced_transactions(
        &self,
        entries: &GroupedEntries,
        applied: &mut Applied,
    ) -> Result<Vec<KeyedTransaction>, LedgerError> {
        let (mut transactions, version) = (Vec::new(), StationState::RELEASE_0_4_VERSION);
        if !entries.members.iter().any(|member| member.has_fence_key)
            || !self.shared.state.read().has_machine_version(&self.ledger, version)?
        {
            return Ok(transactions);
        }
        let recovery_time = read_last_recovery(&self.ledger)?.map(|(_, time)| time);
        for (first_index, member) in entries.members.iter().enumerate() {
            if !member.has_fence_key {
                continue;
            }
            let (&realm, entry) = entries.get_entry(member);
            let event = entry.get_event();
            let Some((key, basis)) =
                event.get_fence_key().zip(self.judge_basis(entry, recovery_time)?)
            else {
                continue;
            };
            let actor = entry.get_bundle().get_actor();
            let metadata_name = format_metadata_name(&actor, &key);
            let Fence { refusal_count, min_basis } = self.read_fence(&realm, &metadata_name);
            let verdict = &mut applied.entry_verdicts[first_index];
            if let Some(token) = event.get_fence_token().filter(|_| verdict.is_ok())
                && (basis.may_precede_lost_fence || event.basis.commit_number < min_basis)
            {
                let preimage = ("key fence", refusal_count, basis.tenure_start, recovery_time);
                let expected_token = truncate_hash(&Domain::StateKey.hash(&preimage));
                if token != expected_token {
                    *verdict = Err(build_fence_rejection(expected_token));
                    continue;
                }
            }
            let operation_count = event.transaction.as_ref().map_or(1, |link| {
                let members = entries.members[first_index..].iter().take(link.count.into());
                let links = members.map(|it| &entries.get_entry(it).1.get_event().transaction);
                links.take_while(|other| other.as_ref().is_some_and(|it| it.id == link.id)).count()
            });
            let head_number = basis.head_number;
            transactions.push(KeyedTransaction {
                realm,
                organization: actor.identity.organization,
                metadata_name,
                head_number,
                first_index,
                operation_count,
            });
        }
        Ok(transactions)
    }

    /// A refusal is final only with its fence, so it becomes retryable for `organizations_without_room`,
    /// and if a transaction that the fence should have stopped has committed in this proposal.
    pub(super) fn record_key_fences(
        &self,
        batch: &mut LedgerBatch<'_>,
        transactions: Vec<KeyedTransaction>,
        organizations_without_room: &[OrganizationId],
        applied: &mut Applied,
    ) -> Result<(), LedgerError> {
        let (mut refusals, mut committed_names) = (BTreeMap::new(), BTreeSet::new());
        for transaction in transactions.into_iter().rev() {
            if applied.entry_verdicts[transaction.first_index].is_ok() {
                committed_names.insert((transaction.realm, transaction.metadata_name));
                continue;
            }
            if !transaction.needs_fence(&applied.entry_verdicts) {
                continue;
            }
            let KeyedTransaction { realm, organization, metadata_name, head_number, .. } =
                transaction;
            let verdicts = &mut applied.entry_verdicts[transaction.first_index..];
            let verdicts = &mut verdicts[..transaction.operation_count];
            if committed_names.contains(&(realm, metadata_name.clone())) {
                verdicts.fill(Err(reject!(
                    Overloaded,
                    "another call that may have this idempotency key has just committed"
                )));
            } else if organizations_without_room.contains(&organization) {
                verdicts.fill(Err(reject!(
                    StorageUnavailable,
                    "the realm's rules refuse the transaction now, and its station has no room to record that for the idempotency key"
                )));
            } else {
                refusals.insert((realm, metadata_name), (organization, head_number));
            }
        }
        for ((realm, name), (organization, head_number)) in refusals {
            applied.refusal_bytes.push((organization, FENCE_BYTES));
            let refusal_count = self.read_fence(&realm, &name).refusal_count + 1;
            let fence = Fence { refusal_count, min_basis: head_number + 1 };
            batch.set_realm_metadata(&realm, &name, Some(encode(&fence).into()))?;
        }
        Ok(())
    }

    fn read_fence(&self, realm: &RealmId, metadata_name: &str) -> Fence {
        let value = self.ledger.get_realm_metadata(realm, metadata_name);
        value.and_then(|value| decode(&value).ok()).unwrap_or_default()
    }

    /// Returns `None` if the realm's rules refuse the signer, who must learn nothing from a fence.
    fn judge_basis(
        &self,
        entry: &VerifiedEntry,
        recovery_time: Option<Timestamp>,
    ) -> Result<Option<BasisJudgment>, LedgerError> {
        let (event, bundle) = (entry.get_event(), entry.get_bundle());
        let basis = event.basis.commit_number;
        let result = self.ledger.read_partial_state_with_history(&event.realm, |state, history| {
            state.get_membership(&event.circle, &bundle.get_identity())?;
            state.check_scope(bundle, &event.circle, event.action.get_permission()).ok()?;
            let tenure_start = state.get_settings()?.tenure_start;
            let head_number = state.get_head()?.header.number;
            let precedes_recovery = recovery_time.is_some_and(|time| {
                (history.get_min_checked_basis()..=head_number).contains(&basis)
                    && history.get_commit_summary(basis).is_ok_and(|it| it.timestamp <= time)
            });
            let may_precede_lost_fence =
                precedes_recovery || basis.saturating_add(1) < tenure_start;
            Some(BasisJudgment { head_number, tenure_start, may_precede_lost_fence })
        });
        match result {
            Err(LedgerError::UnknownRealm(_)) => Ok(None),
            result => result,
        }
    }
}

struct BasisJudgment {
    head_number: u64,
    tenure_start: u64,
    /// Fences neither move with a realm nor survive a restore.
    may_precede_lost_fence: bool,
}
