//! Audit exports, event proofs and backups.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_audit::{AuditPage, EventProof, ExportWriter, verify_export};
use realmlog_fuzz::{Mutation, SAMPLE};
use realmlog_protocol::decode;
use realmlog_server::backup::verify_backup;
use std::sync::LazyLock;

const BACKUP_MAGIC: &[u8] = b"realmlog backup\x001";

static EXPORT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut writer = ExportWriter::create(Vec::new()).unwrap();
    let page = AuditPage {
        evidence: SAMPLE.evidence.clone(),
        commits: SAMPLE.certified.clone(),
        bodies: SAMPLE.bodies.clone(),
        head_number: SAMPLE.realm.get_head().header.number,
    };
    writer.write_page(page).unwrap();
    let export = writer.finish().unwrap();
    verify_export(SAMPLE.realm.id, &export[..]).unwrap();
    export
});

fuzz_target!(|input: (Mutation, &[u8])| {
    let (mutation, bytes) = input;
    let _ = verify_export(SAMPLE.realm.id, &mutation.apply_to(&EXPORT)[..]);
    let _ = decode::<EventProof>(bytes).map(|proof| proof.verify(SAMPLE.realm.id));
    let backup = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&backup, [BACKUP_MAGIC, bytes].concat()).unwrap();
    let _ = verify_backup(backup.path());
});
