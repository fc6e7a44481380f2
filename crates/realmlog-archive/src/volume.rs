//! A volume: the four objects that one step of archiving writes, and how they are authenticated.

use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{KeyEpoch, Timestamp};

use crate::error::{ArchiveError, Result};

pub(crate) const TAG_BYTES: usize = 16;
pub(crate) const VOLUMES_PER_GROUP: u64 = 1000;

/// One object of a volume. Only bodies ever change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Commits,
    /// The bodies that retention expires.
    Messages,
    Values,
    Index,
}

impl Part {
    pub const ALL: [Self; 4] = [Self::Commits, Self::Messages, Self::Values, Self::Index];
    /// The parts that hold a range of every block.
    pub const OF_BLOCKS: [Self; 3] = [Self::Commits, Self::Messages, Self::Values];
}

/// A volume's entry in the catalog.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    pub(crate) number: u64,
    /// Differs after every restore, so that a restored station never deletes what it does not know.
    pub(crate) key_epoch: KeyEpoch,
    /// Random. It authenticates the objects, and is stored in none of them.
    pub(crate) key: [u8; 32],
    /// When the volume was written, by station time.
    pub(crate) write_time: Timestamp,
    /// No commit in the volume is later.
    pub(crate) cutoff_time: Timestamp,
    /// Of each [`Part`]. An empty one has no object.
    pub(crate) lengths: [u64; 4],
    /// Where the block descriptors begin in the commits.
    pub(crate) descriptor_offset: u64,
    pub(crate) index_entry_count: u64,
    /// True only for a volume outside the catalog, whose content is then not authenticated.
    #[borsh(skip)]
    pub(crate) is_key_unknown: bool,
}

impl Volume {
    /// Returns an empty volume with a new key.
    pub(crate) fn new(
        number: u64,
        key_epoch: KeyEpoch,
        write_time: Timestamp,
        cutoff_time: Timestamp,
    ) -> Self {
        let (lengths, descriptor_offset, index_entry_count) = Default::default();
        Self {
            number,
            key_epoch,
            key: rand::random(),
            write_time,
            cutoff_time,
            lengths,
            descriptor_offset,
            index_entry_count,
            is_key_unknown: false,
        }
    }

    pub(crate) fn format_group_name(number: u64) -> String {
        format!("{:06}", number / VOLUMES_PER_GROUP)
    }

    /// Returns the name under which all attempts at this volume's number are.
    pub(crate) fn get_directory_name(&self) -> String {
        format!("{}/{:09}", Self::format_group_name(self.number), self.number)
    }

    /// Returns the start of the names of all attempts in this volume's key epoch.
    pub(crate) fn get_epoch_prefix(&self) -> String {
        let KeyEpoch { root_generation, counter } = self.key_epoch;
        format!("{}/{root_generation}.{counter}-", self.get_directory_name())
    }

    pub(crate) fn get_name(&self, part: Part) -> String {
        let id = hex::encode(&self.compute_tag(Part::Index, u64::MAX, &[])[..8]);
        let extension = ["commits", "messages", "values", "index"][part as usize];
        format!("{}{id}.{extension}", self.get_epoch_prefix())
    }

    /// Returns the volume number and the key epoch in the result of [`Self::get_name`].
    pub(crate) fn parse_name(name: &str) -> Option<(u64, KeyEpoch)> {
        let mut fields = name.split(['/', '.', '-']).skip(1);
        let number = fields.next()?.parse().ok()?;
        let (root_generation, counter) =
            (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some((number, KeyEpoch { root_generation, counter }))
    }

    pub(crate) fn compute_tag(&self, part: Part, offset: u64, bytes: &[u8]) -> [u8; TAG_BYTES] {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &self.key));
        context.update(&[part as u8]);
        context.update(&offset.to_le_bytes());
        context.update(bytes);
        *context.sign().as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }

    /// Appends `content` and its tag to `output`, whose first byte is at `base_offset` of `part`.
    pub(crate) fn append_tagged(
        &self,
        part: Part,
        base_offset: u64,
        content: &[u8],
        output: &mut Vec<u8>,
    ) {
        let tag = self.compute_tag(part, base_offset + output.len() as u64, content);
        output.extend_from_slice(content);
        output.extend_from_slice(&tag);
    }

    /// Reverses [`Self::append_tagged`].
    pub(crate) fn verify_tagged<'a>(
        &self,
        part: Part,
        offset: u64,
        bytes: &'a [u8],
    ) -> Result<&'a [u8]> {
        match bytes.split_last_chunk() {
            Some((content, _)) if self.is_key_unknown => Ok(content),
            Some((content, tag)) if *tag == self.compute_tag(part, offset, content) => Ok(content),
            _ => Err(self.describe_damage(part, offset)),
        }
    }

    /// Returns what replaces the object of expired messages. Unlike a missing object, it also tells a
    /// catalog that is older than the expiry, such as a restored one, that nothing is damaged.
    pub(crate) fn compute_tombstone(&self) -> [u8; TAG_BYTES] {
        self.compute_tag(Part::Messages, u64::MAX, &[])
    }

    pub(crate) fn describe_damage(&self, part: Part, offset: u64) -> ArchiveError {
        ArchiveError::damaged(&self.get_name(part), format!("is damaged at offset {offset}"))
    }
}
