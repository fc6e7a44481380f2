//! Appends to a segment in whole blocks, so that the writes bypass the page cache.

use std::io;

use realmlog_store::disk::{DIRECT_BLOCK_BYTES, DiskFile};

/// Longer input takes several writes.
const MAX_WRITE_BYTES: usize = 1 << 20;

/// Writes consecutive bytes into a file that holds only zeros beyond them.
pub(super) struct Appender {
    file: DiskFile,
    offset: usize,
    /// The bytes before `offset` in its block, which the next write repeats.
    tail: Vec<u8>,
    buffer: Vec<u8>,
}

impl Appender {
    /// Continues `file` after its first bytes, `content`, which are less than one block.
    pub fn new(file: &DiskFile, content: Vec<u8>) -> Self {
        let (file, offset) = (file.with_direct_writes(), content.len());
        Self { file, offset, tail: content, buffer: Vec::new() }
    }

    pub fn get_offset(&self) -> usize {
        self.offset
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        bytes.chunks(MAX_WRITE_BYTES).try_for_each(|chunk| self.append_chunk(chunk))
    }

    fn append_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        let content_length = self.tail.len() + chunk.len();
        let padded_length = content_length.next_multiple_of(DIRECT_BLOCK_BYTES);
        self.buffer.clear();
        self.buffer.reserve(padded_length + DIRECT_BLOCK_BYTES);
        let start = self.buffer.as_ptr().addr().wrapping_neg() % DIRECT_BLOCK_BYTES;
        self.buffer.resize(start, 0);
        self.buffer.extend_from_slice(&self.tail);
        self.buffer.extend_from_slice(chunk);
        self.buffer.resize(start + padded_length, 0);
        let blocks = &self.buffer[start..];
        self.file.write_all_at(blocks, (self.offset - self.tail.len()) as u64)?;
        self.offset += chunk.len();
        let tail_length = content_length % DIRECT_BLOCK_BYTES;
        blocks[content_length - tail_length..content_length].clone_into(&mut self.tail);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use realmlog_store::disk::Disk;

    use super::*;

    #[test]
    fn appends_of_any_length_keep_earlier_bytes_and_pad_with_zeros() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("segment");
        let mut expected = vec![1; 512];
        let mut appender =
            Appender::new(&Disk::new().create_file(&path).unwrap(), expected.clone());
        for (value, length) in (2..).zip([512, 3072, 4096, 512, MAX_WRITE_BYTES + 1024, 7]) {
            appender.append_bytes(&vec![value; length]).unwrap();
            expected.resize(expected.len() + length, value);
        }
        assert_eq!(appender.get_offset(), expected.len());
        expected.resize(expected.len().next_multiple_of(DIRECT_BLOCK_BYTES), 0);
        assert!(std::fs::read(path).unwrap() == expected);
    }
}
