//! `realmlog station`: the operator's commands for keys, transfers, backup and recovery.

mod backup;
mod certification;
mod installation;
mod key_counter;
mod nodes;
mod recovery;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use realmlog_client::files::{make_file_public, write_json_file};
use realmlog_protocol::{RealmId, Transfer};
use serde::{Deserialize, Serialize};

use crate::output::Output;
use crate::output_file::check_json_output_is_replaceable;
use crate::setup::ConfigArgument;

#[derive(Subcommand)]
pub enum Command {
    /// Key rotation, step 1: write what the holder of the root key needs
    RequestKey(certification::RequestArguments),
    /// Key rotation, step 2, offline: create and certify a station key; can rotate the root key
    Certify(certification::CertifyArguments),
    /// Key rotation, step 3: give the new key to every node and make it current
    InstallKey(installation::Arguments),
    /// Agree to become the station of a realm
    AcceptTransfer(AcceptArguments),
    /// Copy the realms, grants and revocations of a running station to a file
    Backup(backup::BackupArguments),
    /// Unpack a backup into the empty data directory of a stopped node
    Restore(backup::RestoreArguments),
    /// Restart a station that has lost data, with a new key and the copies of its peers
    Recover(recovery::Arguments),
    /// After a recovery: confirm that a transfer in the lost commits is genuine, so that members follow it
    ConfirmTransfer(ConfirmArguments),
    /// Serve this node's copy of a realm whose station is gone for good, although it may be old
    AcceptState(StateArguments),
}

#[derive(Args)]
pub struct ConfirmArguments {
    /// The realm's id
    realm: RealmId,
    /// The hash of the transfer's commit, from `realmlog doctor`. A stolen key can forge a transfer, so
    /// first ask an owner of the realm
    commit_hash: realmlog_protocol::Hash,
    #[command(flatten)]
    config: ConfigArgument,
}

#[derive(Args)]
pub struct StateArguments {
    /// The realm's id
    realm: RealmId,
    #[command(flatten)]
    config: ConfigArgument,
}

#[derive(Args)]
pub struct AcceptArguments {
    /// The realm's id
    realm: RealmId,
    /// Receives the acceptance, for an owner's `realmlog realm transfer`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// After a transfer has committed without a copy, as with version 0.3.0: take the realm over although
    /// its former station is gone for good. Bodies that no running member holds are lost
    #[arg(long)]
    skip_bodies: bool,
    /// Accept although this station's message_retention would erase the realm's messages earlier
    #[arg(long)]
    shorten_retention: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

/// The file that `station accept-transfer` writes and `realm transfer` reads.
#[derive(Serialize, Deserialize)]
pub struct TransferAcceptance {
    pub realm: RealmId,
    pub transfer: Transfer,
}

pub async fn run(command: Command, json: bool) -> Result<()> {
    let output = Output { json };
    match command {
        Command::RequestKey(arguments) => certification::write_request(arguments, output).await,
        Command::Certify(arguments) => certification::certify_new_key(arguments, output),
        Command::InstallKey(arguments) => installation::install_key(arguments, output).await,
        Command::AcceptTransfer(arguments) => accept_transfer(arguments, output).await,
        Command::Backup(arguments) => backup::create_backup(arguments, output).await,
        Command::Restore(arguments) => backup::restore_node(arguments, output),
        Command::Recover(arguments) => recovery::recover_station(arguments, output).await,
        Command::ConfirmTransfer(arguments) => confirm_transfer(arguments, output).await,
        Command::AcceptState(arguments) => accept_state(arguments, output).await,
    }
}

async fn confirm_transfer(arguments: ConfirmArguments, output: Output) -> Result<()> {
    let ConfirmArguments { realm, commit_hash, config } = arguments;
    let path = "/operator/station/transfer-confirmation";
    let station: String = config.connect()?.post(path, &(realm, commit_hash)).await?;
    output.print(
        &serde_json::json!({ "realm": realm, "commit_hash": commit_hash, "station": station }),
        format!("confirmed the transfer of realm {realm} to {station}"),
    )
}

async fn accept_state(
    StateArguments { realm, config }: StateArguments,
    output: Output,
) -> Result<()> {
    let commit_number: u64 =
        config.connect()?.post("/operator/station/state-acceptance", &realm).await?;
    output.print(
        &serde_json::json!({ "realm": realm, "commit_number": commit_number }),
        format!("this node serves realm {realm} from commit {commit_number}"),
    )
}

async fn accept_transfer(arguments: AcceptArguments, output: Output) -> Result<()> {
    let AcceptArguments { realm, output: path, skip_bodies, shorten_retention, config } = arguments;
    check_json_output_is_replaceable::<TransferAcceptance>(&path)?;
    let route =
        format!("/operator/station/transfer-acceptance?shorten_retention={shorten_retention}");
    let transfer = config.connect()?.post(&route, &realm).await?;
    if skip_bodies {
        config.connect()?.post::<()>("/operator/station/transfer-body-skip", &realm).await?;
    }
    let acceptance = TransferAcceptance { realm, transfer };
    write_json_file(&path, &acceptance)?;
    make_file_public(&path)?;
    let path = path.display();
    output.print(
        &acceptance,
        format!("wrote {path}; an owner of the realm now runs: realmlog realm transfer {path}"),
    )
}
