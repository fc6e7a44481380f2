//! Generates a realm's history, with membership and key churn.

mod mixed_traffic;

use std::collections::BTreeMap;

use anyhow::Result;
use rand::RngExt;
use realmlog_core::SignaturePolicy;
use realmlog_core::testing::{START_TIME, TestOrganization, TestRealm, TestSigner};
use realmlog_protocol::{
    Action, Admission, Basis, Body, CircleId, Entry, Event, EventId, EvidenceObject,
    ExpectedVersion, GrantId, GrantKind, GrantTerms, Hash, Identity, MessageReference, Permission,
    RecordKey, RevocationEntry, Role, Selection, Signable, encode,
};

use self::mixed_traffic::{
    EDIT_FRACTION, REDACTION_FRACTION, draw_basis_age, draw_body_length, draw_commit_lengths,
};
use super::history::{Batch, EncodedHistory, Shape};
use crate::model::distribution::{SeededRng, Zipf, create_rng};

const COMMITS_PER_CERTIFICATE: usize = 4;
const BODY_LENGTH: usize = 256;
const RECORD_WRITE_FRACTION: f64 = 0.25;
const RECORD_KEYS_PER_CIRCLE: usize = 1000;
const CHILDREN_PER_CIRCLE: usize = 4;
const SUB_AGENT_FRACTION: f64 = 0.1;
const GRANT_LIFETIME_MILLISECONDS: u64 = 86_400_000;
/// No content event has a basis in its own round, so they can be signed in parallel.
const EVENTS_PER_ROUND: u64 = 2000;
const EVENTS_PER_MILLISECOND: usize = 2;
const MAX_SIGNING_THREADS: usize = 16;
const MEMBER_REJOINS_PER_ROUND: usize = 4;
const AGENT_REPLACEMENTS_PER_ROUND: usize = 2;

pub fn generate_history(shape: Shape) -> Result<EncodedHistory> {
    let options = GeneratorOptions {
        traffic: Traffic::Unbatched,
        commits_per_certificate: COMMITS_PER_CERTIFICATE,
        station: None,
    };
    let (mut generator, mut batches) = (Generator::create(shape, options)?, Vec::new());
    generator.generate_batches(|batch| {
        batches.push(encode(&batch));
        Ok(())
    })?;
    generator.finish_history(batches)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    /// The least favorable batching: one commit and one admission signature per event.
    Unbatched,
    /// Commits of 1 to 1,000 events with one admission signature per organization, bodies of uneven
    /// length, edits, redactions and old bases.
    Mixed,
}

pub struct GeneratorOptions {
    pub traffic: Traffic,
    pub commits_per_certificate: usize,
    /// The default is the first member organization.
    pub station: Option<TestOrganization>,
}

/// Member 0 owns every circle. Member `i` belongs to
/// organization `i % organization_count`, and to circle `i % circle_count` and its ancestors.
pub struct Generator {
    shape: Shape,
    options: GeneratorOptions,
    rng: SeededRng,
    zipf: Zipf,
    organizations: Vec<TestOrganization>,
    persons: Vec<TestSigner>,
    /// The agent or sub-agent that signs each member's content.
    agents: Vec<TestSigner>,
    circles: Vec<CircleId>,
    /// The head at the start of each round of content.
    round_bases: Vec<Basis>,
    activities: Vec<MemberActivity>,
    realm: TestRealm,
    open_batch: Batch,
    batches: Vec<Batch>,
}

#[derive(Clone, Copy, Default)]
struct MemberActivity {
    /// The first round whose basis follows the member's last addition.
    first_round: usize,
    /// The member's last post, unless it is redacted.
    last_post: Option<(CircleId, EventId)>,
}

/// An unsigned content event of `member`.
struct Draft {
    member: usize,
    event: Event,
    body: Body,
}

impl Generator {
    pub fn create(shape: Shape, options: GeneratorOptions) -> Result<Self> {
        let cache = options.station.as_ref().map(|station| station.cache.clone());
        let (cache, mut rng) = (cache.unwrap_or_default(), create_rng(shape.seed, "verify", 0));
        let (mut organizations, mut administrators, mut persons) =
            (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..shape.organization_count {
            let mut organization = TestOrganization::new(rng.random(), &cache);
            administrators.push(organization.add_grant(None, GrantKind::Administrator, |_| {})?);
            organizations.push(organization);
        }
        for index in (0..shape.organization_count).cycle().take(shape.member_count) {
            persons.push(organizations[index].add_grant(
                Some(&administrators[index]),
                GrantKind::Person,
                |_| {},
            )?);
        }
        let station = options.station.as_ref().unwrap_or(&organizations[0]);
        let mut realm = TestRealm::create(station, &persons[0], &organizations[0]);
        realm.policy = SignaturePolicy::Trusted;
        Ok(Self {
            shape,
            options,
            rng,
            zipf: Zipf::new(1.0, shape.member_count.max(RECORD_KEYS_PER_CIRCLE)),
            organizations,
            persons,
            agents: Vec::new(),
            circles: vec![realm.get_root_circle()],
            round_bases: Vec::new(),
            activities: vec![MemberActivity::default(); shape.member_count],
            realm,
            open_batch: Batch { bodies: vec![TestRealm::build_default_body()], ..Batch::default() },
            batches: Vec::new(),
        })
    }

    /// Generates the events of the shape, and passes all their batches to `consume_batch`.
    pub fn generate_batches(
        &mut self,
        mut consume_batch: impl FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        self.populate_realm()?;
        while self.count_remaining_events() > 0 {
            if self.count_remaining_events() > EVENTS_PER_ROUND {
                self.apply_churn()?;
            }
            self.commit_content(self.count_remaining_events().min(EVENTS_PER_ROUND))?;
            self.batches.drain(..).try_for_each(&mut consume_batch)?;
        }
        self.take_batches().into_iter().try_for_each(consume_batch)
    }

    /// Returns the commits that no returned batch holds. There must be at least one.
    pub fn take_batches(&mut self) -> Vec<Batch> {
        let last_batch = self.close_batch();
        self.batches.drain(..).chain([last_batch]).collect()
    }

    /// Makes `member` an administrator of every circle.
    pub fn add_administrator(&mut self, member: Identity) -> Result<()> {
        let action = Action::MemberAdd { member, role: Role::Admin };
        (0..self.circles.len())
            .try_for_each(|circle| self.commit_owner_action(circle, action.clone()).map(drop))
    }

    /// Commits a post whose admission names a revocation log with `count` further entries.
    pub fn extend_revocation_log(&mut self, count: u64) -> Result<()> {
        let (organization, owner) = (&mut self.organizations[0], &self.persons[0]);
        let mut checkpoint = organization.control.get_checkpoint();
        let append_entry = |_| {
            checkpoint.revocation_count += 1;
            let object = EvidenceObject::Revocation(RevocationEntry {
                organization: checkpoint.organization,
                count: checkpoint.revocation_count,
                previous: checkpoint.revocation_hash,
                grant: GrantId(Hash(self.rng.random())),
            });
            checkpoint.revocation_hash = object.compute_id();
            object
        };
        organization.publish_evidence((0..count).map(append_entry).collect());
        let event = self.realm.build_event(owner, self.circles[0], Action::MessagePost);
        let (key, ids) = (&organization.station_key, [event.compute_id()]);
        let admission = Admission::sign_batch(key, checkpoint, organization.time, &ids).remove(0);
        let entry = Entry { event: event.sign(&owner.key), admission };
        self.commit_entry(entry, TestRealm::build_default_body()).map(drop)
    }

    fn populate_realm(&mut self) -> Result<()> {
        for parent in (0..self.shape.circle_count).filter_map(get_parent_circle) {
            let event_id = self.commit_owner_action(parent, Action::CircleCreate)?;
            self.circles.push(CircleId(event_id.0));
        }
        self.agents = (0..self.shape.member_count)
            .map(|member| self.grant_agent(member))
            .collect::<Result<_>>()?;
        (1..self.shape.member_count).try_for_each(|member| self.add_member(member))
    }

    fn count_remaining_events(&self) -> u64 {
        self.shape.event_count.saturating_sub(self.realm.get_head().event_count)
    }

    /// Returns the indexes of the circles of `member`, deepest first.
    fn list_circles(&self, member: usize) -> Vec<usize> {
        std::iter::successors(Some(member % self.shape.circle_count), |circle| {
            get_parent_circle(*circle)
        })
        .collect()
    }

    fn add_member(&mut self, member: usize) -> Result<()> {
        self.activities[member].first_round = self.round_bases.len();
        let action =
            Action::MemberAdd { member: self.persons[member].get_identity(), role: Role::Writer };
        for circle in self.list_circles(member).into_iter().rev() {
            self.commit_owner_action(circle, action.clone())?;
        }
        Ok(())
    }

    fn grant_agent(&mut self, member: usize) -> Result<TestSigner> {
        let restrict_terms = |terms: &mut GrantTerms| {
            terms.scope.realms = Selection::Only(vec![self.realm.id]);
            let mut actions = vec![Permission::MessagePost, Permission::RecordPut];
            if self.options.traffic == Traffic::Mixed {
                actions.splice(1..1, [Permission::MessageEdit, Permission::MessageRedact]);
            }
            terms.scope.actions = Selection::Only(actions);
            terms.expires_at = Some(START_TIME + GRANT_LIFETIME_MILLISECONDS);
        };
        let organization = &mut self.organizations[member % self.shape.organization_count];
        let mut agent = organization.add_grant(
            Some(&self.persons[member]),
            GrantKind::Agent,
            restrict_terms,
        )?;
        if self.rng.random_bool(SUB_AGENT_FRACTION) {
            agent = organization.add_grant(Some(&agent), GrantKind::Agent, restrict_terms)?;
        }
        Ok(agent)
    }

    fn apply_churn(&mut self) -> Result<()> {
        self.organizations.iter_mut().for_each(|organization| organization.time = self.realm.time);
        for _ in 0..MEMBER_REJOINS_PER_ROUND {
            let member = self.rng.random_range(1..self.shape.member_count);
            self.commit_owner_action(
                0,
                Action::MemberRemove { member: self.persons[member].get_identity() },
            )?;
            self.add_member(member)?;
        }
        for _ in 0..AGENT_REPLACEMENTS_PER_ROUND {
            let member = self.rng.random_range(0..self.shape.member_count);
            let organization = &mut self.organizations[member % self.shape.organization_count];
            organization.revoke_grant(Some(&self.persons[member]), self.agents[member].grant_id)?;
            self.agents[member] = self.grant_agent(member)?;
        }
        Ok(())
    }

    fn commit_owner_action(&mut self, circle: usize, action: Action) -> Result<EventId> {
        let owner = &self.persons[0];
        let event = self.realm.build_event(owner, self.circles[circle], action).sign(&owner.key);
        self.commit_entry(self.organizations[0].admit_event(event), TestRealm::build_default_body())
    }

    fn commit_content(&mut self, event_count: u64) -> Result<()> {
        self.round_bases.push(self.realm.get_head().header.get_basis());
        let lengths = match self.options.traffic {
            Traffic::Unbatched => vec![1; event_count as usize],
            Traffic::Mixed => draw_commit_lengths(event_count as usize, &mut self.rng),
        };
        let build_commit = |length| Vec::from_iter((0..length).map(|_| self.build_draft()));
        let commits: Vec<_> = lengths.into_iter().map(build_commit).collect();
        for (entries, drafts) in self.sign_commits(&commits).into_iter().zip(commits) {
            self.commit_entries(entries, drafts.into_iter().map(|draft| draft.body))?;
        }
        Ok(())
    }

    fn build_draft(&mut self) -> Draft {
        // The most active members are the last ones, so that they are not all in shallow circles.
        let member =
            self.shape.member_count - 1 - self.zipf.sample(self.shape.member_count, &mut self.rng);
        let circles = self.list_circles(member);
        let mut circle = self.circles[circles[self.rng.random_range(0..circles.len())]];
        let is_mixed = self.options.traffic == Traffic::Mixed;
        let action = if let Some((post_circle, action)) = self.draw_post_change(member) {
            circle = post_circle;
            action
        } else if self.rng.random_bool(RECORD_WRITE_FRACTION) {
            let rank = self.zipf.sample(RECORD_KEYS_PER_CIRCLE, &mut self.rng);
            let key = RecordKey(realmlog_crypto::sha256(&encode(&(circle, rank))));
            Action::RecordPut {
                key,
                expected: ExpectedVersion::Any,
                hold_until: None,
                override_hold: false,
            }
        } else {
            Action::MessagePost
        };
        let length = if is_mixed { draw_body_length(&mut self.rng) } else { BODY_LENGTH };
        let mut content = vec![0_u8; length];
        self.rng.fill(&mut content[..]);
        let body = Body { salt: self.rng.random(), content: content.into() };
        let mut event = self.realm.build_event(&self.agents[member], circle, action);
        event.body = Some(body.compute_digest());
        if is_mixed {
            let activity = &mut self.activities[member];
            let round = (self.round_bases.len() - 1).saturating_sub(draw_basis_age(&mut self.rng));
            event.basis = self.round_bases[round.max(activity.first_round)];
            if event.action == Action::MessagePost {
                activity.last_post = Some((circle, event.compute_id()));
            }
        }
        Draft { member, event, body }
    }

    /// Sometimes returns an edit or a redaction of the last post of `member`, with its circle.
    fn draw_post_change(&mut self, member: usize) -> Option<(CircleId, Action)> {
        let (circle, post) = self.activities[member].last_post?;
        let message = MessageReference { author: self.persons[member].get_identity(), post };
        let fraction: f64 = self.rng.random();
        if fraction < REDACTION_FRACTION {
            self.activities[member].last_post = None;
            return Some((circle, Action::MessageRedact(message)));
        }
        (fraction < REDACTION_FRACTION + EDIT_FRACTION)
            .then_some((circle, Action::MessageEdit(message)))
    }

    /// Signs and admits the drafts of `commits` on all cores.
    fn sign_commits(&self, commits: &[Vec<Draft>]) -> Vec<Vec<Entry>> {
        let thread_count =
            std::thread::available_parallelism().map_or(1, usize::from).min(MAX_SIGNING_THREADS);
        let sign_chunk = |chunk: &[Vec<Draft>]| {
            Vec::from_iter(chunk.iter().map(|drafts| self.sign_commit(drafts)))
        };
        std::thread::scope(|scope| {
            let chunks = commits.chunks(commits.len().div_ceil(thread_count));
            let threads: Vec<_> =
                chunks.map(|chunk| scope.spawn(move || sign_chunk(chunk))).collect();
            threads
                .into_iter()
                .flat_map(|thread| thread.join().expect("signing does not panic"))
                .collect()
        })
    }

    /// Admits the `drafts` of each organization with one signature, and keeps their order.
    fn sign_commit(&self, drafts: &[Draft]) -> Vec<Entry> {
        let get_organization = |draft: &Draft| draft.member % self.shape.organization_count;
        let mut events = BTreeMap::<_, Vec<_>>::new();
        for draft in drafts {
            let event = draft.event.clone().sign(&self.agents[draft.member].key);
            events.entry(get_organization(draft)).or_default().push(event);
        }
        let admit_events = |(index, events): (usize, _)| {
            (index, self.organizations[index].admit_events(events).into_iter())
        };
        let mut entries: BTreeMap<_, _> = events.into_iter().map(admit_events).collect();
        drafts
            .iter()
            .filter_map(|draft| entries.get_mut(&get_organization(draft))?.next())
            .collect()
    }

    fn commit_entry(&mut self, entry: Entry, body: Body) -> Result<EventId> {
        Ok(self.commit_entries(vec![entry], [body])?[0])
    }

    fn commit_entries(
        &mut self,
        entries: Vec<Entry>,
        bodies: impl IntoIterator<Item = Body>,
    ) -> Result<Vec<EventId>> {
        if self.realm.run.commits.len() == self.options.commits_per_certificate {
            if self.open_batch.bodies.len() >= self.shape.batch_event_count {
                let batch = self.close_batch();
                self.batches.push(batch);
            } else {
                self.close_run();
            }
        }
        self.realm.time += entries.len().div_ceil(EVENTS_PER_MILLISECOND) as u64;
        self.open_batch.bodies.extend(bodies);
        Ok(self.realm.commit_entries(entries).into_iter().collect::<Result<_, _>>()?)
    }

    fn close_run(&mut self) {
        let station = self.options.station.as_ref().unwrap_or(&self.organizations[0]);
        self.open_batch.runs.push(self.realm.take_run(station));
    }

    fn close_batch(&mut self) -> Batch {
        self.close_run();
        for organization in self.organizations.iter_mut().chain(&mut self.options.station) {
            self.open_batch.evidence.append(&mut organization.evidence);
        }
        std::mem::take(&mut self.open_batch)
    }

    fn finish_history(mut self, batches: Vec<Vec<u8>>) -> Result<EncodedHistory> {
        let state_digest = self.realm.get_head().header.state_digest;
        let draft = self.build_draft();
        let forged_event = draft.event.sign(&self.persons[draft.member].key);
        let organization = &self.organizations[draft.member % self.shape.organization_count];
        self.commit_entry(organization.admit_event(forged_event), draft.body)?;
        let forged_batch = encode(&self.close_batch());
        Ok(EncodedHistory { realm: self.realm.id, batches, state_digest, forged_batch })
    }
}

fn get_parent_circle(circle: usize) -> Option<usize> {
    Some(circle.checked_sub(1)? / CHILDREN_PER_CIRCLE)
}
