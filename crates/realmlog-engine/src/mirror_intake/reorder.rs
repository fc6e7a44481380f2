//! Gives each realm one writer at a time, and buffers verified runs that cannot be applied yet.
//!
//! A pushed run never waits: it stays here if its realm has a writer or a gap, and the writer
//! applies whatever has become contiguous before it releases the realm.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use foldhash::{HashMap, HashSet};
use realmlog_protocol::RealmId;

use super::{Action, IntakeTypes, MirrorView, Run, RunRange, VerifiedRun};
use crate::cache::GenerationalCache;

/// Runs beyond these bounds are dropped and pulled later.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
const MAX_BUFFERED_BYTES_PER_REALM: usize = 16 << 20;
/// The capacity that is kept for runs that are being verified.
const HEADROOM_BYTES: usize = 4 << 20;
/// A run that starts further beyond the head is not worth keeping until the gap is filled.
const MAX_COMMITS_AHEAD: u64 = 8_192;
const PULLED_REALM_CAPACITY: usize = 4_096;

struct Writer {
    /// Tells the realms of one acquisition from those that had a writer before.
    id: u64,
    /// The last commit of the pulled run that it applies.
    pulled_number: Option<u64>,
}

struct BufferedRuns<R> {
    by_first_number: BTreeMap<u64, R>,
    byte_count: usize,
}

pub(super) struct ReorderBuffer<T: IntakeTypes> {
    writers: HashMap<RealmId, Writer>,
    last_writer_id: u64,
    runs: HashMap<RealmId, BufferedRuns<T::VerifiedRun>>,
    byte_count: usize,
    last_pulled_numbers: GenerationalCache<RealmId, u64, PULLED_REALM_CAPACITY>,
}

impl<T: IntakeTypes> Default for ReorderBuffer<T> {
    fn default() -> Self {
        let (writers, runs, last_pulled_numbers) = Default::default();
        Self { writers, last_writer_id: 0, runs, byte_count: 0, last_pulled_numbers }
    }
}

impl<T: IntakeTypes> ReorderBuffer<T> {
    pub fn acquire_writers(
        &mut self,
        realms: impl Iterator<Item = RealmId>,
    ) -> (Vec<RealmId>, HashSet<RealmId>) {
        self.last_writer_id += 1;
        let (mut acquired, mut busy) =
            (Vec::with_capacity(realms.size_hint().0), HashSet::default());
        for realm in realms {
            match self.writers.entry(realm) {
                Entry::Vacant(entry) => {
                    entry.insert(Writer { id: self.last_writer_id, pulled_number: None });
                    acquired.push(realm);
                }
                Entry::Occupied(entry) if entry.get().id == self.last_writer_id => {}
                Entry::Occupied(_) => _ = busy.insert(realm),
            }
        }
        (acquired, busy)
    }

    pub fn has_writer(&self, realm: &RealmId) -> bool {
        self.writers.contains_key(realm)
    }

    pub fn get_first_buffered_number(&self, realm: &RealmId) -> Option<u64> {
        self.runs.get(realm)?.by_first_number.keys().next().copied()
    }

    pub fn get_last_pulled_number(&mut self, realm: &RealmId) -> Option<u64> {
        self.last_pulled_numbers.get(realm).copied()
    }

    /// Returns false for a pushed run that would be verified in vain, because it can be neither
    /// applied nor kept until its gap is filled.
    pub fn can_keep_run(&self, range: RunRange<T::Link>, mirror: &impl MirrorView) -> bool {
        match range.first_number.saturating_sub(mirror.get_next_number(&range.realm)) {
            0 => true,
            // Unless the realm lags, the commits before the run are being verified too.
            1..=MAX_COMMITS_AHEAD => {
                !(self.exceeds_bound(&range.realm, HEADROOM_BYTES)
                    && mirror.is_lagging(&range.realm))
            }
            _ => false,
        }
    }

    /// Has the runs applied whose realms have no writer, and buffers the others.
    pub fn submit_runs(
        &mut self,
        mut runs: Vec<T::VerifiedRun>,
        mirror: &impl MirrorView,
        actions: &mut VecDeque<Action<T>>,
    ) {
        let (realms, busy) = self.acquire_writers(runs.iter().map(|run| run.get_range().realm));
        if !busy.is_empty() {
            let blocked = runs.extract_if(.., |run| busy.contains(&run.get_range().realm));
            blocked.for_each(|run| self.buffer_run(run, mirror, actions));
        }
        if !runs.is_empty() {
            actions.push_back(Action::Apply { realms, runs });
        }
    }

    pub fn submit_pull(
        &mut self,
        run: T::VerifiedRun,
        mirror: &impl MirrorView,
        actions: &mut VecDeque<Action<T>>,
    ) {
        let RunRange { realm, last_number, .. } = run.get_range();
        // Recorded first, so that nobody sees the commits and takes them for pushed ones.
        if last_number >= mirror.get_next_number(&realm) {
            self.last_pulled_numbers.insert(realm, last_number);
        }
        self.writers.entry(realm).and_modify(|writer| writer.pulled_number = Some(last_number));
        actions.push_back(Action::Apply { realms: vec![realm], runs: vec![run] });
    }

    /// Releases each of `realms`, unless its writer has buffered runs to apply next.
    pub fn finish_write(
        &mut self,
        mut realms: Vec<RealmId>,
        early_runs: Vec<T::VerifiedRun>,
        mirror: &impl MirrorView,
        actions: &mut VecDeque<Action<T>>,
    ) {
        early_runs.into_iter().for_each(|run| self.buffer_run(run, mirror, actions));
        let (mut runs, realm_count) = (Vec::new(), realms.len());
        realms.retain(|realm| {
            let is_kept = self.take_contiguous_runs(realm, mirror, &mut runs);
            if !is_kept {
                self.release_writer(realm, mirror);
            }
            is_kept
        });
        if realms.len() < realm_count {
            actions.push_back(Action::NotifyWriters);
        }
        if !runs.is_empty() {
            actions.push_back(Action::Apply { realms, runs });
        }
    }

    /// Drops the buffered run at the start of `range`, unless the mirror has passed it: a repeated
    /// run is buffered only while its realm has a writer, which compares it.
    pub fn discard_run(&mut self, range: RunRange<T::Link>, mirror: &impl MirrorView) {
        if range.last_number >= mirror.get_next_number(&range.realm) {
            self.remove_run(&range.realm, range.first_number);
        }
    }

    pub fn discard_realm(&mut self, realm: &RealmId) {
        self.byte_count -= self.runs.remove(realm).map_or(0, |runs| runs.byte_count);
    }

    fn release_writer(&mut self, realm: &RealmId, mirror: &impl MirrorView) {
        let pulled_number = self.writers.remove(realm).and_then(|writer| writer.pulled_number);
        if pulled_number.is_some_and(|number| number >= mirror.get_next_number(realm)) {
            // The pulled run was refused or buffered.
            self.last_pulled_numbers.insert(*realm, 0);
        }
    }

    fn exceeds_bound(&self, realm: &RealmId, added_bytes: usize) -> bool {
        let realm_bytes = self.runs.get(realm).map_or(0, |runs| runs.byte_count);
        self.byte_count + added_bytes > MAX_BUFFERED_BYTES
            || realm_bytes + added_bytes > MAX_BUFFERED_BYTES_PER_REALM
    }

    fn buffer_run(
        &mut self,
        run: T::VerifiedRun,
        mirror: &impl MirrorView,
        actions: &mut VecDeque<Action<T>>,
    ) {
        let range @ RunRange { realm, first_number, .. } = run.get_range();
        let is_occupied = |runs: &BufferedRuns<_>| runs.by_first_number.contains_key(&first_number);
        if self.exceeds_bound(&realm, 1)
            || self.runs.get(&realm).is_some_and(is_occupied)
            || mirror.get_station(&realm).is_some_and(|station| station != run.get_certifier())
        {
            return actions.push_back(Action::Claim(range));
        }
        let create_runs = || BufferedRuns { by_first_number: BTreeMap::new(), byte_count: 0 };
        let runs = self.runs.entry(realm).or_insert_with(create_runs);
        runs.byte_count += run.estimate_bytes();
        self.byte_count += run.estimate_bytes();
        runs.by_first_number.insert(first_number, run);
        actions.push_back(Action::ClaimBufferedRun(range));
    }

    fn remove_run(&mut self, realm: &RealmId, first_number: u64) -> Option<T::VerifiedRun> {
        let runs = self.runs.get_mut(realm)?;
        let run = runs.by_first_number.remove(&first_number)?;
        runs.byte_count -= run.estimate_bytes();
        self.byte_count -= run.estimate_bytes();
        if runs.by_first_number.is_empty() {
            self.runs.remove(realm);
        }
        Some(run)
    }

    /// Moves the runs that continue the log of `realm` to `output`. Returns whether there were any.
    fn take_contiguous_runs(
        &mut self,
        realm: &RealmId,
        mirror: &impl MirrorView,
        output: &mut Vec<T::VerifiedRun>,
    ) -> bool {
        if !self.runs.contains_key(realm) {
            return false;
        }
        let (mut next_number, initial_length) = (mirror.get_next_number(realm), output.len());
        while let Some(number) = self.get_first_buffered_number(realm)
            && number <= next_number
            && let Some(run) = self.remove_run(realm, number)
        {
            next_number = next_number.max(run.get_range().last_number.saturating_add(1));
            output.push(run);
        }
        output.len() > initial_length
    }
}
