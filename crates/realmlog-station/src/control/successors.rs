//! Records the successor realm that a person has accepted, and ends their writes to its predecessor.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use realmlog_archive::Annotation;
use realmlog_core::VerifiedEvent;
use realmlog_protocol::{
    Action, Domain, Hash, PersonId, RealmId, Rejection, decode, encode, reject, require,
};

use crate::Station;
use crate::errors::convert_ledger_error;
use crate::machine::{RecordKey, StationState};
use crate::node::Node;

/// Has a value once any person has accepted a successor.
fn compute_marker_key() -> Hash {
    Domain::Annotation.hash(&"any successor")
}

fn compute_successor_key(person: PersonId, realm: RealmId) -> Hash {
    Domain::Annotation.hash(&("successor", person, realm))
}

/// What follows one realm for one person. It is written once.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct SuccessorLink {
    successor: RealmId,
    /// Whether `successor` replaces that realm as the successor of its predecessor.
    is_replacement: bool,
}

fn read_link(
    node: &Node,
    person: PersonId,
    realm: RealmId,
) -> Result<Option<SuccessorLink>, Rejection> {
    let key = RecordKey::Annotation(compute_successor_key(person, realm));
    let value = key.read_value(&node.ledgers.governed).map_err(convert_ledger_error)?;
    value.map(|bytes| decode(&bytes)).transpose()
}

fn read_successor(
    node: &Node,
    person: PersonId,
    realm: RealmId,
) -> Result<Option<RealmId>, Rejection> {
    let Some(mut link) = read_link(node, person, realm)? else { return Ok(None) };
    // A replacement has no link when it is stored, so the links have no cycle.
    while let Some(next_link) =
        read_link(node, person, link.successor)?.filter(|it| it.is_replacement)
    {
        link = next_link;
    }
    Ok(Some(link.successor))
}

/// After an acceptance, a person can still erase content, end memberships and close the realm.
fn is_always_allowed(action: &Action) -> bool {
    action.is_removal() || matches!(action, Action::MessageRedact(_) | Action::RealmClose)
}

fn require_no_successor(realm: RealmId, successor: Option<RealmId>) -> Result<(), Rejection> {
    let Some(successor) = successor else { return Ok(()) };
    Err(reject!(
        Forbidden,
        "the signer's person has accepted realm {successor} as the successor of realm {realm}; write there, as an agent after `realmlog grant move`"
    ))
}

impl Station {
    /// Returns the successor of `realm` that `person` has accepted.
    pub fn find_successor(
        &self,
        person: PersonId,
        realm: RealmId,
    ) -> Result<Option<RealmId>, Rejection> {
        read_successor(&self.node, person, realm)
    }

    /// Fails if an acceptance of `person` makes their organization refuse `action` in `realm`.
    pub fn check_successor(
        &self,
        person: PersonId,
        realm: RealmId,
        action: &Action,
    ) -> Result<(), Rejection> {
        let successor = self.find_successor(person, realm)?;
        require_no_successor(realm, successor.filter(|_| !is_always_allowed(action)))
    }

    /// Replicates that `person` accepts `successor` for `realm`, instead of `replaced_successor`.
    /// Fails if they have accepted another, or a successor of `replaced_successor`.
    pub async fn store_successor(
        &self,
        person: PersonId,
        realm: RealmId,
        successor: RealmId,
        replaced_successor: Option<RealmId>,
    ) -> Result<(), Rejection> {
        require!(
            self.node.has_machine_version(StationState::RELEASE_0_4_VERSION)?,
            UpgradeRequired,
            "a node of this organization would still admit writes to realm {realm}; upgrade all its nodes"
        );
        let link = SuccessorLink { successor, is_replacement: replaced_successor.is_some() };
        require!(
            !link.is_replacement || self.find_successor(person, successor)?.is_none(),
            Forbidden,
            "person {person} has accepted another realm in place of realm {successor}"
        );
        let values = [
            (compute_marker_key(), Vec::new()),
            (compute_successor_key(person, replaced_successor.unwrap_or(realm)), encode(&link)),
        ];
        let annotations =
            values.map(|(key, value)| Annotation { key, previous_key: None, value: value.into() });
        self.write_annotations(annotations.into()).await?;
        match self.find_successor(person, realm)? {
            Some(stored) if stored == successor => Ok(()),
            Some(stored) => Err(reject!(
                Forbidden,
                "person {person} has already accepted realm {stored} as the successor of realm {realm}; it can be replaced once it is closed, unless it has been continued"
            )),
            None => Err(reject!(Internal, "the successor of realm {realm} has not been stored")),
        }
    }
}

/// Checks the events of one admission. It reads one record for all of them unless a person of the
/// organization has accepted a successor.
pub(crate) struct SuccessorCheck<'a> {
    node: &'a Node,
    may_have_successors: bool,
    successors: HashMap<(PersonId, RealmId), Result<Option<RealmId>, Rejection>>,
}

impl<'a> SuccessorCheck<'a> {
    pub fn new(node: &'a Node) -> Self {
        let marker = RecordKey::Annotation(compute_marker_key()).read_value(&node.ledgers.governed);
        Self {
            node,
            may_have_successors: !matches!(marker, Ok(None)),
            successors: HashMap::default(),
        }
    }

    /// Like [`Self::check_event`], but passes an event whose station must be asked for an earlier
    /// copy's receipt. A station that is gone never answers, so the others are refused without it.
    #[inline]
    pub fn check_new_event(&mut self, event: &VerifiedEvent) -> Result<(), Rejection> {
        let Err(rejection) = self.check_event(event) else { return Ok(()) };
        let (ledgers, realm) = (&self.node.ledgers, &event.get_event().realm);
        let is_own =
            ledgers.get_head(realm).is_some_and(|head| head.station == self.node.organization);
        let may_be_committed = ledgers.select_ledger(realm).is_some_and(|ledger| {
            !matches!(ledger.read_event(realm, &event.get_event_id()), Ok(None))
        });
        if is_own || may_be_committed { Ok(()) } else { Err(rejection) }
    }

    /// Refuses `event` if its person has accepted a successor of its realm.
    #[inline]
    pub fn check_event(&mut self, event: &VerifiedEvent) -> Result<(), Rejection> {
        let (realm, action) = (event.get_event().realm, &event.get_event().action);
        if !self.may_have_successors || is_always_allowed(action) {
            return Ok(());
        }
        let (node, person) = (self.node, event.get_bundle().get_identity().person);
        let entry = self.successors.entry((person, realm));
        let successor = entry.or_insert_with(|| read_successor(node, person, realm)).clone()?;
        require_no_successor(realm, successor)
    }
}
