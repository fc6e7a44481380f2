//! Moves the files of a stopped node to another disk, where they would otherwise count as a copy.
//!
//! The first step seals the log, so that it cannot advance and no copy of it can become stale. The
//! second unseals one copy, and takes a code that tells this seal from that of an earlier move.

use std::path::PathBuf;
use std::{fs, io};

use super::directory::{get_log_directory, ignore_not_found, list_doubts};
use crate::ConsensusConfig;
use crate::wal::LoadedLog;

/// Holds the code, and the staleness counter of the sealed log.
const SEAL_NAME: &str = "moving";

fn get_seal_path(config: &ConsensusConfig) -> PathBuf {
    get_log_directory(&config.directory).join(SEAL_NAME)
}

fn read_seal(config: &ConsensusConfig) -> io::Result<Option<(String, u64)>> {
    let path = get_seal_path(config);
    if !path.try_exists()? {
        return Ok(None);
    }
    let content = fs::read_to_string(&path)?;
    let seal = content.trim().split_once(' ');
    let seal = seal.and_then(|(code, counter)| Some((code.to_owned(), counter.parse().ok()?)));
    seal.map(Some).ok_or_else(|| io::Error::other(format!("{} is damaged", path.display())))
}

fn load_intact_log(config: &ConsensusConfig) -> io::Result<LoadedLog> {
    let directory = get_log_directory(&config.directory);
    let fail = |problem: &str| Err(io::Error::other(format!("{} {problem}", directory.display())));
    if !directory.try_exists()? {
        return fail("does not exist");
    }
    let log = LoadedLog::load(&config.disk, &directory)?;
    match &log.damage {
        Some(damage) => fail(&format!("is damaged: {damage}")),
        None if !list_doubts(config)?.is_empty() => fail("belongs to a node that is recovering"),
        None => Ok(log),
    }
}

/// Seals the log of a stopped node, and returns the code for [`finish_move`]. It is idempotent.
pub fn begin_move(config: &ConsensusConfig) -> io::Result<String> {
    let log = load_intact_log(config)?;
    if log.is_copy {
        let directory = config.directory.display();
        return Err(io::Error::other(format!("{directory} is a copy; begin with the original")));
    }
    if let Some((code, _)) = read_seal(config)? {
        return Ok(code);
    }
    let code = format!("{:012x}", rand::random_range(0..1u64 << 48));
    let seal = format!("{code} {}\n", log.state.counter);
    config.disk.replace_file(&get_seal_path(config), seal.as_bytes())?;
    Ok(code)
}

/// Makes the sealed log in the directory of `config` the node's own, under its Raft id. The caller
/// must have synced the copied files.
pub fn finish_move(config: &ConsensusConfig, code: &str) -> io::Result<()> {
    let directory = get_log_directory(&config.directory);
    let fail = |problem: &str| Err(io::Error::other(format!("{} {problem}", directory.display())));
    let Some((expected_code, counter)) = read_seal(config)? else {
        // A new copy of the original would replace whatever this node has committed since its move.
        return fail(match load_intact_log(config)?.is_copy {
            true => "is not being moved; copy it after `realmlog node begin-move`",
            false => "is not being moved, or its move has already finished; start the node from it",
        });
    };
    if code != expected_code {
        return fail(&format!("was sealed with another code than {code:?}"));
    }
    let log = load_intact_log(config)?;
    if log.state.counter != counter {
        return fail("is older than the sealed log; copy it again");
    }
    log.adopt_files(&config.disk, &directory)?;
    config.disk.remove_file(&get_seal_path(config))?;
    config.disk.sync_directory(&directory)
}

/// Fails if the log is sealed, unless the operator has declared it to be restored.
pub fn check_unsealed(config: &ConsensusConfig) -> io::Result<()> {
    let path = get_seal_path(config);
    if config.is_restored {
        return ignore_not_found(fs::remove_file(path));
    }
    match path.try_exists()? {
        true => Err(io::Error::other(format!(
            "{} is being moved; run `realmlog node finish-move` on the copy that is to run, or \
             start with --restored if another copy has run since",
            config.directory.display()
        ))),
        false => Ok(()),
    }
}
