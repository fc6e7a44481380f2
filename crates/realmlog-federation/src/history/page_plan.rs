//! Divides a range of commits into page requests.
//!
//! A request names commits, but a source ends its page at a size, and one commit holds between one
//! and thousands of events. So the plan learns the mean size of commits from the pages that arrive,
//! and halves what a full page has left out. The halves run in parallel, and are halved in turn.

use std::collections::BTreeMap;

use realmlog_protocol::RealmId;

use crate::wire::{MAX_PAGE_BYTES, PageRequest};

pub(super) const MIN_PAGE_LIMIT_BYTES: u64 = 64 << 10;
/// Half the limit, so that few pages end early.
const TARGET_PAGE_BYTES: u64 = MAX_PAGE_BYTES as u64 / 2;
/// Bounds how long one page holds its realm's write lock.
const MAX_COMMITS_PER_PAGE: u64 = 1_024;
/// Each page reduces the weight of the earlier ones by this part, so that one burst changes little.
const DECAY_DIVISOR: u64 = 16;
/// A request names at most this many times the commits of the sample that sizes it.
const MAX_EXTRAPOLATION: u64 = 4;
/// Limits the first page of a pull, which an unsigned claim can cause, to 32 commits and 256 KiB.
const INITIAL_SAMPLE: Sample = Sample { commit_count: 8, byte_count: 32 << 10 };
/// The same for a realm that is busy enough for relays. Most of its gaps then take one round trip.
const BUSY_SAMPLE: Sample = Sample { commit_count: 64, byte_count: 256 << 10 };

/// Some commits, and their size as a source counts it.
#[derive(Clone, Copy, Debug)]
struct Sample {
    commit_count: u64,
    byte_count: u64,
}

#[derive(Clone, Copy, Debug)]
struct Gap {
    last_number: u64,
    /// The most commits in one request.
    max_count: u64,
}

pub(super) struct PagePlan {
    realm: RealmId,
    /// The commits that no request or page covers, by their first number. Gaps can overlap.
    gaps: BTreeMap<u64, Gap>,
    /// The pages received, with decreasing weights.
    recent_pages: Sample,
    /// Whether a large page has arrived. Until then requests reserve little memory.
    is_long: bool,
}

impl PagePlan {
    pub fn new(realm: RealmId, first_number: u64, last_number: u64, is_busy: bool) -> Self {
        let recent_pages = if is_busy { BUSY_SAMPLE } else { INITIAL_SAMPLE };
        let mut plan = Self { realm, gaps: BTreeMap::new(), recent_pages, is_long: is_busy };
        plan.add_gap(first_number, last_number, MAX_COMMITS_PER_PAGE);
        plan
    }

    /// Returns the request for the earliest commits that none covers.
    pub fn get_next_request(&self) -> Option<PageRequest> {
        let (&first_number, gap) = self.gaps.first_key_value()?;
        let Sample { commit_count, byte_count } = self.recent_pages;
        let bytes_per_commit = byte_count.div_ceil(commit_count).max(1);
        let max_count = gap.max_count.min(MAX_EXTRAPOLATION * commit_count);
        let count = (TARGET_PAGE_BYTES / bytes_per_commit).clamp(1, max_count);
        let last_number = gap.last_number.min(first_number.saturating_add(count - 1));
        let max_bytes = match self.is_long {
            true => MAX_PAGE_BYTES.into(),
            false => 2 * (last_number - first_number + 1) * bytes_per_commit,
        };
        let max_bytes = max_bytes.clamp(MIN_PAGE_LIMIT_BYTES, MAX_PAGE_BYTES.into());
        Some(PageRequest {
            realm: self.realm,
            first_number,
            last_number,
            max_bytes: max_bytes as u32,
        })
    }

    /// Notes that a request or a page covers the commits from `first_number` through `last_number`.
    pub fn cover_commits(&mut self, first_number: u64, last_number: u64) {
        while let Some((&gap_start, _)) = self.gaps.range(first_number..=last_number).next()
            && let Some(gap) = self.gaps.remove(&gap_start)
        {
            if gap.last_number > last_number {
                self.add_gap(last_number + 1, gap.last_number, gap.max_count);
            }
        }
    }

    /// Notes that the page of `request` ends at `last_number`, which may be before or after the
    /// requested commit.
    pub fn record_page(&mut self, request: &PageRequest, last_number: u64, byte_count: u64) {
        let commit_count = last_number - request.first_number + 1;
        let decay = |count: u64| count - count.div_ceil(DECAY_DIVISOR);
        self.recent_pages = Sample {
            commit_count: decay(self.recent_pages.commit_count) + commit_count,
            byte_count: decay(self.recent_pages.byte_count) + byte_count,
        };
        self.is_long |= byte_count > INITIAL_SAMPLE.byte_count * MAX_EXTRAPOLATION;
        self.cover_commits(request.first_number, last_number);
        if last_number < request.last_number {
            // A small page has ended for lack of a certificate, and says nothing about the rest.
            let max_count = match 2 * byte_count > request.max_bytes.into() {
                true => (request.last_number - last_number).div_ceil(2).max(commit_count / 2),
                false => MAX_COMMITS_PER_PAGE,
            };
            self.add_gap(last_number + 1, request.last_number, max_count);
        }
    }

    /// Notes that the page from `first_number` through `last_number` has been discarded.
    pub fn uncover_commits(&mut self, first_number: u64, last_number: u64) {
        self.add_gap(first_number, last_number, MAX_COMMITS_PER_PAGE);
    }

    fn add_gap(&mut self, first_number: u64, last_number: u64, max_count: u64) {
        if first_number <= last_number {
            let gap = self.gaps.entry(first_number).or_insert(Gap { last_number, max_count });
            gap.last_number = gap.last_number.max(last_number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers up to 32 requests per round trip from commits of `sizes` bytes. A page ends only at
    /// a multiple of `certificate_interval`. Returns the round trips and the bytes sent.
    fn simulate_pull(sizes: &[u64], certificate_interval: u64) -> (u32, u64) {
        let last_number = sizes.len() as u64 - 1;
        let mut plan = PagePlan::new(RealmId::default(), 0, last_number, false);
        let (mut is_received, mut sent_bytes) = (vec![false; sizes.len()], 0);
        for round_count in 0.. {
            let take_request = || {
                let request = plan.get_next_request()?;
                plan.cover_commits(request.first_number, request.last_number);
                Some(request)
            };
            let window = [1, 8].get(round_count as usize).copied().unwrap_or(32);
            let requests: Vec<_> = std::iter::from_fn(take_request).take(window).collect();
            if requests.is_empty() {
                assert!(is_received.iter().all(|is_received| *is_received));
                return (round_count, sent_bytes);
            }
            for request in requests {
                let (mut byte_count, mut end) = (0, None);
                for number in request.first_number..=last_number {
                    byte_count += sizes[number as usize];
                    if end.is_some()
                        && (byte_count > request.max_bytes.into() || number > request.last_number)
                    {
                        break;
                    }
                    if number % certificate_interval == 0 || number == last_number {
                        end = Some((number, byte_count));
                    }
                }
                let (end_number, byte_count) = end.unwrap();
                is_received[request.first_number as usize..=end_number as usize].fill(true);
                sent_bytes += byte_count;
                plan.record_page(&request, end_number, byte_count);
            }
        }
        unreachable!("the loop returns")
    }

    /// Returns commits of 1 KiB, alternating every `period` commits with ones of up to 400 KiB.
    fn build_uneven_sizes(period: u64) -> Vec<u64> {
        let get_size = |number: u64| match (number / period) % 2 {
            0 => 1 << 10,
            _ => (1 + number * 7_919 % 400) << 10,
        };
        (0..4_000).map(get_size).collect()
    }

    #[test]
    fn commits_of_uneven_size_are_fetched_once_and_in_few_round_trips() {
        for period in [1, 40, 1_000, 4_000] {
            let sizes = build_uneven_sizes(period);
            let total_bytes: u64 = sizes.iter().sum();

            let (round_count, sent_bytes) = simulate_pull(&sizes, 1);

            let min_count = total_bytes.div_ceil(32 * TARGET_PAGE_BYTES);
            assert!(u64::from(round_count) <= 2 * min_count + 4, "period {period}: {round_count}");
            assert_eq!(sent_bytes, total_bytes);
        }
    }

    #[test]
    fn short_bursts_do_not_make_the_pages_between_them_small() {
        let get_size = |number: u64| if number % 1_000 < 12 { 150 << 10 } else { 2 << 10 };
        let sizes = Vec::from_iter((0..100_000).map(get_size));

        let (round_count, _) = simulate_pull(&sizes, 1);

        let min_count = sizes.iter().sum::<u64>().div_ceil(32 * TARGET_PAGE_BYTES);
        assert!(u64::from(round_count) <= min_count * 3 / 2 + 2, "{round_count} for {min_count}");
    }

    #[test]
    fn every_commit_stays_in_a_gap_or_a_page_when_pages_overlap_and_are_discarded() {
        for mut state in 0..500_u64 {
            let mut draw_below = |bound: u64| {
                state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                (state >> 33) % bound
            };
            let mut plan = PagePlan::new(RealmId::default(), 0, 199, false);
            let (mut requests, mut pages) = (Vec::<PageRequest>::new(), Vec::new());
            for _ in 0..100 {
                match draw_below(4) {
                    0 if !requests.is_empty() => {
                        let request = requests.remove(draw_below(requests.len() as u64) as usize);
                        let last_number = request.first_number + draw_below(12);
                        plan.record_page(&request, last_number, TARGET_PAGE_BYTES);
                        pages.push(request.first_number..=last_number);
                    }
                    1 if !pages.is_empty() => {
                        let page = pages.remove(draw_below(pages.len() as u64) as usize);
                        plan.uncover_commits(*page.start(), *page.end());
                    }
                    _ => requests.extend(plan.get_next_request().inspect(|request| {
                        plan.cover_commits(request.first_number, request.last_number);
                    })),
                }
                let requested =
                    requests.iter().map(|request| request.first_number..=request.last_number);
                let gaps =
                    plan.gaps.iter().map(|(first_number, gap)| *first_number..=gap.last_number);
                let ranges = Vec::from_iter(requested.chain(gaps).chain(pages.iter().cloned()));
                assert!((0..200).all(|number| ranges.iter().any(|range| range.contains(&number))));
            }
        }
    }

    #[test]
    fn a_source_with_few_certificates_sends_little_twice() {
        for (sizes, interval) in [(vec![1 << 10; 50_000], 1_000), (build_uneven_sizes(1), 7)] {
            let (_, sent_bytes) = simulate_pull(&sizes, interval);

            assert!(
                sent_bytes < 2 * sizes.iter().sum::<u64>(),
                "interval {interval}: {sent_bytes}"
            );
        }
    }
}
