//! Creates a model's keys, realms, circles and history through the public API.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use realmlog_client::{Credential, GrantRequest};
use realmlog_protocol::{
    Action, Basis, CircleDescriptor, CircleId, EvidenceBundle, Genesis, Identity, RealmId,
    SigningKey, encode,
};

use super::churn::{create_addition, list_ancestors};
use super::content::derive_circle_secret;
use super::population::Member;
use super::traffic::Dispatcher;
use super::{
    CommittedEvent, Draw, Driver, EventContext, Generator, PendingEvent, Population, RealmHandle,
    Signer, Worker,
};
use crate::hosts::Exchange;
use crate::model::Micros;
use crate::model::arrivals::count_history_arrivals;
use crate::model::distribution::create_rng;
use crate::observer::{EventClass, RealmMembership};

/// Grants or events in one request.
const SETUP_BATCH_SIZE: usize = 256;
/// Requests in flight per worker. More would only time out if the servers are short of CPU time.
pub(super) const SETUP_CONCURRENCY: usize = 8;
/// Events in one request of the history.
const HISTORY_BATCH_SIZE: usize = 16;
/// History requests in flight per worker.
const HISTORY_CONCURRENCY: usize = 128;

/// What the other parts need to know about an organization's keys.
#[derive(BorshDeserialize, BorshSerialize)]
struct OrganizationKeys {
    organization: usize,
    /// Any part signs membership changes as the realm owner, whose key exists only for this run.
    owner_key_seed: [u8; 32],
    owner_bundle: EvidenceBundle,
    persons: Vec<Identity>,
}

/// What the other parts need to know about a realm.
#[derive(BorshDeserialize, BorshSerialize)]
struct CreatedRealm {
    index: usize,
    id: RealmId,
    circles: Vec<CircleId>,
    /// The commit by which every planned member holds its rights.
    commit_number: u64,
}

type Identities = BTreeMap<usize, Vec<Identity>>;

impl Generator {
    /// Grants every key and creates every realm with its members and circles. Before traffic starts,
    /// the caller must wait until every member organization has applied these commits.
    pub async fn create_population(&self, exchange: &mut Exchange) -> Result<()> {
        let driver = &self.driver;
        let keys = self
            .run_per_organization(|worker, index| async move { worker.create_keys(index).await });
        let keys = keys.await.context("cannot grant the keys")?;
        let mut identities = Identities::new();
        for keys in exchange.share(&keys).await?.into_iter().flatten().chain(keys) {
            let credential =
                Credential::new(SigningKey::from_seed(keys.owner_key_seed), keys.owner_bundle)?;
            driver.realm_owners[keys.organization]
                .get_or_init(|| Signer::new(credential, keys.organization, None));
            identities.insert(keys.organization, keys.persons);
        }

        let identities = Arc::new(identities);
        let realms = self.run_per_organization(|worker, station| {
            let identities = identities.clone();
            async move { worker.create_realms(station, &identities).await }
        });
        let realms = realms.await.context("cannot create the realms")?;
        let mut realms: Vec<_> =
            exchange.share(&realms).await?.into_iter().flatten().chain(realms).flatten().collect();
        realms.sort_unstable_by_key(|realm| realm.index);
        realms.into_iter().for_each(|realm| driver.register_realm(realm));
        Ok(())
    }

    /// Commits each realm's `history_event_count` events, with their share of churn and invalid submissions.
    pub async fn create_history(&self) -> Result<()> {
        let mut arrivals = vec![Vec::new(); self.driver.organizations.len()];
        for (realm, plan) in self.driver.model.topology.realms.iter().enumerate() {
            let counts =
                plan.list_organizations().zip(count_history_arrivals(&self.driver.model, realm));
            for (organization, count) in
                counts.filter(|(organization, _)| self.driver.is_local(*organization))
            {
                arrivals[organization].extend(std::iter::repeat_n(realm as u32, count));
            }
        }
        let arrivals = Mutex::new(arrivals);
        let request_count = (HISTORY_CONCURRENCY * self.workers.len())
            .div_ceil(self.driver.local_organizations.len().max(1));
        let histories = self.run_per_organization(|worker, organization| {
            let realms = std::mem::take(&mut arrivals.lock()[organization]);
            worker.submit_history(organization, realms, request_count)
        });
        histories.await.map(drop).context("cannot commit the history")
    }
}

impl Driver {
    /// Signs the genesis of a realm at `station`, whose name and secret derive from `realm_index`.
    pub fn sign_genesis(&self, station: usize, realm_index: usize) -> PendingEvent {
        let owner = self.get_realm_owner(station);
        let identity = owner.credential.identity();
        let genesis = Genesis {
            station: identity.organization,
            owner: identity,
            rules_version: 1,
            predecessor: None,
        };
        let (action, content) =
            (Action::RealmCreate(Box::new(genesis)), encode_descriptor(realm_index, None));
        let submission = owner.credential.sign_event(
            RealmId::ZERO,
            CircleId::ZERO,
            Basis::ZERO,
            action,
            content,
        );
        let id = RealmId(submission.event.compute_id().0);
        let realm = Arc::new(RealmHandle {
            id,
            station,
            circles: Vec::new(),
            log: self.observer.get_realm_log(id),
        });
        realm.log.lock().membership =
            Some(RealmMembership { station, organizations: vec![station] });
        PendingEvent::new(EventContext::new(owner, &realm, EventClass::Administration), submission)
    }

    fn register_realm(&self, CreatedRealm { index, id, circles, commit_number }: CreatedRealm) {
        let (plan, log) = (&self.model.topology.realms[index], self.observer.get_realm_log(id));
        log.lock().membership = Some(RealmMembership {
            station: plan.station,
            organizations: plan.list_organizations().collect(),
        });
        self.realms[index]
            .get_or_init(|| Arc::new(RealmHandle { id, station: plan.station, circles, log }));
        let mut rng = create_rng(self.model.workload.common.seed, "signer ranks", index);
        for participant in
            plan.participants.iter().filter(|participant| self.is_local(participant.organization))
        {
            let mut population = self.lock_population(participant.organization);
            for plan in &participant.members {
                let member = Member {
                    min_commit_number: commit_number,
                    circles: plan.circles.clone(),
                    ..Member::default()
                };
                population.activate_member(index, plan.person, member, &mut rng);
            }
        }
    }
}

impl Worker {
    async fn create_keys(&self, organization: usize) -> Result<OrganizationKeys> {
        let (driver, key) = (&self.driver, SigningKey::generate());
        let request = GrantRequest::administrator("benchmark", key.public_key());
        let mut bundles = self.connections[organization]
            .issue_root_grants(&driver.organizations[organization].root_key, vec![request])
            .await?;
        let administrator =
            Signer::new(Credential::new(key, bundles.swap_remove(0))?, organization, None);
        let extra_persons =
            self.issue_grants(&[administrator.clone(), administrator.clone()]).await?;
        let (owner, outsider) = (&extra_persons[0].credential, &extra_persons[1]);

        let plan = driver.model.topology.organizations.get(organization);
        let persons = self
            .issue_all_grants(vec![administrator.clone(); plan.map_or(0, |plan| plan.person_count)])
            .await?;
        let agent_owners = plan
            .iter()
            .flat_map(|plan| &plan.agent_owners)
            .map(|owner| persons[*owner].clone())
            .collect();
        let agents = self.issue_all_grants(agent_owners).await?;
        let mut population = Population::new(administrator, outsider.clone());
        let mut rng = create_rng(driver.model.workload.common.seed, "keys", organization);
        persons.iter().chain(&agents).for_each(|signer| population.add_signer(signer, &mut rng));
        driver.populations[organization].get_or_init(|| Mutex::new(population));
        Ok(OrganizationKeys {
            organization,
            owner_key_seed: owner.key().to_seed(),
            owner_bundle: owner.bundle().clone(),
            persons: persons.iter().map(|person| person.credential.identity()).collect(),
        })
    }

    /// Like [`Self::issue_grants`], with several requests in flight.
    pub async fn issue_all_grants(&self, issuers: Vec<Arc<Signer>>) -> Result<Vec<Arc<Signer>>> {
        let requests: Vec<_> = issuers
            .chunks(SETUP_BATCH_SIZE)
            .map(|issuers| self.limit_concurrency(self.issue_grants(issuers)))
            .collect();
        stream::iter(requests).buffered(SETUP_CONCURRENCY).try_concat().await
    }

    /// Commits independent `events` of one organization in large requests, and fails on the first refusal.
    pub async fn commit_all_events(
        &self,
        events: Vec<PendingEvent>,
    ) -> Result<Vec<CommittedEvent>> {
        let requests: Vec<_> = events
            .chunks(SETUP_BATCH_SIZE)
            .map(|events| self.limit_concurrency(self.submit_events(events.to_vec())))
            .collect();
        let results: Vec<_> = stream::iter(requests).buffered(SETUP_CONCURRENCY).concat().await;
        Ok(results.into_iter().collect::<Result<_, _>>()?)
    }

    async fn limit_concurrency<T>(&self, request: impl Future<Output = T>) -> T {
        let _permit = self.setup_permits.acquire().await;
        request.await
    }

    /// Creates the realms of `station` level by level, because an event's basis must follow the circle that it uses.
    async fn create_realms(
        &self,
        station: usize,
        identities: &Identities,
    ) -> Result<Vec<CreatedRealm>> {
        let plans = &self.driver.model.topology.realms;
        let (mut realms, mut events) = (Vec::new(), Vec::new());
        for index in (0..plans.len()).filter(|index| plans[*index].station == station) {
            let genesis = self.driver.sign_genesis(station, index);
            let (handle, circles) = (
                genesis.context.realm.clone(),
                vec![CircleId::ZERO; plans[index].circle_parents.len()],
            );
            realms.push((CreatedRealm { index, id: handle.id, circles, commit_number: 0 }, handle));
            events.push(genesis);
        }
        for depth in 0.. {
            if events.is_empty() {
                break;
            }
            self.commit_all_events(std::mem::take(&mut events)).await?;
            for (realm, handle) in &mut realms {
                let context = EventContext::new(
                    self.driver.get_realm_owner(station),
                    handle,
                    EventClass::Administration,
                );
                realm.commit_number = context.basis.commit_number;
                events.extend(self.sign_level(realm, &context, depth, identities));
                tokio::task::yield_now().await;
            }
        }
        Ok(realms.into_iter().map(|(realm, _)| realm).collect())
    }

    /// Signs the events that add the members of the circles at `depth` and create those circles' children.
    fn sign_level(
        &self,
        realm: &mut CreatedRealm,
        context: &EventContext,
        depth: usize,
        identities: &Identities,
    ) -> Vec<PendingEvent> {
        let plan = &self.driver.model.topology.realms[realm.index];
        let is_at_depth = |circle: &Option<u16>| {
            circle.map_or(0, |circle| list_ancestors(plan, circle).count()) == depth
        };
        let sign_event = |realm: &CreatedRealm, circle: Option<u16>, action, content| {
            let circle = circle
                .map_or(realm.id.get_root_circle(), |circle| realm.circles[usize::from(circle)]);
            context.clone().with_circle(circle).sign_event(action, content)
        };
        let mut events = Vec::new();
        for participant in &plan.participants {
            for member in &participant.members {
                let identity = identities[&participant.organization][member.person];
                let circles =
                    member.circles.iter().copied().map(Some).chain([None]).filter(is_at_depth);
                events.extend(circles.map(|circle| {
                    sign_event(realm, circle, create_addition(identity), Bytes::new())
                }));
            }
        }
        for (circle, parent) in
            (0..).zip(&plan.circle_parents).filter(|(_, parent)| is_at_depth(parent))
        {
            let event = sign_event(
                realm,
                *parent,
                Action::CircleCreate,
                encode_descriptor(realm.index, Some(circle)),
            );
            realm.circles[usize::from(circle)] = CircleId(event.event_id.0);
            events.push(event);
        }
        events
    }

    /// Submits one operation for each element of `realms`.
    async fn submit_history(
        self: Arc<Self>,
        organization: usize,
        mut realms: Vec<u32>,
        request_count: usize,
    ) -> Result<()> {
        self.create_revoked_key(organization).await?;
        let mut rng =
            create_rng(self.driver.model.workload.common.seed, "history order", organization);
        realms.shuffle(&mut rng);
        let mut dispatcher = Dispatcher::new(self, Some(HISTORY_BATCH_SIZE));
        for realm in realms {
            dispatcher.wait_for_capacity(request_count, Micros::MAX).await;
            dispatcher.dispatch_operation(Draw::new(realm as usize, organization, &mut rng)).await;
        }
        dispatcher.drain_requests(Micros::MAX).await;
        Ok(())
    }

    /// Gives `revoked_grant` submissions a key even if the workload has no revocations.
    async fn create_revoked_key(&self, organization: usize) -> Result<()> {
        let invalid = &self.driver.model.workload.common.invalid;
        let member = self
            .driver
            .lock_population(organization)
            .persons
            .iter()
            .find_map(|person| Some((person.signer.clone(), *person.realms.first()?)));
        let Some((person, realm)) =
            member.filter(|_| invalid.event_fraction * invalid.revoked_grant > 0.0)
        else {
            return Ok(());
        };
        let agents = self.issue_grants(&[person]).await?;
        let context =
            EventContext::new(&agents[0], self.driver.get_realm(realm), EventClass::Invalid);
        self.revoke_grants(&agents).await?;
        self.driver.lock_population(organization).add_revoked_context(context);
        Ok(())
    }
}

fn encode_descriptor(realm: usize, circle: Option<u16>) -> Bytes {
    let name = circle.map_or_else(|| format!("realm-{realm}"), |circle| format!("circle-{circle}"));
    encode(&CircleDescriptor { secret: derive_circle_secret(realm, circle), name }).into()
}
