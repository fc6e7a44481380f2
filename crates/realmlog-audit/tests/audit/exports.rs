//! Writing and verifying export files.

use realmlog_audit::{AuditError, AuditPage, AuditPageRequest, ExportWriter, verify_export};
use realmlog_protocol::{Body, RealmId};

use crate::fixture::Fixture;

/// Mirrors the new commits and reads them as one page with all its evidence.
fn read_new_page(fixture: &mut Fixture) -> AuditPage {
    let first_commit = fixture.realm.run.first_number;
    fixture.mirror_commits();
    let request = AuditPageRequest {
        realm: fixture.realm.id,
        first_commit,
        include_bodies: true,
        known_evidence: Some(Vec::new()),
    };
    fixture.get_source().read_page(&request).unwrap()
}

fn write_export(pages: impl IntoIterator<Item = AuditPage>) -> Vec<u8> {
    let mut writer = ExportWriter::create(Vec::new()).unwrap();
    pages.into_iter().for_each(|page| writer.write_page(page).unwrap());
    writer.finish().unwrap()
}

#[test]
fn export_longer_than_the_basis_window_verifies_across_a_transfer() {
    let mut fixture = Fixture::new(3);
    let pages = Vec::from_iter((0..20).map(|round| {
        if round == 10 {
            fixture.transfer_realm();
        }
        fixture.start_generation(round / 5);
        fixture.commit_posts(3);
        read_new_page(&mut fixture)
    }));
    let bytes = write_export(pages);

    let report = verify_export(fixture.realm.id, &bytes[..]).unwrap();

    let head = fixture.realm.get_head();
    assert_eq!((report.commit_number, report.state_digest), (21, head.header.state_digest));
    assert_eq!((report.event_count, report.body_count), (62, 62));
    assert_eq!(report.station, fixture.second_station.id);
    assert!(verify_export(RealmId::ZERO, &bytes[..]).is_err());
}

#[test]
fn every_changed_byte_and_every_truncation_fails_with_its_offset() {
    let mut fixture = Fixture::new(1);
    fixture.commit_posts(2);
    let original = write_export([read_new_page(&mut fixture)]);
    let get_offset = |bytes: &[u8]| match verify_export(fixture.realm.id, bytes).unwrap_err() {
        AuditError::ChangedByte { offset }
        | AuditError::Truncated { offset }
        | AuditError::Invalid { offset, .. } => offset as usize,
        other => panic!("{other}"),
    };
    for offset in 0..original.len() {
        let mut bytes = original.clone();
        bytes[offset] ^= (offset % 255) as u8 + 1;
        assert_eq!(get_offset(&bytes), offset);
        assert_eq!(get_offset(&original[..offset]), offset);
    }
    assert_eq!(get_offset(&[&original[..], &[0]].concat()), original.len());
}

#[test]
fn forgeries_with_correct_checksums_fail_and_name_the_commit() {
    let mut fixture = Fixture::new(0);
    let pages = [(); 3].map(|()| {
        fixture.commit_posts(1);
        read_new_page(&mut fixture)
    });
    let assert_failure = |forge: &dyn Fn(&mut Vec<AuditPage>), expected_text: &str| {
        let mut pages = pages.to_vec();
        forge(&mut pages);
        let error = verify_export(fixture.realm.id, &write_export(pages)[..]).unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    };

    assert_failure(&|pages| pages[1].commits.run.commits[0].timestamp += 1, "commits 2 to 2");
    assert_failure(&|pages| pages[1].bodies[0] = Some(Body::new("forged")), "commit 2: entry 0");
    assert_failure(&|pages| drop(pages.remove(1)), "expected commit 2");
    assert_failure(&|pages| pages.clear(), "no commit");
    assert_failure(&|pages| pages.iter_mut().for_each(|page| page.evidence.clear()), "missing");
    let certify_duplicate = |pages: &mut Vec<AuditPage>| {
        let mut run = pages[2].commits.run.clone();
        run.commits[0].entries = pages[1].commits.run.commits[0].entries.clone();
        pages[2].commits = fixture.first_station.certify_run(run);
    };
    assert_failure(&certify_duplicate, "already in the log");
    let certify_elsewhere = |pages: &mut Vec<AuditPage>| {
        pages[2].evidence.extend(fixture.second_station.evidence.clone());
        pages[2].commits = fixture.second_station.certify_run(pages[2].commits.run.clone());
    };
    assert_failure(&certify_elsewhere, "commit 3 is not certified by the station");
}

#[test]
fn export_certified_by_a_key_that_its_log_retires_is_refused() {
    let mut fixture = Fixture::new(0);
    let retired_station = fixture.first_station.clone();
    fixture.first_station.rotate_station_key();
    fixture.commit_posts(1);
    let mut page = read_new_page(&mut fixture);
    verify_export(fixture.realm.id, &write_export([page.clone()])[..]).unwrap();

    page.commits = retired_station.certify_run(page.commits.run);
    let error = verify_export(fixture.realm.id, &write_export([page])[..]).unwrap_err();

    assert!(error.to_string().contains("which is a retired key epoch"), "{error}");
}

/// A client accepts 256 MiB, which about 1.9 million revocations exceed.
#[test]
#[should_panic = "known issue: a page holds the whole revocation log"]
fn page_size_does_not_grow_with_a_revocation_log() {
    let page = read_new_page(&mut Fixture::new(21_000));

    let byte_count = borsh::object_length(&page).unwrap();
    assert!(byte_count < 2 << 20, "known issue: a page holds the whole revocation log");
}
