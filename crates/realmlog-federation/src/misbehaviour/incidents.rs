//! The stored verdicts and resumptions, and how they spread.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use realmlog_ledger::LedgerBatch;
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Resume, Signed, decode, encode};
use realmlog_transport::{Link, Priority};

use crate::RealmCondition;
use crate::context::Context;
use crate::error::Result;
use crate::intake::Origin;
use crate::wire::{Message, MisbehaviourProof, STREAM_CHANNEL};

const METADATA_NAME: &str = "misbehaviour";
/// Beyond this size a station's further realms are stopped without keeping their proofs.
const MAX_PROOF_BYTES_PER_STATION: usize = 32 << 20;
/// Proofs can be large and many, so each waits until the session's queue is below this size.
const MAX_QUEUED_BYTES_BEFORE_PROOF: usize = 1 << 20;

/// What a proof means for this node, from the mildest to the most severe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Verdict {
    /// Another member applied a commit that the current key epoch does not continue, or a former
    /// station has certified another history after a recovery.
    MemberDiverged,
    Quarantined,
    /// No `Resume` can lift this, because it would undo an applied commit.
    Diverged,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Incident {
    pub verdict: Verdict,
    pub commit_number: u64,
    pub reason: String,
    /// The accused station, and the highest of its key epochs in the proof.
    pub station: OrganizationId,
    pub key_epoch: KeyEpoch,
    pub proof: Option<Arc<MisbehaviourProof>>,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Resumption {
    pub resume: Signed<Resume>,
    pub station: OrganizationId,
    pub key_epoch: KeyEpoch,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct RealmRecord {
    pub incident: Option<Incident>,
    pub resumption: Option<Resumption>,
}

#[derive(Default)]
pub(crate) struct Incidents {
    records: RwLock<HashMap<RealmId, RealmRecord>>,
    proof_bytes_by_station: Mutex<HashMap<OrganizationId, usize>>,
    /// The realm of each proof whose sync has not ended, oldest first.
    unsynced_realms: Mutex<Vec<RealmId>>,
    /// The source and commit number of each conflict that the station has found while it did not sign.
    pub unproven_forks: Mutex<HashMap<(RealmId, Link), (Origin, u64)>>,
    /// The sources of each diverged realm that are being pulled from, or that are on another branch.
    pub(super) excluded_branch_sources: Mutex<HashSet<(RealmId, Link)>>,
}

impl Incidents {
    pub fn has_unsynced_proof(&self, realm: &RealmId) -> bool {
        self.unsynced_realms.lock().contains(realm)
    }

    /// Returns the number of proofs that a sync of the mirror covers if it starts now.
    pub fn count_unsynced_proofs(&self) -> usize {
        // A proof is written to the mirror under this lock.
        let _records = self.records.read();
        self.unsynced_realms.lock().len()
    }

    pub fn finish_sync(&self, proof_count: usize) {
        self.unsynced_realms.lock().drain(..proof_count);
    }

    pub(super) fn get_record(&self, realm: &RealmId) -> RealmRecord {
        self.records.read().get(realm).cloned().unwrap_or_default()
    }

    pub(super) fn list_realms(&self) -> Vec<RealmId> {
        self.records.read().keys().copied().collect()
    }

    pub fn get_condition(&self, realm: &RealmId) -> Option<RealmCondition> {
        let records = self.records.read();
        let Incident { verdict, commit_number, ref reason, .. } =
            *records.get(realm)?.incident.as_ref()?;
        match verdict {
            Verdict::MemberDiverged => None,
            Verdict::Quarantined => {
                Some(RealmCondition::Quarantined { commit_number, reason: reason.clone() })
            }
            Verdict::Diverged => Some(RealmCondition::Diverged { commit_number }),
        }
    }

    /// Returns whether a proof of an epoch before `key_epoch` has stopped `realm`.
    pub(super) fn is_stopped_before(&self, realm: &RealmId, key_epoch: KeyEpoch) -> bool {
        let records = self.records.read();
        let incident = records.get(realm).and_then(|record| record.incident.as_ref());
        incident.is_some_and(|incident| {
            incident.verdict != Verdict::MemberDiverged && incident.key_epoch < key_epoch
        })
    }

    pub fn list_stopped_realms(&self) -> Vec<RealmId> {
        self.list_incidents(|realm, incident| {
            (incident.verdict != Verdict::MemberDiverged).then_some(realm)
        })
    }

    pub fn list_running_realms_with_proofs(&self) -> Vec<RealmId> {
        self.list_incidents(|realm, incident| {
            (incident.verdict == Verdict::MemberDiverged).then_some(realm)
        })
    }

    pub fn list_proofs(&self) -> Vec<(RealmId, Arc<MisbehaviourProof>)> {
        self.list_incidents(|realm, incident| Some((realm, incident.proof.clone()?)))
    }

    /// Counts the proof of `incident` against its station's bound, or drops it.
    fn charge_proof(&self, incident: &mut Incident) {
        let mut byte_counts = self.proof_bytes_by_station.lock();
        let byte_count = byte_counts.entry(incident.station).or_default();
        incident.proof.take_if(|_| *byte_count >= MAX_PROOF_BYTES_PER_STATION);
        *byte_count += borsh::object_length(&incident.proof).unwrap_or(0);
    }

    fn list_incidents<T>(&self, select: impl Fn(RealmId, &Incident) -> Option<T>) -> Vec<T> {
        self.records
            .read()
            .iter()
            .filter_map(|(realm, record)| select(*realm, record.incident.as_ref()?))
            .collect()
    }
}

impl Context {
    pub fn load_incidents(self: &Arc<Self>) -> Result<()> {
        for (realm, value) in self.ledgers.mirror.list_realm_metadata(METADATA_NAME) {
            let mut record: RealmRecord = decode(&value)?;
            record.incident.iter_mut().for_each(|incident| self.incidents.charge_proof(incident));
            if let Some(resumption) = &record.resumption
                && let Some(station) = self.load_station(&resumption.resume.station_certificate)
            {
                self.observe_key_epoch(&station);
            }
            self.incidents.records.write().insert(realm, record);
            self.schedule_divergence_check(&realm);
        }
        Ok(())
    }

    /// Writes every record again, after the mirror has been reset.
    pub fn rewrite_incidents(&self) -> Result<()> {
        let mut batch = self.ledgers.mirror.begin_batch();
        for (realm, record) in self.incidents.records.read().iter() {
            batch.set_realm_metadata(realm, METADATA_NAME, Some(encode(record).into()))?;
        }
        batch.finish()?;
        Ok(())
    }

    /// Sends a new session's peer the records of the realms that it may see.
    pub fn send_incidents(self: &Arc<Self>, link: Link) {
        let peer = self.get_link_organization(link);
        let mut realms = self.incidents.list_realms();
        realms.retain(|realm| peer == self.organization || self.is_current_receiver(realm, &peer));
        if !realms.is_empty() {
            self.spawn_task(self.clone().send_records(link, realms));
        }
    }

    /// Sends the gateway of `peer` the proofs that it could not decode before.
    pub fn repeat_incidents(self: &Arc<Self>, peer: OrganizationId) {
        if self.incidents.list_proofs().iter().any(|(_, proof)| proof.has_extended_format()) {
            self.send_incidents(Link::Organization(peer));
        }
    }

    /// Keeps `incident` unless the realm already has one that is as severe. A divergence takes the proof
    /// of a later key, because a sibling ignores a proof whose keys are both retired.
    pub(super) fn record_incident(
        self: &Arc<Self>,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        mut incident: Incident,
    ) -> Result<()> {
        self.update_record(batch, realm, |record| {
            let has_later_key = record.get_abandonment().is_some_and(|earlier| {
                (earlier.verdict, earlier.station) == (incident.verdict, incident.station)
                    && earlier.key_epoch < incident.key_epoch
            });
            if has_later_key && let Some(earlier) = &mut record.incident {
                self.incidents.charge_proof(&mut incident);
                let Some(proof) = incident.proof else { return false };
                (earlier.key_epoch, earlier.proof) = (incident.key_epoch, Some(proof));
                return true;
            }
            let is_new =
                record.incident.as_ref().is_none_or(|earlier| earlier.verdict < incident.verdict);
            if is_new {
                let Incident { verdict, commit_number, station, reason, .. } = &incident;
                tracing::error!(
                    %realm, %station, commit_number, ?verdict, reason,
                    "stored a misbehaviour proof"
                );
                self.counters.proofs_stored.add(1);
                self.incidents.charge_proof(&mut incident);
                self.incidents.unsynced_realms.lock().push(realm);
                if incident.verdict == Verdict::Diverged {
                    // A station to which this branch leads may have listed its head already.
                    let members = self.ledgers.mirror.list_current_organizations(&realm);
                    (members.into_iter().filter(|member| *member != incident.station))
                        .for_each(|member| self.inbound.forget_cursor(Link::Organization(member)));
                }
                record.incident = Some(incident);
            }
            is_new
        })
    }

    /// Stores and spreads the realm's record if `change` returns true.
    pub(super) fn update_record(
        self: &Arc<Self>,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        change: impl FnOnce(&mut RealmRecord) -> bool,
    ) -> Result<()> {
        let mut records = self.incidents.records.write();
        let record = records.entry(realm).or_default();
        if !change(record) {
            return Ok(());
        }
        let context = self.clone();
        let result = batch.set_realm_metadata(&realm, METADATA_NAME, Some(encode(record).into()));
        self.sync_request.notify_one();
        self.spawn_task(async move { context.spread_record(realm) });
        Ok(result?)
    }

    fn spread_record(self: &Arc<Self>, realm: RealmId) {
        // Siblings must judge the record at the same head.
        self.flush_sibling_outbox();
        let mut links = self.list_sibling_links();
        if let Some(audience) = self.topology.get_audience(&realm) {
            links.extend(audience.organizations.iter().copied().map(Link::Organization));
        }
        links
            .into_iter()
            .for_each(|link| self.spawn_task(self.clone().send_records(link, vec![realm])));
    }

    async fn send_records(self: Arc<Self>, link: Link, realms: Vec<RealmId>) {
        let Some(session) = self.transport.get_session(link) else { return };
        for realm in realms {
            let mut record = self.incidents.get_record(&realm);
            // A former station's fork would stop a member or sibling that is replaying that tenure.
            record.incident.take_if(|incident| {
                incident.verdict == Verdict::MemberDiverged
                    && self
                        .ledgers
                        .get_head(&realm)
                        .is_some_and(|head| head.station != incident.station)
            });
            record.incident.take_if(|incident| {
                incident.proof.as_ref().is_some_and(|proof| proof.has_extended_format())
                    && !self.can_send_succession(&session)
            });
            for message in self.build_messages(&record) {
                if session.wait_until_queue_below(MAX_QUEUED_BYTES_BEFORE_PROOF).await.is_err() {
                    return;
                }
                if let Err(error) =
                    session.send(STREAM_CHANNEL.with_priority(Priority::Low), &encode(&message))
                {
                    tracing::warn!(%realm, ?link, %error, "cannot send a proof or a Resume");
                }
            }
        }
    }

    fn build_messages(&self, record: &RealmRecord) -> Vec<Message> {
        let resume = record.resumption.as_ref().map(|Resumption { resume, .. }| Message::Resume {
            resume: Box::new(resume.clone()),
            evidence: self.collect_proof_evidence([resume.station_certificate], &[]),
        });
        let proof = record
            .incident
            .as_ref()
            .and_then(|incident| incident.proof.clone())
            .map(Message::Proof);
        resume.into_iter().chain(proof).collect()
    }
}
