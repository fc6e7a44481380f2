//! Why an audit file does not verify.

/// A failed verification. Offsets count bytes from the start of the file, from 0.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// The file could not be read.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// Exactly one byte of a block differs from what was written.
    #[error("the byte at offset {offset} was changed")]
    ChangedByte { offset: u64 },
    /// Several bytes of a block differ from what was written.
    #[error("the {length} bytes from offset {offset} fail their checksum")]
    DamagedBlock { offset: u64, length: usize },
    /// The file is incomplete.
    #[error("the file is truncated at offset {offset}")]
    Truncated { offset: u64 },
    /// The bytes at `offset` break a rule of the file format or of the protocol.
    #[error("at offset {offset}: {reason}")]
    Invalid { offset: u64, reason: String },
}

impl AuditError {
    pub(crate) fn invalid(offset: u64, reason: impl ToString) -> Self {
        Self::Invalid { offset, reason: reason.to_string() }
    }
}
