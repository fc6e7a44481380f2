//! The sending end of the copy stream.

use realmlog_core::VerifiedCommit;
use realmlog_protocol::{Action, Body};
use realmlog_store::Store;

use super::frame::{FrameWriter, StreamPosition};
use crate::ledger::Ledger;

/// Keeps a frame far below the transport's limit. Siblings pull a longer run.
const MAX_RUN_ENTRIES: usize = 4_096;
const MAX_RUN_BODY_BYTES: usize = 4 << 20;

/// Returns whether a run may go into the copy stream. A transfer may not, because it names evidence
/// that its template does not show.
pub(crate) fn is_copyable(commits: &[VerifiedCommit], bodies: &[Option<Body>]) -> bool {
    let mut entries = commits.iter().flat_map(VerifiedCommit::get_entries).enumerate();
    entries.all(|(index, entry)| {
        index < MAX_RUN_ENTRIES && !matches!(entry.get_event().action, Action::RealmTransfer(_))
    }) && bodies.iter().flatten().map(|body| body.content.len()).sum::<usize>()
        <= MAX_RUN_BODY_BYTES
}

#[derive(Default)]
pub(crate) struct CopyEncoder {
    frame: FrameWriter,
    position: StreamPosition,
    /// Whether the next frame may depend on earlier ones.
    is_continuing: bool,
}

impl CopyEncoder {
    /// Returns the frame that receives the next run.
    pub fn open_frame(&mut self, store: &Store) -> &mut FrameWriter {
        if self.frame.count_bytes() == 0 && !std::mem::replace(&mut self.is_continuing, true) {
            store.lock_writer().restart_templates();
            self.position = StreamPosition { stream_id: rand::random(), frame_index: 0 };
        }
        &mut self.frame
    }
}

impl Ledger {
    /// Moves the runs that were applied for copying since the last call to `output`, as one
    /// [`super::CopyFrame`]. Appends nothing if there are none.
    pub fn take_copy_frame(&self, output: &mut Vec<u8>) {
        let content = self.shared.lock_content();
        let CopyEncoder { frame, position, .. } = &mut *content.copy_encoder.lock();
        if frame.count_bytes() > 0 {
            frame.finish_frame(*position, output);
            position.frame_index += 1;
        }
    }

    /// Makes the next frame that begins decodable by a receiver that has missed earlier ones.
    pub fn restart_copy_stream(&self) {
        self.shared.lock_content().copy_encoder.lock().is_continuing = false;
    }
}
