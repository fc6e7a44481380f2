//! Empty files whose names hold the seals after the last checkpoint.
//!
//! Without them, a tail that outlives its process would be one span, whose compaction may not fit in
//! the disk budget. They are never synced: losing one only joins two spans.

use crate::error::Result;
use crate::files::StoreDirectory;
use crate::spans::Seal;
use crate::store::{LOG_COUNT, StoreState};

const SUFFIX: &str = ".seal";

impl Seal {
    pub fn format_marker_name(&self) -> String {
        let [records, messages, values] = self.ends;
        format!("{records:x}-{messages:x}-{values:x}-{:x}{SUFFIX}", self.time)
    }

    fn parse_marker_name(name: &str) -> Option<Self> {
        let fields = name.strip_suffix(SUFFIX)?.split('-');
        let numbers = fields.map(|field| u64::from_str_radix(field, 16).ok());
        let numbers = numbers.collect::<Option<Vec<_>>>()?;
        let (ends, [time]) = numbers.split_first_chunk::<LOG_COUNT>()? else { return None };
        Some(Self { ends: *ends, time: *time, is_compacted: false })
    }
}

impl StoreDirectory {
    /// Writes the marker of `seal`, if this store keeps its tail and the file can be created.
    pub fn write_seal_marker(&self, seal: &Seal) {
        if self.has_manifest_copy {
            drop(self.create_file(&seal.format_marker_name()));
        }
    }

    /// Removes the markers of `seals`, which the manifest has saved.
    pub fn remove_seal_markers(&self, seals: &[Seal]) -> Result<()> {
        let mut marked_seals = seals.iter().filter(|_| self.has_manifest_copy);
        marked_seals.try_for_each(|seal| self.remove_file(&seal.format_marker_name()))
    }
}

impl StoreState {
    /// Adds the seals among `file_names` that follow the saved ones and lie within the logs. Returns
    /// the names of their markers. The caller must durably remove the others before it appends.
    pub fn restore_seals(&mut self, file_names: &[String]) -> Vec<String> {
        let mut seals =
            Vec::from_iter(file_names.iter().filter_map(|name| Seal::parse_marker_name(name)));
        seals.sort_unstable_by_key(|seal| seal.ends);
        let mut marker_names = Vec::new();
        for seal in seals {
            let starts = self.seals.last().map_or([0; LOG_COUNT], |previous| previous.ends);
            let is_boundary = |index: usize| {
                let (extent, end) = (self.logs[index].get_written_extent(), seal.ends[index]);
                end >= starts[index] && (end == extent.end || extent.segment_starts.contains(&end))
            };
            if seal.ends != starts && (0..LOG_COUNT).all(is_boundary) {
                marker_names.push(seal.format_marker_name());
                self.seals.push(seal);
            }
        }
        self.apply_last_seal();
        marker_names
    }
}
