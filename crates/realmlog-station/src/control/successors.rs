//! Records the successor realm that a person has accepted, and ends their writes to its predecessor.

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

fn read_successor(
    node: &Node,
    person: PersonId,
    realm: RealmId,
) -> Result<Option<RealmId>, Rejection> {
    let key = RecordKey::Annotation(compute_successor_key(person, realm));
    let value = key.read_value(&node.ledgers.governed).map_err(convert_ledger_error)?;
    value.map(|bytes| decode(&bytes)).transpose()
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

    /// Replicates that `person` accepts `successor` for `realm`. Fails if they have accepted another.
    pub async fn store_successor(
        &self,
        person: PersonId,
        realm: RealmId,
        successor: RealmId,
    ) -> Result<(), Rejection> {
        require!(
            self.node.has_machine_version(StationState::RELEASE_0_4_VERSION)?,
            UpgradeRequired,
            "a node of this organization would still admit writes to realm {realm}; upgrade all its nodes"
        );
        let values = [
            (compute_marker_key(), Vec::new()),
            (compute_successor_key(person, realm), encode(&successor)),
        ];
        let annotations =
            values.map(|(key, value)| Annotation { key, previous_key: None, value: value.into() });
        self.write_annotations(annotations.into()).await?;
        match self.find_successor(person, realm)? {
            Some(stored) if stored == successor => Ok(()),
            Some(stored) => Err(reject!(
                Forbidden,
                "person {person} has already accepted realm {stored} as the successor of realm {realm}"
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

    /// Refuses `event` if its person has accepted a successor of its realm. They can still erase
    /// content, end memberships and close the realm.
    #[inline]
    pub fn check_event(&mut self, event: &VerifiedEvent) -> Result<(), Rejection> {
        let (realm, action) = (event.get_event().realm, &event.get_event().action);
        if !self.may_have_successors
            || action.is_removal()
            || matches!(action, Action::MessageRedact(_) | Action::RealmClose)
        {
            return Ok(());
        }
        let (node, person) = (self.node, event.get_bundle().get_identity().person);
        let entry = self.successors.entry((person, realm));
        match entry.or_insert_with(|| read_successor(node, person, realm)).clone()? {
            None => Ok(()),
            Some(successor) => Err(reject!(
                Forbidden,
                "the signer's person has accepted realm {successor} as the successor of realm {realm}"
            )),
        }
    }
}
