//! The framing of audit files. Its checksums locate accidental damage; only the signatures inside
//! the frames protect against deliberate changes.

use std::io::{self, Read, Write};

use crate::error::AuditError;

const MAX_FRAME_BYTES: u32 = 1 << 30;
const TRAILER_BYTES: usize = 20;

/// The kinds of audit file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// A realm's log and evidence.
    Export,
    /// The proof for one event.
    Proof,
}

impl FileKind {
    /// Returns the kind whose first line is closest to the start of a file.
    pub fn detect(prefix: &[u8]) -> Self {
        let count_matches =
            |kind: Self| kind.get_magic().iter().zip(prefix).filter(|(a, b)| a == b).count();
        if count_matches(Self::Proof) > count_matches(Self::Export) {
            Self::Proof
        } else {
            Self::Export
        }
    }

    /// Returns the file's first line, which names the kind and the format version.
    pub(crate) fn get_magic(self) -> &'static [u8] {
        match self {
            Self::Export => b"realmlog export 1\n",
            Self::Proof => b"realmlog proof 1\n",
        }
    }
}

/// Writes a frame: a block that holds the length of `payload`, and a block that holds `payload`.
pub(crate) fn write_frame(output: &mut impl Write, payload: &[u8]) -> io::Result<()> {
    if payload.len() > MAX_FRAME_BYTES as usize {
        let length = payload.len();
        return Err(io::Error::other(format!(
            "a frame of {length} bytes exceeds {MAX_FRAME_BYTES}"
        )));
    }
    for block in [&(payload.len() as u32).to_le_bytes()[..], payload] {
        output.write_all(block)?;
        output.write_all(&Trailer::compute(block).to_bytes())?;
    }
    Ok(())
}

/// Follows each block. The two sums give the size and the index of a single changed byte.
#[derive(PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Trailer {
    checksum: u32,
    byte_sum: u64,
    index_weighted_sum: u64,
}

impl Trailer {
    fn compute(block: &[u8]) -> Self {
        let (mut byte_sum, mut index_weighted_sum) = (0u64, 0u64);
        for (index, byte) in (0u64..).zip(block) {
            byte_sum += u64::from(*byte);
            index_weighted_sum = index_weighted_sum.wrapping_add(index * u64::from(*byte));
        }
        Self { checksum: crc32fast::hash(block), byte_sum, index_weighted_sum }
    }

    fn to_bytes(&self) -> Vec<u8> {
        realmlog_protocol::encode(self)
    }
}

/// Returns the index, counted through `block` and then `trailer`, of the only changed byte.
fn locate_changed_byte(mut block: Vec<u8>, trailer: &[u8]) -> Option<usize> {
    let (actual, stored) = (Trailer::compute(&block), borsh::from_slice::<Trailer>(trailer).ok()?);
    let actual_bytes = actual.to_bytes();
    let differing: Vec<_> =
        (0..TRAILER_BYTES).filter(|at| actual_bytes[*at] != trailer[*at]).collect();
    if let [index] = differing[..] {
        return Some(block.len() + index);
    }
    let change = actual.byte_sum.wrapping_sub(stored.byte_sum) as i64;
    let weighted_change = actual.index_weighted_sum.wrapping_sub(stored.index_weighted_sum) as i64;
    let index = usize::try_from(weighted_change.checked_div(change)?).ok()?;
    let byte = block.get_mut(index)?;
    *byte = byte.wrapping_sub(change as u8);
    (Trailer::compute(&block) == stored).then_some(index)
}

pub(crate) struct FrameReader<R> {
    input: R,
    /// The offset of the next unread byte.
    pub offset: u64,
}

impl<R: Read> FrameReader<R> {
    /// Reads and checks the first line.
    pub fn open(input: R, kind: FileKind) -> Result<Self, AuditError> {
        let (mut reader, magic) = (Self { input, offset: 0 }, kind.get_magic());
        let actual = reader.read_bytes(magic.len())?;
        let Some(index) = actual.iter().zip(magic).position(|(a, b)| a != b) else {
            return Ok(reader);
        };
        let reason = format!("the file does not start with \"{}\"", magic.escape_ascii());
        Err(AuditError::invalid(index as u64, reason))
    }

    pub fn read_frame(&mut self) -> Result<Vec<u8>, AuditError> {
        let offset = self.offset;
        let length: u32 = borsh::from_slice(&self.read_block(size_of::<u32>())?)?;
        if length > MAX_FRAME_BYTES {
            return Err(AuditError::invalid(
                offset,
                format!("a frame of {length} bytes exceeds {MAX_FRAME_BYTES}"),
            ));
        }
        self.read_block(length as usize)
    }

    pub fn expect_end(mut self) -> Result<(), AuditError> {
        match self.input.read(&mut [0])? {
            0 => Ok(()),
            _ => Err(AuditError::invalid(self.offset, "bytes follow the last frame")),
        }
    }

    fn read_block(&mut self, length: usize) -> Result<Vec<u8>, AuditError> {
        let offset = self.offset;
        let (block, trailer) = (self.read_bytes(length)?, self.read_bytes(TRAILER_BYTES)?);
        if Trailer::compute(&block).to_bytes() == trailer {
            return Ok(block);
        }
        Err(match locate_changed_byte(block, &trailer) {
            Some(index) => AuditError::ChangedByte { offset: offset + index as u64 },
            None => AuditError::DamagedBlock { offset, length: length + TRAILER_BYTES },
        })
    }

    /// Allocates only as much as the input really holds.
    fn read_bytes(&mut self, length: usize) -> Result<Vec<u8>, AuditError> {
        let mut bytes = Vec::new();
        self.offset += self.input.by_ref().take(length as u64).read_to_end(&mut bytes)? as u64;
        if bytes.len() < length {
            return Err(AuditError::Truncated { offset: self.offset });
        }
        Ok(bytes)
    }
}
