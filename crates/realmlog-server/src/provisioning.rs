//! Writes the directory from which a new node starts, and lets a stopped node's data move.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use realmlog_client::files::write_private_file;
use realmlog_consensus::ConsensusConfig;
use realmlog_transport::NodeIndex;

use crate::config::{ArchiveConfig, CONFIG_FILE_NAME, NodeConfig};
use crate::data_lock::DataLock;
use crate::identity::{DirectoryFile, NodeSecrets};
use crate::move_digests::{remove_digests, verify_digests, write_digests};

/// The sockets on which a node listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListenAddresses {
    pub peer: SocketAddr,
    pub client: SocketAddr,
}

/// The content of a new node's directory.
pub struct NodeSetup<'a> {
    pub node_index: NodeIndex,
    pub listen: ListenAddresses,
    pub secrets: &'a NodeSecrets,
    pub directory: &'a DirectoryFile,
    /// The nodes of a new station. Empty for a node that joins an existing one.
    pub initial_voters: &'a [NodeIndex],
    /// TOML appended to the configuration file.
    pub extra_config: &'a str,
}

impl NodeSetup<'_> {
    /// Writes the configuration file, `identity/` and `data/` into `node_directory`.
    pub fn write(&self, node_directory: &Path) -> Result<NodeConfig> {
        check_directory_is_unused(node_directory)?;
        let ListenAddresses { peer, client } = self.listen;
        let text = format!(
            "node_index = {}\npeer_listen_address = \"{peer}\"\nclient_listen_address = \"{client}\"\n{}",
            self.node_index, self.extra_config
        );
        let config = NodeConfig::parse(&text, node_directory)?;
        config.identity().save_secrets(self.secrets)?;
        config.identity().save_directory(self.directory)?;
        if !self.initial_voters.is_empty() {
            realmlog_consensus::initialize(&config.raft_directory(), self.initial_voters)?;
        }
        write_private_file(&node_directory.join(CONFIG_FILE_NAME), text.as_bytes())?;
        Ok(config)
    }
}

/// Fails if writing a node into `node_directory` would replace another node's files.
pub fn check_directory_is_unused(node_directory: &Path) -> Result<()> {
    for path in [CONFIG_FILE_NAME, "identity", "data"].map(|name| node_directory.join(name)) {
        let exists =
            fs::exists(&path).with_context(|| format!("cannot access {}", path.display()))?;
        ensure!(!exists, "{} already exists; choose an empty directory", path.display());
    }
    Ok(())
}

/// Seals the data of the stopped node of `config`, and returns the code for [`finish_move`].
pub fn begin_move(config: &NodeConfig) -> Result<String> {
    let (_lock, consensus) = lock_replica(config)?;
    let code = realmlog_consensus::begin_move(&consensus).context("cannot begin the move")?;
    write_digests(&config.data_directory, &code).context("cannot begin the move")?;
    Ok(code)
}

/// Lets the node of `config` run from its sealed data, without a recovery.
pub fn finish_move(config: &NodeConfig, config_path: &Path, code: &str) -> Result<()> {
    let (_lock, consensus) = lock_replica(config)?;
    // Unsealed data has no digests, and the Raft log tells whether its move has already finished.
    if realmlog_consensus::check_unsealed(&consensus).is_err() {
        verify_digests(&config.data_directory, code).context("cannot finish the move")?;
        sync_copy(config, config_path).context("cannot finish the move")?;
    }
    realmlog_consensus::finish_move(&consensus, code).context("cannot finish the move")?;
    Ok(remove_digests(&config.data_directory)?)
}

/// Syncs the files of `config`, which the tool that copied them has probably not done. `syncfs` would
/// also wait for the writes of every other program, and delay the syncs of other nodes.
fn sync_copy(config: &NodeConfig, config_path: &Path) -> Result<()> {
    let mut paths = vec![config.data_directory.clone(), config.identity_directory.clone()];
    paths.push(NodeConfig::resolve_path(config_path));
    if let Some(tls) = &config.tls {
        paths.extend([tls.certificate_file.clone(), tls.private_key_file.clone()]);
    }
    // An archive on the node's own file system can have moved with it.
    let (device, mut archive) = (config.data_directory.metadata()?.dev(), config.archive.clone());
    let archive_paths = archive.iter_mut().flat_map(ArchiveConfig::list_paths).map(|it| it.clone());
    paths.extend(archive_paths.filter(|path| path.metadata().is_ok_and(|it| it.dev() == device)));
    for path in paths.iter().filter_map(|path| path.canonicalize().ok()) {
        sync_path(&path, true)?;
        path.ancestors().skip(1).try_for_each(|parent| sync_path(parent, false))?;
    }
    Ok(())
}

/// Skips what the node cannot open, such as `lost+found`, and file systems that have no sync.
fn sync_path(path: &Path, is_recursive: bool) -> Result<()> {
    if !path.is_file() && !path.is_dir() {
        return Ok(());
    }
    if let Err(error) = File::open(path).and_then(|file| file.sync_all()) {
        return match error.kind() {
            ErrorKind::NotFound | ErrorKind::PermissionDenied | ErrorKind::InvalidInput => Ok(()),
            _ => Err(error).with_context(|| format!("cannot sync {}", path.display())),
        };
    }
    if is_recursive && path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_path(&entry?.path(), true))?;
    }
    Ok(())
}

fn lock_replica(config: &NodeConfig) -> Result<(DataLock, ConsensusConfig)> {
    let lock = DataLock::acquire(&config.data_directory)?;
    Ok((lock, ConsensusConfig::new(config.raft_directory(), config.node_index)))
}
