//! The processes that a command runs under, which identify a worker without a name.

use std::fs;

use realmlog_protocol::{Domain, Hash};

/// Programs that run one command after another, and fork to run several at once.
const SHELL_NAMES: [&str; 9] =
    ["ash", "bash", "busybox", "csh", "dash", "fish", "ksh", "tcsh", "zsh"];
/// An ancestor of every process, also of those in another container or after a reboot.
const ROOT: Caller = Caller { id: 0, is_sequential: false };

#[derive(Clone, Copy)]
pub struct Caller {
    pub id: u64,
    /// Whether the commands that it starts directly belong to one worker.
    pub is_sequential: bool,
}

/// Returns this process and then its ancestors, as far as `/proc` shows them, and then [`ROOT`].
pub fn list_callers() -> Vec<Caller> {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
    let namespace = fs::read_link("/proc/self/ns/pid").unwrap_or_default();
    let (mut callers, mut process_id) = (Vec::new(), std::process::id());
    while let Some((parent_id, start_time)) = read_parent_and_start_time(process_id) {
        let hash = Domain::RecordKey.hash(&(&boot_id, namespace.to_str(), process_id, start_time));
        callers.push(Caller { id: truncate_hash(hash), is_sequential: is_shell(process_id) });
        process_id = parent_id;
    }
    callers.push(ROOT);
    callers
}

pub fn truncate_hash(hash: Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

fn read_parent_and_start_time(process_id: u32) -> Option<(u32, u64)> {
    let status = fs::read(format!("/proc/{process_id}/stat")).ok()?;
    let status = String::from_utf8_lossy(&status);
    // The command name, in parentheses, can contain any character.
    let fields = Vec::from_iter(status.rsplit_once(')')?.1.split_whitespace());
    Some((fields.get(1)?.parse().ok()?, fields.get(19)?.parse().ok()?))
}

fn is_shell(process_id: u32) -> bool {
    let path = fs::read_link(format!("/proc/{process_id}/exe")).unwrap_or_default();
    let file_name = path.file_name().unwrap_or_default().to_string_lossy();
    // Ignores a suffix, as in `zsh-5.9` and `bash (deleted)`.
    let name = file_name.split(|character: char| !character.is_ascii_alphabetic()).next();
    name.is_some_and(|name| SHELL_NAMES.contains(&name))
}
