//! Keeps a redaction and the event that it names from both committing if it would not cover that
//! event. The realm's rules accept any redaction, so the leader refuses whichever comes second.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use foldhash::{HashMap, HashSet};
use realmlog_core::{CheckError, VerifiedEntry, WindowHistory};
use realmlog_engine::sequencer::Job;
use realmlog_ledger::{LedgerError, is_redaction_target};
use realmlog_protocol::{
    Action, CircleId, EventId, Identity, MessageReference, RealmId, Rejection, reject, require,
};

use super::checked_commits::CheckedEvent;
use super::full_disk::has_disk_share;
use crate::node::Node;

type TargetId = (RealmId, EventId);
/// The circle and the author of an event.
type Origin = (CircleId, Identity);

/// The redactions of one proposal that is not yet applied, and its events.
#[derive(Default)]
pub(super) struct ProposedMessages {
    /// An event that no redaction may name has no origin.
    targets: Vec<(TargetId, Option<Origin>)>,
    /// Built from `targets` for the first redaction that needs it.
    target_index: OnceLock<HashMap<TargetId, Option<Origin>>>,
    redactions: HashMap<TargetId, HashSet<Origin>>,
    edits: Vec<(RealmId, Origin)>,
    /// Each with whether this proposal has deferred it.
    checked_events: Vec<(CheckedEvent, AtomicBool)>,
}

impl ProposedMessages {
    fn find_origin(&self, id: &TargetId) -> Option<&Option<Origin>> {
        self.target_index.get_or_init(|| self.targets.iter().copied().collect()).get(id)
    }
}

/// One item for each proposal that this leader is building or replicating.
#[derive(Default)]
pub(super) struct MessageRegistry(Vec<Weak<ProposedMessages>>);

/// Judges the entries of one proposal by the ledger and by the proposals that it may lack.
pub(super) struct RedactionRules {
    /// Must be kept until the proposal is applied.
    pub own: Arc<ProposedMessages>,
    concurrent: Vec<Arc<ProposedMessages>>,
    /// Set on a full disk, which only the redactions that erase something may pass.
    pub requires_effect: bool,
}

impl MessageRegistry {
    pub fn register_entries(&mut self, jobs: &[Job<VerifiedEntry>]) -> RedactionRules {
        let mut own = ProposedMessages::default();
        own.targets.reserve_exact(jobs.len());
        for Job { item: entry, body, .. } in jobs {
            let event = entry.get_event();
            let checked = CheckedEvent::from_entry(entry, body.as_ref());
            own.checked_events.extend(checked.map(|checked| (checked, AtomicBool::new(false))));
            if let Action::MessageEdit(_) = event.action {
                own.edits.push((event.realm, (event.circle, entry.get_bundle().get_identity())));
            }
            if let Action::MessageRedact(message) = &event.action {
                let origins = own.redactions.entry((event.realm, message.post)).or_default();
                origins.insert((event.circle, message.author));
            }
            let origin = is_redaction_target(&event.action)
                .then(|| (event.circle, entry.get_bundle().get_identity()));
            own.targets.push(((event.realm, entry.get_event_id()), origin));
        }
        let (own, proposals) = (Arc::new(own), &mut self.0);
        proposals.retain(|proposal| proposal.strong_count() > 0);
        let concurrent = proposals.iter().filter_map(Weak::upgrade).collect();
        proposals.push(Arc::downgrade(&own));
        RedactionRules { own, concurrent, requires_effect: false }
    }
}

impl RedactionRules {
    pub fn check_entry(&self, node: &Node, entry: &VerifiedEntry) -> Result<(), Rejection> {
        let event = entry.get_event();
        match &event.action {
            Action::MessageRedact(message) => self
                .check_redaction(node, entry, message)
                .or_else(|rejection| judge_outsider(node, entry).unwrap_or(Err(rejection))),
            action if is_redaction_target(action) => {
                let (author, post) = (entry.get_bundle().get_identity(), entry.get_event_id());
                self.check_target(
                    node,
                    event.realm,
                    event.circle,
                    &MessageReference { author, post },
                )
            }
            Action::MessageEdit(_) => self.check_edit(node, event.realm, entry.get_event_id()),
            _ => Ok(()),
        }
    }

    /// Returns whether judging this proposal can read many entries of a log.
    pub fn has_checked_event(&self) -> bool {
        !self.own.checked_events.is_empty()
    }

    pub fn count_concurrent_proposals(&self) -> usize {
        self.concurrent.len()
    }

    pub fn list_concurrent_checked_events(&self) -> impl Iterator<Item = &CheckedEvent> {
        let events = self.concurrent.iter().flat_map(|proposal| &proposal.checked_events);
        events.filter(|(_, is_deferred)| !is_deferred.load(Ordering::Relaxed)).map(|(it, _)| it)
    }

    /// Tells later proposals that this one holds no event that equals `checked`.
    pub fn mark_deferred(&self, checked: &CheckedEvent) {
        let events = self.own.checked_events.iter().filter(|(own, _)| own == checked);
        events.for_each(|(_, is_deferred)| is_deferred.store(true, Ordering::Relaxed));
    }

    /// Lists the signers of the concurrent proposals' messages and record writes in `circle`.
    pub fn list_concurrent_authors(
        &self,
        realm: RealmId,
        circle: CircleId,
    ) -> impl Iterator<Item = Identity> {
        let writes = self.concurrent.iter().flat_map(|proposal| {
            let targets =
                proposal.targets.iter().filter_map(|(id, origin)| Some((id.0, (*origin)?)));
            targets.chain(proposal.edits.iter().copied())
        });
        writes
            .filter_map(move |(id, origin)| ((id, origin.0) == (realm, circle)).then_some(origin.1))
    }

    /// Returns whether a redaction of this proposal names `entry`.
    pub fn is_named(&self, entry: &VerifiedEntry) -> bool {
        self.own.redactions.contains_key(&(entry.get_event().realm, entry.get_event_id()))
    }

    fn check_redaction(
        &self,
        node: &Node,
        entry: &VerifiedEntry,
        message: &MessageReference,
    ) -> Result<(), Rejection> {
        let (realm, circle) = (entry.get_event().realm, entry.get_event().circle);
        let requires_effect = self.requires_effect || !has_disk_share(node, entry);
        let mut proposals = self.concurrent.iter().chain([&self.own]);
        let origin = proposals.find_map(|proposal| proposal.find_origin(&(realm, message.post)));
        require!(
            origin != Some(&None),
            InvalidRequest,
            "event {} is not a message.post, record.put or record.delete",
            message.post
        );
        require!(
            origin.is_none_or(|origin| *origin == Some((circle, message.author))),
            InvalidRequest,
            "event {} is not by author {} in circle {circle}",
            message.post,
            message.author
        );
        // During a takeover the post is only in the mirror, and its import can precede this proposal.
        let Some(ledger) = node.ledgers.select_ledger(&realm) else { return Ok(()) };
        require!(
            !requires_effect
                || !ledger.has_redaction(&realm, circle, message).map_err(convert_read_error)?,
            InvalidRequest,
            "event {} is already redacted, and the station's full disk has no room for a repetition",
            message.post
        );
        require!(
            !requires_effect
                || ledger
                    .has_redaction_target(&realm, circle, message)
                    .map_err(convert_read_error)?,
            StorageUnavailable,
            "event {} has not committed, and the station's full disk has no room for an early redaction",
            message.post
        );
        ledger.check_redaction_target(&realm, circle, message).map_err(convert_read_error)?
    }

    fn check_edit(&self, node: &Node, realm: RealmId, id: EventId) -> Result<(), Rejection> {
        require!(
            !self.concurrent.iter().any(|other| other.redactions.contains_key(&(realm, id))),
            Overloaded,
            "a redaction that names edit {id} is undecided"
        );
        let Some(ledger) = node.ledgers.select_ledger(&realm) else { return Ok(()) };
        require!(
            !ledger.has_early_redaction(&realm, id).map_err(convert_read_error)?,
            InvalidRequest,
            "a committed redaction names edit {id} instead of its post, and would not cover it"
        );
        Ok(())
    }

    fn check_target(
        &self,
        node: &Node,
        realm: RealmId,
        circle: CircleId,
        message: &MessageReference,
    ) -> Result<(), Rejection> {
        let id = message.post;
        let origins = self.concurrent.iter().filter_map(|other| other.redactions.get(&(realm, id)));
        require!(
            origins.flatten().all(|origin| *origin == (circle, message.author)),
            Overloaded,
            "a redaction of event {id} with another circle or author is undecided"
        );
        let Some(ledger) = node.ledgers.select_ledger(&realm) else { return Ok(()) };
        require!(
            !ledger
                .has_only_misdirected_redactions(&realm, circle, message)
                .map_err(convert_read_error)?,
            InvalidRequest,
            "a committed redaction names event {id} with another circle or author, and would not cover it"
        );
        Ok(())
    }
}

/// Returns `None` if the signer may act in the event's circle. Otherwise the verdict must not
/// depend on the redaction's target, so it leaves the refusal to the realm's rules.
fn judge_outsider(node: &Node, entry: &VerifiedEntry) -> Option<Result<(), Rejection>> {
    let (event, bundle) = (entry.get_event(), entry.get_bundle());
    node.ledgers.select_ledger(&event.realm)?.read_partial_state(&event.realm, |state| {
        state
            .find_membership(&event.circle, &bundle.get_identity())
            .and_then(|_| state.check_scope(bundle, &event.circle, event.action.get_permission()))
            .err()?;
        // Rule V8 accepts no role that is newer than the basis, so the entry cannot commit.
        if event.basis.commit_number <= state.get_head()?.header.number {
            return Some(Ok(()));
        }
        // Rule V6 fails here before it reads any history.
        match state.check_event(event, bundle, 0, &WindowHistory::default()) {
            Err(CheckError::Invalid(rejection)) => {
                Some(Err(state.restrict_refusal(event, bundle, rejection)))
            }
            _ => None,
        }
    })?
}

pub(super) fn convert_read_error(error: LedgerError) -> Rejection {
    reject!(StorageUnavailable, "{error}")
}
