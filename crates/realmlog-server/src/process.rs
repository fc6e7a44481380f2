//! Resource limits and usage of processes, from the operating system.

use std::fs;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

/// What one process has used. It is read from `/proc`, so only Linux provides it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ResourceUsage {
    /// User and system time of all threads.
    pub cpu_seconds: f64,
    pub resident_memory_bytes: u64,
    pub peak_resident_memory_bytes: u64,
    /// Resident memory that no file backs.
    pub anonymous_memory_bytes: u64,
    pub threads: u64,
}

impl ResourceUsage {
    pub fn read(process_id: u32) -> Result<Self> {
        let read_file = |name| {
            let path = format!("/proc/{process_id}/{name}");
            fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))
        };
        let (stat, status) = (read_file("stat")?, read_file("status")?);
        // utime and stime are the 12th and 13th fields after the parenthesized command name.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let cpu_ticks: u64 =
            fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
        // A process that has exited but was not reaped has no memory fields.
        let read_field = |name: &str| {
            let value = status.lines().find_map(|line| line.strip_prefix(name));
            value.and_then(|value| value.split_whitespace().next()?.parse().ok()).unwrap_or(0)
        };
        Ok(Self {
            cpu_seconds: cpu_ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            resident_memory_bytes: read_field("VmRSS:") * 1024,
            peak_resident_memory_bytes: read_field("VmHWM:") * 1024,
            anonymous_memory_bytes: read_field("RssAnon:") * 1024,
            threads: read_field("Threads:"),
        })
    }
}

/// The time of all CPUs of this machine since its boot.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MachineCpuTime {
    /// Includes idle time and steal time.
    pub total_seconds: f64,
    /// What the hypervisor has withheld.
    pub steal_seconds: f64,
}

impl MachineCpuTime {
    /// Returns zeros on a system that does not report it.
    pub fn read() -> Self {
        Self::parse(&fs::read_to_string("/proc/stat").unwrap_or_default()).unwrap_or_default()
    }

    fn parse(stat: &str) -> Option<Self> {
        // Steal time is the eighth column. The later ones repeat time of earlier ones.
        let columns = stat.strip_prefix("cpu ")?.split_whitespace().take(8);
        let ticks: Vec<f64> = columns.map(|column| column.parse().ok()).collect::<Option<_>>()?;
        let ticks_per_second = rustix::param::clock_ticks_per_second() as f64;
        Some(Self {
            total_seconds: ticks.iter().sum::<f64>() / ticks_per_second,
            steal_seconds: ticks.get(7)? / ticks_per_second,
        })
    }

    /// Returns the percentage of steal time since `earlier`, or 0 if no time has passed.
    pub fn compute_steal_percent(&self, earlier: &Self) -> u8 {
        let steal_seconds = self.steal_seconds - earlier.steal_seconds;
        (100.0 * steal_seconds / (self.total_seconds - earlier.total_seconds)).round() as u8
    }
}

/// Counts the open file descriptors of a process.
pub fn count_open_files(process_id: u32) -> Result<usize> {
    Ok(fs::read_dir(format!("/proc/{process_id}/fd"))?.count())
}

/// Raises this process's soft limit on open files, often only 1,024, to the hard limit.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let current = maximum.or(Some(10_240));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_time_is_the_eighth_column_of_all_cpus() {
        let parse = |stat| MachineCpuTime::parse(stat).unwrap();
        let earlier = parse("cpu  1 2 3 4 5 6 7 850 9 10\ncpu0 1 2 3 4 5 6 7 400 9 10\n");
        let later = parse("cpu  101 2 3 204 5 6 7 950 109 10\n");
        assert_eq!(earlier.steal_seconds, 8.5);
        assert_eq!(later.compute_steal_percent(&earlier), 25);
        assert_eq!(earlier.compute_steal_percent(&earlier), 0);
        assert_eq!(MachineCpuTime::parse("cpu  1 2 3 4\ncpu0 1 2 3 4\n"), None);
    }
}
