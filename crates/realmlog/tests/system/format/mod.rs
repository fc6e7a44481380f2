//! Every later version must open the frozen files of each storage format. Never replace
//! a `format-*.tar.gz`.
//!
//! An archive holds a node's identity and data directories, with a checkpoint and later Raft
//! entries, a protected root key, credentials, a backup and an audit export. Since format 2 it also
//! holds a peer, a mirror and the answers that the writing build gave. Its keys protect nothing.

mod archive;
mod contents;
mod volumes;

use std::path::{Path, PathBuf};

use self::archive::{Source, StartedArchive, write_archive};

const FROZEN_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/system");

#[tokio::test]
async fn files_of_format_1_still_open() {
    let path = Path::new(FROZEN_DIRECTORY).join("format-1.tar.gz");
    for source in [Source::DataDirectory, Source::Backup] {
        StartedArchive::open(&path, source, 1).await.check_project().await;
    }
}

async fn check_archive_with_peer(path: &Path, source: Source) -> StartedArchive {
    let archive = StartedArchive::open(path, source, 2).await;
    archive.check_stored_realms().await;
    archive.recover_peer().await;
    archive.check_answers().await;
    archive.check_project().await;
    archive
}

#[tokio::test]
async fn files_of_format_2_still_open() {
    let path = Path::new(FROZEN_DIRECTORY).join("format-2.tar.gz");
    for source in [Source::DataDirectory, Source::Backup] {
        let archive = check_archive_with_peer(&path, source).await;
        // That build had no acceptance, so its memberships count as accepted.
        assert_eq!(archive.count_pending_realms().await, 0);
    }
}

#[tokio::test]
async fn membership_of_format_2_stays_accepted_if_its_station_returns_late() {
    let path = Path::new(FROZEN_DIRECTORY).join("format-2.tar.gz");
    let archive = StartedArchive::open(&path, Source::Backup, 2).await;
    archive.wait_for_realm_list().await;

    archive.recover_peer().await;
    archive.check_answers().await;

    assert_eq!(archive.count_pending_realms().await, 0);
}

#[tokio::test]
async fn files_of_format_3_still_open() {
    let path = Path::new(FROZEN_DIRECTORY).join("format-3.tar.gz");
    for source in [Source::DataDirectory, Source::Backup] {
        check_archive_with_peer(&path, source).await;
    }
}

#[tokio::test]
async fn volumes_of_format_3_still_open() {
    let path = Path::new(FROZEN_DIRECTORY).join("format-3-volumes.tar.gz");
    for source in [Source::DataDirectory, Source::Backup] {
        volumes::check_volumes(&path, source).await;
    }
}

#[tokio::test]
async fn history_of_earlier_formats_can_be_archived() {
    let open = async |name: &str, organization_count| {
        let path = Path::new(FROZEN_DIRECTORY).join(name);
        StartedArchive::open(&path, Source::DataDirectory, organization_count).await
    };
    let (first, second) = tokio::join!(open("format-1.tar.gz", 1), open("format-2.tar.gz", 2));
    second.recover_peer().await;

    tokio::join!(first.release_history(), second.release_history());

    first.check_project().await;
    second.check_answers().await;
    second.check_project().await;
}

/// `REALMLOG_ARCHIVE_PATH` keeps the archive, to freeze a later format. Run it under a clock set
/// to the past then, because station time never goes back.
#[tokio::test]
async fn files_of_this_build_open() {
    let directory = tempfile::tempdir().unwrap();
    let path = select_output_path(directory.path());
    write_archive(&path).await;
    let archive = check_archive_with_peer(&path, Source::DataDirectory).await;
    assert_eq!(archive.count_pending_realms().await, 1);
}

/// `REALMLOG_ARCHIVE_PATH` keeps the files, as in [`files_of_this_build_open`].
#[tokio::test]
async fn volumes_of_this_build_open() {
    let directory = tempfile::tempdir().unwrap();
    let path = select_output_path(directory.path());
    volumes::write_volumes(&path).await;
    volumes::check_volumes(&path, Source::Backup).await;
}

fn select_output_path(default_directory: &Path) -> PathBuf {
    std::env::var_os("REALMLOG_ARCHIVE_PATH")
        .map_or(default_directory.join("current.tar.gz"), Into::into)
}
