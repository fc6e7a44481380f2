//! The faults that consist of client requests: new signers, key rotation, a revoked backlog and joins.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use realmlog_protocol::Action;

use super::churn::create_addition;
use super::{Draw, EventContext, Generator, PendingEvent, Signer, Worker};
use crate::clock::{get_time, sleep_until};
use crate::model::Micros;
use crate::model::distribution::{apportion, create_rng};
use crate::model::schedule::ScheduledFault;
use crate::observer::EventClass;
use crate::workload::ContentKind;

/// Events of a backlog that await an answer. The rest are behind backpressure.
const MAX_BACKLOG_EVENTS_IN_FLIGHT: usize = 16_384;
const MAX_BACKLOG_REQUEST_EVENTS: usize = 64;
/// Keys in one request of a rotation or of a set of new signers.
const KEY_BATCH_SIZE: usize = 128;
/// Draws per key before a rotation takes the remaining keys in population order.
const ROTATION_DRAWS_PER_KEY: usize = 20;

/// Signed events of the agents of some persons, waiting to be offered.
pub struct Backlog {
    /// The persons whose agents signed the events.
    pub owners: Vec<Arc<Signer>>,
    /// Each element is one request.
    pub requests: Arc<Mutex<Vec<Vec<PendingEvent>>>>,
}

impl Generator {
    /// `new_signers`: grants `count` persons, adds them to the target realm, and has each post at once.
    pub async fn add_new_signers(&self, fault: &ScheduledFault) -> Result<()> {
        let plan = &self.driver.model.topology.realms[fault.realm];
        let is_member = |organization: &usize| plan.find_participant(*organization).is_some();
        let organizations = if fault.organizations.iter().all(is_member) {
            fault.organizations.clone()
        } else {
            vec![plan.station]
        };
        let add_signers = |worker: Arc<Worker>, mut draw: Draw, count: usize| async move {
            let batches =
                (0..count).step_by(KEY_BATCH_SIZE).map(|start| KEY_BATCH_SIZE.min(count - start));
            let batches: Vec<_> = batches
                .map(|count| {
                    worker.add_signer_batch(
                        count,
                        Draw::new(draw.realm, draw.organization, &mut draw.rng),
                    )
                })
                .collect();
            worker.record_operation(
                "new_signers",
                try_join_all(batches).await.map(|_| count),
                &draw,
            );
            Ok(())
        };
        self.run_shares(fault, &organizations, add_signers).await
    }

    /// `mass_key_rotation`: revokes and replaces `count` active agent keys, evenly over the fault's duration.
    pub async fn rotate_keys(&self, fault: &ScheduledFault) -> Result<()> {
        let (start_time, duration) = (get_time(), fault.interval.end - fault.interval.start);
        let organization_count = self.driver.model.topology.organizations.len();
        let rotate_keys = |worker: Arc<Worker>, mut draw: Draw, count: usize| async move {
            let agents = worker.select_active_agents(count, &mut draw);
            // Most organizations have one batch, so each has its own phase.
            let phase = draw.organization as f64 / organization_count as f64;
            let spacing = duration as f64 / agents.len().div_ceil(KEY_BATCH_SIZE) as f64;
            let batches: Vec<_> = agents
                .chunks(KEY_BATCH_SIZE)
                .enumerate()
                .map(|(index, agents)| {
                    worker.replace_agents(
                        agents,
                        start_time + ((index as f64 + phase) * spacing) as Micros,
                        Draw::new(draw.realm, draw.organization, &mut draw.rng),
                    )
                })
                .collect();
            join_all(batches)
                .await
                .into_iter()
                .for_each(|count| worker.record_operation("mass_key_rotation", count, &draw));
            Ok(())
        };
        self.run_shares(fault, &fault.organizations, rotate_keys).await
    }

    /// `server_join`: adds one person of each of `organizations` to `realm`, if its station is local.
    pub async fn add_organizations(&self, realm: usize, organizations: &[usize]) -> Result<()> {
        let additions = self.run_per_organization(|worker, station| {
            let organizations = if station == self.driver.get_realm(realm).station {
                organizations.to_vec()
            } else {
                Vec::new()
            };
            async move {
                try_join_all(
                    organizations
                        .iter()
                        .map(|organization| worker.add_organization(realm, *organization)),
                )
                .await
            }
        });
        additions.await.map(drop)
    }

    /// Signs `event_count` messages with the agents of the `owner_count` largest agent owners of a local `organization`.
    pub async fn sign_backlog(
        &self,
        organization: usize,
        owner_count: usize,
        event_count: usize,
    ) -> Result<Backlog> {
        let (owners, senders) = {
            let population = self.driver.lock_population(organization);
            let mut owners: Vec<_> = population
                .persons
                .iter()
                .filter(|person| !person.realms.is_empty() && !person.signer.is_revoked())
                .collect();
            owners.sort_by_key(|person| Reverse(person.agents.len()));
            owners.truncate(owner_count);
            let senders = owners.iter().flat_map(|person| {
                person.agents.iter().map(|agent| (agent.clone(), person.realms.clone()))
            });
            let senders: Arc<Vec<_>> =
                Arc::new(senders.filter(|(agent, _)| !agent.is_revoked()).collect());
            (owners.iter().map(|person| person.signer.clone()).collect(), senders)
        };
        let shares = apportion(event_count, &vec![1.0; self.workers.len()], 0);
        let requests = self.run_per_worker(|worker| {
            let (senders, event_count) = (senders.clone(), shares[worker.index]);
            async move { Ok(worker.sign_backlog_requests(&senders, event_count)) }
        });
        Ok(Backlog {
            owners,
            requests: Arc::new(Mutex::new(requests.await?.into_iter().flatten().collect())),
        })
    }

    /// `backlog_revocation`: offers `backlog` until `end_time`, and revokes its owners at `revocation_time`.
    pub async fn offer_backlog(
        &self,
        backlog: &Backlog,
        revocation_time: Micros,
        end_time: Micros,
    ) -> Result<()> {
        let request_size = backlog.requests.lock().first().map_or(1, Vec::len);
        let concurrency = MAX_BACKLOG_EVENTS_IN_FLIGHT.div_ceil(request_size * self.workers.len());
        let submissions = self.run_per_worker(|worker| {
            let requests = backlog.requests.clone();
            let requests = std::iter::from_fn(move || {
                if get_time() < end_time { requests.lock().pop() } else { None }
            });
            async move {
                stream::iter(requests)
                    .for_each_concurrent(concurrency, |events| {
                        worker.submit_backlog_request(events)
                    })
                    .await;
                Ok(())
            }
        });
        let revocation = self.run_per_organization(|worker, organization| {
            let owners: Vec<_> = backlog
                .owners
                .iter()
                .filter(|owner| owner.organization == organization)
                .cloned()
                .collect();
            async move {
                sleep_until(revocation_time).await;
                worker.revoke_grants(&owners).await
            }
        });
        tokio::try_join!(submissions, revocation).map(drop)
    }

    /// Divides the fault's `count` among `organizations` by size, and runs `task` for the local ones.
    async fn run_shares<F>(
        &self,
        fault: &ScheduledFault,
        organizations: &[usize],
        task: impl Fn(Arc<Worker>, Draw, usize) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let model = &self.driver.model;
        let sizes: Vec<f64> = organizations
            .iter()
            .map(|index| model.topology.organizations[*index].person_count as f64)
            .collect();
        let shares = apportion(fault.count, &sizes, 0);
        let results = self.run_per_organization(|worker, organization| {
            let count = organizations
                .iter()
                .position(|other| *other == organization)
                .map_or(0, |index| shares[index]);
            let mut rng = create_rng(
                model.workload.common.seed ^ fault.interval.start,
                "disturbance",
                organization,
            );
            task(worker, Draw::new(fault.realm, organization, &mut rng), count)
        });
        results.await.map(drop)
    }
}

impl Worker {
    async fn add_signer_batch(&self, count: usize, mut draw: Draw) -> Result<()> {
        let persons = self.grant_future_members(count, &mut draw).await?;
        let mut draws: Vec<_> = persons
            .iter()
            .map(|_| Draw::new(draw.realm, draw.organization, &mut draw.rng))
            .collect();
        let additions: Vec<_> = persons
            .into_iter()
            .zip(&mut draws)
            .map(|(person, draw)| self.add_member(person, draw))
            .collect();
        try_join_all(additions).await.map(drop)
    }

    async fn add_organization(&self, realm: usize, organization: usize) -> Result<()> {
        self.change_membership(
            realm,
            None,
            create_addition(self.driver.get_realm_owner(organization).credential.identity()),
        )
        .await?;
        self.driver.get_realm(realm).add_organization(organization);
        Ok(())
    }

    /// Selects up to `count` distinct live agents, those that traffic draws first.
    fn select_active_agents(&self, count: usize, draw: &mut Draw) -> Vec<Arc<Signer>> {
        let (model, mut population) =
            (&self.driver.model, self.driver.lock_population(draw.organization));
        let plans = model.topology.realms.iter().enumerate();
        let realms: Vec<_> = plans
            .filter(|(_, plan)| plan.find_participant(draw.organization).is_some())
            .map(|(realm, _)| realm)
            .collect();
        let draw_agent =
            |_| population.draw_signer(model, *realms.choose(&mut draw.rng)?, true, &mut draw.rng);
        let drawn: Vec<_> = (0..count * ROTATION_DRAWS_PER_KEY).filter_map(draw_agent).collect();
        let mut selected = foldhash::HashSet::default();
        let candidates =
            drawn.iter().chain(population.persons.iter().flat_map(|person| &person.agents));
        let is_eligible = |agent: &&Arc<Signer>| {
            agent.is_agent()
                && agent.get_revocation_submit_time().is_none()
                && selected.insert(Arc::as_ptr(agent))
        };
        candidates.filter(is_eligible).take(count).cloned().collect()
    }

    /// At `time`, revokes those of `agents` that are still live, and grants each one's person a new
    /// agent. Returns how many were replaced.
    async fn replace_agents(
        &self,
        agents: &[Arc<Signer>],
        time: Micros,
        mut draw: Draw,
    ) -> Result<usize> {
        sleep_until(time).await;
        let is_live = |agent: &&Arc<Signer>| agent.get_revocation_submit_time().is_none();
        let agents = Vec::from_iter(agents.iter().filter(is_live).cloned());
        self.revoke_grants(&agents).await?;
        let owners: Vec<_> = {
            let population = self.driver.lock_population(draw.organization);
            let owners = agents
                .iter()
                .map(|agent| population.persons[agent.get_person_index()].signer.clone());
            owners.filter(|owner| owner.get_revocation_submit_time().is_none()).collect()
        };
        let replacements = self.issue_grants(&owners).await?;
        let mut population = self.driver.lock_population(draw.organization);
        replacements.iter().for_each(|agent| population.add_signer(agent, &mut draw.rng));
        Ok(replacements.len())
    }

    /// `senders` holds each agent with the indexes of its realms.
    fn sign_backlog_requests(
        &self,
        senders: &[(Arc<Signer>, Vec<usize>)],
        event_count: usize,
    ) -> Vec<Vec<PendingEvent>> {
        let model = &self.driver.model;
        let request_size =
            model.workload.common.traffic.max_events_per_submission.min(MAX_BACKLOG_REQUEST_EVENTS);
        let mut rng = create_rng(model.workload.common.seed, "backlog", self.index);
        let sign_request = |start: usize| {
            let (agent, realms) = senders.choose(&mut rng)?;
            let sign_event = |_| {
                let context = EventContext::new(
                    agent,
                    self.driver.get_realm(*realms.choose(&mut rng)?),
                    EventClass::Backlog,
                );
                Some(context.sign_event(
                    Action::MessagePost,
                    model.operations.draw_body(ContentKind::Message, &mut rng),
                ))
            };
            (start..event_count.min(start + request_size)).map(sign_event).collect()
        };
        (0..event_count).step_by(request_size).filter_map(sign_request).collect()
    }

    async fn submit_backlog_request(&self, events: Vec<PendingEvent>) {
        let results = self.submit_events(events).await;
        let (mut tally, committed_count) = (self.tally.lock(), results.iter().flatten().count());
        tally.count_operations("backlog_revocation.committed", committed_count);
        tally.count_operations("backlog_revocation.refused", results.len() - committed_count);
    }
}
