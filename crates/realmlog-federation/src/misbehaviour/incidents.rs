//! The stored verdicts and resumptions, and how they spread.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use parking_lot::RwLock;
use realmlog_ledger::LedgerBatch;
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Resume, Signed, decode, encode};
use realmlog_transport::Link;

use crate::RealmCondition;
use crate::context::Context;
use crate::error::Result;
use crate::wire::{Message, MisbehaviourProof};

const METADATA_NAME: &str = "misbehaviour";

/// What a proof means for this node, from the mildest to the most severe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Verdict {
    /// Another member applied a commit that the current key epoch does not continue.
    MemberDiverged,
    Quarantined,
    /// No `Resume` can lift this, because it would undo an applied commit.
    Diverged,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Incident {
    pub verdict: Verdict,
    pub commit_number: u64,
    pub reason: String,
    /// The accused station, and the highest of its key epochs in the proof.
    pub station: OrganizationId,
    pub key_epoch: KeyEpoch,
    pub proof: Arc<MisbehaviourProof>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Resumption {
    pub resume: Signed<Resume>,
    pub station: OrganizationId,
    pub key_epoch: KeyEpoch,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RealmRecord {
    pub incident: Option<Incident>,
    pub resumption: Option<Resumption>,
}

#[derive(Default)]
pub(crate) struct Incidents(RwLock<HashMap<RealmId, RealmRecord>>);

impl Incidents {
    pub fn get_condition(&self, realm: &RealmId) -> Option<RealmCondition> {
        let records = self.0.read();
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
        self.list_incidents(|realm, incident| Some((realm, incident.proof.clone())))
    }

    fn list_incidents<T>(&self, select: impl Fn(RealmId, &Incident) -> Option<T>) -> Vec<T> {
        self.0
            .read()
            .iter()
            .filter_map(|(realm, record)| select(*realm, record.incident.as_ref()?))
            .collect()
    }
}

impl Context {
    pub fn load_incidents(&self) -> Result<()> {
        for (realm, value) in self.ledgers.mirror.list_realm_metadata(METADATA_NAME) {
            let record: RealmRecord = decode(&value)?;
            if let Some(resumption) = &record.resumption {
                self.observe_key_epoch(resumption.station, resumption.key_epoch);
            }
            self.incidents.0.write().insert(realm, record);
        }
        Ok(())
    }

    /// Writes every record again, after the mirror has been reset.
    pub fn rewrite_incidents(&self) -> Result<()> {
        let mut batch = self.ledgers.mirror.begin_batch();
        for (realm, record) in self.incidents.0.read().iter() {
            batch.set_realm_metadata(realm, METADATA_NAME, Some(encode(record).into()))?;
        }
        batch.finish()?;
        Ok(())
    }

    /// Sends a new session's peer the records of the realms that it may see.
    pub fn send_incidents(&self, link: Link) {
        let peer = self.get_link_organization(link);
        let records = self.incidents.0.read().clone();
        for (realm, record) in records {
            if peer == self.organization || self.is_current_receiver(&realm, &peer) {
                self.build_messages(&record)
                    .iter()
                    .for_each(|message| self.send_message(link, message));
            }
        }
    }

    /// Keeps `incident` unless the realm already has one that is as severe.
    pub(super) fn record_incident(
        self: &Arc<Self>,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        incident: Incident,
    ) -> Result<()> {
        self.update_record(batch, realm, |record| {
            let is_new = record.incident.as_ref().is_none_or(|earlier| earlier.verdict < incident.verdict);
            if is_new {
                let Incident { verdict, commit_number, station, reason, .. } = &incident;
                tracing::error!(%realm, %station, commit_number, ?verdict, reason, "stored a misbehaviour proof");
                self.counters.proofs_stored.add(1);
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
        let mut records = self.incidents.0.write();
        let record = records.entry(realm).or_default();
        if !change(record) {
            return Ok(());
        }
        let (context, record) = (self.clone(), record.clone());
        let result = batch.set_realm_metadata(&realm, METADATA_NAME, Some(encode(&record).into()));
        self.sync_request.notify_one();
        self.spawn_task(async move { context.spread_record(&realm, &record) });
        Ok(result?)
    }

    fn spread_record(&self, realm: &RealmId, record: &RealmRecord) {
        let mut links = self.list_sibling_links();
        if let Some(audience) = self.topology.get_audience(realm) {
            links.extend(audience.organizations.iter().copied().map(Link::Organization));
        }
        for message in self.build_messages(record) {
            links.iter().for_each(|link| self.send_message(*link, &message));
        }
    }

    fn build_messages(&self, record: &RealmRecord) -> Vec<Message> {
        let resume = record.resumption.as_ref().map(|Resumption { resume, .. }| Message::Resume {
            resume: Box::new(resume.clone()),
            evidence: self.collect_proof_evidence([resume.station_certificate], &[]),
        });
        let proof = record.incident.as_ref().map(|incident| Message::Proof(incident.proof.clone()));
        resume.into_iter().chain(proof).collect()
    }

    fn is_current_receiver(&self, realm: &RealmId, peer: &OrganizationId) -> bool {
        self.topology
            .get_audience(realm)
            .is_some_and(|audience| audience.organizations.binary_search(peer).is_ok())
    }
}
