//! The memory that this process may use.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// Resource limits also count the stacks and allocator regions that are reserved and not used.
const RESERVED_ADDRESS_BYTES: u64 = 320 << 20;

/// Returns the lowest of the machine's memory, the limits of the process's control group and its
/// ancestors, and its resource limits.
pub(crate) fn read_memory_limit() -> usize {
    let read_file = |path: &str| fs::read_to_string(path).unwrap_or_default();
    let limits = [Resource::Data, Resource::As].into_iter().filter_map(|it| getrlimit(it).current);
    let limits = limits
        .map(|limit| limit - (limit / 2).min(RESERVED_ADDRESS_BYTES))
        .chain(parse_total_memory(&read_file("/proc/meminfo")))
        .chain(list_group_limits(Path::new("/sys/fs/cgroup"), &read_file("/proc/self/cgroup")));
    limits.min().and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

fn parse_total_memory(meminfo: &str) -> Option<u64> {
    let value = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    value.split_whitespace().next()?.parse::<u64>().ok()?.checked_mul(1024)
}

/// `groups` is the content of `/proc/self/cgroup`, of version 1 or 2.
fn list_group_limits(root: &Path, groups: &str) -> Vec<u64> {
    let mut limits = Vec::new();
    for line in groups.lines() {
        let (directory, file_name, group) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, "", group] => (root.to_owned(), "memory.max", group),
            [_, "memory", group] => (root.join("memory"), "memory.limit_in_bytes", group),
            _ => continue,
        };
        for ancestor in Path::new(group.trim_start_matches('/')).ancestors() {
            let text = fs::read_to_string(directory.join(ancestor).join(file_name));
            limits.extend(text.ok().and_then(|text| text.trim().parse::<u64>().ok()));
        }
    }
    limits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_of_both_group_versions_and_their_ancestors_are_found() {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("system/node/memory.max", "max\n"),
            ("system/memory.max", "5\n"),
            ("memory/memory.limit_in_bytes", "7\n"),
        ] {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let groups = "0::/system/node\n4:memory:/container\n3:cpu:/system\nmalformed";
        assert_eq!(list_group_limits(root.path(), groups), [5, 7]);
        assert_eq!(parse_total_memory("MemTotal:       2 kB\n"), Some(2048));
    }
}
