//! Durable storage: log segments shared by all realms, their index, and checkpoints.
//!
//! `docs/storage.md` describes the files.

mod body_repair;
mod checkpoint;
pub mod codec;
pub mod disk;
mod erasure;
mod error;
mod export;
mod files;
mod index;
mod literal_cache;
mod manifest;
mod pack;
mod prefetch;
mod reader;
mod record;
mod redaction_list;
mod salvage;
mod scrub;
mod seal_markers;
mod segment_log;
mod snapshots;
mod spans;
mod store;
mod template;
mod write_back;
mod write_thread;
mod writer;

pub use checkpoint::CheckpointPosition;
pub use error::{Result, StoreError, filter_local, is_out_of_space};
pub use export::{ExportedFile, clear_directory, move_directory, replace_directory};
pub use index::{IndexKey, KeyHasher, SEQUENCE_GROUP_SIZE};
pub use manifest::STORAGE_FORMAT_VERSION;
pub use prefetch::PrefetchList;
pub use reader::{RecordDecoder, StoreReader, parse_reference_location};
pub use record::{BodyLocation, RECORD_HEADER_BYTES, Record, RecordEncoder};
pub use salvage::ScannedRecord;
pub use snapshots::{SnapshotKey, SnapshotWriter, ValueReader};
pub use spans::{KeptItems, Span};
pub use store::{BodyLog, DEFAULT_SEGMENT_BYTES, LogEnds, Store};
pub use template::{TemplateBuffer, TemplateDecoder, Templates};
pub use writer::StoreWriter;
