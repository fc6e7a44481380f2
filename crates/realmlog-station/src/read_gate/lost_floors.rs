//! Detects that the node has lost its floors, and replaces them with the stations' current heads.
//!
//! Floors are valid only for the Raft id that wrote them, so every empty, stale or restored disk
//! that the replica detects also voids them. A station's head is a proof only for a realm whose
//! local state names that station, so no organization can block or open another one's realm. Only a
//! copy that ends at this organization's removal can never learn of a later transfer. It needs the
//! highest head among the reports of all organizations.

use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, stream};
use realmlog_ledger::{ChangeCursor, RealmHead};
use realmlog_protocol::{CommitHeader, ErrorCode, OrganizationId, RealmId, Timestamp};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::floor_file::Header;
use super::station_heads::{MAX_HEAD_COUNT, StationHeads};
use crate::machine::RecordKey;
use crate::node::Node;

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// No station reports a realm during its transfer, so all are asked again at this interval.
const SEARCH_INTERVAL: Duration = Duration::from_secs(30);
/// How often a station is asked whether the organization has left the realms that have not arrived.
const LEFT_REALMS_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_CALLS: usize = 64;

#[derive(Default)]
struct StationReport {
    /// The lowest reported commit count of each realm that has no floor yet.
    commit_counts: HashMap<RealmId, u64>,
    is_complete: bool,
    /// Those realms in which, by a later answer, this organization has no member any more.
    left_realms: HashSet<RealmId>,
}

impl StationReport {
    /// Lists the realms without a floor, except those that the organization has left. Only the station
    /// that ordered its removal can certify the last commit that it may receive, and that one may be down.
    fn list_awaited_realms(&self) -> impl Iterator<Item = &RealmId> {
        self.commit_counts.keys().filter(|realm| !self.left_realms.contains(realm))
    }
}

/// What other stations have reported since the floors were lost.
#[derive(Default)]
pub(super) struct StationReports {
    reports: HashMap<OrganizationId, StationReport>,
    /// Whether every other organization in the directory has reported.
    has_all_reports: bool,
    /// Whether the ledgers hold a realm that does not pass the gate.
    has_waiting_realms: bool,
    /// The stored realms that [`Self::is_left_prefix`] holds for, each with the number of its head.
    /// They do not count as waiting.
    pub left_prefixes: HashMap<RealmId, u64>,
    /// Whether every stored or reported realm passes the gate, or is refused by the mirror policy.
    pub has_all_known_realms: bool,
}

impl StationReports {
    pub fn get_commit_count(&self, head: &RealmHead) -> Option<u64> {
        self.reports.get(&head.station)?.commit_counts.get(&head.realm).copied()
    }

    pub fn has_report(&self, station: &OrganizationId) -> bool {
        self.reports.contains_key(station)
    }

    /// Returns whether the station of `head` has stated that it does not govern that realm.
    fn is_omitted_by_station(&self, head: &RealmHead) -> bool {
        let report = self.reports.get(&head.station).filter(|report| report.is_complete);
        report.is_some_and(|report| !report.commit_counts.contains_key(&head.realm))
    }

    /// Returns the highest count for a realm that has left the station of `head`. A false report can
    /// only raise it above that of the present station.
    pub fn find_successor_count(&self, head: &RealmHead) -> Option<u64> {
        let is_complete = self.is_omitted_by_station(head)
            && self.has_all_reports
            && self.reports.values().all(|report| report.is_complete);
        let counts =
            self.reports.values().filter_map(|report| report.commit_counts.get(&head.realm));
        is_complete.then(|| counts.max().copied())?
    }

    /// Returns whether this organization has left `realm`, by every report that names it. Call it for a
    /// copy that names a withdrawn station, which alone could certify the removal. No list would wait
    /// for that station's own realms either, and a false report cannot outweigh the present station's.
    fn is_left_prefix(&self, realm: &RealmId) -> bool {
        let reports = self.reports.values().filter(|it| it.commit_counts.contains_key(realm));
        let mut reports = reports.peekable();
        self.has_all_reports
            && reports.peek().is_some()
            && reports.all(|report| report.left_realms.contains(realm))
    }

    /// Returns whether no station can govern `realm` for this organization.
    pub fn excludes_realm(&self, realm: &RealmId) -> bool {
        self.has_all_reports
            && self.reports.values().all(|report| !report.commit_counts.contains_key(realm))
    }

    /// Returns whether the reports are complete, and each realm that the node lacks has no own member.
    pub fn lack_only_left_realms(&self) -> bool {
        self.has_all_reports
            && !self.has_waiting_realms
            && self
                .reports
                .values()
                .all(|report| report.is_complete && report.list_awaited_realms().next().is_none())
    }

    /// Returns whether every station has reported, and every realm passes the gate.
    fn are_resolved(&self) -> bool {
        self.has_all_reports
            && !self.has_waiting_realms
            && self.reports.values().all(|report| report.commit_counts.is_empty())
    }
}

/// Opens the gate for each Raft id that the replica takes, and closes it when the id ends or the
/// station halts.
pub(super) async fn supervise_floors(node: Arc<Node>) {
    let mut is_first_start = node.read_gate.is_first_start;
    let started_at = Instant::now();
    let mut health = node.consensus.watch_health();
    let mut mode = node.shared_state.mode.subscribe();
    loop {
        let _ = health.wait_for(|health| health.may_sign() && health.leader.is_some()).await;
        let Ok(time) = node.wait_for_barrier().await else {
            sleep(ROUND_INTERVAL).await;
            continue;
        };
        if !mode.borrow_and_update().is_operational {
            if mode.borrow().is_halted {
                is_first_start = false;
                node.reset_floors(Header::default());
            }
            let _ = mode.changed().await;
            continue;
        }
        let status = node.consensus.get_status();
        // No earlier process has served a new station, and a build without floors is trusted once.
        let is_complete = std::mem::take(&mut is_first_start)
            && (status.recovery_reason.is_none()
                || node.is_station_younger(time, started_at.elapsed()));
        let raft_id = Some(status.raft_id);
        if node.read_gate.state.read().floors.get_header().raft_id != raft_id {
            node.reset_floors(Header { raft_id, is_complete, delegate: None });
        } else if !node.recover_delegated_floors().await {
            node.reset_floors(Header { raft_id, ..Header::default() });
        }
        node.reset_confirmations();
        node.read_gate.open();
        node.resume_confirmations();
        let has_other_id = || node.consensus.get_status().raft_id != status.raft_id;
        tokio::select! {
            () = recover_floors(&node) => {}
            () = poll_left_realms(&node) => {}
            _ = mode.wait_for(|mode| mode.is_halted) => {}
            () = async { while health.changed().await.is_ok() && !has_other_id() {} } => {}
        }
        node.read_gate.state.write().is_open = false;
    }
}

/// When to ask one station next.
struct Backoff {
    delay: Duration,
    /// `None` during a call.
    due_at: Option<Instant>,
}

/// Asks stations for their heads until every realm has a floor. Never returns.
async fn recover_floors(node: &Arc<Node>) {
    let (mut cursors, mut realms) = ([ChangeCursor::default(); 2], HashSet::default());
    let (mut backoffs, mut calls) = (HashMap::<_, Backoff>::default(), JoinSet::new());
    let mut next_search_time = Instant::now() + SEARCH_INTERVAL;
    let mut searched_stations = HashSet::default();
    while !node.read_gate.state.read().floors.get_header().is_complete {
        while let Some(Ok((station, heads))) = calls.try_join_next() {
            let has_progress = node.store_report(station, heads);
            backoffs.entry(station).and_modify(|Backoff { delay, due_at }| {
                *delay = if has_progress { Duration::ZERO } else { *delay * 2 + ROUND_INTERVAL };
                *delay = MAX_RETRY_DELAY.min(*delay);
                *due_at = Some(Instant::now() + *delay);
            });
        }
        for (ledger, cursor) in
            [&node.ledgers.governed, &node.ledgers.mirror].into_iter().zip(&mut cursors)
        {
            let heads;
            (heads, *cursor) = ledger.list_changes_since(*cursor);
            realms.extend(heads.iter().map(|head| head.realm));
        }
        let now = Instant::now();
        let mut awaited_stations = node.confirm_realms(&mut realms);
        if now >= next_search_time {
            next_search_time = now + SEARCH_INTERVAL;
            searched_stations = node.list_possible_successors(&realms);
        }
        awaited_stations.extend(&searched_stations);
        for station in awaited_stations {
            let backoff = backoffs
                .entry(station)
                .or_insert(Backoff { delay: Duration::ZERO, due_at: Some(now) });
            if calls.len() < MAX_CONCURRENT_CALLS
                && backoff.due_at.take_if(|due_at| *due_at <= now).is_some()
            {
                searched_stations.remove(&station);
                let node = node.clone();
                calls.spawn(async move { (station, node.request_station_heads(station).await) });
            }
        }
        sleep(ROUND_INTERVAL).await;
    }
    std::future::pending().await
}

/// Fills [`StationReport::left_realms`] until every realm has a floor. Never returns.
async fn poll_left_realms(node: &Node) {
    while !node.read_gate.state.read().floors.get_header().is_complete {
        sleep(LEFT_REALMS_INTERVAL).await;
        let stations =
            Vec::from_iter(node.read_gate.state.read().reports.reports.iter().filter_map(
                |(station, report)| report.list_awaited_realms().next().map(|_| *station),
            ));
        let update_report = async |station| {
            let mut realms = node.fetch_left_realms(station).await;
            if let Some(report) = node.read_gate.state.write().reports.reports.get_mut(&station) {
                realms.retain(|realm| report.commit_counts.contains_key(realm));
                report.left_realms.extend(realms);
            }
        };
        stream::iter(stations).for_each_concurrent(MAX_CONCURRENT_CALLS, update_report).await;
    }
    std::future::pending().await
}

impl Node {
    fn reset_floors(&self, header: Header) {
        let state = &mut *self.read_gate.state.write();
        state.floors.reset(header);
        if header.is_complete {
            state.complete_floors();
        }
        state.reports = StationReports::default();
        self.read_gate.sync_requested.notify_one();
    }

    /// Returns whether the station made its first commit at most `age` before station time `time`.
    fn is_station_younger(&self, time: Timestamp, age: Duration) -> bool {
        let commit = RecordKey::ControlCommit(0).read_value(&self.ledgers.governed).ok().flatten();
        let header = commit.and_then(|commit| CommitHeader::deserialize(&mut &commit[..]).ok());
        header.is_some_and(|header| {
            u128::from(time.saturating_sub(header.timestamp)) <= age.as_millis()
        })
    }

    /// Returns whether this node's copy of `realm` has this organization as a former member.
    pub(super) fn has_left_realm(&self, realm: &RealmId) -> bool {
        let mirror = &self.ledgers.mirror;
        mirror.get_last_visible_commit(realm, &self.organization).is_some()
            && !mirror.has_current_organization(realm, &self.organization)
    }

    /// Such a realm gets no floor, because Raft keeps it from going back.
    pub(crate) fn is_governed_by_own_station(&self, realm: &RealmId) -> bool {
        self.ledgers.governed.get_head(realm).is_some_and(|head| head.station == self.organization)
            && !self.ledgers.governed.has_incoming_copy(realm)
    }

    fn is_refused_by_policy(&self, realm: &RealmId) -> bool {
        let rejection = self.peers.get().and_then(|peers| peers.check_realm(realm).err());
        rejection.is_some_and(|rejection| rejection.code == ErrorCode::Forbidden)
    }

    /// Returns all stations that have reported, if one of them may have taken over one of `realms`.
    fn list_possible_successors(&self, realms: &HashSet<RealmId>) -> HashSet<OrganizationId> {
        let left_realms = realms.iter().filter(|realm| self.has_left_realm(realm));
        let heads = Vec::from_iter(left_realms.filter_map(|realm| self.ledgers.get_head(realm)));
        let reports = &self.read_gate.state.read().reports;
        let is_needed = heads.iter().any(|head| reports.is_omitted_by_station(head));
        reports.reports.keys().copied().filter(|_| is_needed).collect()
    }

    /// Returns whether `heads` has told this node anything new.
    fn store_report(&self, station: OrganizationId, heads: Option<StationHeads>) -> bool {
        let Some(StationHeads { mut commit_counts, is_complete }) = heads else { return false };
        commit_counts.retain(|(realm, _)| !self.is_governed_by_own_station(realm));
        let state = &mut *self.read_gate.state.write();
        let report = state.reports.reports.entry(station).or_default();
        let previous_length = report.commit_counts.len();
        report.is_complete = is_complete;
        for (realm, commit_count) in commit_counts {
            if report.commit_counts.len() == MAX_HEAD_COUNT {
                report.is_complete = false;
            } else if state.floors.get_commit_count(&realm).is_none() {
                let lowest_count = report.commit_counts.entry(realm).or_insert(commit_count);
                *lowest_count = commit_count.min(*lowest_count);
            }
        }
        let has_new_realms = report.commit_counts.len() > previous_length;
        state.reports.has_all_known_realms &= !has_new_realms;
        has_new_realms
    }

    /// Gives a floor to each of `realms` that passes the gate, and removes it from them. Returns
    /// the stations whose heads are missing, each with the realms that wait for it.
    fn confirm_realms(&self, realms: &mut HashSet<RealmId>) -> HashSet<OrganizationId> {
        let (gate, mut awaited_stations) = (&self.read_gate, HashSet::default());
        let mut has_new_floor = false;
        realms.retain(|realm| {
            let Some(head) = self.ledgers.get_head(realm) else { return false };
            if gate.state.read().floors.get_commit_count(realm).is_none() {
                let Ok(sync_number) = self.raise_floor(realm) else {
                    let is_reported = gate.state.read().reports.get_commit_count(&head).is_some();
                    if !is_reported && head.station != self.organization {
                        awaited_stations.insert(head.station);
                    }
                    return true;
                };
                has_new_floor |= sync_number > 0;
            }
            false
        });
        let records = self.transport.directory().list_organizations();
        // The gate opens during a recovery only after the operator has skipped these.
        let skipped_stations = self.list_unreported_organizations().unwrap_or_default();
        let is_closed_by_recovery = |realm: &RealmId| {
            self.is_governed_by_own_station(realm)
                && self.read_state().check_realm_complete(&self.ledgers.governed, realm).is_err()
        };
        let has_only_closed_realms = realms.iter().all(is_closed_by_recovery);
        let heads = realms.iter().filter_map(|realm| self.ledgers.get_head(realm));
        let heads = heads.filter(|it| self.transport.directory().is_peer_withdrawn(&it.station));
        let mut left_prefixes = HashMap::from_iter(heads.map(|head| (head.realm, head.number)));
        let state = &mut *gate.state.write();
        // A copy grows if the organization has been added again, so its station is asked again.
        let mut extended_prefixes = std::mem::take(&mut state.reports.left_prefixes);
        extended_prefixes.retain(|realm, number| left_prefixes.get(realm) != Some(number));
        for report in state.reports.reports.values_mut() {
            extended_prefixes.keys().for_each(|realm| _ = report.left_realms.remove(realm));
            report.commit_counts.retain(|realm, _| {
                state.floors.get_commit_count(realm).is_none()
                    && !self.is_governed_by_own_station(realm)
            });
        }
        state.reports.has_all_reports = true;
        for record in records.iter().filter(|record| record.id != self.organization) {
            if !state.reports.reports.contains_key(&record.id) {
                state.reports.has_all_reports = false;
                awaited_stations.insert(record.id);
            }
        }
        left_prefixes.retain(|realm, _| state.reports.is_left_prefix(realm));
        let waiting_realms =
            Vec::from_iter(realms.iter().filter(|it| !left_prefixes.contains_key(*it)));
        state.reports.has_waiting_realms = !waiting_realms.is_empty();
        state.reports.left_prefixes = left_prefixes;
        let reported_realms =
            state.reports.reports.values().flat_map(StationReport::list_awaited_realms);
        state.reports.has_all_known_realms =
            reported_realms.chain(waiting_realms).all(|realm| self.is_refused_by_policy(realm));
        let reports = &state.reports.reports;
        let has_expected_reports = records.iter().all(|record| {
            record.id == self.organization
                || reports.contains_key(&record.id)
                || skipped_stations.contains(&record.id)
        });
        let has_expected_realms = state.reports.has_all_known_realms
            || (has_only_closed_realms
                && reports.values().all(|report| report.commit_counts.is_empty()));
        if has_expected_reports
            && has_expected_realms
            && state.floors.list_floors().all(|floor| self.has_reached_floor(floor))
        {
            // No further realm will arrive soon, so a list is served at once, as incomplete if need be.
            state.list_deadline = None;
        }
        let is_complete = state.reports.are_resolved()
            && state.reports.reports.values().all(|report| report.is_complete);
        if is_complete {
            tracing::info!("every station has confirmed that this node's realms are current");
            state.complete_floors();
            state.reports = StationReports::default();
        }
        if has_new_floor || is_complete {
            gate.sync_requested.notify_one();
        }
        awaited_stations
    }
}
