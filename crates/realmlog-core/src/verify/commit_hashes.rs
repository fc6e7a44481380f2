//! The hash chains of many runs, with one run per SHA-256 lane.

use realmlog_protocol::{CommitHeader, CommitRun, Domain, EntriesSummary, Hash};

use super::entries::ResolvedEntry;

#[derive(Clone, Copy)]
pub(super) struct CommitHashes {
    pub entries_hash: Hash,
    pub commit_hash: Hash,
}

/// Returns one item per commit of `runs`. `entries` has one item per entry of `runs`.
pub(super) fn hash_commits(
    runs: &[&CommitRun],
    mut entries: &[ResolvedEntry],
) -> Vec<CommitHashes> {
    let commits: Vec<_> = runs.iter().flat_map(|run| &run.commits).collect();
    let entries_hashes = EntriesSummary::compute_hashes(commits.iter().map(|commit| {
        let entries = entries.split_off(..commit.entries.len()).expect("every entry is resolved");
        (commit.handoff.as_deref(), entries.iter().map(ResolvedEntry::get_hashes))
    }));
    let mut all_hashes: Vec<_> = entries_hashes
        .into_iter()
        .map(|entries_hash| CommitHashes { entries_hash, commit_hash: Hash::ZERO })
        .collect();

    let mut unassigned = all_hashes.as_mut_slice();
    let mut chains: Vec<_> = runs
        .iter()
        .map(|run| {
            (*run, unassigned.split_off_mut(..run.commits.len()).expect("every commit has an item"))
        })
        .collect();
    let mut commit_hashes = Vec::with_capacity(chains.len());
    for index in 0..runs.iter().map(|run| run.commits.len()).max().unwrap_or(0) {
        chains.retain(|(_, hashes)| index < hashes.len());
        let headers = chains.iter().map(|(run, hashes)| build_header(run, hashes, index));
        Domain::Commit.append_hashes(headers, &mut commit_hashes);
        for ((_, hashes), hash) in chains.iter_mut().zip(commit_hashes.drain(..)) {
            hashes[index].commit_hash = hash;
        }
    }
    all_hashes
}

/// The commits before `index` must have their hash.
#[inline]
fn build_header(run: &CommitRun, hashes: &[CommitHashes], index: usize) -> CommitHeader {
    CommitHeader {
        realm: run.realm,
        number: run.first_number.saturating_add(index as u64),
        previous_hash: hashes[..index].last().map_or(run.previous_hash, |last| last.commit_hash),
        timestamp: run.commits[index].timestamp,
        entries_hash: hashes[index].entries_hash,
        state_digest: run.commits[index].state_digest,
    }
}
