//! Completes the evidence of a volume whose manifest, or an earlier one, is damaged.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use realmlog_archive::{EvidenceSearch, LaterVolume};
use realmlog_protocol::{
    AuthorityCheckpoint, Commit, Entry, EvidenceId, EvidenceObject, GrantId, RevocationEntry,
    reject,
};
use realmlog_transport::Link;

use super::Failure;
use crate::errors::convert_ledger_error;
use crate::node::Node;

const PEER_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the hashes that one reconstruction of revocation entries computes.
const MAX_CANDIDATE_LOGS: u64 = 1 << 22;

/// The state of one pass over the later volumes.
pub(super) struct EvidenceSalvage {
    search: EvidenceSearch,
    /// The objects of which no copy was found, and those that depend on one.
    lost_ids: HashSet<EvidenceId>,
}

enum Step {
    Find(EvidenceId),
    /// Follows the steps for the object's dependencies.
    Append(EvidenceId, EvidenceObject),
}

impl EvidenceSalvage {
    pub fn new(search: EvidenceSearch) -> Self {
        Self { search, lost_ids: HashSet::default() }
    }

    /// Adds to `volume` the objects that it needs and that the governed ledger lacks, where a copy exists.
    pub async fn complete_volume(
        &mut self,
        node: &Node,
        volume: &mut LaterVolume,
    ) -> Result<(), Failure> {
        let index_object = |object: EvidenceObject| (object.compute_id(), object);
        let mut known_objects =
            HashMap::from_iter(volume.evidence.iter().cloned().map(index_object));
        // The position of each entry of this organization's revocation log that is needed.
        let entries =
            volume.runs.iter().flat_map(|run| &run.run.commits).flat_map(|it| &it.entries);
        let checkpoints = entries.map(|entry| entry.admission.checkpoint).chain(volume.checkpoint);
        let own_checkpoints = checkpoints.filter(|it| it.organization == node.organization);
        let mut revocation_counts =
            HashMap::from_iter(own_checkpoints.map(|it| (it.revocation_hash, it.revocation_count)));
        let mut steps = Vec::from_iter(list_roots(volume).into_iter().map(Step::Find));
        let (mut visited_ids, mut objects) = (HashSet::from_iter([EvidenceId::ZERO]), Vec::new());
        while let Some(step) = steps.pop() {
            let id = match step {
                Step::Find(id) => id,
                Step::Append(id, object) => {
                    if object.list_dependencies().any(|id| self.lost_ids.contains(&id)) {
                        self.lost_ids.insert(id);
                    }
                    objects.push(object);
                    continue;
                }
            };
            if !visited_ids.insert(id)
                || node.ledgers.governed.has_evidence(&id).map_err(convert_ledger_error)?
                || self.lost_ids.contains(&id)
            {
                continue;
            }
            if !known_objects.contains_key(&id) {
                let found =
                    self.find_objects(node, id, revocation_counts.get(&id).copied()).await?;
                known_objects.extend(found.into_iter().map(index_object));
            }
            let Some(object) = known_objects.remove(&id) else {
                self.lost_ids.insert(id);
                continue;
            };
            if let EvidenceObject::Revocation(entry) = &object
                && entry.organization == node.organization
            {
                revocation_counts.insert(entry.previous, entry.count.saturating_sub(1));
            }
            let dependencies = object.list_dependencies();
            steps.push(Step::Append(id, object));
            steps.extend(dependencies.map(Step::Find));
        }
        volume.evidence.splice(..0, objects);
        Ok(())
    }

    /// Returns the object `id`, maybe with dependencies, or nothing. `revocation_count` is its position
    /// if it is known to be an entry of this organization's revocation log.
    async fn find_objects(
        &mut self,
        node: &Node,
        id: EvidenceId,
        revocation_count: Option<u64>,
    ) -> Result<Vec<EvidenceObject>, Failure> {
        let read_local_copy = || node.ledgers.get_evidence(&id).map_err(convert_ledger_error);
        let object = match read_local_copy()? {
            None => self.search.find_object(&id).await?,
            found => found,
        };
        let Some(count) = revocation_count.filter(|_| object.is_none()) else {
            return Ok(Vec::from_iter(object));
        };
        let (start, grants) = {
            let control = &node.read_state().control;
            (control.get_checkpoint(), Vec::from_iter(control.list_grants().map(|(id, _)| *id)))
        };
        let task =
            tokio::task::spawn_blocking(move || rebuild_revocations(start, &grants, count, id));
        if let Some(entries) = task.await.map_err(|error| reject!(Internal, "{error}"))? {
            return Ok(entries);
        }
        // A peer returns no other kind of object without the commit that names it.
        let mut peers = Vec::from_iter(
            node.transport.directory().list_organizations().iter().map(|peer| peer.id),
        );
        peers.retain(|peer| node.transport.get_session(Link::Organization(*peer)).is_some());
        let fetch = |peer| tokio::time::timeout(PEER_TIMEOUT, node.fetch_evidence(peer, vec![id]));
        join_all(peers.into_iter().map(fetch)).await;
        Ok(Vec::from_iter(read_local_copy()?))
    }
}

/// Lists the evidence that `volume` names, that of its checkpoint last.
fn list_roots(volume: &LaterVolume) -> Vec<EvidenceId> {
    let mut ids = Vec::from_iter(volume.grants.iter().filter_map(|grant| grant.credential));
    ids.extend(volume.closed_redactions.iter().flat_map(Entry::list_evidence_ids));
    for run in &volume.runs {
        ids.extend(run.run.commits.iter().flat_map(Commit::list_evidence_ids));
        ids.extend(run.certificate.iter().map(|certificate| certificate.station_certificate));
    }
    ids.extend(
        volume.checkpoint.iter().flat_map(|it| [it.station_certificate, it.revocation_hash]),
    );
    ids
}

/// Searches for the revocations of `grants` that extend the log `start` to `end_count` entries and
/// the hash `end_id`. An entry has no other unknown field than its grant.
fn rebuild_revocations(
    start: AuthorityCheckpoint,
    grants: &[GrantId],
    end_count: u64,
    end_id: EvidenceId,
) -> Option<Vec<EvidenceObject>> {
    let gap_length = u32::try_from(end_count.checked_sub(start.revocation_count)?).ok()?;
    if gap_length == 0 {
        return (start.revocation_hash == end_id).then(Vec::new);
    }
    (grants.len().max(2) as u64)
        .checked_pow(gap_length)
        .filter(|count| *count <= MAX_CANDIDATE_LOGS)?;
    grants.iter().find_map(|&grant| {
        let (count, previous) = (start.revocation_count + 1, start.revocation_hash);
        let entry = RevocationEntry { organization: start.organization, count, previous, grant };
        let object = EvidenceObject::Revocation(entry);
        let next = AuthorityCheckpoint {
            revocation_count: count,
            revocation_hash: object.compute_id(),
            ..start
        };
        let mut objects = rebuild_revocations(next, grants, end_count, end_id)?;
        objects.push(object);
        Some(objects)
    })
}
