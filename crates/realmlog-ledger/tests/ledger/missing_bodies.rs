//! A mirror knows every body that it lacks, after any restart.

use std::collections::BTreeSet;
use std::fs;

use realmlog_ledger::{BodyStatus, RepairPlan, RepairScope};
use realmlog_protocol::{Action, Cursor};

use crate::fixture::{Fixture, TestLedger};

fn plan_repair(fixture: &Fixture, mirror: &TestLedger) -> Option<RepairPlan> {
    mirror.plan_body_repair(&fixture.realm.id, RepairScope::All, |_, _| true).unwrap()
}

/// Stores exactly the bodies that the mirror's plan leads to, and checks that none is missing then.
fn repair_bodies(fixture: &Fixture, mirror: &TestLedger) {
    let realm = &fixture.realm.id;
    let plan = plan_repair(fixture, mirror).unwrap();
    let mut cursors = BTreeSet::from_iter(plan.cursors.iter().copied());
    let scanned =
        mirror.list_missing_bodies(realm, Cursor::default(), |id| plan.circles.contains(id));
    let positions = scanned.unwrap().bodies.into_iter().map(|body| body.position);
    cursors.extend(positions.filter(|position| plan.scan_range.contains(&position.commit_number)));
    for entry in fixture.expected_entries.iter().filter(|entry| cursors.contains(&entry.position)) {
        let BodyStatus::Present(body) = entry.body.clone() else { unreachable!() };
        assert!(mirror.write_batch(|batch| batch.put_body(realm, entry.position, body)));
    }
    mirror.finish_body_scan(realm, &plan);
    assert!(plan_repair(fixture, mirror).is_none());
    fixture.assert_entries(mirror, mirror.get_head(realm).unwrap().event_count as usize);
}

#[test]
fn missing_bodies_are_known_wherever_the_tail_is_truncated() {
    let mut fixture = Fixture::new();
    let mut mirror = fixture.create_mirror(|options| options.segment_bytes = 1 << 20);
    fixture.synchronize(&mirror, true);
    let complete_head = mirror.get_head(&fixture.realm.id);
    fixture.commit_posts(3, 2);
    let mut head_numbers = BTreeSet::new();
    for removed_bytes in (0..).step_by(150) {
        fixture.synchronize(&mirror, false);
        mirror.close();
        let path = mirror.list_files(".records").pop().unwrap();
        let bytes = fs::read(&path).unwrap();
        let truncate_and_reopen = |mirror: &mut TestLedger| {
            mirror.close();
            fs::write(&path, &bytes[..bytes.len() - removed_bytes]).unwrap();
            mirror.reopen().unwrap();
        };
        truncate_and_reopen(&mut mirror);
        let head = mirror.get_head(&fixture.realm.id);
        if head == complete_head {
            break;
        }
        head_numbers.insert(head.unwrap().number);
        repair_bodies(&fixture, &mirror);
        truncate_and_reopen(&mut mirror);
    }
    assert_eq!(head_numbers, BTreeSet::from([2, 3, 4]));
    assert!(plan_repair(&fixture, &mirror).is_none());
}

#[test]
fn missing_bodies_are_known_before_and_after_a_checkpoint() {
    let mut fixture = Fixture::new();
    let mut mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, false);
    mirror.write_checkpoint("");
    fixture.commit_posts(2, 20);
    fixture.synchronize(&mirror, false);
    mirror.reopen().unwrap();

    let plan = plan_repair(&fixture, &mirror).unwrap();
    assert_eq!((plan.scan_range, plan.cursors.len()), (0..2, 40));
    repair_bodies(&fixture, &mirror);
    mirror.write_checkpoint("");
    mirror.reopen().unwrap();
    assert!(plan_repair(&fixture, &mirror).is_none());
}

#[test]
fn scan_of_a_discarded_copy_does_not_complete_the_next_copy() {
    let fixture = Fixture::new();
    let mut mirror = fixture.create_mirror(|_| {});
    let mut plans = Vec::new();
    for _ in 0..2 {
        mirror.reset().unwrap();
        assert!(plan_repair(&fixture, &mirror).is_none());
        fixture.store_evidence(&mirror);
        fixture.synchronize(&mirror, false);
        mirror.write_checkpoint("");
        mirror.reopen().unwrap();
        plans.extend(plan_repair(&fixture, &mirror));
    }

    mirror.finish_body_scan(&fixture.realm.id, &plans[0]);

    repair_bodies(&fixture, &mirror);
}

#[test]
fn bodies_that_are_marked_as_gone_stay_so_and_later_ones_are_in_transit() {
    let mut fixture = Fixture::new();
    let realm = fixture.realm.id;
    let mut mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, true);
    let plan_transit = |mirror: &TestLedger| {
        mirror.plan_body_repair(&realm, RepairScope::InTransit, |_, _| true).unwrap()
    };
    let lost = fixture.commit_action(Action::MessagePost, "lost");
    fixture.synchronize(&mirror, false);
    let plan = plan_transit(&mirror).unwrap();
    let late = fixture.commit_action(Action::MessagePost, "late");
    fixture.synchronize(&mirror, false);

    mirror.write_batch(|batch| batch.mark_bodies_gone(&realm, &plan));

    for _ in 0..2 {
        mirror.reopen().unwrap();
        assert_eq!(mirror.read_body(&lost), BodyStatus::Gone);
        assert_eq!(mirror.read_body(&late), BodyStatus::Unavailable);
        assert_eq!(plan_transit(&mirror).unwrap().get_commit_range(), 3..4);
        mirror.write_checkpoint("");
    }
    let BodyStatus::Present(body) = late.body else { unreachable!() };
    assert!(mirror.write_batch(|batch| batch.put_body(&realm, late.position, body)));
    mirror.finish_body_scan(&realm, &plan_transit(&mirror).unwrap());
    assert!(plan_transit(&mirror).is_none());
    assert_eq!(mirror.read_body(&lost), BodyStatus::Gone);
    repair_bodies(&fixture, &mirror);
}
