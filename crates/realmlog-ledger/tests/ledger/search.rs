//! Searches that run out of time or of index memory.

use std::time::Instant;

use foldhash::HashSet;
use realmlog_ledger::*;
use realmlog_protocol::*;

use crate::fixture::Fixture;

/// Searches with a deadline that has passed, so that each page covers at most one block. Returns the
/// entries in log order, and the number of empty pages that were incomplete.
fn search_entries(
    index: &SearchIndex,
    fixture: &Fixture,
    action: Permission,
    is_descending: bool,
) -> (Vec<StoredEntry>, usize) {
    let (ledger, realm) = (&fixture.governed, fixture.realm.id);
    let circles = HashSet::from_iter([realm.get_root_circle()]);
    let action = Some(action);
    let filter = EntryFilter { circles: &circles, author: None, action, since: None, until: None };
    let end = Cursor { commit_number: ledger.get_head(&realm).unwrap().number + 1, entry_index: 0 };
    let mut range = SearchRange {
        positions: Cursor::default()..end,
        is_descending,
        max_entries: usize::MAX,
        max_bytes: usize::MAX,
        deadline: Instant::now(),
    };
    let (mut entries, mut repetition_count) = (Vec::new(), 0);
    loop {
        let resolve_author = |id: &EvidenceId| Err(LedgerError::MissingEvidence(*id));
        let page = index.find_entries(ledger, &realm, &range, &filter, resolve_author).unwrap();
        match page.entries.last().map(|entry| entry.position) {
            Some(last) if is_descending => range.positions.end = last,
            Some(last) => {
                range.positions.start = Cursor { entry_index: last.entry_index + 1, ..last }
            }
            None => repetition_count += usize::from(!page.is_complete),
        }
        entries.extend(page.entries);
        assert!(repetition_count < 10, "a repeated search does not advance");
        if page.is_complete {
            break;
        }
    }
    if is_descending {
        entries.reverse();
    }
    (entries, repetition_count)
}

#[test]
fn search_resumes_at_block_boundaries_under_any_memory_bound() {
    let mut fixture = Fixture::new();
    let guest = fixture.guest.clone();
    let message = MessageReference { author: guest.get_identity(), post: EventId::ZERO };
    let indexes = [SearchIndex::default(), SearchIndex::with_capacity(0)];
    // Edits lie on both sides of each boundary, which falls inside a commit and between two.
    for (entry_count, block_count) in [(4_090, 1), (4_100, 2), (8_192, 2), (8_200, 3)] {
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
            let (entries, _) =
                search_entries(index, &fixture, Permission::MessageEdit, is_descending);
            assert!(entries == expected, "{entry_count} entries");
            // A search without results advances although nothing is cached, and moves no other search.
            let index = SearchIndex::with_capacity(0);
            let result = search_entries(&index, &fixture, Permission::RealmClose, is_descending);
            assert_eq!((result.0.len(), result.1), (0, block_count - 1));
            let (entries, _) =
                search_entries(&index, &fixture, Permission::MessageEdit, is_descending);
            assert!(entries == expected, "{entry_count} entries after another filter");
        }
    }
}
