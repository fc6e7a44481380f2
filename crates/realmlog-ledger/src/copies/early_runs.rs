//! Copied runs that arrived while their realm had a gap.
//!
//! A gap is filled by a pull, during which a busy realm's next runs arrive. Dropping those would open
//! the next gap, and the follower would never return to the stream.

use std::collections::VecDeque;

use foldhash::HashMap;
use realmlog_protocol::RealmId;
use realmlog_store::TemplateDecoder;

use super::frame::{CopiedRun, FrameWriter, StreamPosition};

const MAX_BYTES: usize = 16 << 20;
/// A run is dropped after this many further frames, which take at least 15 s under load.
const MAX_AGE_IN_FRAMES: u64 = 1_024;

/// One run as a frame that depends on no other.
pub(super) struct EarlyRun {
    pub first_number: u64,
    pub last_number: u64,
    pub frame: Vec<u8>,
    frame_count: u64,
}

#[derive(Default)]
pub(super) struct EarlyRuns {
    /// Each in order of arrival.
    by_realm: HashMap<RealmId, VecDeque<EarlyRun>>,
    byte_count: usize,
    frame_count: u64,
}

impl EarlyRuns {
    /// Counts a frame of the stream, and sometimes drops the runs that have become too old.
    pub fn count_frame(&mut self) {
        self.frame_count += 1;
        if self.frame_count.is_multiple_of(MAX_AGE_IN_FRAMES / 8) {
            let min_count = self.frame_count.saturating_sub(MAX_AGE_IN_FRAMES);
            for realm in Vec::from_iter(self.by_realm.keys().copied()) {
                while self.pop_run_if(&realm, |run| run.frame_count < min_count).is_some() {}
            }
        }
    }

    /// Keeps `run`, whose templates come next in the stream of `decoder`. If there is no room, it
    /// replaces the oldest runs of its realm, because a pull reaches those first.
    pub fn insert_run(&mut self, run: &CopiedRun, decoder: &TemplateDecoder) {
        let last_header = run.get_last_header();
        while self.byte_count >= MAX_BYTES {
            if self.pop_run_if(&last_header.realm, |_| true).is_none() {
                return;
            }
        }
        let (mut writer, mut frame) = (FrameWriter::default(), Vec::new());
        for (commit, state_writes) in &run.commits {
            writer.write_commit(commit, state_writes, run.genesis_station);
        }
        writer.finish_run(run.is_certified);
        decoder.write_independent_templates(run.templates, &mut writer.templates);
        writer.finish_frame(StreamPosition::default(), &mut frame);
        self.byte_count += frame.len();
        self.by_realm.entry(last_header.realm).or_default().push_back(EarlyRun {
            first_number: run.commits[0].0.header.number,
            last_number: last_header.number,
            frame,
            frame_count: self.frame_count,
        });
    }

    /// Removes and returns the oldest run of `realm` if it satisfies `condition`.
    pub fn pop_run_if(
        &mut self,
        realm: &RealmId,
        condition: impl FnOnce(&mut EarlyRun) -> bool,
    ) -> Option<EarlyRun> {
        let runs = self.by_realm.get_mut(realm)?;
        let run = runs.pop_front_if(condition)?;
        self.byte_count -= run.frame.len();
        if runs.is_empty() {
            self.by_realm.remove(realm);
        }
        Some(run)
    }
}
