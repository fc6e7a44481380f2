//! Chooses the offset of a recovery's generations. A token of an earlier generation is valid again
//! if the two offsets are closer than the realm's commit count.

use realmlog_consensus::Priority;
use realmlog_protocol::{Domain, Generation, Hash, Rejection, decode, encode};

use crate::errors::convert_ledger_error;
use crate::machine::{Command, RecordKey};
use crate::node::Node;

const MIN_OFFSET_DISTANCE: u64 = 1_000_000_000;
/// Members can name so many offsets that none is free.
const MAX_DRAW_COUNT: usize = 64;

impl Node {
    /// Returns the seed of the generations under the current key, which is the same in every call.
    /// Its offset is far from those of the station's realms and of `remembered` in the first call.
    pub(super) async fn choose_generation_seed(
        &self,
        mut remembered: Vec<Generation>,
    ) -> Result<Hash, Rejection> {
        let certificate_id = self.read_state().control.get_checkpoint().station_certificate;
        let (key, governed) = (RecordKey::GenerationSeed(certificate_id), &self.ledgers.governed);
        loop {
            if let Some(value) = key.read_value(governed).map_err(convert_ledger_error)? {
                return decode(&value);
            }
            remembered
                .extend(governed.list_heads().iter().map(|head| self.get_generation(&head.realm)));
            let is_distant = |seed: &Hash| {
                let offset = Generation::default().create_successor(0, *seed).offset;
                remembered.iter().all(|known| known.offset.abs_diff(offset) >= MIN_OFFSET_DISTANCE)
            };
            let draw_seed = |seed: &Hash| Some(Domain::StateKey.hash(&("generation seed", seed)));
            let mut seeds =
                std::iter::successors(Some(certificate_id.0), draw_seed).take(MAX_DRAW_COUNT);
            let seed = seeds.find(is_distant).unwrap_or(certificate_id.0);
            let command = Command::PutRecords(vec![(key, encode(&seed).into())]);
            self.replicate_command(command, Priority::High).await?;
        }
    }
}
