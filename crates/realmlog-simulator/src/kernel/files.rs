//! Real files, with everything replaced that varies between runs or file systems.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::CStr;

use rand::RngExt;

use super::clock::{self, MICROSECOND, MILLISECOND, Time};
use super::machine::{Address, Call};
use super::{Kernel, Step};

/// They describe the real machine and process.
const HIDDEN_DIRECTORIES: [&[u8]; 2] = [b"/proc/", b"/sys/"];
const BOOT_ID_PATH: &[u8] = b"/proc/sys/kernel/random/boot_id";
const BOOT_ID: &[u8] = b"00000000-0000-4000-8000-000000000001\n";
const BLOCK_BYTES: i64 = 4096;
const FILE_SYSTEM_BLOCK_COUNT: u64 = 1 << 28;
/// Offsets in `linux_dirent64`.
const ENTRY_LENGTH_OFFSET: usize = 16;
const ENTRY_NAME_OFFSET: usize = 19;

#[derive(Clone, Copy)]
struct Inode {
    number: u64,
    created_at: Time,
    modified_at: Time,
}

#[derive(Default)]
pub(super) struct FileTable {
    /// By real inode number.
    inodes: BTreeMap<u64, Inode>,
    inode_count: u64,
    /// By descriptor, the real inode number.
    written_files: BTreeMap<i32, Option<u64>>,
    /// By descriptor, the directory entries that have not been returned yet.
    listings: BTreeMap<i32, VecDeque<Vec<u8>>>,
}

impl FileTable {
    fn get_inode(&mut self, real_number: u64) -> &mut Inode {
        self.inodes.entry(real_number).or_insert_with(|| {
            self.inode_count += 1;
            let time = clock::get_time();
            Inode { number: self.inode_count, created_at: time, modified_at: time }
        })
    }

    /// Gives a new file a new identity, even if the file system has reused an inode.
    fn record_creation(&mut self, directory: i32, path: &CStr) {
        if let Some(real_number) = find_inode_number(directory, path) {
            self.inodes.remove(&real_number);
            self.get_inode(real_number);
        }
    }

    pub fn modify_file(&mut self, call: Call) -> Step {
        let descriptor = call.get_integer(0);
        let entry = self.written_files.entry(descriptor);
        if let Some(real_number) = *entry.or_insert_with(|| find_inode_number(descriptor, c"")) {
            // The standard streams are unknown, and must not take a number.
            self.inodes
                .entry(real_number)
                .and_modify(|inode| inode.modified_at = clock::get_time());
        }
        Step::Return(call.forward())
    }

    pub fn forget_descriptor(&mut self, descriptor: i32) {
        self.written_files.remove(&descriptor);
        self.listings.remove(&descriptor);
    }

    pub fn create_directory(&mut self, call: Call) -> Step {
        let ((directory, path_index), result) =
            (locate_path(call, libc::SYS_mkdirat), call.forward());
        if result == 0 {
            self.record_creation(directory, call.get_address(path_index).get_string());
        }
        Step::Return(result)
    }

    /// Handles the calls that write a `stat` to `output`.
    pub fn handle_stat(&mut self, call: Call, output: Address) -> Step {
        let result = call.forward();
        if let Some(mut status) = output.read::<libc::stat>().filter(|_| result == 0) {
            let inode = *self.get_inode(status.st_ino);
            let [_, modified_at] = inode.list_times();
            (status.st_ino, status.st_blksize) = (inode.number, BLOCK_BYTES);
            status.st_blocks = status.st_size / 512;
            (status.st_ctime, status.st_ctime_nsec) = (modified_at.tv_sec, modified_at.tv_nsec);
            (status.st_mtime, status.st_mtime_nsec) = (modified_at.tv_sec, modified_at.tv_nsec);
            (status.st_atime, status.st_atime_nsec) = (modified_at.tv_sec, modified_at.tv_nsec);
            output.write(status);
        }
        Step::Return(result)
    }

    pub fn handle_statx(&mut self, call: Call) -> Step {
        let (result, output) = (call.forward(), call.get_address(4));
        if let Some(mut status) = output.read::<libc::statx>().filter(|_| result == 0) {
            let inode = *self.get_inode(status.stx_ino);
            let [created_at, modified_at] = inode.list_times();
            (status.stx_ino, status.stx_blocks) = (inode.number, status.stx_size / 512);
            status.stx_mask |= libc::STATX_BTIME;
            for (field, time) in [
                (&mut status.stx_btime, created_at),
                (&mut status.stx_ctime, modified_at),
                (&mut status.stx_mtime, modified_at),
                (&mut status.stx_atime, modified_at),
            ] {
                (field.tv_sec, field.tv_nsec) = (time.tv_sec, time.tv_nsec as u32);
            }
            output.write(status);
        }
        Step::Return(result)
    }

    /// Lists a directory in order of name.
    pub fn list_directory(&mut self, call: Call) -> Step {
        let descriptor = call.get_integer(0);
        let (output, capacity) = (call.get_address(1), call.get_size(2));
        let listing = self.listings.entry(descriptor).or_insert_with(|| {
            let mut entries = Vec::new();
            while let length @ 1.. = call.forward() {
                let mut bytes = output.get_bytes(length as usize);
                while let Some(&[low, high, ..]) = bytes.get(ENTRY_LENGTH_OFFSET..) {
                    let entry;
                    (entry, bytes) = bytes.split_at(u16::from_le_bytes([low, high]).into());
                    entries.push(entry.to_vec());
                }
            }
            entries
                .sort_by(|left, right| left[ENTRY_NAME_OFFSET..].cmp(&right[ENTRY_NAME_OFFSET..]));
            entries.into()
        });
        let mut length = 0;
        while let Some(entry) = listing.pop_front_if(|entry| length + entry.len() <= capacity) {
            output.get_item::<u8>(length).write_bytes(&entry);
            length += entry.len();
        }
        Step::Return(length as i64)
    }
}

impl Inode {
    fn list_times(self) -> [libc::timespec; 2] {
        [self.created_at, self.modified_at]
            .map(|time| clock::convert_to_reading(libc::CLOCK_REALTIME, time))
    }
}

impl Kernel {
    pub(super) fn open_file(&mut self, call: Call) -> Step {
        let (directory, path_index) = locate_path(call, libc::SYS_openat);
        let (path, flags) =
            (call.get_address(path_index).get_string(), call.get_integer(path_index + 1));
        if path.to_bytes() == BOOT_ID_PATH {
            return Step::Return(self.track_real_descriptor(create_memory_file(BOOT_ID)));
        }
        if HIDDEN_DIRECTORIES.iter().any(|prefix| path.to_bytes().starts_with(prefix)) {
            return Step::fail(libc::ENOENT);
        }
        let is_new = flags & libc::O_CREAT != 0 && find_inode_number(directory, path).is_none();
        let result = call.with_integer(path_index + 1, flags & !libc::O_DIRECT).forward();
        if is_new {
            self.files.record_creation(directory, path);
        }
        Step::Return(self.track_real_descriptor(result))
    }

    /// Only takes time. A node's `Disk` decides what an injected power loss undoes.
    pub(super) fn sync_file(&mut self) -> Step {
        let max_delay =
            if self.rng.random_ratio(1, 100) { 30 * MILLISECOND } else { 2 * MILLISECOND };
        Step::ReturnAfter(0, self.rng.random_range(100 * MICROSECOND..max_delay))
    }
}

/// Reports a large file system that is half full.
pub(super) fn handle_statfs(call: Call) -> Step {
    let (result, output) = (call.forward(), call.get_address(1));
    if let Some(mut usage) = output.read::<libc::statfs>().filter(|_| result == 0) {
        (usage.f_bsize, usage.f_frsize) = (BLOCK_BYTES, BLOCK_BYTES);
        usage.f_blocks = FILE_SYSTEM_BLOCK_COUNT;
        (usage.f_bfree, usage.f_bavail) = (usage.f_blocks / 2, usage.f_blocks / 2);
        output.write(usage);
    }
    Step::Return(result)
}

/// Returns the base directory and the index of the path argument. `relative_number` is the variant
/// of the call that takes a directory.
fn locate_path(call: Call, relative_number: i64) -> (i32, usize) {
    if call.number == relative_number { (call.get_integer(0), 1) } else { (libc::AT_FDCWD, 0) }
}

/// An empty `path` selects the descriptor `directory` itself.
fn find_inode_number(directory: i32, path: &CStr) -> Option<u64> {
    // SAFETY: an all-zero `stat` is valid, and both addresses outlive the call.
    unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        let output = &raw mut status as u64;
        let arguments =
            [directory as u64, path.as_ptr() as u64, output, libc::AT_EMPTY_PATH as u64];
        (Call::new(libc::SYS_newfstatat, &arguments).forward() == 0).then_some(status.st_ino)
    }
}

/// Returns the descriptor of a new anonymous file with `content`, or `-errno`.
fn create_memory_file(content: &[u8]) -> i64 {
    // SAFETY: the addresses outlive the calls, and `pwrite` reads only the length of `content`.
    unsafe {
        let descriptor = Call::new(libc::SYS_memfd_create, &[c"".as_ptr() as u64]).forward();
        let arguments = [descriptor as u64, content.as_ptr() as u64, content.len() as u64];
        Call::new(libc::SYS_pwrite64, &arguments).forward();
        descriptor
    }
}
