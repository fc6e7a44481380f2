//! `realmlog station install-key`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use realmlog_server::config::NodeConfig;
use realmlog_server::data_lock::DataLock;
use realmlog_server::operator::OperatorClient;
use serde_json::json;

use super::certification::CertifiedKey;
use super::nodes::StationNodes;
use crate::output::Output;
use crate::setup::ConfigArgument;

#[derive(Args)]
pub struct Arguments {
    /// The file that `station certify` wrote
    key: PathBuf,
    /// Install on this node only, running or stopped. The key becomes current once the leader has it
    #[arg(long)]
    local: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn install_key(arguments: Arguments, output: Output) -> Result<()> {
    let (key, config) = (CertifiedKey::load(&arguments.key)?, arguments.config.load()?);
    let key_epoch = key.get_key_epoch();
    if arguments.local {
        install_locally(&key, &config).await?;
        return output.print(
            &json!({ "key_epoch": key_epoch }),
            format!("this node has the key of epoch {key_epoch}"),
        );
    }
    let (nodes, skipped_indexes) = StationNodes::connect_for_installation(&config, &key).await?;
    nodes.check_key(&key).await?;
    nodes.distribute_key(&key).await?;
    nodes.wait_until_key_is_current(&key).await?;
    nodes.submit_resumes(&key).await?;
    if !skipped_indexes.is_empty() {
        return output.print(
            &json!({ "key_epoch": key_epoch, "unreachable_nodes": skipped_indexes }),
            format!(
                "key epoch {key_epoch} is current, but nodes {skipped_indexes:?} are unreachable; \
                 run `realmlog node remove` for each, or `realmlog station install-key --local` on it"
            ),
        );
    }
    output.print(
        &json!({ "key_epoch": key_epoch }),
        format!(
            "key epoch {key_epoch} is current on every node; delete {}",
            arguments.key.display()
        ),
    )
}

async fn install_locally(key: &CertifiedKey, config: &NodeConfig) -> Result<()> {
    if DataLock::find_owner(&config.data_directory)?.is_some() {
        let secret = config.identity().load_station_secret();
        secret.context("stop the node to replace a key file that it has lost")?;
        return OperatorClient::from_config(config)?
            .post("/operator/station/key", &key.station)
            .await;
    }
    let _data_lock = DataLock::acquire(&config.data_directory)?;
    let (files, new) = (config.identity(), key.station.identity.verify()?);
    ensure!(
        new.station_key.public_key() == key.station.to_signing_key().public_key(),
        "the private key does not match its certificate"
    );
    // The present key file may be the one that was lost.
    let installed = match files.load_station_secret() {
        Ok(secret) => secret.identity,
        Err(_) => files.load_directory()?.find_entry(new.organization)?.addresses.identity.clone(),
    };
    key.station.identity.check_succession(&installed)?;
    files.save_station_secret(&key.station)
}
