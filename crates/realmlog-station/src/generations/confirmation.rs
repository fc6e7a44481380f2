//! Makes sure that this organization knows the generation that an earlier version has stored beside a
//! mirrored realm's log, before a node serves that realm. A log with a succession needs none.
//!
//! Such a recovery tells the realm's members, so only a tenure that is new to this node needs a
//! question, and only if its station has had a second key, as each recovery installs one. A floor
//! within a tenure is the durable proof that this has been settled.
//!
//! The files of version 0.1 hold no generation, so a station that took a realm over under it asks a
//! former station instead.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use realmlog_ledger::{AppliedBatch, AppliedRun, RealmHead};
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Rejection, Transfer, reject};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::exchange::GenerationEntry;
use crate::leader_requests::LeaderRequest;
use crate::node::Node;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Confirmations {
    /// For each realm, the first commit and the station of the tenure through which its generation is known.
    known_tenures: RwLock<HashMap<RealmId, (u64, OrganizationId)>>,
    work: Mutex<Work>,
    work_added: Notify,
}

#[derive(Default)]
struct Work {
    /// Realms that need a floor in their current tenure.
    new_realms: HashSet<RealmId>,
    /// The realms to ask each station about, and whether reads wait for the answer.
    questions: HashMap<OrganizationId, HashMap<RealmId, bool>>,
}

impl Confirmations {
    fn add_work(&self, add: impl FnOnce(&mut Work)) {
        add(&mut self.work.lock());
        self.work_added.notify_one();
    }

    /// Schedules an exchange with `peer` about `realm`, for which no read waits.
    fn add_background_question(&self, peer: OrganizationId, realm: RealmId) {
        self.add_work(|work| {
            _ = work.questions.entry(peer).or_default().entry(realm).or_insert(false)
        });
    }
}

pub(super) fn register_mirror_listener(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    node.ledgers.mirror.add_listener(Arc::new(move |batch: &Arc<AppliedBatch>| {
        let Some(node) = weak_node.upgrade() else { return };
        for run in batch.runs.iter().filter(|run| node.may_begin_tenure(run)) {
            let confirmations = &node.generations.confirmations;
            confirmations.add_work(|work| _ = work.new_realms.insert(run.head.realm));
        }
    }));
}

/// Gives new realms their floors, and keeps one call going to each station that has a question.
pub(super) async fn run_confirmations(node: Arc<Node>) {
    let confirmations = &node.generations.confirmations;
    let (mut asked_stations, mut calls) = (HashSet::default(), JoinSet::new());
    loop {
        tokio::select! {
            () = confirmations.work_added.notified() => {}
            Some(Ok(station)) = calls.join_next() => {
                asked_stations.remove(&station);
            }
        }
        if node.is_gate_open() {
            let new_realms = std::mem::take(&mut confirmations.work.lock().new_realms);
            node.save_floors(new_realms);
        }
        for &station in confirmations.work.lock().questions.keys() {
            if asked_stations.insert(station) {
                calls.spawn(ask_station(node.clone(), station));
            }
        }
    }
}

/// Returns `station` once it has no open question.
async fn ask_station(node: Arc<Node>, station: OrganizationId) -> OrganizationId {
    let (confirmations, mut retry_delay) = (&node.generations.confirmations, MIN_RETRY_DELAY);
    let find_tenure = |realm: &RealmId| {
        let tenure = node.find_last_tenure(realm).filter(|(_, holder)| *holder == station)?;
        Some((*realm, tenure))
    };
    loop {
        let questions = confirmations.work.lock().questions.get(&station).cloned();
        let questions = questions.unwrap_or_default();
        // Read before the call, because the answer covers no tenure that begins meanwhile.
        let tenures = Vec::from_iter(questions.keys().filter_map(find_tenure));
        let mut realms = Vec::from_iter(tenures.iter().map(|(realm, _)| *realm));
        realms.extend(questions.keys().filter(|realm| {
            node.find_last_tenure(realm).is_some_and(|(_, holder)| holder == node.organization)
        }));
        let exchange = async {
            let entries = node.exchange_generations(station, &realms).await?;
            node.inherit_generations(station, entries).await
        };
        if exchange.await.is_err() {
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            continue;
        }
        confirmations.known_tenures.write().extend(tenures);
        confirmations.add_work(|work| {
            let remaining = work.questions.entry(station).or_default();
            let removed = questions.keys().filter(|realm| remaining.remove(realm) == Some(true));
            work.new_realms.extend(removed);
            if remaining.is_empty() {
                work.questions.remove(&station);
            }
        });
        return station;
    }
}

impl Node {
    /// Fails with `replica_behind`, and asks the station, if the realm of `head` may have a generation
    /// that this organization lacks. `floor` is the number of commits that this node has served.
    pub fn check_generation_known(&self, head: &RealmHead, floor: u64) -> Result<(), Rejection> {
        let (confirmations, RealmHead { realm, station, .. }) =
            (&self.generations.confirmations, *head);
        if floor > head.number
            || station == self.organization
            || self.ledgers.get_generation(&realm).is_some()
        {
            return Ok(());
        }
        let known_tenure = confirmations.known_tenures.read().get(&realm).copied();
        if known_tenure.is_some() && known_tenure == self.find_last_tenure(&realm) {
            return Ok(());
        }
        let ledger = self.ledgers.select_ledger(&realm);
        let tenures = ledger.and_then(|ledger| ledger.list_tenures(&realm));
        let tenures = tenures.unwrap_or_else(|| vec![(0, station)]);
        self.observe_tenure(realm, tenures.last().map_or(0, |(start, _)| *start));
        let later_tenures = tenures
            .iter()
            .rev()
            .take_while(|(start, holder)| *start >= floor && *holder != self.organization);
        let mut with_commits = later_tenures.filter(|(start, _)| *start <= head.number);
        // A station that is not in the directory has told this node of no key, and cannot be asked.
        if self.transport.directory().get_organization(&station).is_some()
            && with_commits.any(|(_, holder)| self.may_have_recovered(holder))
        {
            confirmations.add_work(|work| {
                _ = work.questions.entry(station).or_default().insert(realm, true)
            });
            return Err(reject!(
                ReplicaBehind,
                "station {station} has not yet confirmed the generation of realm {realm} to this node"
            ));
        }
        if let Some(tenure) = tenures.last().filter(|(start, _)| *start <= head.number) {
            confirmations.known_tenures.write().insert(realm, *tenure);
        }
        Ok(())
    }

    fn find_last_tenure(&self, realm: &RealmId) -> Option<(u64, OrganizationId)> {
        let ledger = self.ledgers.select_ledger(realm)?;
        ledger.list_tenures(realm)?.pop()
    }

    /// Returns whether reads of the realm of `head` wait for its station's answer.
    pub fn is_awaiting_generation(&self, head: &RealmHead) -> bool {
        let work = self.generations.confirmations.work.lock();
        work.questions.get(&head.station).and_then(|realms| realms.get(&head.realm)) == Some(&true)
    }

    /// Forgets all answers, and asks again in the background. That covers a generation that began
    /// while this organization ran an older build, or that its own backup lacks.
    pub fn reset_confirmations(&self) {
        let confirmations = &self.generations.confirmations;
        confirmations.known_tenures.write().clear();
        let is_restored = self.may_have_recovered(&self.organization);
        let mut heads = self.ledgers.mirror.list_heads();
        heads.retain(|RealmHead { realm, station, .. }| {
            *station != self.organization
                && self.ledgers.mirror.get_generation(realm).is_none()
                && (is_restored || self.may_have_recovered(station))
        });
        confirmations.add_work(|work| {
            for head in heads {
                work.questions.entry(head.station).or_default().entry(head.realm).or_insert(false);
            }
        });
        let heads = [&self.ledgers.governed, &self.ledgers.mirror].map(|it| it.list_heads());
        for head in heads.iter().flatten().filter(|head| head.station == self.organization) {
            if let Some(station) = self.find_generation_source(&head.realm) {
                confirmations.add_background_question(station, head.realm);
            }
        }
    }

    /// Returns the last former station that can have started a generation of `realm`, if this station
    /// governs it without one and may have accepted it under a build that stores none. Such a build
    /// does not record its acceptance either.
    fn find_generation_source(&self, realm: &RealmId) -> Option<OrganizationId> {
        let tenures = self.ledgers.select_ledger(realm)?.list_tenures(realm)?;
        let ((_, station), former_tenures) = tenures.split_last()?;
        let former_stations = former_tenures.iter().map(|(_, station)| *station);
        let source = former_stations.rev().find(|id| {
            *id != self.organization
                && self.transport.directory().get_organization(id).is_some()
                && self.may_have_recovered(id)
        })?;
        let tenure = u32::try_from(former_tenures.len()).ok()?;
        let acceptance = Transfer::hash_acceptance(*realm, self.organization, tenure);
        // A recovery that has yet to open the realm decides on its generation.
        (*station == self.organization
            && self.get_generation(realm).is_original()
            && self.has_acceptance_record(acceptance) == Ok(false)
            && self.read_state().check_recovery_allows(&self.ledgers.governed, realm).is_ok())
        .then_some(source)
    }

    /// Stores those of `entries` for which `sender` is the [source](Self::find_generation_source).
    /// A sender that claims to govern the realm describes a fork.
    async fn inherit_generations(
        &self,
        sender: OrganizationId,
        entries: Vec<GenerationEntry>,
    ) -> Result<(), Rejection> {
        for entry @ GenerationEntry { realm, generation, is_governed } in entries {
            if is_governed
                || !generation.is_successor()
                || generation.first_commit == 0
                || self.find_generation_source(&realm) != Some(sender)
            {
                continue;
            }
            self.call_leader_and_apply::<()>(LeaderRequest::StoreGenerations(vec![entry])).await?;
            // A member that joined in this station's tenure lacks the generation too.
            for member in self.ledgers.governed.list_current_organizations(&realm) {
                if member != self.organization && member != sender {
                    self.generations.confirmations.add_background_question(member, realm);
                }
            }
        }
        Ok(())
    }

    /// Call it when the gate has opened.
    pub fn resume_confirmations(&self) {
        self.generations.confirmations.work_added.notify_one();
    }

    /// A run that was copied from a sibling is not decoded, so its handoff is not visible. It counts
    /// if the tenure is unconfirmed and would need a question.
    fn may_begin_tenure(&self, run: &AppliedRun) -> bool {
        let RealmHead { realm, station, .. } = run.head;
        let known_tenures = &self.generations.confirmations.known_tenures;
        run.first_number == 0
            || run.commits.iter().any(|applied| applied.commit.get_handoff().is_some())
            || (run.commits.is_empty()
                && station != self.organization
                && {
                    known_tenures.read().get(&realm).is_none_or(|(_, holder)| *holder != station)
                }
                && self.may_have_recovered(&station))
    }

    pub(super) fn may_have_recovered(&self, station: &OrganizationId) -> bool {
        let directory = self.transport.directory();
        let record = directory.get_organization(station);
        record.is_none_or(|record| directory.get_required_key_epoch(&record) != KeyEpoch::default())
    }
}
