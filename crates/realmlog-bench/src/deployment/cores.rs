//! Divides a machine's CPUs between the nodes and the load generator.

use std::sync::LazyLock;

/// The CPUs that this process could use when it started.
pub static AVAILABLE_CPUS: LazyLock<Vec<usize>> = LazyLock::new(read_affinity);

/// With servers and a generator on one machine, the generator keeps at least one CPU in this many.
const GENERATOR_CPU_DIVISOR: usize = 4;

/// The CPUs of the nodes and the generator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuAssignment {
    /// The CPUs of each local node. Nodes beyond the list, which join later, use any CPU.
    pub node_cpus: Vec<Vec<usize>>,
    pub generator_cpus: Vec<usize>,
}

impl CpuAssignment {
    /// Gives the nodes at most `server_core_limit` of `cpus` in total. Each gets its element of `node_core_limits`
    /// as CPUs of its own if there are enough; otherwise they share all, and the resource monitor enforces that limit.
    pub fn divide(
        cpus: &[usize],
        node_core_limits: &[usize],
        server_core_limit: usize,
        has_generator: bool,
    ) -> Self {
        let reserved_count = if has_generator { cpus.len() / GENERATOR_CPU_DIVISOR } else { 0 };
        let total_limit = node_core_limits.iter().sum();
        let (server_cpus, other_cpus) =
            cpus.split_at((cpus.len() - reserved_count).min(server_core_limit).min(total_limit));
        let mut unassigned_cpus = server_cpus.iter().copied();
        let take_cpus = |limit: &usize| unassigned_cpus.by_ref().take(*limit).collect();
        let node_cpus = match server_cpus.len() == total_limit {
            true => node_core_limits.iter().map(take_cpus).collect(),
            false => vec![server_cpus.to_vec(); node_core_limits.len()],
        };
        Self {
            node_cpus,
            generator_cpus: if other_cpus.is_empty() { cpus } else { other_cpus }.to_vec(),
        }
    }
}

/// Parses a CPU list such as `0-3,8`.
pub fn parse_cpu_list(text: &str) -> Result<Vec<usize>, String> {
    let parse_range = |range: &str| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        Some(first.parse().ok()?..=last.parse().ok()?).filter(
            |range: &std::ops::RangeInclusive<usize>| !range.is_empty() && *range.end() < 1024,
        )
    };
    let ranges: Option<Vec<_>> = text.split(',').map(parse_range).collect();
    Ok(ranges
        .ok_or_else(|| format!("{text:?} is not a CPU list such as 0-3,8"))?
        .into_iter()
        .flatten()
        .collect())
}

/// Restricts every thread of a process to `cpus`. Threads that end meanwhile are skipped.
#[cfg(target_os = "linux")]
pub fn set_process_affinity(process_id: u32, cpus: &[usize]) {
    let mut cpu_set = rustix::thread::CpuSet::new();
    cpus.iter().for_each(|cpu| cpu_set.set(*cpu));
    for entry in
        std::fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten()
    {
        if let Some(thread) = entry
            .file_name()
            .to_str()
            .and_then(|name| rustix::thread::Pid::from_raw(name.parse().ok()?))
        {
            let _ = rustix::thread::sched_setaffinity(Some(thread), &cpu_set);
        }
    }
}

/// Only Linux has CPU affinity.
#[cfg(not(target_os = "linux"))]
pub fn set_process_affinity(_process_id: u32, _cpus: &[usize]) {}

fn read_affinity() -> Vec<usize> {
    #[cfg(target_os = "linux")]
    if let Ok(cpu_set) = rustix::thread::sched_getaffinity(None) {
        return (0..rustix::thread::CpuSet::MAX_CPU).filter(|cpu| cpu_set.is_set(*cpu)).collect();
    }
    (0..std::thread::available_parallelism().map_or(1, usize::from)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_get_their_own_cpus_only_if_there_are_enough() {
        let cpus = parse_cpu_list("0-30,31").unwrap();
        let shared = CpuAssignment::divide(&cpus, &[2; 60], 600, true);
        assert_eq!((&shared.node_cpus[59][..], &shared.generator_cpus[..]), cpus.split_at(24));
        let exclusive = CpuAssignment::divide(&cpus, &[2, 4, 2], 24, true);
        assert_eq!(exclusive.node_cpus, [&[0, 1][..], &[2, 3, 4, 5], &[6, 7]]);
        assert_eq!(CpuAssignment::divide(&cpus[..2], &[2; 9], 24, true).generator_cpus, [0, 1]);
        assert!(parse_cpu_list("3-1").is_err());
    }
}
