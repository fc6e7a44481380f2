//! `realmlog key`: works on local files only.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use realmlog_client::Credential;
use realmlog_client::files::{load_bundle, load_key, save_key};
use realmlog_protocol::SigningKey;
use serde_json::json;

use super::input::create_new_file;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Write a new private key with mode 0600 and print its public key
    Generate {
        /// The key file to create
        file: PathBuf,
    },
    /// Print a public key
    Show {
        /// A key file or credential file
        file: PathBuf,
    },
    /// Add the bundle that an issuer sent you to your key file, which makes it a credential
    Install {
        /// Your key file or credential file
        file: PathBuf,
        /// The bundle file
        bundle: PathBuf,
    },
}

pub fn run(command: Command, output: Output) -> Result<()> {
    let key = match command {
        Command::Generate { file } => {
            let key = SigningKey::generate();
            create_new_file(&file, |path| save_key(path, &key))?;
            key
        }
        Command::Show { file } => load_key(file)?,
        Command::Install { file, bundle } => {
            let credential = Credential::new(load_key(&file)?, load_bundle(bundle)?)?;
            credential.save(&file)?;
            let grant_id = credential.grant_id();
            let text = format!("{} is now the credential of grant {grant_id}", file.display());
            return output.print(&json!({ "grant_id": grant_id }), text);
        }
    };
    output.print(&json!({ "public_key": key.public_key() }), key.public_key())
}
