//! Reads and verifies the volumes of the commits that the ledger is about to release.
//!
//! That can be months after they were written. The work runs on the archive's threads, so that a slow
//! store does not hold up the ledger's maintenance.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use realmlog_ledger::CommitRanges;
use realmlog_protocol::RealmId;

use crate::archive::{Archive, Session};
use crate::block::BlockDescriptor;
use crate::checking::VerifiedBlock;
use crate::error::{ArchiveError, FirstDamage, Result};
use crate::index::GROUP_COMMITS;

/// How long a verification counts. Consecutive spans of the ledger share volumes.
const MAX_RESULT_AGE: Duration = Duration::from_secs(30);
/// How long the ledger waits for a verification that it has started.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct ReleaseCheck {
    state: Mutex<CheckState>,
    job_ended: Condvar,
}

#[derive(Default)]
struct CheckState {
    /// By realm and end, the start of each verified range of commits, and when it was verified.
    verified_ranges: BTreeMap<(RealmId, u64), (u64, Instant)>,
    /// The commits without an intact copy, and when that was found.
    unverifiable_ranges: Vec<(RealmId, Range<u64>, Instant)>,
    is_running: bool,
    last_failure: Option<(Instant, String)>,
}

impl CheckState {
    /// Returns the keys of the verified ranges that cover a prefix of `numbers`.
    fn list_covering_keys(&self, realm: RealmId, numbers: &Range<u64>) -> Vec<(RealmId, u64)> {
        let (mut keys, mut number) = (Vec::new(), numbers.start);
        while number < numbers.end
            && let Some((key, (start, _))) =
                self.verified_ranges.range((realm, number + 1)..=(realm, u64::MAX)).next()
            && *start <= number
        {
            keys.push(*key);
            number = key.1;
        }
        keys
    }

    fn find_unverified_commit(&self, realm: RealmId, numbers: &Range<u64>) -> Option<u64> {
        let number =
            self.list_covering_keys(realm, numbers).pop().map_or(numbers.start, |key| key.1);
        (number < numbers.end).then_some(number)
    }

    fn covers_commits(&self, commits: &CommitRanges) -> bool {
        commits
            .iter()
            .all(|(realm, numbers)| self.find_unverified_commit(*realm, numbers).is_none())
    }

    /// Returns whether damage has just kept the first unverified one of `commits` from being verified.
    fn has_recent_damage(&self, commits: &CommitRanges) -> bool {
        let mut unverified = commits.iter().filter_map(|(realm, numbers)| {
            Some((realm, self.find_unverified_commit(*realm, numbers)?))
        });
        unverified.next().is_some_and(|(realm, number)| {
            self.unverifiable_ranges.iter().any(|(other, numbers, time)| {
                other == realm && numbers.contains(&number) && time.elapsed() < RETRY_DELAY
            })
        })
    }

    /// A success renews all that it has used, which may have taken longer than [`MAX_RESULT_AGE`].
    fn finish_job(&mut self, commits: &CommitRanges, result: Result<CommitRanges>) {
        let now = Instant::now();
        match &result {
            Ok(unverifiable) => {
                self.unverifiable_ranges.retain(|(realm, numbers, time)| {
                    let is_checked = |(other, checked): &(RealmId, Range<u64>)| {
                        other == realm
                            && checked.start <= numbers.start
                            && numbers.end <= checked.end
                    };
                    time.elapsed() < MAX_RESULT_AGE && !commits.iter().any(is_checked)
                });
                let ranges =
                    unverifiable.iter().map(|(realm, numbers)| (*realm, numbers.clone(), now));
                self.unverifiable_ranges.extend(ranges);
                for (realm, numbers) in commits {
                    for key in self.list_covering_keys(*realm, numbers) {
                        self.verified_ranges.entry(key).and_modify(|(_, time)| *time = now);
                    }
                }
            }
            Err(error) if self.last_failure.is_none() => {
                tracing::warn!(%error, "this node keeps history whose archived copy it cannot verify")
            }
            Err(_) => {}
        }
        self.last_failure = result.err().map(|error| (now, error.to_string()));
        self.is_running = false;
    }
}

impl ReleaseCheck {
    /// Returns why a release is waiting.
    pub fn get_error(&self) -> Option<String> {
        let (time, error) = self.state.lock().last_failure.clone()?;
        (time.elapsed() < MAX_RESULT_AGE).then_some(error)
    }

    /// See [`realmlog_ledger::RemoteHistory::list_unverifiable_commits`].
    pub fn list_unverifiable_commits(&self) -> CommitRanges {
        let state = self.state.lock();
        let ranges = state.unverifiable_ranges.iter();
        let recent = ranges.filter(|(.., time)| time.elapsed() < MAX_RESULT_AGE);
        recent.map(|(realm, numbers, _)| (*realm, numbers.clone())).collect()
    }

    pub fn forget_results(&self) {
        self.state.lock().verified_ranges.clear();
    }
}

impl Archive {
    /// See [`realmlog_ledger::RemoteHistory::verify_copies`].
    pub(crate) fn verify_copies(self: &Arc<Self>, commits: &CommitRanges) -> bool {
        let Ok(session) = self.begin_session() else { return false };
        // A realm may have been transferred since the ledger's plan.
        let mut commits = commits.clone();
        for (realm, numbers) in &mut commits {
            numbers.end = numbers.end.min(session.governed.count_remote_commits(realm));
        }
        drop(session);
        let ReleaseCheck { state, job_ended } = &self.release_check;
        let mut state = state.lock();
        if state.is_running {
            return false;
        }
        state.verified_ranges.retain(|_, (_, time)| time.elapsed() < MAX_RESULT_AGE);
        if !state.covers_commits(&commits)
            && !state.has_recent_damage(&commits)
            && state.last_failure.as_ref().is_none_or(|(time, _)| time.elapsed() >= RETRY_DELAY)
        {
            state.is_running = true;
            let (archive, commits) = (self.clone(), Arc::new(commits.clone()));
            self.handle.spawn(async move {
                let ranges = commits.clone();
                let verify = async move |session: Session| session.verify_ranges(&ranges).await;
                let result = archive.run_job(verify).await;
                archive.release_check.state.lock().finish_job(&commits, result);
                archive.release_check.job_ended.notify_all();
            });
            job_ended.wait_while_for(&mut state, |state| state.is_running, WAIT_TIMEOUT);
        }
        state.covers_commits(&commits)
    }
}

impl Session {
    /// Returns the commits that damage leaves without an intact copy. Needs one lookup per volume,
    /// since a verified volume covers all its realms.
    async fn verify_ranges(&self, commits: &CommitRanges) -> Result<CommitRanges> {
        let (state, mut volume_blocks) = (&self.archive.release_check.state, BTreeMap::new());
        let mut unverifiable = CommitRanges::new();
        for (realm, mut numbers) in commits.iter().cloned() {
            let find_next = |numbers: &_| state.lock().find_unverified_commit(realm, numbers);
            while let Some(number) = find_next(&numbers) {
                let (group, offset) = (number / GROUP_COMMITS, number % GROUP_COMMITS);
                let damage = FirstDamage::default();
                let pointers =
                    self.list_pointers(&realm, group, self.catalog.volume_count, &damage).await?;
                let copies = pointers
                    .iter()
                    .filter(|it| (it.first_offset..=it.last_offset).contains(&offset));
                let mut volumes = Vec::from_iter(copies.map(|pointer| pointer.volume));
                volumes.dedup();
                for volume in &volumes {
                    if let Entry::Vacant(entry) = volume_blocks.entry(*volume) {
                        entry.insert(match self.list_verified_blocks(*volume).await {
                            Err(error) => Err(self.isolate_failure(error).await?),
                            blocks => blocks,
                        });
                    }
                    if let Err(error) = &volume_blocks[volume] {
                        self.archive.record_damage(*volume, error);
                        damage.record_error(error.clone());
                    }
                }
                let is_intact = damage.into_result().is_ok();
                let blocks = volumes.iter().flat_map(|volume| &volume_blocks[volume]).flatten();
                // Reads merge the copies of a commit, so a block that lacks a body needs all others.
                let has_commit = |(block, is_complete): &&(BlockDescriptor, bool)| {
                    block.realm == realm
                        && block.numbers.contains(&number)
                        && (is_intact || *is_complete)
                };
                let end =
                    blocks.clone().filter(has_commit).map(|(block, _)| block.numbers.end).min();
                // Other copies begin or end here.
                let boundaries =
                    pointers.iter().flat_map(|it| [it.first_offset, it.last_offset + 1]);
                let next_offset = boundaries.filter(|other| *other > offset).min();
                let next_boundary = number - offset + next_offset.unwrap_or(GROUP_COMMITS);
                let Some(end) = end.map(|end| end.min(next_boundary)) else {
                    if is_intact {
                        let reason = format!("no volume has commit {number} of realm {realm}");
                        return Err(ArchiveError::Catalog(reason));
                    }
                    numbers.start = next_boundary.min(numbers.end);
                    unverifiable.push((realm, number..numbers.start));
                    continue;
                };
                let (ranges, now) = (&mut state.lock().verified_ranges, Instant::now());
                for (block, _) in blocks.filter(|(_, is_complete)| *is_complete) {
                    ranges.insert((block.realm, block.numbers.end), (block.numbers.start, now));
                }
                // A range that ends within this one would hide it.
                let hidden = ranges.range((realm, number + 1)..(realm, end)).map(|(key, _)| *key);
                Vec::from_iter(hidden).iter().for_each(|key| _ = ranges.remove(key));
                let (start, _) = ranges.entry((realm, end)).or_insert((number, now));
                *start = number.min(*start);
            }
        }
        Ok(unverifiable)
    }

    /// Lists the blocks of volume `number`, each with whether it is complete without another copy.
    async fn list_verified_blocks(&self, number: u64) -> Result<Vec<(BlockDescriptor, bool)>> {
        let mut blocks = Vec::new();
        let collect_block = |VerifiedBlock { descriptor, bytes, commits, .. }| {
            let is_complete = !self.needs_other_copy(&descriptor.realm, &bytes, &commits)?;
            blocks.push((descriptor, is_complete));
            Ok(())
        };
        self.verify_volume(&self.read_volume(number)?, collect_block).await.map(|()| blocks)
    }
}
