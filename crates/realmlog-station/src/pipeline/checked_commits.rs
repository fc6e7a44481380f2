//! Refuses an event whose signer's check no longer holds. Its nonce names the commit of that check.
//!
//! | Action | The signer has checked that |
//! |---|---|
//! | `member.add` | The circle has no content |
//! | `circle.create` | The signer is in no sibling of that name |
//!
//! The realm's rules accept both, so the leader judges them by its ledger and its undecided proposals.

use realmlog_core::{RealmState, VerifiedEntry};
use realmlog_engine::sequencer::{BatchId, Slot};
use realmlog_ledger::{EntryAccess, EntryRequest};
use realmlog_protocol::{
    Action, Body, CircleDescriptor, CircleId, Cursor, Event, EventId, EvidenceId, Identity,
    RealmId, Rejection, Role, decode, reject, require,
};

use super::redaction_rules::{RedactionRules, convert_read_error};
use crate::machine::EntryWithBody;
use crate::node::Node;

/// The log entries that the checks of one proposal may read.
const MAX_SCANNED_ENTRIES: usize = 65_536;
/// Reading a circle's name counts as this many entries.
const NAME_READ_ENTRIES: usize = 16;

/// An event of an undecided proposal that has a checked commit.
#[derive(PartialEq, Eq)]
pub(super) struct CheckedEvent {
    realm: RealmId,
    circle: CircleId,
    signer: Identity,
    /// Of the new circle, or `None` for a `member.add`.
    name: Option<String>,
}

impl CheckedEvent {
    #[inline]
    pub fn from_entry(entry: &VerifiedEntry, body: Option<&Body>) -> Option<Self> {
        let event = entry.get_event();
        event.get_checked_commit()?;
        let name = match event.action {
            Action::MemberAdd { .. } => None,
            Action::CircleCreate => Some(decode_name(body?)?),
            _ => return None,
        };
        let signer = entry.get_bundle().get_identity();
        Some(Self { realm: event.realm, circle: event.circle, signer, name })
    }
}

/// What the consecutive additions of one invitation have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Invitation(BatchId, RealmId, EvidenceId, Identity);

impl Invitation {
    #[inline]
    pub fn from_event(event: &Event, slot: &Slot) -> Option<Self> {
        let Action::MemberAdd { member, .. } = event.action else { return None };
        Some(Self(slot.get_batch_id(), event.realm, event.evidence_id, member))
    }
}

/// Returns the number that ends in `low_bits`. A follower can have served a commit of the
/// `undecided_count` proposals that this leader has yet to apply.
fn expand_commit_number(low_bits: u32, head_number: u64, undecided_count: usize) -> Option<u64> {
    // A proposal makes a second commit after `realm.upgrade`.
    let max_number = head_number + 2 * undecided_count as u64;
    max_number.checked_sub((max_number as u32).wrapping_sub(low_bits).into())
}

fn decode_name(body: &Body) -> Option<String> {
    decode::<CircleDescriptor>(&body.content).ok().map(|descriptor| descriptor.name)
}

fn adds_content(action: &Action) -> bool {
    matches!(action, Action::MessagePost | Action::MessageEdit(_) | Action::RecordPut { .. })
}

fn has_role(state: &RealmState, circle: CircleId, person: &Identity, role: Role) -> bool {
    state.get_membership(&circle, person).is_some_and(|membership| membership.role >= role)
}

/// Judges the entries of one proposal.
pub(super) struct CheckedCommitRules<'a> {
    node: &'a Node,
    proposals: &'a RedactionRules,
    /// The checked events of the concurrent proposals.
    concurrent: Vec<&'a CheckedEvent>,
    /// The creations that this proposal has passed.
    creations: Vec<CheckedEvent>,
    scanned_count: usize,
}

impl<'a> CheckedCommitRules<'a> {
    pub fn new(node: &'a Node, proposals: &'a RedactionRules) -> Self {
        let concurrent = proposals.list_concurrent_checked_events().collect();
        Self { node, proposals, concurrent, creations: Vec::new(), scanned_count: 0 }
    }

    /// `earlier_entries` precede `entry` in this proposal.
    #[inline]
    pub fn check_entry(
        &mut self,
        entry: &VerifiedEntry,
        body: Option<&Body>,
        earlier_entries: &[EntryWithBody],
    ) -> Result<(), Rejection> {
        match CheckedEvent::from_entry(entry, body) {
            Some(checked) => self.check_changes(entry, checked, earlier_entries),
            None if self.concurrent.is_empty() => Ok(()),
            None => self.check_content(entry.get_event()),
        }
    }

    /// This proposal can overtake an earlier one, whose `member.add` has not seen it.
    fn check_content(
        &self,
        &Event { realm, circle, ref action, .. }: &Event,
    ) -> Result<(), Rejection> {
        let is_opening = |other: &&CheckedEvent| {
            (other.realm, other.circle, &other.name) == (realm, circle, &None)
                && self.node.ledgers.governed.read_membership(&realm, |state| {
                    has_role(state, circle, &other.signer, Role::Admin)
                }) == Some(true)
        };
        require!(
            !adds_content(action) || !self.concurrent.iter().any(is_opening),
            Overloaded,
            "an invitation to circle {circle} is undecided"
        );
        Ok(())
    }

    fn check_changes(
        &mut self,
        entry: &VerifiedEntry,
        checked: CheckedEvent,
        earlier_entries: &[EntryWithBody],
    ) -> Result<(), Rejection> {
        let CheckedEvent { realm, circle, signer, .. } = checked;
        let ledger = self.node.ledgers.select_ledger(&realm);
        // The realm's rules refuse a signer without the role, and one who may not read must learn nothing.
        let find_head = |state: &RealmState| {
            state.check_read(entry.get_bundle(), &circle).ok()?;
            has_role(state, circle, &signer, Role::Admin).then_some(state.get_head()?.header.number)
        };
        let head_number = ledger.and_then(|ledger| ledger.read_membership(&realm, find_head)?);
        let Some((head_number, low_bits)) = head_number.zip(entry.get_event().get_checked_commit())
        else {
            return Ok(());
        };
        let undecided_count = self.proposals.count_concurrent_proposals();
        let number =
            expand_commit_number(low_bits, head_number, undecided_count).ok_or_else(|| {
                reject!(
                    InvalidRequest,
                    "the event's nonce names commit {low_bits}, which the realm lacks"
                )
            })?;
        let number = number.min(head_number);
        match &checked.name {
            None => self.check_addition(&checked, number, earlier_entries),
            Some(name) => {
                self.check_creation(entry, &checked, name, number)?;
                self.creations.push(checked);
                Ok(())
            }
        }
    }

    fn check_addition(
        &mut self,
        &CheckedEvent { realm, circle, .. }: &CheckedEvent,
        number: u64,
        earlier_entries: &[EntryWithBody],
    ) -> Result<(), Rejection> {
        let Some(ledger) = self.node.ledgers.select_ledger(&realm) else { return Ok(()) };
        let is_content = |event: &Event| {
            (event.realm, event.circle) == (realm, circle) && adds_content(&event.action)
        };
        let start = Cursor { commit_number: number + 1, entry_index: 0 };
        let request = EntryRequest { start, max_entries: 1, max_bytes: usize::MAX };
        let earlier_count = self.scanned_count;
        let select_access = |event: &Event| {
            self.scanned_count += 1;
            match is_content(event) || self.scanned_count > MAX_SCANNED_ENTRIES {
                true => EntryAccess::HeaderOnly,
                false => EntryAccess::Skip,
            }
        };
        let page = ledger.read_entry_page(&realm, &request, select_access);
        if let Some(stored) = page.map_err(convert_read_error)?.entries.first() {
            require!(
                !is_content(&stored.entry.event),
                InvalidRequest,
                "the invitation would also open the messages and records that circle {circle} has got since commit {number}"
            );
            return Err(reject_excess(earlier_count, number));
        }
        let earlier_authors = (earlier_entries.iter())
            .filter(|(entry, _)| is_content(entry.get_event()))
            .map(|(entry, _)| entry.get_bundle().get_identity());
        let authors = self.proposals.list_concurrent_authors(realm, circle).chain(earlier_authors);
        let authors = Vec::from_iter(authors);
        let has_writer = |state: &RealmState| {
            authors.iter().any(|author| has_role(state, circle, author, Role::Writer))
        };
        require!(
            ledger.read_membership(&realm, has_writer) != Some(true),
            Overloaded,
            "a write to circle {circle} is undecided"
        );
        Ok(())
    }

    fn check_creation(
        &mut self,
        entry: &VerifiedEntry,
        checked: &CheckedEvent,
        name: &str,
        number: u64,
    ) -> Result<(), Rejection> {
        let CheckedEvent { realm, circle: parent, ref signer, .. } = *checked;
        let Some(ledger) = self.node.ledgers.select_ledger(&realm) else { return Ok(()) };
        let list_new_siblings = |state: &RealmState| {
            let is_new = |id: &&CircleId| {
                state.get_membership(id, signer).is_some_and(|it| it.get_join_number() > number)
                    && state.check_read(entry.get_bundle(), id).is_ok()
            };
            Some(Vec::from_iter(state.get_circle(&parent)?.children.iter().filter(is_new).copied()))
        };
        let earlier_count = self.scanned_count;
        for sibling in
            ledger.read_membership(&realm, list_new_siblings).flatten().unwrap_or_default()
        {
            self.scanned_count += NAME_READ_ENTRIES;
            if self.scanned_count > MAX_SCANNED_ENTRIES {
                return Err(reject_excess(earlier_count, number));
            }
            let stored =
                ledger.read_event(&realm, &EventId(sibling.0)).map_err(convert_read_error)?;
            let sibling_name = stored.and_then(|stored| decode_name(stored.body.get_present()?));
            require!(
                sibling_name.as_deref() != Some(name),
                InvalidRequest,
                "circle {name:?} already exists"
            );
        }
        let has_concurrent_rival = self.concurrent.contains(&checked);
        if has_concurrent_rival {
            // Otherwise two deferred creations would defer each other in turns.
            self.proposals.mark_deferred(checked);
        }
        require!(
            !has_concurrent_rival && !self.creations.contains(checked),
            Overloaded,
            "another creation of circle {name:?} is undecided"
        );
        Ok(())
    }
}

/// An event that has shared the limit with `earlier_count` entries of others may pass in a later proposal.
fn reject_excess(earlier_count: usize, number: u64) -> Rejection {
    match earlier_count {
        0 => reject!(
            LimitExceeded,
            "over {MAX_SCANNED_ENTRIES} events have committed since the check at commit {number}; repeat the operation"
        ),
        _ => reject!(Overloaded, "the station is checking other invitations and circles"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checked_commit_can_be_one_that_the_leader_has_yet_to_apply() {
        assert_eq!(expand_commit_number(7, 9, 0), Some(7));
        assert_eq!(expand_commit_number(10, 9, 0), None);
        assert_eq!(expand_commit_number(10, 9, 1), Some(10));
        assert_eq!(expand_commit_number(12, 9, 1), None);
        assert_eq!(expand_commit_number(0, u32::MAX.into(), 1), Some(1 << 32));
        assert_eq!(expand_commit_number(u32::MAX, 1 << 32, 1), Some(u32::MAX.into()));
    }
}
