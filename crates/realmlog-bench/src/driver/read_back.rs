//! Reads a random sample of the committed bodies back, as members of their circles and as outsiders.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use rand::seq::{IndexedRandom, SliceRandom};
use realmlog_client::{BodyStatus, Client};
use realmlog_protocol::EventId;

use super::{Generator, Signer, Worker};
use crate::clock::{get_time, sleep_until};
use crate::model::Micros;
use crate::observer::ViolationKind;

const MAX_SAMPLES_PER_WORKER: usize = 64;
/// A server may report a body as unavailable while it fetches it, but not for longer than this.
const BODY_FETCH_TIMEOUT: Micros = 10_000_000;
const BODY_POLL_INTERVAL: Micros = 250_000;

/// A committed post that is never redacted.
pub(super) struct BodySample {
    pub realm: usize,
    pub circle: Option<u16>,
    pub event_id: EventId,
    pub content: Bytes,
}

/// A uniform sample of a worker's posts.
#[derive(Default)]
pub(super) struct BodyReservoir {
    samples: Vec<BodySample>,
    offered_count: usize,
}

impl BodyReservoir {
    /// Returns whether `sample` was kept.
    pub fn offer_sample(&mut self, sample: BodySample) -> bool {
        self.offered_count += 1;
        if self.samples.len() < MAX_SAMPLES_PER_WORKER {
            self.samples.push(sample);
            return true;
        }
        self.samples
            .get_mut(rand::random_range(0..self.offered_count))
            .map(|slot| *slot = sample)
            .is_some()
    }
}

impl Generator {
    /// Checks the sampled bodies. Call it when traffic has ended and every node is at the head.
    pub async fn read_back_bodies(&self) -> Result<()> {
        let check_samples = |worker: Arc<Worker>| async move {
            let reservoir = std::mem::take(&mut *worker.body_samples.lock());
            futures::future::join_all(
                reservoir.samples.iter().map(|sample| worker.check_sample(sample)),
            )
            .await;
            Ok(())
        };
        self.run_per_worker(check_samples).await.map(drop)
    }
}

impl Worker {
    async fn check_sample(&self, sample: &BodySample) {
        for is_entitled in [true, false] {
            let Some(reader) = self.select_reader(sample, is_entitled) else { continue };
            let content = self.read_body(&reader, sample).await;
            let (name, kind, is_correct) = match is_entitled {
                true => (
                    "read_by_member",
                    ViolationKind::WrongBodies,
                    content.as_ref() == Ok(&sample.content),
                ),
                false => ("read_by_outsider", ViolationKind::LeakedBodies, content.is_err()),
            };
            self.tally.lock().count_operations(name, 1);
            if !is_correct {
                let (event_id, length) = (sample.event_id, content.map(|content| content.len()));
                let describe = || {
                    format!(
                        "{name} of event {event_id} at organization {} gave the length {length:?}",
                        reader.organization
                    )
                };
                self.driver.observer.report_violation(kind, describe);
            }
        }
    }

    /// Selects a live member of the sample's realm, inside or outside its circle, from a random local organization.
    fn select_reader(&self, sample: &BodySample, is_entitled: bool) -> Option<Arc<Signer>> {
        let organizations = self.driver.model.topology.realms[sample.realm].list_organizations();
        let mut organizations: Vec<_> =
            organizations.filter(|organization| self.driver.is_local(*organization)).collect();
        organizations.shuffle(&mut rand::rng());
        organizations.into_iter().find_map(|organization| {
            let population = self.driver.lock_population(organization);
            let members = population.list_stable_members(sample.realm);
            let members = members.filter(|(_, member)| {
                sample.circle.is_none_or(|circle| member.circles.contains(&circle)) == is_entitled
            });
            let signers = members.map(|(person, _)| &population.persons[person].signer);
            let signers: Vec<_> = signers
                .filter(|signer| signer.get_revocation_submit_time().is_none())
                .cloned()
                .collect();
            signers.choose(&mut rand::rng()).cloned()
        })
    }

    /// Returns the body, or why the server gave none.
    async fn read_body(&self, reader: &Signer, sample: &BodySample) -> Result<Bytes, String> {
        let client =
            Client::new(self.connections[reader.organization].clone(), reader.credential.clone());
        let deadline = get_time() + BODY_FETCH_TIMEOUT;
        loop {
            let detail =
                client.get_event(self.driver.get_realm(sample.realm).id, sample.event_id).await;
            let event = detail.map_err(|error| error.to_string())?.event;
            if event.body_status != BodyStatus::Unavailable || get_time() > deadline {
                return event
                    .content
                    .map(|content| content.0)
                    .ok_or_else(|| format!("body_status {:?}", event.body_status));
            }
            sleep_until(get_time() + BODY_POLL_INTERVAL).await;
        }
    }
}
