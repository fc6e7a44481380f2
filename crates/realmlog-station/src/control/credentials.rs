//! Builds the bundle of a committed grant.
//!
//! A bundle holds a station signature, which the state machine cannot make. The leader therefore
//! builds it after the grant has committed and replicates it in a second proposal. If the leader
//! fails in between, the client's retry builds it under a later control commit.

use foldhash::HashMap;
use realmlog_consensus::Priority;
use realmlog_core::{AgentLineage, ControlState};
use realmlog_protocol::{
    CommitCertificate, ControlAction, ControlEvent, ErrorCode, EvidenceBundle, EvidenceId,
    EvidenceObject, GrantId, Rejection, Timestamp, decode, encode, reject,
};

use crate::errors::convert_ledger_error;
use crate::keys::Signer;
use crate::machine::{Command, Proposal, RecordKey};
use crate::node::Node;

/// The bundle parts of one proposal, which share the certificate of the control realm's head.
struct NewParts {
    certificate: CommitCertificate,
    evidence_ids: HashMap<GrantId, EvidenceId>,
    objects: Vec<EvidenceObject>,
}

impl Node {
    pub fn find_credential_id(&self, grant_id: &GrantId) -> Result<Option<EvidenceId>, Rejection> {
        let value = RecordKey::Credential(*grant_id).read_value(&self.ledgers.governed);
        value.map_err(convert_ledger_error)?.map(|value| decode(&value)).transpose()
    }

    /// Returns the agent that `action` revokes. Its grant may have ended long ago, so that an agent
    /// can be revoked by the id of any grant that it ever had.
    pub(super) fn find_target_agent(
        &self,
        action: &ControlAction,
    ) -> Result<Option<AgentLineage>, Rejection> {
        let ControlAction::Revoke(grant_id) = action else { return Ok(None) };
        {
            let control = &self.read_state().control;
            if control.get_grant(grant_id).is_some() {
                return Ok(control.find_agent_lineage(grant_id));
            }
        }
        let Some(evidence_id) = self.find_credential_id(grant_id)? else { return Ok(None) };
        Ok(AgentLineage::from_chain(self.load_credential(&evidence_id)?.list_grants().rev()))
    }

    /// Replaces `unknown_grant` by the reason for which the signer of `event` has ended. The control
    /// realm drops a grant that has expired or whose ancestor is revoked.
    pub(super) fn explain_unknown_signer(
        &self,
        event: &ControlEvent,
        rejection: Rejection,
        time: Timestamp,
    ) -> Rejection {
        let find_reason = |signer| {
            let evidence_id = self.find_credential_id(&signer).ok()??;
            self.load_evidence(&evidence_id).ok()?;
            let bundle = self.evidence.get_bundle(&evidence_id).ok()?;
            self.read_state().control.check_bundle(&bundle, time).err()
        };
        let signer = event.signer.filter(|_| rejection.code == ErrorCode::UnknownGrant);
        signer.and_then(find_reason).unwrap_or(rejection)
    }

    /// Builds and replicates the bundles of those `grant_ids` that are live and have none.
    pub(super) async fn store_credentials(
        &self,
        mut grant_ids: Vec<GrantId>,
        priority: Priority,
    ) -> Result<(), Rejection> {
        grant_ids.retain(|grant_id| !matches!(self.find_credential_id(grant_id), Ok(Some(_))));
        if grant_ids.is_empty() {
            return Ok(());
        }
        let parts = self.build_parts(&grant_ids)?;
        let records = parts
            .evidence_ids
            .iter()
            .map(|(grant_id, id)| (RecordKey::Credential(*grant_id), encode(id).into()));
        let proposal =
            Proposal { evidence: parts.objects, ..Command::PutRecords(records.collect()).into() };
        self.replicate_control_proposal(proposal, priority).await.map(drop)
    }

    fn build_parts(&self, grant_ids: &[GrantId]) -> Result<NewParts, Rejection> {
        // Building a proof fills the Merkle map's hash cache, and changes nothing else.
        let mut state = self.shared_state.state.write();
        let Signer { key, certificate_id } = self.get_signer(&state)?;
        let head = state.control.get_head().expect("a control realm with an identity has a head");
        let certificate = CommitCertificate::sign_leaf(&key, certificate_id, head.hash);
        self.counters.signatures_made.add(1);
        let mut parts =
            NewParts { certificate, evidence_ids: HashMap::default(), objects: Vec::new() };
        for grant_id in grant_ids {
            self.find_or_build_part(&mut state.control, grant_id, &mut parts)?;
        }
        Ok(parts)
    }

    /// Recurses at most once for each link of the grant's chain.
    fn find_or_build_part(
        &self,
        control: &mut ControlState,
        grant_id: &GrantId,
        parts: &mut NewParts,
    ) -> Result<Option<EvidenceId>, Rejection> {
        if let Some(id) = parts.evidence_ids.get(grant_id) {
            return Ok(Some(*id));
        }
        if let Some(id) = self.find_credential_id(grant_id)? {
            return Ok(Some(id));
        }
        let parent_evidence = match control.get_grant(grant_id).and_then(|live| live.grant.parent) {
            Some(parent) => self.find_or_build_part(control, &parent, parts)?,
            None => None,
        };
        let Some(object) =
            control.build_bundle_part(grant_id, parts.certificate.clone(), parent_evidence)
        else {
            return Ok(None);
        };
        let id = object.compute_id();
        parts.evidence_ids.insert(*grant_id, id);
        parts.objects.push(object);
        Ok(Some(id))
    }

    /// Reads the bundle `evidence_id` without the revocation logs that its certificates name.
    pub fn load_credential(&self, evidence_id: &EvidenceId) -> Result<EvidenceBundle, Rejection> {
        let mut bundle = EvidenceBundle::default();
        self.append_bundle_objects(*evidence_id, &mut Vec::new(), &mut bundle.objects)?;
        Ok(bundle)
    }

    fn append_bundle_objects(
        &self,
        id: EvidenceId,
        visited_ids: &mut Vec<EvidenceId>,
        objects: &mut Vec<EvidenceObject>,
    ) -> Result<(), Rejection> {
        if visited_ids.contains(&id) {
            return Ok(());
        }
        visited_ids.push(id);
        let object = self.ledgers.governed.get_evidence(&id).map_err(convert_ledger_error)?;
        match &object {
            None | Some(EvidenceObject::Revocation(_)) => {
                return Err(reject!(
                    UnknownEvidence,
                    "evidence {id} is not part of a bundle on this node"
                ));
            }
            Some(EvidenceObject::StationCertificate(certificate)) => {
                self.append_bundle_objects(certificate.root, visited_ids, objects)?
            }
            Some(other) => other
                .list_dependencies()
                .try_for_each(|id| self.append_bundle_objects(id, visited_ids, objects))?,
        }
        objects.extend(object);
        Ok(())
    }
}
