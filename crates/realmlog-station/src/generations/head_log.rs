//! A file outside the data directory with the commit count of each realm that this node has governed.
//! The count of the control realm is the length of the revocation log.
//!
//! It is never synced, so it counts only in the kernel boot that wrote it, and never as a copy: its
//! inode and change time must be those of its last frame. Whatever goes wrong with it makes it incomplete.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_consensus::read_boot_id;
use realmlog_protocol::{RealmId, encode};

/// The file is rewritten once its frames exceed its first one by this much.
const MAX_APPENDED_BYTES: usize = 1 << 20;
const MAX_CHANGE_TIME_DIFFERENCE: Duration = Duration::from_secs(1);

/// The first bytes of a realm id. Two realms that share them share the higher count.
type RealmKey = [u8; 8];

/// The CRC-32 of its encoding follows each frame.
#[derive(BorshSerialize, BorshDeserialize)]
struct Frame {
    /// Combined with the file's inode number.
    boot_id: u32,
    time_ms: u64,
    is_complete: bool,
    commit_counts: Vec<(RealmKey, u64)>,
}

#[derive(Default)]
pub(crate) struct HeadLog(Mutex<State>);

#[derive(Default)]
struct State {
    /// `None` if the node has no such file or cannot write it.
    file: Option<File>,
    boot_id: u32,
    appended_bytes: usize,
    /// Whether the counts cover what the station had committed when this node began to keep them.
    is_complete: bool,
    commit_counts: HashMap<RealmKey, u64>,
}

impl HeadLog {
    /// The count of a realm that has a generation, which a backup may not know.
    pub const LOST_HISTORY: u64 = u64::MAX;

    /// Continues the file at `path`, or starts an incomplete one. `is_restored` discards its content.
    pub fn open(path: &Path, is_restored: bool) -> Self {
        let mut state = State { boot_id: read_boot_id(), ..State::default() };
        let mut options = File::options();
        let file = options.read(true).append(true).create(true).mode(0o600).open(path);
        match file.and_then(|file| Ok((file.metadata()?.ino(), file))) {
            Ok((inode_number, mut file)) => {
                // A copy that is made right after a write has a matching change time.
                state.boot_id ^= crc32fast::hash(&inode_number.to_le_bytes());
                let frames = read_frames(&mut file, state.boot_id).filter(|_| !is_restored);
                for frame in frames.into_iter().flatten() {
                    state.commit_counts.extend(frame.commit_counts);
                    state.is_complete = frame.is_complete;
                }
                state.file = Some(file);
                state.rewrite_file();
            }
            Err(error) => {
                tracing::warn!(path = %path.display(), %error, "cannot open the log of heads");
                // A later process must not trust what this one leaves out of date.
                let _ = std::fs::remove_file(path);
            }
        }
        Self(Mutex::new(state))
    }

    /// Raises the count of each realm. Call it before a client can learn of those commits.
    pub fn raise_counts(&self, counts: impl IntoIterator<Item = (RealmId, u64)>) {
        let state = &mut *self.0.lock();
        let raise_count = |(realm, count): (RealmId, u64)| {
            let known_count = state.commit_counts.entry(compute_key(&realm)).or_default();
            (*known_count < count).then(|| {
                *known_count = count;
                (compute_key(&realm), count)
            })
        };
        let raised_counts = Vec::from_iter(counts.into_iter().filter_map(raise_count));
        if state.appended_bytes > MAX_APPENDED_BYTES {
            state.rewrite_file();
        } else if !raised_counts.is_empty() {
            state.append_frame(raised_counts);
        }
    }

    /// Sets the count of `realm`, also to a lower one.
    pub fn replace_count(&self, realm: &RealmId, count: u64) {
        let state = &mut *self.0.lock();
        state.commit_counts.insert(compute_key(realm), count);
        state.append_frame(vec![(compute_key(realm), count)]);
    }

    pub fn set_complete(&self, is_complete: bool) {
        let state = &mut *self.0.lock();
        state.is_complete = is_complete;
        state.append_frame(Vec::new());
    }

    /// Returns the count of each of `realms`, or `None` if the log is incomplete.
    pub fn list_counts(&self, realms: &[RealmId]) -> Option<Vec<u64>> {
        let state = self.0.lock();
        let get_count = |realm| state.commit_counts.get(&compute_key(realm)).copied().unwrap_or(0);
        (state.is_complete && state.file.is_some()).then(|| realms.iter().map(get_count).collect())
    }

    /// Returns the key of each realm that has a count, or `None` if the log is incomplete.
    pub fn list_keys(&self) -> Option<Vec<RealmKey>> {
        let state = self.0.lock();
        (state.is_complete && state.file.is_some())
            .then(|| state.commit_counts.keys().copied().collect())
    }

    /// Returns the id that has `key` and otherwise zeros.
    pub fn expand_key(key: RealmKey) -> RealmId {
        let mut realm = RealmId::default();
        realm.0.0[..key.len()].copy_from_slice(&key);
        realm
    }

    /// Returns the id that [`Self::expand_key`] gives for the key of `realm`.
    pub fn truncate_id(realm: &RealmId) -> RealmId {
        Self::expand_key(compute_key(realm))
    }
}

impl State {
    fn rewrite_file(&mut self) {
        self.update_file(|file| file.set_len(0));
        self.append_frame(self.commit_counts.iter().map(|(key, count)| (*key, *count)).collect());
        self.appended_bytes = 0;
    }

    fn append_frame(&mut self, commit_counts: Vec<(RealmKey, u64)>) {
        let time_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        let Self { boot_id, is_complete, .. } = *self;
        let mut bytes =
            encode(&Frame { boot_id, time_ms: time_ms as u64, is_complete, commit_counts });
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        self.appended_bytes += bytes.len();
        self.update_file(|file| file.write_all(&bytes));
    }

    fn update_file(&mut self, update: impl FnOnce(&mut File) -> io::Result<()>) {
        let Some(Err(error)) = self.file.as_mut().map(update) else { return };
        tracing::warn!(%error, "cannot write the log of heads");
        // An empty file is incomplete, and truncation needs no space.
        let _ = self.file.take().map(|file| file.set_len(0));
    }
}

fn compute_key(realm: &RealmId) -> RealmKey {
    *realm.0.0.first_chunk().expect("a realm id has 32 bytes")
}

/// Returns `None` unless `file` is intact, and unchanged since a write in the boot `boot_id`.
fn read_frames(file: &mut File, boot_id: u32) -> Option<Vec<Frame>> {
    let (metadata, mut content, mut frames) = (file.metadata().ok()?, Vec::new(), Vec::new());
    file.read_to_end(&mut content).ok()?;
    let mut remaining = &content[..];
    while !remaining.is_empty() {
        let start = remaining;
        frames.push(Frame::deserialize(&mut remaining).ok()?);
        let checksum = crc32fast::hash(&start[..start.len() - remaining.len()]);
        (u32::deserialize(&mut remaining).ok()? == checksum).then_some(())?;
    }
    let change_time = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
    let last = frames.last()?;
    let difference = change_time.abs_diff(Duration::from_millis(last.time_ms));
    (last.boot_id == boot_id && difference <= MAX_CHANGE_TIME_DIFFERENCE).then_some(frames)
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;

    const REALMS: [RealmId; 2] = [RealmId(Hash([1; 32])), RealmId(Hash([2; 32]))];

    fn write_log(path: &Path, last_count: u64) {
        let log = HeadLog::open(path, false);
        log.raise_counts([(REALMS[0], 7)]);
        assert_eq!(log.list_counts(&REALMS), None);
        log.set_complete(true);
        (1..=last_count).for_each(|count| log.raise_counts(REALMS.map(|realm| (realm, count))));
    }

    #[test]
    fn counts_survive_a_restart_in_a_file_of_bounded_size() {
        let file = tempfile::NamedTempFile::new().unwrap();

        write_log(file.path(), 50_000);

        assert!(file.as_file().metadata().unwrap().len() < 1_100_000);
        assert_eq!(HeadLog::open(file.path(), false).list_counts(&REALMS), Some(vec![50_000; 2]));
        assert_eq!(HeadLog::open(file.path(), true).list_counts(&REALMS), None);
    }

    #[test]
    fn damaged_or_restored_file_and_one_of_another_boot_are_incomplete() {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_log(file.path(), 3);
        let boot_id = HeadLog::open(file.path(), false).0.lock().boot_id;
        assert!(read_frames(&mut file.reopen().unwrap(), boot_id ^ 1).is_none());
        let content = std::fs::read(file.path()).unwrap();
        let restore_content = |content: &[u8]| {
            std::fs::write(file.path(), content).unwrap();
            HeadLog::open(file.path(), false).list_counts(&REALMS)
        };
        let mut damaged = content.clone();
        damaged[content.len() - 6] ^= 1;

        assert_eq!(restore_content(&damaged), None);
        assert_eq!(restore_content(&content[..content.len() - 1]), None);
        std::thread::sleep(MAX_CHANGE_TIME_DIFFERENCE + Duration::from_millis(50));
        assert_eq!(restore_content(&content), None);
    }

    #[test]
    fn copy_that_was_made_right_after_a_write_is_incomplete() {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy_path] = ["heads.log", "copy.log"].map(|name| directory.path().join(name));
        HeadLog::open(&path, false).set_complete(true);
        std::fs::copy(&path, &copy_path).unwrap();
        assert_eq!(HeadLog::open(&copy_path, false).list_keys(), None);
    }
}
