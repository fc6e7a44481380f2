//! Writes copies of files that leave holes for blocks of zeros, such as those of erased bodies.

use std::io::{self, Read};

use super::DiskFile;

/// The unit in which file systems allocate space.
const BLOCK_BYTES: usize = 4096;
const COPY_BUFFER_BYTES: u64 = 256 << 10;

impl DiskFile {
    /// Like [`Self::write_all_at`], but skips each block of zeros. The range must hold no other bytes
    /// yet, and no other write to the file may be in progress.
    pub fn write_sparse_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut run_start = 0;
        for (index, block) in bytes.chunks(BLOCK_BYTES).enumerate() {
            if *block == [0; BLOCK_BYTES][..block.len()] {
                let block_start = index * BLOCK_BYTES;
                self.write_run(&bytes[run_start..block_start], offset + run_start as u64)?;
                run_start = block_start + block.len();
            }
        }
        self.write_run(&bytes[run_start..], offset + run_start as u64)?;
        let end = offset + bytes.len() as u64;
        if !bytes.is_empty() && self.get_length()? < end { self.set_length(end) } else { Ok(()) }
    }

    fn write_run(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if bytes.is_empty() { Ok(()) } else { self.write_all_at(bytes, offset) }
    }

    /// Fills this empty file with all of `input` by [`Self::write_sparse_at`], and returns its length.
    pub fn copy_sparse_from(&self, mut input: impl Read) -> io::Result<u64> {
        let (mut length, mut buffer) = (0, Vec::new());
        while input.by_ref().take(COPY_BUFFER_BYTES).read_to_end(&mut buffer)? > 0 {
            self.write_sparse_at(&buffer, length)?;
            length += buffer.len() as u64;
            buffer.clear();
        }
        Ok(length)
    }
}
