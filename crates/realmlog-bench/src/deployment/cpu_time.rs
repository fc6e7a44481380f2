//! CPU time of single threads.

use std::collections::BTreeMap;
use std::fs;

use serde::{Deserialize, Serialize};

use crate::clock::get_time;
use crate::model::Micros;

/// The unit of CPU times in `/proc`, which Linux fixes for user space.
const TICKS_PER_SECOND: f64 = 100.0;

/// What one thread used in an interval.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct ThreadUsage {
    pub name: String,
    /// CPU time over the interval's duration.
    pub cores: f64,
}

/// The CPU time of a process's threads at one instant.
pub struct ThreadSnapshot {
    time: Micros,
    /// The name and CPU seconds by thread id.
    threads: BTreeMap<u32, (String, f64)>,
}

impl ThreadSnapshot {
    /// Reads the threads of a process. There are none if `process_id` is `None`.
    pub fn read(process_id: Option<u32>) -> Self {
        let entries = process_id.and_then(|id| fs::read_dir(format!("/proc/{id}/task")).ok());
        let parse_entry = |entry: fs::DirEntry| {
            parse_thread_stat(&fs::read_to_string(entry.path().join("stat")).ok()?)
        };
        let threads = entries.into_iter().flatten().flatten().filter_map(parse_entry);
        Self { time: get_time(), threads: threads.collect() }
    }

    /// Returns the thread that used the most CPU time since `earlier`.
    pub fn find_busiest_thread(&self, earlier: &Self) -> Option<ThreadUsage> {
        let seconds = (self.time - earlier.time).max(1) as f64 / 1e6;
        let usages = self.threads.iter().map(|(id, (name, cpu_seconds))| {
            let earlier_seconds = earlier.threads.get(id).map_or(0.0, |thread| thread.1);
            ThreadUsage { name: name.clone(), cores: (cpu_seconds - earlier_seconds) / seconds }
        });
        usages.max_by(|left, right| left.cores.total_cmp(&right.cores))
    }
}

/// Returns the thread's id, name, and user plus system time. The name may hold spaces and parentheses.
fn parse_thread_stat(stat: &str) -> Option<(u32, (String, f64))> {
    let (id, rest) = stat.split_once(" (")?;
    let (name, fields) = rest.rsplit_once(") ")?;
    let times = fields.split(' ').skip(11).take(2);
    let ticks: f64 = times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<_>>()?;
    Some((id.parse().ok()?, (name.to_owned(), ticks / TICKS_PER_SECOND)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busiest_thread_is_the_one_with_the_largest_increase() {
        let create_snapshot = |time, user_ticks: [u32; 2]| {
            let threads = [(7, "store"), (8, "loop (a) b")].into_iter().zip(user_ticks);
            let threads = threads.map(|((id, name), ticks)| {
                parse_thread_stat(&format!("{id} ({name}) S 1 2 3 4 5 6 7 8 9 10 {ticks} 50 9 9"))
            });
            ThreadSnapshot { time, threads: threads.flatten().collect() }
        };
        let (earlier, later) =
            (create_snapshot(0, [900, 0]), create_snapshot(2_000_000, [950, 150]));
        let expected = ThreadUsage { name: "loop (a) b".into(), cores: 0.75 };
        assert_eq!(later.find_busiest_thread(&earlier), Some(expected));
    }
}
