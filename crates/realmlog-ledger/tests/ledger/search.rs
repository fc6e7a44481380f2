//! Searches that run out of time or of index memory.

use std::time::Instant;

use foldhash::HashSet;
use realmlog_ledger::*;
use realmlog_protocol::*;

use crate::fixture::Fixture;

/// Searches with a deadline that has passed, so that each page covers at most one block. Returns the
/// entries in log order, and the number of pages.
fn search_edits(
    index: &SearchIndex,
    fixture: &Fixture,
    is_descending: bool,
) -> (Vec<StoredEntry>, usize) {
    let (ledger, realm) = (&fixture.governed, fixture.realm.id);
    let circles = HashSet::from_iter([realm.get_root_circle()]);
    let action = Some(Permission::MessageEdit);
    let filter = EntryFilter { circles: &circles, author: None, action, since: None, until: None };
    let end = Cursor { commit_number: ledger.get_head(&realm).unwrap().number + 1, entry_index: 0 };
    let mut range = SearchRange {
        positions: Cursor::default()..end,
        is_descending,
        max_entries: usize::MAX,
        max_bytes: usize::MAX,
        deadline: Instant::now(),
    };
    let (mut entries, mut page_count) = (Vec::new(), 0);
    while !range.positions.is_empty() {
        let resolve_author = |id: &EvidenceId| Err(LedgerError::MissingEvidence(*id));
        let page = index.find_entries(ledger, &realm, &range, &filter, resolve_author).unwrap();
        entries.extend(page.entries);
        (range.positions, page_count) = (page.remaining, page_count + 1);
    }
    if is_descending {
        entries.reverse();
    }
    (entries, page_count)
}

#[test]
fn search_resumes_at_block_boundaries_under_any_memory_bound() {
    let mut fixture = Fixture::new();
    let guest = fixture.guest.clone();
    let message = MessageReference { author: guest.get_identity(), post: EventId::ZERO };
    let indexes = [SearchIndex::default(), SearchIndex::with_capacity(0)];
    // Edits lie on both sides of each boundary, which falls inside a commit and between two.
    for (entry_count, expected_page_count) in [(4_090, 1), (4_100, 2), (8_192, 2), (8_200, 3)] {
        while fixture.expected_entries.len() < entry_count {
            let start = fixture.expected_entries.len();
            let inputs = (start..entry_count.min(start + 1_000)).map(|ordinal| {
                let is_edit = (ordinal + 3) % 1_024 < 6;
                let action =
                    if is_edit { Action::MessageEdit(message) } else { Action::MessagePost };
                fixture.build_entry(&guest, action, "text")
            });
            let inputs = inputs.collect();
            fixture.commit_entries(inputs);
        }
        let mut expected = fixture.expected_entries.clone();
        expected.retain(|entry| entry.entry.event.action == Action::MessageEdit(message));
        for (index, is_descending) in
            indexes.iter().flat_map(|index| [(index, false), (index, true)])
        {
            let (entries, page_count) = search_edits(index, &fixture, is_descending);
            assert!(entries == expected, "{entry_count} entries");
            assert_eq!(page_count, expected_page_count);
        }
    }
}
