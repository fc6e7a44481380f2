//! One organization's keys and memberships as churn changes them, and the draws among them.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use rand::RngExt;
use rand::seq::SliceRandom;
use realmlog_protocol::EventId;

use super::{EventContext, Signer};
use crate::model::Model;
use crate::model::distribution::SeededRng;

/// The length of the lists of new persons and of revoked keys.
const MAX_RECENT_ITEMS: usize = 64;
/// Random persons examined in search of one who is not in a realm.
const NON_MEMBER_ATTEMPTS: usize = 16;

/// The keys of one organization.
pub struct Population {
    pub administrator: Arc<Signer>,
    /// A person who never joins a realm.
    pub outsider: Arc<Signer>,
    /// The plan's persons, followed by those granted during the run.
    pub persons: Vec<Person>,
    /// By realm index.
    rosters: HashMap<usize, Roster>,
    /// Persons with a newly granted key, who are the first to join realms.
    new_persons: VecDeque<usize>,
    /// Recently revoked keys, each with a context that was valid just before its revocation.
    pub(super) revoked_contexts: VecDeque<EventContext>,
}

/// One person.
pub struct Person {
    pub signer: Arc<Signer>,
    pub agents: Vec<Arc<Signer>>,
    /// The indexes of the realms in which the person sends traffic.
    pub realms: Vec<usize>,
}

/// One person in one realm.
#[derive(Default)]
pub(super) struct Member {
    /// The commit that gave the member its newest right. No basis may be older.
    pub min_commit_number: u64,
    pub circles: Vec<u16>,
    /// Whether a change of this membership has been submitted and has not committed.
    pub is_changing: bool,
    /// The message that the next edit or redaction names, with its circle.
    pub last_post: Option<(EventId, Option<u16>)>,
}

/// The members of one realm.
#[derive(Default)]
struct Roster {
    /// By person index.
    members: HashMap<usize, Member>,
    /// Persons and agents in rank order. Revoked keys are removed when they are drawn.
    ranks: [Vec<Arc<Signer>>; 2],
    rank_epoch: u64,
}

impl Population {
    pub(super) fn new(administrator: Arc<Signer>, outsider: Arc<Signer>) -> Self {
        let (persons, rosters, new_persons, revoked_contexts) = Default::default();
        Self { administrator, outsider, persons, rosters, new_persons, revoked_contexts }
    }

    /// Adds a granted key. An agent gets a random rank in each realm of its person.
    pub fn add_signer(&mut self, signer: &Arc<Signer>, rng: &mut SeededRng) {
        if !signer.is_agent() {
            signer.set_person_index(self.persons.len());
            return self.persons.push(Person {
                signer: signer.clone(),
                agents: Vec::new(),
                realms: Vec::new(),
            });
        }
        let person = &mut self.persons[signer.get_person_index()];
        person.agents.push(signer.clone());
        person
            .realms
            .iter()
            .for_each(|realm| self.rosters.entry(*realm).or_default().insert_rank(signer, rng));
    }

    pub(super) fn add_new_person(&mut self, person: usize) {
        self.new_persons.push_front(person);
        self.new_persons.truncate(MAX_RECENT_ITEMS);
    }

    pub(super) fn add_revoked_context(&mut self, context: EventContext) {
        self.revoked_contexts.push_front(context);
        self.revoked_contexts.truncate(MAX_RECENT_ITEMS);
    }

    /// Draws a live key of a member of `realm`: of the preferred kind if there is one.
    pub fn draw_signer(
        &mut self,
        model: &Model,
        realm: usize,
        prefers_agent: bool,
        rng: &mut SeededRng,
    ) -> Option<Arc<Signer>> {
        let roster = self.rosters.get_mut(&realm)?;
        for is_agent in [prefers_agent, !prefers_agent] {
            let ranks = &mut roster.ranks[usize::from(is_agent)];
            while !ranks.is_empty() {
                let rank = model.operations.signer_ranks.sample(ranks.len(), rng);
                if !ranks[rank].is_revoked() {
                    return Some(ranks[rank].clone());
                }
                ranks.remove(rank);
            }
        }
        None
    }

    /// Redraws the signer ranks of `realm` if they are older than `rank_epoch`.
    pub(super) fn update_ranks(&mut self, realm: usize, rank_epoch: u64, rng: &mut SeededRng) {
        if let Some(roster) =
            self.rosters.get_mut(&realm).filter(|roster| roster.rank_epoch < rank_epoch)
        {
            roster.rank_epoch = rank_epoch;
            roster.ranks.iter_mut().for_each(|ranks| ranks.shuffle(rng));
        }
    }

    pub(super) fn get_member(&mut self, realm: usize, person: usize) -> Option<&mut Member> {
        self.rosters.get_mut(&realm)?.members.get_mut(&person)
    }

    /// Lists the members of `realm` whose membership is not being changed, with their person indexes.
    pub(super) fn list_stable_members(
        &self,
        realm: usize,
    ) -> impl Iterator<Item = (usize, &Member)> {
        let members = self.rosters.get(&realm).into_iter().flat_map(|roster| &roster.members);
        members.filter(|(_, member)| !member.is_changing).map(|(person, member)| (*person, member))
    }

    /// Draws a live person who is not in `realm` and is not being added to it.
    pub(super) fn draw_non_member(&self, realm: usize, rng: &mut SeededRng) -> Option<usize> {
        let mut candidates =
            (0..NON_MEMBER_ATTEMPTS).map(|_| rng.random_range(0..self.persons.len()));
        candidates.find(|person| self.can_join(realm, *person))
    }

    /// Selects a person to add to `realm`, newly granted keys first, and marks the membership as changing.
    pub(super) fn reserve_new_member(
        &mut self,
        realm: usize,
        rng: &mut SeededRng,
    ) -> Option<usize> {
        let new_index = self.new_persons.iter().position(|person| self.can_join(realm, *person));
        let person = new_index
            .and_then(|index| self.new_persons.remove(index))
            .or_else(|| self.draw_non_member(realm, rng))?;
        self.begin_addition(realm, person);
        Some(person)
    }

    pub(super) fn begin_addition(&mut self, realm: usize, person: usize) {
        self.rosters
            .entry(realm)
            .or_default()
            .members
            .insert(person, Member { is_changing: true, ..Member::default() });
    }

    /// Lets `person` and their agents send traffic in `realm`.
    pub(super) fn activate_member(
        &mut self,
        realm: usize,
        person: usize,
        member: Member,
        rng: &mut SeededRng,
    ) {
        let roster = self.rosters.entry(realm).or_default();
        roster.members.insert(person, member);
        let person = &mut self.persons[person];
        person.realms.push(realm);
        person.agents.retain(|agent| !agent.is_revoked());
        person
            .agents
            .iter()
            .chain([&person.signer])
            .for_each(|signer| roster.insert_rank(signer, rng));
    }

    /// Stops the traffic of `person` in `realm`. Returns `false` if the membership is already being
    /// changed, or if it is the organization's last, whose removal would end its deliveries.
    pub(super) fn begin_removal(&mut self, realm: usize, person: usize) -> bool {
        let has_other_member = self.list_stable_members(realm).any(|(other, _)| other != person);
        let Some(member) =
            self.get_member(realm, person).filter(|member| has_other_member && !member.is_changing)
        else {
            return false;
        };
        member.is_changing = true;
        let ranks = self.rosters.get_mut(&realm).into_iter().flat_map(|roster| &mut roster.ranks);
        ranks.for_each(|ranks| ranks.retain(|signer| signer.get_person_index() != person));
        self.persons[person].realms.retain(|other| *other != realm);
        self.persons[person].signer.mark_removal_submitted();
        true
    }

    pub(super) fn complete_removal(&mut self, realm: usize, person: usize) {
        self.rosters.entry(realm).or_default().members.remove(&person);
    }

    fn can_join(&self, realm: usize, person: usize) -> bool {
        let is_member =
            self.rosters.get(&realm).is_some_and(|roster| roster.members.contains_key(&person));
        !is_member && self.persons[person].signer.get_revocation_submit_time().is_none()
    }
}

impl Roster {
    fn insert_rank(&mut self, signer: &Arc<Signer>, rng: &mut SeededRng) {
        let ranks = &mut self.ranks[usize::from(signer.is_agent())];
        ranks.insert(rng.random_range(0..=ranks.len()), signer.clone());
    }
}
