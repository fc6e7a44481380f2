//! Decides when and in which order other stations' commits enter the mirror.
//!
//! A pushed frame passes through these inputs, each of which follows the action before it:
//!
//! | Input | Action |
//! |---|---|
//! | [`Input::PushedFrame`], then [`Input::Tick`] | [`Action::ProcessBatch`] |
//! | [`Input::Decoded`] | [`Action::Verify`] |
//! | [`Input::Verified`] | [`Action::Apply`] |
//! | [`Input::Applied`] | [`Action::Apply`] again, if buffered runs have become contiguous |
//!
//! The actions hold the work itself, so the driver can execute large ones on other threads. It
//! executes the actions of one input in order, each with all that follows from it.

mod batch;
mod deferred_runs;
mod frame_queue;
mod readers;
mod reorder;
#[cfg(test)]
mod tests;
mod verified_commits;

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use realmlog_protocol::{OrganizationId, RealmId, Rejection};

pub use self::batch::{Batch, Chunk};
use self::deferred_runs::DeferredRuns;
pub use self::deferred_runs::Reservation;
pub use self::frame_queue::FrameCounts;
use self::frame_queue::FrameQueue;
use self::readers::Readers;
use self::reorder::ReorderBuffer;
pub use self::verified_commits::{CommitRange, VerifiedCommits};
use crate::cache::GenerationalCache;

/// A realm counts as relayed for this long after a run from a relay. It covers an election.
const RELAYED_DURATION: Duration = Duration::from_secs(10);
const RELAYED_REALM_CAPACITY: usize = 1_024;

/// The driver's types, whose content the machine does not read.
pub trait IntakeTypes {
    /// Identifies a sender.
    type Link: Copy + Eq + Hash;
    type Frame;
    /// A run before stage 1 of the check.
    type DecodedRun: Run<Self::Link>;
    /// A run whose stage 1 lacks evidence.
    type IncompleteRun: Run<Self::Link>;
    type VerifiedRun: VerifiedRun<Self::Link>;
}

/// The commits that a run covers, and its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunRange<Link> {
    pub realm: RealmId,
    pub link: Link,
    pub first_number: u64,
    pub last_number: u64,
}

pub trait Run<Link> {
    fn get_range(&self) -> RunRange<Link>;
    /// Returns the approximate memory of the run.
    fn estimate_bytes(&self) -> usize;
}

pub trait VerifiedRun<Link>: Run<Link> {
    fn get_certifier(&self) -> OrganizationId;
    /// Returns whether an entry has failed stage 1.
    fn has_defect(&self) -> bool;
    /// Returns whether the sender is another organization than the certifier.
    fn is_relayed(&self) -> bool;
}

/// What the machine reads of the mirror. No method may block for long or call the machine.
pub trait MirrorView {
    /// Returns the number of the next commit that `realm` needs.
    fn get_next_number(&self, realm: &RealmId) -> u64;
    /// Returns the station of that commit, unless it is commit 0.
    fn get_station(&self, realm: &RealmId) -> Option<OrganizationId>;
    /// Returns whether a claim makes the node pull `realm`.
    fn is_lagging(&self, realm: &RealmId) -> bool;
}

pub enum Input<T: IntakeTypes> {
    /// A frame from another organization.
    PushedFrame {
        link: T::Link,
        frame: T::Frame,
        byte_count: usize,
    },
    /// A frame from a sibling. `has_subscriber` says that a client waits for the next commits.
    CopiedFrame {
        link: T::Link,
        frame: T::Frame,
        byte_count: usize,
        has_subscriber: bool,
    },
    /// A client is about to read from this node.
    Read,
    /// The sibling has readers.
    ReaderReport(T::Link),
    /// The first tick at or after [`MirrorIntake::poll_timeout`] is open, and no batch is in progress.
    Tick {
        is_paced: bool,
    },
    /// Returns the batch of [`Action::ProcessBatch`], whose memory is reused.
    BatchProcessed(Box<Batch<T>>),
    Decoded(Chunk<T>),
    /// The results of stage 1 for pushed runs.
    Verified {
        runs: Vec<T::VerifiedRun>,
        failures: Vec<VerifyFailure<T>>,
    },
    /// A run that was not pushed. The caller has acquired the writer of its realm.
    Pulled(T::VerifiedRun),
    /// The writer of `realms` has applied all that it had, except `early_runs`, which follow a gap.
    Applied {
        realms: Vec<RealmId>,
        early_runs: Vec<T::VerifiedRun>,
    },
    /// Stage 2 has refused a commit from this sender.
    InvalidCommit(T::Link),
    /// The work of [`Action::VerifyIsolated`] or [`Action::FetchEvidence`] has ended.
    Released(Reservation<T::Link>),
    /// The claim of [`Action::ClaimBufferedRun`] was not recorded.
    ClaimRefused(RunRange<T::Link>),
    /// The realm is no longer pulled.
    CatchUpEnded(RealmId),
}

pub enum VerifyFailure<T: IntakeTypes> {
    /// The certificate does not cover the bytes, which is the sender's fault.
    Uncertified(RunRange<T::Link>, Rejection),
    MissingEvidence(T::IncompleteRun),
}

pub enum Action<T: IntakeTypes> {
    /// The queue is full and has dropped this frame, so its session must be closed.
    RefuseFrame(T::Frame),
    /// Ask the gateway to send its copies without delay.
    ReportReader,
    /// Apply the copies, and decode the pushes into chunks.
    ProcessBatch(Box<Batch<T>>),
    /// Run stage 1 in one signature batch.
    Verify(Vec<T::DecodedRun>),
    /// Like `Verify` at the priority of history, because bad signatures are slow to find.
    VerifyIsolated(Vec<T::DecodedRun>, Reservation<T::Link>),
    /// Fetch the evidence and repeat stage 1, without delaying other realms.
    FetchEvidence(T::IncompleteRun, Reservation<T::Link>),
    /// The sender of this run was not isolated before.
    ReportUncertifiedRun(RunRange<T::Link>, Rejection),
    /// Run stage 2 as the writer of `realms`, which include those of all `runs`.
    Apply { realms: Vec<RealmId>, runs: Vec<T::VerifiedRun> },
    /// Some realms have lost their writer.
    NotifyWriters,
    /// Pull these commits unless they arrive otherwise.
    Claim(RunRange<T::Link>),
    /// Like `Claim`. Only a claim ensures that the run's gap is filled or the run discarded.
    ClaimBufferedRun(RunRange<T::Link>),
    /// No run of the realm waits for evidence any more.
    ObserveRealm(RealmId),
}

pub struct MirrorIntake<T: IntakeTypes> {
    queue: FrameQueue<T>,
    readers: Readers<T::Link>,
    deferred_runs: DeferredRuns<T::Link>,
    reorder_buffer: ReorderBuffer<T>,
    verified_commits: VerifiedCommits,
    /// When a relay last pushed a run of each realm.
    relayed_at: GenerationalCache<RealmId, Instant, RELAYED_REALM_CAPACITY>,
    actions: VecDeque<Action<T>>,
}

impl<T: IntakeTypes> Default for MirrorIntake<T> {
    fn default() -> Self {
        Self {
            queue: FrameQueue::default(),
            readers: Readers::default(),
            deferred_runs: DeferredRuns::default(),
            reorder_buffer: ReorderBuffer::default(),
            verified_commits: VerifiedCommits::default(),
            relayed_at: GenerationalCache::default(),
            actions: VecDeque::new(),
        }
    }
}

impl<T: IntakeTypes> MirrorIntake<T> {
    pub fn handle_input(&mut self, input: Input<T>, mirror: &impl MirrorView, now: Instant) {
        match input {
            Input::PushedFrame { link, frame, byte_count } => {
                let result = self.queue.add_push(link, frame, byte_count);
                self.actions.extend(result.err().map(Action::RefuseFrame));
            }
            Input::CopiedFrame { link, frame, byte_count, has_subscriber } => {
                let result = self.queue.add_copy(link, frame, byte_count);
                self.actions.extend(result.err().map(Action::RefuseFrame));
                if has_subscriber {
                    self.report_reader(now);
                }
                if has_subscriber || self.readers.has_recent_read(now) {
                    self.queue.request_copies();
                }
            }
            Input::Read => {
                self.readers.record_read(now);
                self.report_reader(now);
            }
            Input::ReaderReport(sibling) => self.readers.record_report(sibling, now),
            Input::Tick { is_paced } => {
                let may_defer = is_paced && !self.readers.has_recent_read(now);
                self.actions
                    .extend(self.queue.take_batch(may_defer, now).map(Action::ProcessBatch));
            }
            Input::BatchProcessed(batch) => self.queue.finish_batch(batch),
            Input::Decoded(chunk) => self.route_chunk(chunk, mirror, now),
            Input::Verified { runs, failures } => {
                failures.into_iter().for_each(|failure| self.handle_failure(failure, now));
                runs.iter().for_each(|run| self.observe_sender(run, now));
                self.reorder_buffer.submit_runs(runs, mirror, &mut self.actions);
            }
            Input::Pulled(run) => self.reorder_buffer.submit_pull(run, mirror, &mut self.actions),
            Input::Applied { realms, early_runs } => {
                self.reorder_buffer.finish_write(realms, early_runs, mirror, &mut self.actions)
            }
            Input::InvalidCommit(link) => _ = self.deferred_runs.isolate_link(link, now),
            Input::Released(reservation) => {
                let realm = self.deferred_runs.release(reservation);
                self.actions.extend(realm.map(Action::ObserveRealm));
                self.queue.request_batch();
            }
            Input::ClaimRefused(range) => self.reorder_buffer.discard_run(range, mirror),
            Input::CatchUpEnded(realm) => {
                self.verified_commits.remove_applied_ranges(&realm, mirror.get_next_number(&realm));
                // One of its buffered runs may have started another catch-up.
                if !mirror.is_lagging(&realm) {
                    self.reorder_buffer.discard_realm(&realm);
                }
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<Action<T>> {
        self.actions.pop_front()
    }

    /// Returns the time from which the next [`Input::Tick`] is due.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        self.queue.compute_due_time(now)
    }

    /// Asks for a batch even if no frame is queued, to forward what was applied outside of one.
    pub fn request_batch(&mut self) {
        self.queue.request_batch();
    }

    /// Asks for a batch if a sibling's frame is queued.
    pub fn request_copies(&mut self) {
        self.queue.request_copies();
    }

    pub fn get_received_counts(&self) -> FrameCounts {
        self.queue.received
    }

    pub fn get_processed_counts(&self) -> FrameCounts {
        self.queue.processed
    }

    /// Sets whether other members wait for this node to forward the runs of `station`.
    pub fn set_relayed_station(&mut self, station: T::Link, is_relayed: bool) {
        match is_relayed {
            true => self.queue.relayed_stations.insert(station),
            false => self.queue.relayed_stations.remove(&station),
        };
    }

    pub fn get_relayed_stations(&self) -> &HashSet<T::Link> {
        &self.queue.relayed_stations
    }

    /// Returns whether the runs of `realm` have recently arrived through a relay.
    pub fn is_relayed(&mut self, realm: &RealmId, now: Instant) -> bool {
        self.relayed_at.get(realm).is_some_and(|time| now < *time + RELAYED_DURATION)
    }

    /// Returns how long a copy for `sibling` may wait for another frame.
    pub fn get_copy_delay(&self, sibling: T::Link, now: Instant) -> Duration {
        self.readers.get_copy_delay(sibling, now)
    }

    /// Returns a commit of `realm` before which no run waits for evidence, if any run does.
    pub fn get_first_waiting_number(&self, realm: &RealmId) -> Option<u64> {
        self.deferred_runs.get_first_waiting_number(realm)
    }

    /// Makes the caller the writer of those of `realms` that have none, until [`Input::Applied`].
    /// Returns them, and then the others.
    pub fn acquire_writers(
        &mut self,
        realms: impl Iterator<Item = RealmId>,
    ) -> (Vec<RealmId>, HashSet<RealmId>) {
        self.reorder_buffer.acquire_writers(realms)
    }

    pub fn has_writer(&self, realm: &RealmId) -> bool {
        self.reorder_buffer.has_writer(realm)
    }

    /// Returns the first commit of the runs that `realm` holds behind a gap or for its writer.
    pub fn get_first_buffered_number(&self, realm: &RealmId) -> Option<u64> {
        self.reorder_buffer.get_first_buffered_number(realm)
    }

    /// Returns the last commit of the realm's most recent run that was not pushed.
    pub fn get_last_pulled_number(&mut self, realm: &RealmId) -> Option<u64> {
        self.reorder_buffer.get_last_pulled_number(realm)
    }

    pub fn get_verified_commits(&mut self) -> &mut VerifiedCommits {
        &mut self.verified_commits
    }

    fn report_reader(&mut self, now: Instant) {
        if self.readers.claim_report(now) {
            self.actions.push_back(Action::ReportReader);
        }
    }

    /// The claims come last, so that a pull finds the earlier runs buffered and does not fetch them.
    fn route_chunk(&mut self, chunk: Chunk<T>, mirror: &impl MirrorView, now: Instant) {
        let Chunk { mut runs, mut dropped_ranges, .. } = chunk;
        let is_dropped =
            |run: &mut T::DecodedRun| !self.reorder_buffer.can_keep_run(run.get_range(), mirror);
        dropped_ranges.extend(runs.extract_if(.., is_dropped).map(|run| run.get_range()));
        for link in self.deferred_runs.list_isolated_links(now) {
            let group = Vec::from_iter(runs.extract_if(.., |run| run.get_range().link == link));
            if group.is_empty() {
                continue;
            }
            match self
                .deferred_runs
                .reserve_bytes(link, group.iter().map(Run::estimate_bytes).sum())
            {
                Some(reservation) => {
                    self.actions.push_back(Action::VerifyIsolated(group, reservation))
                }
                None => dropped_ranges.extend(group.iter().map(Run::get_range)),
            }
        }
        if !runs.is_empty() {
            self.actions.push_back(Action::Verify(runs));
        }
        self.actions.extend(dropped_ranges.into_iter().map(Action::Claim));
    }

    fn handle_failure(&mut self, failure: VerifyFailure<T>, now: Instant) {
        let range = match failure {
            VerifyFailure::Uncertified(range, rejection) => {
                if self.deferred_runs.isolate_link(range.link, now) {
                    self.actions.push_back(Action::ReportUncertifiedRun(range, rejection));
                }
                range
            }
            VerifyFailure::MissingEvidence(run) => {
                let range = run.get_range();
                let reservation = self.deferred_runs.reserve_wait(range, run.estimate_bytes());
                self.actions.extend(reservation.map(|it| Action::FetchEvidence(run, it)));
                range
            }
        };
        self.actions.push_back(Action::Claim(range));
    }

    fn observe_sender(&mut self, run: &T::VerifiedRun, now: Instant) {
        if run.has_defect() {
            self.deferred_runs.isolate_link(run.get_range().link, now);
        } else if run.is_relayed() {
            self.relayed_at.insert(run.get_range().realm, now);
        }
    }
}
