//! A volume: the objects that one step of archiving writes, and how they are authenticated.

use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Domain, Hash, KeyEpoch, Timestamp};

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
    /// What a station needs to adopt the volume if its catalog lacks it. It is written last.
    Manifest,
}

impl Part {
    pub const ALL: [Self; 5] =
        [Self::Commits, Self::Messages, Self::Values, Self::Index, Self::Manifest];
    /// The parts that hold a range of every block.
    pub const OF_BLOCKS: [Self; 3] = [Self::Commits, Self::Messages, Self::Values];
}

/// One attempt to write a volume. Within one history, later volumes have greater ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct VolumeId {
    /// Differs after every restore, so that a restored station never deletes what it does not know.
    pub key_epoch: KeyEpoch,
    pub number: u64,
    pub nonce: u128,
}

impl VolumeId {
    pub fn format_group_name(number: u64) -> String {
        format!("{:06}", number / VOLUMES_PER_GROUP)
    }

    /// Returns the name under which all attempts at volume `number` are.
    pub fn format_directory_name(number: u64) -> String {
        format!("{}/{number:09}", Self::format_group_name(number))
    }

    pub fn get_name(&self, part: Part) -> String {
        let Self { key_epoch: KeyEpoch { root_generation, counter }, number, nonce } = self;
        let extension = ["commits", "messages", "values", "index", "manifest"][part as usize];
        let directory = Self::format_directory_name(*number);
        format!("{directory}/{root_generation}.{counter}-{nonce:032x}.{extension}")
    }

    pub fn get_manifest_copy_name(&self) -> String {
        self.get_name(Part::Manifest) + "-copy"
    }

    /// Reverses [`Self::get_name`]. The manifest's copy counts as the manifest.
    pub fn parse_name(name: &str) -> Option<(Self, Part)> {
        let mut fields = name.split(['/', '.', '-']).skip(1);
        let number = fields.next()?.parse().ok()?;
        let (root_generation, counter) =
            (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let nonce = u128::from_str_radix(fields.next()?, 16).ok()?;
        let id = Self { key_epoch: KeyEpoch { root_generation, counter }, number, nonce };
        if name == id.get_manifest_copy_name() {
            return Some((id, Part::Manifest));
        }
        Some((id, Part::ALL.into_iter().find(|part| id.get_name(*part) == name)?))
    }

    /// Returns the volume's key. `secret` is in the station's replicated state.
    pub fn derive_key(&self, secret: &Hash) -> [u8; 32] {
        Domain::StateKey.hash(&("archive volume key", secret, self)).0
    }
}

/// A volume's entry in the catalog.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    pub(crate) id: VolumeId,
    /// It authenticates the objects, and is stored in none of them.
    pub(crate) key: [u8; 32],
    /// The length of the station's revocation log when the volume was written.
    pub(crate) revocation_count: u64,
    /// When the volume was written, by station time.
    pub(crate) write_time: Timestamp,
    /// No commit in the volume is later.
    pub(crate) cutoff_time: Timestamp,
    /// Of each [`Part`]. An empty one has no object.
    pub(crate) lengths: [u64; 5],
    /// Where the block descriptors begin in the commits.
    pub(crate) descriptor_offset: u64,
    pub(crate) index_entry_count: u64,
    /// Whether damage kept one of this volume's redactions from erasing an earlier body.
    pub(crate) has_deferred_erasure: bool,
    /// Whether a recovery has listed the volume, from its manifest. In a manifest: whether an adoption wrote it.
    pub(crate) is_adopted: bool,
    /// True only for a volume outside the catalog, whose content is then not authenticated.
    #[borsh(skip)]
    pub(crate) is_key_unknown: bool,
}

impl Volume {
    pub(crate) fn get_name(&self, part: Part) -> String {
        self.id.get_name(part)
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

    /// Returns a value that shows whether a key is this volume's.
    pub(crate) fn compute_key_check(&self) -> [u8; TAG_BYTES] {
        self.compute_tag(Part::Manifest, 0, &[])
    }

    pub(crate) fn describe_damage(&self, part: Part, offset: u64) -> ArchiveError {
        ArchiveError::damaged(&self.get_name(part), format!("is damaged at offset {offset}"))
    }
}
