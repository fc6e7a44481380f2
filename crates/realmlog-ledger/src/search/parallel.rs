//! Spreads the building of an index over a few threads.

use std::num::NonZero;
use std::sync::LazyLock;
use std::thread;

const MAX_THREADS: usize = 4;

/// Returns `map` of each of `items`, in order. The threads inherit the caller's priority.
pub fn map_in_parallel<T: Sync, R: Send>(items: &[T], map: impl Fn(&T) -> R + Sync) -> Vec<R> {
    static THREAD_COUNT: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS));
    let map_part = |part: &[T]| Vec::from_iter(part.iter().map(&map));
    let mut parts = items.chunks(items.len().div_ceil(*THREAD_COUNT).max(1));
    let first_part = parts.next().unwrap_or_default();
    thread::scope(|scope| {
        let threads = Vec::from_iter(parts.map(|part| scope.spawn(move || map_part(part))));
        let mut results = map_part(first_part);
        for thread in threads {
            results.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        results
    })
}
