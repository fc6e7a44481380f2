//! Verifying the checksums of the files whose content the store itself defines.

use crate::error::Result;
use crate::index::Run;
use crate::manifest::Manifest;
use crate::store::Store;

impl Store {
    /// Verifies the stored manifest, and that no file which it lists is missing or truncated.
    pub fn scrub_manifest(&self) -> Result<()> {
        Manifest::verify_stored_files(&self.directory)
    }

    /// Writes the manifest from memory if a stored one is missing or damaged.
    pub fn repair_manifest(&self) -> Result<()> {
        self.manifest.lock().repair_stored_files(&self.directory)
    }

    /// Returns an iterator that verifies the index and snapshot files of the last checkpoint, and
    /// yields the number of bytes that each step read. It keeps those files open and holds no lock.
    pub fn scrub_immutable_files(&self) -> impl Iterator<Item = Result<u64>> + use<> {
        let runs = self.state.lock().index_levels.runs.clone();
        self.get_snapshots().scrub_values().chain(runs.into_iter().flat_map(Run::scrub_buckets))
    }
}
