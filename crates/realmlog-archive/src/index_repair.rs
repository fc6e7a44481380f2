//! Rebuilds a damaged index run, whose bytes follow from its volume's commits and the runs that it merges.

use realmlog_ledger::BodyStatus;
use realmlog_protocol::Hash;

use crate::archive::Session;
use crate::block::BlockDescriptor;
use crate::error::{ArchiveError, Result};
use crate::index::{
    IndexEntry, OMITTED_RUN_KEY, list_commit_entries, list_extent_entries, list_input_runs,
};
use crate::volume::{Part, Volume};

impl Session {
    /// Verifies the run of `volume`, and writes it again if it is damaged.
    pub async fn repair_run(&self, volume: &Volume, index_seed: &Hash) -> Result<()> {
        let damage = match self.verify_run(volume).await {
            Err(damage @ ArchiveError::Damaged { .. }) => damage,
            result => return result,
        };
        let objects = [self.read_part(volume, Part::Commits).await?, None, None];
        let blocks = BlockDescriptor::decode_all(volume, &objects)?;
        let (inputs, mut entries) = self.repair_input_runs(volume.id.number).await?;
        let mut first_index = 0;
        for blocks in blocks.chunk_by(|left, right| left.realm == right.realm) {
            entries.extend(list_extent_entries(index_seed, volume.id.number, blocks, first_index));
            first_index += blocks.len();
        }
        let input_count: u64 = inputs.iter().map(|input| input.index_entry_count).sum();
        // A supplement has only extent pointers.
        if input_count + entries.len() as u64 != volume.index_entry_count {
            for block in &blocks {
                let bytes = block.select_bytes(&objects);
                for commit in block.decode_commits(volume, &bytes, &BodyStatus::Gone, |_, _| ())? {
                    entries.extend(list_commit_entries(index_seed, block.realm, &commit));
                }
            }
        }
        // The catalog has the size of the run. It differs if other inputs are omitted than at first.
        if input_count + entries.len() as u64 != volume.index_entry_count {
            return Err(damage);
        }
        self.write_merged_run(&mut volume.clone(), entries, inputs).await?;
        tracing::warn!(%damage, "an index of the archive has been rebuilt");
        self.verify_run(volume).await
    }

    /// Repairs the runs that the run of volume `number` merges. Returns the intact ones, and an entry
    /// of [`OMITTED_RUN_KEY`] for each other one.
    pub async fn repair_input_runs(&self, number: u64) -> Result<(Vec<Volume>, Vec<IndexEntry>)> {
        let (mut inputs, mut omissions) = (Vec::new(), Vec::new());
        for number in list_input_runs(number) {
            let input = self.read_volume(number)?;
            match Box::pin(self.repair_run(&input, &self.catalog.index_seed)).await {
                Ok(()) => inputs.push(input),
                Err(error) => {
                    self.isolate_failure(error).await?;
                    omissions.push((OMITTED_RUN_KEY, number));
                }
            }
        }
        Ok((inputs, omissions))
    }
}
