//! Damage in a mirror costs only the damaged item, because the mirror may be the only copy.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use realmlog_ledger::*;
use realmlog_protocol::*;

use crate::fixture::{Fixture, TestLedger, flip_bit, wait_until};
use crate::remote::{MemorySource, reopen_over_budget, reopen_with_source};

const METADATA_NAME: &str = "caller's value";

/// Two realms, whose commits alternate in the files of a closed mirror.
struct Scenario {
    fixtures: [Fixture; 2],
    original: TestLedger,
}

impl Scenario {
    fn new(has_checkpoint: bool) -> Self {
        let mut fixtures = [1, 2].map(|nonce| Fixture::with_genesis_nonce([nonce; 8]));
        let mut original = fixtures[0].create_mirror(|options| options.segment_bytes = 2048);
        fixtures[1].store_evidence(&original);
        for entry_count in [1, 17, 1] {
            for fixture in &mut fixtures {
                fixture.commit_posts(1, entry_count);
                fixture.synchronize(&original, true);
                original.flush().unwrap();
            }
        }
        if has_checkpoint {
            original.write_checkpoint("");
        }
        original.close();
        Self { fixtures, original }
    }

    /// Opens a copy of the files after `damage` has changed it. Rebuilds it if a scrub finds damage
    /// outside the bodies.
    fn open_damaged_copy(&self, damage: impl FnOnce(&Path)) -> TestLedger {
        let mut mirror = TestLedger::new(LedgerKind::Mirror, |_| {});
        mirror.close();
        for path in self.original.list_files("") {
            fs::copy(&path, mirror.get_path().join(path.file_name().unwrap())).unwrap();
        }
        damage(&mirror.get_path());
        mirror.reopen_or_substitute();
        if mirror.scrub_files(drop).is_err() && mirror.get_mirror_damage().first_error.is_some() {
            mirror.set_aside().unwrap();
            mirror.reopen_or_substitute();
        }
        mirror
    }

    /// Checks every entry, and returns the number of bodies that are unavailable.
    fn count_unavailable_bodies(&self, mirror: &TestLedger) -> usize {
        let mut unavailable_count = 0;
        for fixture in &self.fixtures {
            let entries = mirror.read_all_entries(&fixture.realm.id).unwrap();
            assert_eq!(entries.len(), fixture.expected_entries.len());
            for (entry, expected) in entries.into_iter().zip(&fixture.expected_entries) {
                let is_unavailable = entry.body == BodyStatus::Unavailable;
                unavailable_count += usize::from(is_unavailable);
                let body = if is_unavailable { expected.body.clone() } else { entry.body.clone() };
                assert_eq!(&StoredEntry { body, ..entry }, expected);
            }
        }
        unavailable_count
    }
}

/// Supplies the evidence, and then single commits at which an import stops, until nothing is
/// left in the damaged files. Returns the number of those commits.
fn supply_commits(fixtures: &[Fixture], mirror: &TestLedger) -> usize {
    let governed = TestLedger::new(LedgerKind::Governed, |_| {});
    let ledgers = Ledgers { governed: Arc::clone(&governed), mirror: Arc::clone(mirror) };
    fixtures.iter().for_each(|fixture| fixture.store_evidence(mirror));
    let mut supplied_count = 0;
    for fixture in fixtures {
        loop {
            ledgers.continue_salvage().unwrap();
            let number = mirror.get_commit_count(&fixture.realm.id);
            let request = HistoryRequest {
                first_number: number,
                last_number: number,
                max_bytes: 1 << 20,
                include_bodies: true,
            };
            let page = fixture.governed.read_history_page(&fixture.realm.id, &request);
            let Some(page) = page.unwrap() else { break };
            assert_eq!(fixture.apply_run(mirror, page.run, page.bodies).failure, None);
            supplied_count += 1;
        }
    }
    assert_eq!(mirror.list_salvaged_realms(), []);
    assert_eq!(list_damaged_files(mirror), [] as [PathBuf; 0]);
    supplied_count
}

fn list_damaged_files(mirror: &TestLedger) -> Vec<PathBuf> {
    let list =
        |path: PathBuf| fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
    list(get_damaged_mirrors_directory(&mirror.get_path())).flat_map(list).collect()
}

fn list_offsets(path: &Path, step: usize) -> impl Iterator<Item = usize> + use<> {
    let length = path.metadata().unwrap().len() as usize;
    (0..length).step_by(step).chain(length.checked_sub(1))
}

#[test]
fn damaged_index_state_or_manifest_costs_nothing() {
    let scenario = Scenario::new(true);
    for suffix in [".index", ".snapshot", "manifest", "manifest-copy"] {
        let [path] = &scenario.original.list_files(suffix)[..] else { panic!("one {suffix} file") };
        let name = path.file_name().unwrap();
        let assert_complete = |damage: &dyn Fn(&Path)| {
            let mirror = scenario.open_damaged_copy(|directory| damage(&directory.join(name)));
            assert_eq!(scenario.count_unavailable_bodies(&mirror), 0, "{name:?}");
            assert_eq!(list_damaged_files(&mirror), [] as [PathBuf; 0], "{name:?}");
            mirror.scrub_files(drop).unwrap();
        };
        list_offsets(path, 131).for_each(|offset| assert_complete(&|path| flip_bit(path, offset)));
        assert_complete(&|path| fs::write(path, b"").unwrap());
        assert_complete(&|path| fs::remove_file(path).unwrap());
    }
    let mirror = scenario.open_damaged_copy(|directory| {
        fs::remove_file(directory.join("manifest")).unwrap();
        fs::remove_file(directory.join("manifest-copy")).unwrap();
    });
    assert_eq!(scenario.count_unavailable_bodies(&mirror), 0);
}

#[test]
fn damaged_body_costs_only_that_body_and_is_repaired_in_place() {
    for has_checkpoint in [false, true] {
        let scenario = Scenario::new(has_checkpoint);
        for path in
            [".messages", ".values"].map(|suffix| scenario.original.list_files(suffix)).concat()
        {
            for offset in list_offsets(&path, 97) {
                let name = path.file_name().unwrap();
                let mirror = scenario.open_damaged_copy(|it| flip_bit(&it.join(name), offset));
                assert_eq!(scenario.count_unavailable_bodies(&mirror), 1);
                let MirrorDamage { bodies, first_error: None } = mirror.get_mirror_damage() else {
                    panic!("a damaged body needs no rebuild")
                };
                let [(realm, position)] = Vec::from_iter(bodies.into_keys())[..] else { panic!() };
                let fixture = scenario.fixtures.iter().find(|it| it.realm.id == realm).unwrap();
                let stored = fixture.governed.read_entry(&realm, position).unwrap().unwrap();
                let repair = |body| mirror.repair_mirrored_body(&realm, position, body);
                let other_body = Body::new("another text");

                assert!(!repair(None).unwrap());
                assert!(repair(Some(&other_body)).is_err());
                assert!(repair(stored.body.get_present()).unwrap());

                assert_eq!(scenario.count_unavailable_bodies(&mirror), 0);
                assert!(mirror.get_mirror_damage().bodies.is_empty());
            }
        }
    }
}

#[test]
fn damaged_record_needs_only_the_commits_that_use_its_bytes() {
    for has_checkpoint in [false, true] {
        let scenario = Scenario::new(has_checkpoint);
        let mut supplied_counts = Vec::new();
        for path in scenario.original.list_files(".records") {
            for offset in list_offsets(&path, 211) {
                let name = path.file_name().unwrap();
                let mirror = scenario.open_damaged_copy(|it| flip_bit(&it.join(name), offset));
                for fixture in &scenario.fixtures {
                    let (realm, salvaged) = (fixture.realm.id, mirror.list_salvaged_realms());
                    let commit_count = fixture.governed.get_commit_count(&realm);
                    let is_reported = salvaged.iter().any(|(_, salvaged)| {
                        salvaged.commit_count == commit_count
                            && salvaged.realm.is_none_or(|other| other == realm)
                    });
                    let is_complete = mirror.get_commit_count(&realm) == commit_count;
                    assert!(is_complete || is_reported, "{name:?}, offset {offset}");
                }
                supplied_counts.push(supply_commits(&scenario.fixtures, &mirror));
                assert_eq!(scenario.count_unavailable_bodies(&mirror), 0);
            }
        }
        assert!(supplied_counts.iter().all(|count| *count <= 1), "{supplied_counts:?}");
    }
}

/// Two realms whose posts share one batch of admissions. The first post's record has every literal
/// to which the later records of both realms refer.
struct SharedLiterals {
    fixtures: [Fixture; 2],
    mirror: TestLedger,
    path: PathBuf,
    /// The offsets of the first post's commit, which is commit 2 of the first realm.
    offsets: Range<usize>,
    literals: Vec<[u8; 32]>,
}

impl SharedLiterals {
    fn new() -> Self {
        let mut fixtures = [1, 2].map(|nonce| Fixture::with_genesis_nonce([nonce; 8]));
        let mut mirror = fixtures[0].create_mirror(|_| {});
        fixtures.iter().for_each(|fixture| fixture.synchronize(&mirror, true));
        let (entries, bodies): (Vec<_>, Vec<_>) = [0, 1, 1, 1]
            .into_iter()
            .map(|index| {
                let guest = fixtures[index].guest.clone();
                fixtures[index].build_entry(&guest, Action::MessagePost, "text")
            })
            .unzip();
        let events = entries.into_iter().map(|entry| entry.event).collect();
        let mut posts =
            Vec::from_iter(fixtures[0].partner.admit_events(events).into_iter().zip(bodies));
        let Entry { event, admission: Admission { checkpoint, batch, .. } } = &posts[0].0;
        let ids =
            [event.evidence_id.0, checkpoint.organization.0, checkpoint.station_certificate.0];
        let mut literals = Vec::from(ids.map(|id| id.0));
        literals.extend(batch.signature.0.as_chunks::<32>().0);
        literals.push(batch.path.siblings[1].0);

        mirror.flush().unwrap();
        let path = mirror.list_files(".records").pop().unwrap();
        let start = path.metadata().unwrap().len() as usize;
        fixtures[0].commit_entries(vec![posts.remove(0)]);
        fixtures[0].synchronize(&mirror, true);
        mirror.flush().unwrap();
        let offsets = start..path.metadata().unwrap().len() as usize;
        literals.push(fixtures[0].realm.get_head().header.state_digest.0);
        fixtures[1].commit_entries(posts);
        for fixture in &mut fixtures {
            fixture.commit_posts(1, 17);
            fixture.synchronize(&mirror, true);
        }
        mirror.write_checkpoint("");
        mirror.close();
        Self { fixtures, mirror, path, offsets, literals }
    }

    fn damage_record(&mut self, damage: impl FnOnce(&mut [u8])) {
        let mut bytes = fs::read(&self.path).unwrap();
        damage(&mut bytes[self.offsets.clone()]);
        fs::write(&self.path, bytes).unwrap();
        self.mirror.reopen_or_substitute();
    }

    /// Rebuilds the mirror, and checks that it needs only the damaged commit.
    fn assert_rebuild_needs_one_commit(mut self) {
        self.mirror.set_aside().unwrap();
        self.mirror.reopen_or_substitute();
        assert_eq!(supply_commits(&self.fixtures, &self.mirror), 1);
        self.fixtures.iter().for_each(|fixture| fixture.assert_all_entries(&self.mirror));
    }
}

#[test]
fn damaged_byte_of_a_shared_literal_costs_no_other_commit() {
    for index in 0..SharedLiterals::new().literals.len() {
        let mut scenario = SharedLiterals::new();
        let literal = scenario.literals[index];
        scenario.damage_record(|record| {
            record[record.windows(32).position(|bytes| bytes == literal).unwrap() + 5] ^= 0x30;
        });
        let [damaged, other] = &scenario.fixtures;

        assert_eq!(scenario.mirror.restore_literals(Vec::new()).unwrap(), [(damaged.realm.id, 2)]);

        assert_eq!(scenario.mirror.list_realms_with_gaps().unwrap(), [(damaged.realm.id, 2)]);
        other.assert_all_entries(&scenario.mirror);
        scenario.assert_rebuild_needs_one_commit();
    }
}

#[test]
fn overwritten_ids_are_restored_from_the_evidence() {
    let mut scenario = SharedLiterals::new();
    let ids = scenario.literals[..3].to_vec();
    scenario.damage_record(|record| {
        for id in ids {
            let offset = record.windows(32).position(|bytes| bytes == id).unwrap();
            record[offset..offset + 32].fill(0xa5);
        }
    });

    scenario.mirror.set_aside().unwrap();
    scenario.mirror.reopen_or_substitute();

    scenario.fixtures[1].assert_all_entries(&scenario.mirror);
}

#[test]
fn zeroed_record_costs_no_other_commit_once_it_is_supplied() {
    let mut scenario = SharedLiterals::new();
    scenario.damage_record(|record| record.fill(0));
    scenario.assert_rebuild_needs_one_commit();

    let mut scenario = SharedLiterals::new();
    scenario.damage_record(|record| record.fill(0));
    let [damaged, other] = &scenario.fixtures;
    let realm = damaged.realm.id;
    assert!(scenario.mirror.restore_literals(Vec::new()).unwrap().contains(&(realm, 2)));
    assert!(scenario.mirror.read_all_entries(&other.realm.id).unwrap_err().is_corruption());
    let request =
        HistoryRequest { first_number: 2, last_number: 2, max_bytes: 0, include_bodies: false };
    let page = damaged.governed.read_history_page(&realm, &request).unwrap().unwrap();

    assert_eq!(scenario.mirror.restore_literals(page.run.commits).unwrap(), [(realm, 2)]);

    other.assert_all_entries(&scenario.mirror);
    scenario.mirror.set_aside().unwrap();
    scenario.mirror.reopen_or_substitute();
    other.assert_all_entries(&scenario.mirror);
}

#[test]
fn missing_or_truncated_segment_costs_only_its_items() {
    let scenario = Scenario::new(true);
    for suffix in [".records", ".messages"] {
        for path in scenario.original.list_files(suffix) {
            let (name, bytes) = (path.file_name().unwrap(), fs::read(&path).unwrap());
            let truncated = scenario.open_damaged_copy(|it| {
                fs::write(it.join(name), &bytes[..bytes.len() - 1]).unwrap()
            });
            assert!(supply_commits(&scenario.fixtures, &truncated) <= 1);
            assert!(scenario.count_unavailable_bodies(&truncated) <= 1);
            let mirror = scenario.open_damaged_copy(|it| fs::remove_file(it.join(name)).unwrap());
            let supplied_count = supply_commits(&scenario.fixtures, &mirror);
            let unavailable_count = scenario.count_unavailable_bodies(&mirror);
            assert_eq!(if suffix == ".records" { unavailable_count } else { supplied_count }, 0);
        }
    }
}

#[test]
fn damaged_files_keep_only_the_bodies_that_the_mirror_lacks() {
    let [mut blocked, mut intact] = [1, 2].map(|nonce| Fixture::with_genesis_nonce([nonce; 8]));
    let mut mirror = blocked.create_mirror(|_| {});
    intact.store_evidence(&mirror);
    intact.commit_action(Action::MessagePost, "imported text");
    intact.synchronize(&mirror, true);
    blocked.synchronize(&mirror, true);
    blocked.commit_action(Action::MessagePost, "text of the damaged commit");
    blocked.synchronize(&mirror, true);
    mirror.flush().unwrap();
    let path = mirror.list_files(".records").pop().unwrap();
    let damaged_offset = path.metadata().unwrap().len() as usize - 1;
    blocked.commit_action(Action::MessagePost, "text after the gap");
    blocked.synchronize(&mirror, true);
    let (realm, value) = (blocked.realm.id, Some(bytes::Bytes::from("value")));
    mirror.write_batch(|batch| batch.set_realm_metadata(&realm, METADATA_NAME, value.clone()));
    mirror.write_checkpoint("");
    flip_bit(&path, damaged_offset);

    assert!(mirror.read_all_entries(&realm).unwrap_err().is_corruption());
    intact.commit_posts(1, 1);
    intact.synchronize(&mirror, true);
    assert_eq!(mirror.list_realms_with_gaps().unwrap(), [(realm, 2)]);
    mirror.request_rebuild();
    assert!(mirror.get_failure().unwrap().is_corruption);
    mirror.set_aside().unwrap();

    for _ in 0..2 {
        mirror.reopen_or_substitute();
        intact.assert_all_entries(&mirror);
        assert_eq!(mirror.get_realm_metadata(&realm, METADATA_NAME), value);
        let [(_, salvaged)] = &mirror.list_salvaged_realms()[..] else { panic!("one realm") };
        assert_eq!((salvaged.realm, salvaged.commit_count), (Some(realm), 4));
        assert_eq!(salvaged.certified_header.as_ref().unwrap().0, blocked.realm.get_head().header);
        let bytes =
            list_damaged_files(&mirror).iter().flat_map(fs::read).flatten().collect::<Vec<_>>();
        let text = String::from_utf8_lossy(&bytes);
        assert!(text.contains("text after the gap") && !text.contains("imported text"));
    }
}

#[test]
fn commits_after_dropped_history_are_read_from_the_damaged_files() {
    let mut fixture = Fixture::new();
    let realm = fixture.realm.id;
    let mut mirror = fixture.create_mirror(|options| options.span_bytes = 1);
    for _ in 0..2 {
        fixture.commit_posts(2, 20);
        fixture.synchronize(&mirror, true);
    }
    let source = Arc::new(MemorySource::default());
    source.copy_commits(&fixture.governed, &realm);
    reopen_over_budget(&mut mirror, &source);
    wait_until("the history is dropped", || !mirror.has_text_on_disk("post 2"));
    reopen_with_source(&mut mirror, &source);
    let first_number = mirror.get_commit_count(&realm);
    fixture.commit_posts(6, 17);
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    mirror.close();
    mirror.list_files(".snapshot").iter().for_each(|path| fs::write(path, b"").unwrap());

    mirror.reopen_or_substitute();

    assert_eq!(mirror.get_salvaged_realm(&realm).unwrap().commit_count, first_number + 6);
    let request = |first_number, last_number| HistoryRequest {
        first_number,
        last_number,
        max_bytes: 1 << 20,
        include_bodies: true,
    };
    let read_page = |first, last| mirror.read_salvaged_page(&realm, &request(first, last)).unwrap();
    let missing_number = mirror.get_commit_count(&realm);
    assert!(matches!(read_page(missing_number, missing_number), SalvagedPage::Dropped));
    // Only the fifth and the sixth commit have a certificate.
    for (last, expected_last) in [(0, 4), (4, 4), (9, 5)] {
        let SalvagedPage::Intact(page) = read_page(first_number, first_number + last) else {
            panic!("no page through offset {last}")
        };
        let expected = request(first_number, first_number + expected_last);
        let expected = fixture.governed.read_history_page(&realm, &expected).unwrap().unwrap();
        assert!(page.run == expected.run && page.bodies == expected.bodies);
        assert_eq!(page.last_commit_hash, expected.last_commit_hash);
    }
    let last = fixture.expected_entries.last().unwrap();
    let body = mirror.read_salvaged_body(&realm, last.position).unwrap();
    assert_eq!(body.as_ref(), last.body.get_present());
    let signers = mirror.list_salvaged_signers(&realm, first_number).unwrap();
    assert_eq!(signers, [last.entry.event.evidence_id; 17]);
}

#[test]
fn realm_without_its_first_commit_and_its_summary_is_identified() {
    let scenario = Scenario::new(true);
    let realm = scenario.fixtures[1].realm.id;
    let mirror = scenario.open_damaged_copy(|directory| {
        for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
            let offset = fs::read(&path).unwrap().windows(32).position(|it| it == realm.as_bytes());
            match path.extension().and_then(|extension| extension.to_str()) {
                Some("snapshot") => fs::write(&path, b"").unwrap(),
                Some("records") => offset.into_iter().for_each(|offset| flip_bit(&path, offset)),
                _ => {}
            }
        }
    });

    assert_eq!(mirror.get_commit_count(&realm), 0);
    let read_page = |number| {
        let request = HistoryRequest {
            first_number: number,
            last_number: number,
            max_bytes: 0,
            include_bodies: true,
        };
        mirror.read_salvaged_page(&realm, &request).unwrap()
    };
    assert!(matches!(read_page(0), SalvagedPage::Damaged));
    assert!(matches!(read_page(4), SalvagedPage::Intact(_)));
}

#[test]
fn rebuild_revives_no_dropped_realm_and_no_redacted_body() {
    let [mut kept, dropped] = [1, 2].map(|nonce| Fixture::with_genesis_nonce([nonce; 8]));
    let mut mirror = kept.create_mirror(|_| {});
    dropped.store_evidence(&mirror);
    dropped.synchronize(&mirror, true);
    let post = kept.commit_action(Action::MessagePost, "secret");
    let message = MessageReference { author: kept.owner.get_identity(), post: post.event_id };
    kept.commit_action(Action::MessageRedact(message), "");
    kept.synchronize(&mirror, true);
    mirror.write_batch(|batch| batch.drop_realm(&dropped.realm.id));

    mirror.set_aside().unwrap();
    mirror.reopen_or_substitute();

    assert_eq!(mirror.list_heads(), kept.governed.list_heads());
    assert_eq!(mirror.read_body(&post), BodyStatus::Redacted);
    assert_eq!(list_damaged_files(&mirror), [] as [PathBuf; 0]);
}

#[test]
fn damaged_record_stops_neither_dropping_nor_the_erasure_of_a_dropped_realm() {
    let [mut fixture, mut dropped] = [1, 2].map(|nonce| Fixture::with_genesis_nonce([nonce; 8]));
    let mut mirror = fixture.create_mirror(|options| options.span_bytes = 1);
    dropped.store_evidence(&mirror);
    dropped.synchronize(&mirror, true);
    fixture.commit_action(Action::MessagePost, "text of the damaged commit");
    fixture.synchronize(&mirror, true);
    mirror.flush().unwrap();
    let path = mirror.list_files(".records").pop().unwrap();
    let damaged_offset = path.metadata().unwrap().len() as usize - 1;
    dropped.commit_action(Action::MessagePost, "text of the dropped realm");
    dropped.synchronize(&mirror, true);
    mirror.write_batch(|batch| batch.drop_realm(&dropped.realm.id));
    for _ in 0..2 {
        fixture.commit_posts(2, 20);
        fixture.synchronize(&mirror, true);
    }
    let source = Arc::new(MemorySource::default());
    source.copy_commits(&fixture.governed, &fixture.realm.id);
    mirror.write_checkpoint("");
    flip_bit(&path, damaged_offset);

    reopen_with_source(&mut mirror, &source);
    wait_until("the dropped realm is erased", || !mirror.has_text_on_disk("of the dropped realm"));
    assert!(mirror.has_text_on_disk("post 3"));
    reopen_over_budget(&mut mirror, &source);
    wait_until("later history is dropped", || !mirror.has_text_on_disk("post 3"));

    assert!(mirror.has_text_on_disk("text of the damaged commit"));
    assert_eq!(mirror.get_failure(), None);
}
