//! `realmlog init`: creates an organization and its first node, without any network access.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use realmlog_client::files::{make_file_public, write_json_file, write_private_file};
use realmlog_protocol::{PublicKey, Signable, SigningKey, StationIdentity, VerifyingKey};
use realmlog_server::identity::{DirectoryFile, NodeSecrets, StationSecret};
use realmlog_server::provisioning::{NodeSetup, check_directory_is_unused};
use realmlog_transport::{AddressRecord, DirectoryEntry};

use super::NewNodeArguments;
use crate::offline_key::{check_path_is_unused, save_offline_key};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// Receives the root keys, membership-request.json and client-ca.pem; keep it off the servers
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// The public key that `realmlog consortium create` printed
    #[arg(long, value_name = "KEY")]
    consortium_key: PublicKey,
    #[command(flatten)]
    node: NewNodeArguments,
}

pub fn run(Arguments { key_directory, consortium_key, node }: Arguments, json: bool) -> Result<()> {
    VerifyingKey::parse(&consortium_key)?;
    let (listen, address) = (node.select_listen_addresses()?, node.build_address(0)?);
    check_directory_is_unused(&node.node_directory)?;
    ensure!(
        !std::path::absolute(&key_directory)?
            .starts_with(std::path::absolute(&node.node_directory)?),
        "--key-directory is inside --node-directory, which would put the root key on a server"
    );
    let paths = ["root.key", "next-root.key", "membership-request.json", "client-ca.pem"]
        .map(|name| key_directory.join(name));
    paths.iter().try_for_each(|path| check_path_is_unused(path))?;
    let [root_key_path, next_root_key_path, request_path, certificate_path] = paths;

    let [root_key, next_root_key, station_key] = std::array::from_fn(|_| SigningKey::generate());
    let identity = StationIdentity::create_organization(
        &root_key,
        &next_root_key.public_key(),
        station_key.public_key(),
    );
    let secrets =
        NodeSecrets::derive(StationSecret::new(identity.clone(), &station_key), rand::random())?;
    let addresses = AddressRecord { identity, version: 0, nodes: vec![address] }.sign(&station_key);
    let record = DirectoryEntry { addresses, membership: None }.verify(None)?;

    save_offline_key(&root_key_path, &root_key)?;
    save_offline_key(&next_root_key_path, &next_root_key)?;
    write_json_file(&request_path, &record.entry)?;
    write_private_file(&certificate_path, secrets.client_authority_certificate_pem.as_bytes())?;
    make_file_public(&request_path)?;
    make_file_public(&certificate_path)?;
    let setup = NodeSetup {
        node_index: 0,
        listen,
        secrets: &secrets,
        directory: &DirectoryFile {
            consortium_key: Some(consortium_key),
            entries: vec![record.entry],
            roots: Vec::new(),
        },
        initial_voters: &[0],
        extra_config: "",
    };
    setup.write(&node.node_directory)?;

    let text = format!(
        "Created organization {}.\n\
         1. Keep {} and {} offline, in separate places.\n\
         2. Move {} to {} and run `realmlog server --config` on it.\n\
         3. Send {} to the consortium's operator.",
        record.id,
        root_key_path.display(),
        next_root_key_path.display(),
        node.node_directory.display(),
        node.host,
        request_path.display(),
    );
    Output { json }.print(&serde_json::json!({ "organization": record.id }), text)
}
