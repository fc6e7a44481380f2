//! A seeded generator of one realm's history with heavy churn and many invalid entries.

mod records;

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use realmlog_protocol::{
    Action, Basis, BodyDigest, CertifiedRun, CircleId, CircleScope, Commit, CommitRun, Entry,
    Event, EventId, EvidenceId, ExpectedVersion, Generation, GrantKind, Handoff, Hash, Idempotency,
    MessageReference, Permission, RealmId, RecordKey, Role, Scope, Selection, Signable, Transfer,
    limits::{BASIS_WINDOW_MILLISECONDS, IDEMPOTENCY_WINDOW_MILLISECONDS},
    link_transaction,
};

use super::{TestOrganization, TestRealm, TestSigner};
use crate::EvidenceCache;

const ORGANIZATION_COUNT: u64 = 3;
const PERSONS_PER_ORGANIZATION: usize = 3;
/// New events mostly use the latest signers and bases, of which there are this many.
const RECENT_COUNT: usize = 16;

/// Produces certified runs for a mirror to judge. Only the valid ones extend the log.
pub struct ChurnGenerator {
    pub organizations: Vec<TestOrganization>,
    pub realm: TestRealm,
    /// Adds writes of records with policies, maximum holds and claims to each step.
    pub has_record_rules: bool,
    rng: StdRng,
    /// Separate, so that transactions do not shift the choices for the other entries.
    transaction_rng: StdRng,
    /// The first is the realm's creator, whose grant is never revoked.
    signers: Vec<TestSigner>,
    circles: Vec<CircleId>,
    bases: Vec<Basis>,
    /// Entries to submit later, as duplicates or after their admission has aged.
    delayed_entries: Vec<Entry>,
}

impl ChurnGenerator {
    /// Returns the generator and the run of commit 0.
    pub fn new(seed: u64, cache: &Arc<EvidenceCache>) -> (Self, CertifiedRun) {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut organizations: Vec<_> =
            (0..ORGANIZATION_COUNT).map(|_| TestOrganization::new(rng.random(), cache)).collect();
        let add_persons = |organization: &mut TestOrganization| {
            [(); PERSONS_PER_ORGANIZATION].map(|()| organization.add_person())
        };
        let signers: Vec<_> = organizations.iter_mut().flat_map(add_persons).collect();
        let mut realm = TestRealm::create(&organizations[0], &signers[0], &organizations[0]);
        let genesis = realm.take_run(&organizations[0]);
        let (circles, bases) =
            (vec![realm.get_root_circle()], vec![realm.get_head().header.get_basis()]);
        (
            Self {
                organizations,
                realm,
                has_record_rules: false,
                rng,
                transaction_rng: StdRng::seed_from_u64(!seed),
                signers,
                circles,
                bases,
                delayed_entries: Vec::new(),
            },
            genesis,
        )
    }

    /// Returns runs for the next commit number: dishonest ones, then the honest one if any entry passed.
    pub fn generate_runs(&mut self) -> Vec<CertifiedRun> {
        self.advance_time();
        self.change_control_realm();
        let mut groups = Vec::new();
        for _ in 0..self.rng.random_range(1..6) {
            groups.push(vec![self.generate_entry()]);
        }
        if self.transaction_rng.random_bool(0.3) {
            let index = self.transaction_rng.random_range(0..=groups.len());
            groups.insert(index, self.generate_transaction());
        }
        if self.has_record_rules {
            groups.extend([(); 3].map(|()| self.generate_record_writes()));
        }
        let station = self.realm.state.get_settings().expect("the genesis has committed").station;
        let station_index = self
            .organizations
            .iter()
            .position(|organization| organization.id == station)
            .expect("the station is known");

        let commit_count = self.realm.get_head().header.number + 1;
        if self.rng.random_bool(0.03) {
            let (previous, seed) = (self.realm.state.get_generation(), Hash(self.rng.random()));
            self.realm.generation = Some(previous.create_successor(commit_count, seed));
        }
        let handoff = self.realm.get_next_handoff();
        let empty_commit = Commit {
            timestamp: self.realm.time,
            state_digest: Hash::ZERO,
            handoff,
            entries: Vec::new(),
        };
        let mut prefix = CommitRun { commits: vec![empty_commit], ..self.realm.run.clone() };
        let mut dishonest_runs = Vec::new();
        let mut verdicts = self.realm.commit_entries(groups.concat()).into_iter();
        for group in groups {
            let is_circle = group[0].event.action == Action::CircleCreate;
            let verdict = verdicts.by_ref().take(group.len()).reduce(Result::and);
            let mut run = prefix.clone();
            run.commits[0].entries.extend(group);
            match verdict.expect("a group is not empty") {
                Ok(event_id) => {
                    self.circles.extend(is_circle.then_some(CircleId(event_id.0)));
                    prefix = run;
                }
                Err(_) => dishonest_runs.push(run),
            }
        }

        let has_commit = !self.realm.run.commits.is_empty();
        if has_commit {
            dishonest_runs.extend(self.corrupt_run(self.realm.run.clone()));
        }
        let station = &self.organizations[station_index];
        let mut runs: Vec<_> =
            dishonest_runs.into_iter().map(|run| station.certify_run(run)).collect();
        if has_commit {
            if self.rng.random_bool(0.05) {
                let other_index = (station_index + 1) % self.organizations.len();
                runs.push(self.organizations[other_index].certify_run(self.realm.run.clone()));
                runs.push(CertifiedRun {
                    run: self.realm.run.clone(),
                    certificate: station.sign_leaf(Hash::ZERO),
                });
            }
            let run = self.realm.take_run(station);
            self.realm.handoff = Some(run.certificate.clone());
            self.bases.push(self.realm.get_head().header.get_basis());
            runs.push(run);
        }
        runs
    }

    /// Replaces the delayed entries with a `realm.close` by the realm's creator.
    pub fn schedule_close(&mut self) {
        let event = self.realm.build_event(&self.signers[0], self.circles[0], Action::RealmClose);
        self.delayed_entries =
            vec![self.organizations[0].admit_event(event.sign(&self.signers[0].key))];
    }

    fn advance_time(&mut self) {
        let steps = [0, 0, 1, 1, 1_000, 1_000, 1_000, BASIS_WINDOW_MILLISECONDS / 2];
        self.realm.time += choose(&mut self.rng, &steps);
        self.organizations.iter_mut().for_each(|organization| organization.time = self.realm.time);
    }

    fn corrupt_run(&mut self, mut run: CommitRun) -> Option<CommitRun> {
        let commit = &mut run.commits[0];
        match self.rng.random_range(0..30) {
            0 => commit.entries.clear(),
            1 => commit.timestamp = 0,
            2 => commit.state_digest = Hash::ZERO,
            3 => run.previous_hash = Hash::ZERO,
            4 => run.first_number += 1,
            _ if commit.handoff.is_some() => commit.handoff = None,
            5 => commit.handoff = Handoff::from_parts(Some(self.realm.handoff.clone()?), None),
            6 | 7 => {
                let first_commit = self.rng.random_range(0..=run.first_number + 1);
                let offsets = [4_999_999_999, 5_000_000_000, 1_004_999_999_999, 1_005_000_000_000];
                let generation =
                    Generation { first_commit, offset: choose(&mut self.rng, &offsets) };
                commit.handoff = Handoff::from_parts(None, Some(generation));
            }
            _ => return None,
        }
        Some(run)
    }

    fn choose_signer(&mut self) -> (usize, TestSigner) {
        let signer = match self.rng.random_range(0..10) {
            0..3 => self.signers[0].clone(),
            3 => choose(&mut self.rng, &self.signers),
            _ => choose_recent(&mut self.rng, &self.signers),
        };
        let index = self
            .organizations
            .iter()
            .position(|organization| organization.id == signer.grant.organization);
        (index.expect("the signer's organization is known"), signer)
    }

    fn change_control_realm(&mut self) {
        let (index, signer) = self.choose_signer();
        let scope = self.generate_scope();
        let expires_at = self
            .rng
            .random_bool(0.2)
            .then(|| self.realm.time + 1_000 * self.rng.random_range(1..5));
        let first_grant = choose(
            &mut self.rng,
            &self.signers[index * PERSONS_PER_ORGANIZATION..][..PERSONS_PER_ORGANIZATION],
        )
        .grant;
        let organization = &mut self.organizations[index];
        let new_signer = match self.rng.random_range(0..40) {
            0..8 => organization
                .add_grant(Some(&signer), GrantKind::Agent, |terms| {
                    (terms.scope, terms.expires_at) = (scope, expires_at)
                })
                .ok(),
            8..13 => organization
                .add_grant(None, GrantKind::Person, |terms| {
                    terms.identity_nonce = first_grant.identity_nonce
                })
                .ok(),
            13 => {
                let administrator = organization
                    .add_grant(None, GrantKind::Administrator, |terms| {
                        (terms.scope, terms.expires_at) = (scope, expires_at)
                    })
                    .ok();
                self.signers.extend(administrator.clone());
                organization.add_grant(administrator.as_ref(), GrantKind::Person, |_| {}).ok()
            }
            14..18 if signer.grant_id != self.signers[0].grant_id => {
                organization.revoke_grant(None, signer.grant_id).ok().and(None)
            }
            18 => {
                if self.rng.random() {
                    organization.rotate_station_key()
                } else {
                    organization.rotate_root_key()
                }
                None
            }
            _ => None,
        };
        self.signers.extend(new_signer);
    }

    fn generate_scope(&mut self) -> Scope {
        let rng = &mut self.rng;
        let mut scope = Scope::ANY;
        match rng.random_range(0..8) {
            0 => scope.realms = Selection::Only(vec![choose(rng, &[self.realm.id, RealmId::ZERO])]),
            1 => {
                scope.circles = Selection::Only(
                    (0..3)
                        .map(|_| CircleScope {
                            circle: choose(rng, &self.circles),
                            include_descendants: rng.random(),
                        })
                        .collect(),
                )
            }
            2 => {
                scope.actions =
                    Selection::Only((0..12).map(|_| choose(rng, Permission::ALL)).collect())
            }
            _ => {}
        }
        scope
    }

    fn generate_entry(&mut self) -> Entry {
        if !self.delayed_entries.is_empty() && self.rng.random_bool(0.15) {
            let index = self.rng.random_range(0..self.delayed_entries.len());
            return self.delayed_entries.swap_remove(index);
        }
        let (index, signer) = self.choose_signer();
        let event = self.generate_event(&signer).sign(&signer.key);
        let mut entry = self.organizations[index].admit_event(event);
        match self.rng.random_range(0..100) {
            0 => entry.event.signature.0[self.rng.random_range(0..64)] ^= 1,
            1 => entry.admission.time += 1,
            2 => entry = self.organizations[0].admit_event(entry.event),
            3 => entry = self.admit_on_fork(index, entry),
            4..14 => {
                self.delayed_entries.push(entry);
                return self.generate_entry();
            }
            14..20 => self.delayed_entries.push(entry.clone()),
            _ => {}
        }
        entry
    }

    /// Returns the operations of a transaction. Some are invalid, incomplete or out of order.
    fn generate_transaction(&mut self) -> Vec<Entry> {
        std::mem::swap(&mut self.rng, &mut self.transaction_rng);
        let (index, signer) = self.choose_signer();
        let mut events = Vec::new();
        for _ in 0..self.rng.random_range(1..4) {
            let action = match self.generate_action(&signer) {
                Action::RecordPut { key, expected, .. } if self.rng.random() => {
                    Action::RecordCheck { key, expected }
                }
                action @ (Action::RecordPut { .. }
                | Action::RecordDelete { .. }
                | Action::CircleCreate) => action,
                _ => Action::MessagePost,
            };
            let circle = choose(&mut self.rng, &self.circles[..self.circles.len().min(2)]);
            let mut event = self.realm.build_event(&signer, circle, action);
            event.body.take_if(|_| matches!(event.action, Action::RecordCheck { .. }));
            event.not_after = self.rng.random_bool(0.02).then_some(u64::MAX);
            events.push(event);
        }
        let [key, fingerprint] = [8, 2].map(|count| Hash([self.rng.random_range(0..count); 32]));
        link_transaction(
            &mut events,
            self.rng.random_bool(0.6).then_some(Idempotency { key, fingerprint }),
        );
        match self.rng.random_range(0..20) {
            0 if events.len() > 1 => _ = events.pop(),
            1 => events.reverse(),
            2 => events[0].nonce[7] ^= 1,
            _ => {}
        }
        if self.rng.random_bool(0.05) {
            self.realm.time += IDEMPOTENCY_WINDOW_MILLISECONDS;
        }
        std::mem::swap(&mut self.rng, &mut self.transaction_rng);
        let events = events.into_iter().map(|event| event.sign(&signer.key));
        self.organizations[index].admit_events(events.collect())
    }

    /// Admits the event under a station certificate that conflicts with the organization's next one.
    fn admit_on_fork(&mut self, index: usize, entry: Entry) -> Entry {
        let organization = &mut self.organizations[index];
        let mut fork = organization.clone();
        fork.seed = self.rng.random();
        fork.rotate_station_key();
        let fork_evidence = fork.evidence.split_off(organization.evidence.len());
        organization.publish_evidence(fork_evidence);
        organization.rotate_station_key();
        self.delayed_entries.push(fork.admit_event(entry.event.clone()));
        organization.admit_event(entry.event)
    }

    fn generate_event(&mut self, signer: &TestSigner) -> Event {
        let circle = if self.rng.random_bool(0.6) {
            self.circles[0]
        } else {
            choose(&mut self.rng, &self.circles)
        };
        let action = self.generate_action(signer);
        let mut event = self.realm.build_event(signer, circle, action);
        match self.rng.random_range(0..150) {
            0 => event.body = None,
            1 => {
                event.body = Some(BodyDigest {
                    hash: Hash::ZERO,
                    length: (1 << 20) + self.rng.random_range(0..2),
                })
            }
            2 => event.realm = RealmId::ZERO,
            3 => {
                event.evidence_id = choose(
                    &mut self.rng,
                    &[EvidenceId::ZERO, EvidenceId(signer.grant.organization.0)],
                )
            }
            4 => event.basis.commit_number += 1,
            5 => event.basis.state_digest = Hash::ZERO,
            6..12 => event.not_after = Some(self.realm.time - self.rng.random_range(0..2)),
            12..50 => event.basis = choose_recent(&mut self.rng, &self.bases),
            _ => {}
        }
        event
    }

    fn generate_action(&mut self, signer: &TestSigner) -> Action {
        let member = self.choose_signer().1.get_identity();
        let creator = self.signers[0].get_identity();
        // The creator keeps the owner role unless it is the last owner, so the realm stays active.
        let has_one_owner =
            self.realm.state.get_root_circle().is_some_and(|root| root.owner_count == 1);
        let may_remove = |identity| identity != creator || has_one_owner;
        let rng = &mut self.rng;
        let role = choose(
            rng,
            &[Role::Reader, Role::Writer, Role::Writer, Role::Admin, Role::Admin, Role::Owner],
        );
        let message = MessageReference {
            author: choose(rng, &[member, signer.get_identity()]),
            post: EventId::ZERO,
        };
        let key = RecordKey(Hash([rng.random_range(0..2); 32]));
        let version = self
            .realm
            .state
            .get_root_circle()
            .and_then(|root| root.records.get(&key))
            .map_or(0, |record| record.version);
        let expected = choose(
            rng,
            &[ExpectedVersion::Any, ExpectedVersion::Absent, ExpectedVersion::Exact(version)],
        );
        let override_hold = rng.random_bool(0.2);
        match rng.random_range(0..100) {
            0..25 => Action::MemberAdd { member, role },
            25..35 if may_remove(member) => Action::MemberSetRole { member, role },
            35..40 if may_remove(member) => Action::MemberRemove { member },
            40..42 if may_remove(signer.get_identity()) => Action::MemberLeave,
            42 if member.organization != creator.organization || has_one_owner => {
                Action::OrganizationRemove { organization: member.organization }
            }
            43..45 => Action::CircleCreate,
            45 => Action::RealmUpgrade { rules_version: 1 },
            46..50 => {
                let station = &self.organizations[rng.random_range(0..self.organizations.len())];
                let tenure = self.realm.state.list_tenures().len() as u32;
                let accepted_tenure = tenure + u32::from(rng.random_bool(0.1));
                let acceptance = station.sign_leaf(Transfer::hash_acceptance(
                    self.realm.id,
                    station.id,
                    accepted_tenure,
                ));
                Action::RealmTransfer(Box::new(Transfer {
                    station: station.id,
                    tenure,
                    acceptance,
                }))
            }
            50..55 => Action::MessageEdit(message),
            55..60 => Action::MessageRedact(message),
            60..80 => {
                let hold_until =
                    choose(rng, &[None, Some(1), Some(1_000), Some(BASIS_WINDOW_MILLISECONDS)])
                        .map(|duration| self.realm.time + duration);
                Action::RecordPut { key, expected, hold_until, override_hold }
            }
            80..87 => Action::RecordDelete { key, expected, override_hold },
            _ => Action::MessagePost,
        }
    }
}

fn choose<T: Clone>(rng: &mut StdRng, items: &[T]) -> T {
    items.choose(rng).expect("the slice is not empty").clone()
}

fn choose_recent<T: Clone>(rng: &mut StdRng, items: &[T]) -> T {
    choose(rng, &items[items.len().saturating_sub(RECENT_COUNT)..])
}
