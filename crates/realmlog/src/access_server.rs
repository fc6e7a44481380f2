//! `realmlog access-server`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use realmlog_access::administration::{
    KEYS_FILE_NAME, Linker, create_keys, link_person, replace_keys,
};
use realmlog_access::{Config, run_server};
use realmlog_client::Credential;
use realmlog_protocol::Timestamp;
use realmlog_server::data_lock::DataLock;
use realmlog_tools::queries::parse_time;
use serde_json::json;
use tokio::runtime::Builder;

use crate::offline_key::load_offline_key;
use crate::output::Output;
use crate::runtime::{listen_for_termination, run_until_interrupted};

/// The server mostly waits for nodes.
const MAX_WORKER_THREADS: usize = 8;

#[derive(Args)]
pub struct Arguments {
    /// The directory of access-server.toml and keys.json
    #[arg(long, global = true, default_value = ".", value_name = "DIRECTORY")]
    config: PathBuf,
    /// Lock the directory and write the process id there, for `realmlog dev`
    #[arg(long, hide = true)]
    lock: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Create keys.json, which all instances share, and the realm that holds their state
    Init {
        /// The organization's root key
        #[arg(long, value_name = "FILE")]
        root_key: PathBuf,
    },
    /// Let people whom another key has enrolled sign in under their existing ids
    Link {
        /// Their email addresses or SCIM user names
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// The organization's root key
        #[arg(long, value_name = "FILE", required_unless_present = "enroller")]
        root_key: Option<PathBuf>,
        /// The credential of the administrator who enrolled them
        #[arg(long, value_name = "FILE", conflicts_with = "root_key")]
        enroller: Option<PathBuf>,
    },
    /// Revoke the server's key and every grant that it issued, and replace keys.json; people keep their ids
    ReplaceKey {
        /// The organization's root key
        #[arg(long, value_name = "FILE")]
        root_key: PathBuf,
        /// Discard the account changes from this time on: 2027-01-31T09:00:00Z, or an age such as 2d; 0s keeps all
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        stolen_since: Timestamp,
    },
}

pub fn run(arguments: Arguments, json: bool) -> Result<()> {
    let config = Config::load(&arguments.config)?;
    if let Some(command) = arguments.command {
        return run_until_interrupted(run_command(command, &config, Output { json }));
    }
    let _lock = arguments.lock.then(|| DataLock::acquire(&arguments.config)).transpose()?;
    crate::server::install_logger(Default::default());
    realmlog_server::process::raise_open_file_limit();
    crate::allocator::start_purge_thread();
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS);
    Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?.block_on(async {
        tokio::select! {
            () = listen_for_termination()? => Ok(()),
            result = run_server(config) => result,
        }
    })
}

async fn run_command(command: Command, config: &Config, output: Output) -> Result<()> {
    let path = config.directory.join(KEYS_FILE_NAME);
    match command {
        Command::Init { root_key } => {
            create_keys(&config.create_connection()?, &load_offline_key(&root_key)?, &path).await?;
            output.print(
                &json!({ "keys": path }),
                format!("wrote {}; copy it to each instance", path.display()),
            )
        }
        Command::Link { names, root_key, enroller } => {
            let linker = match root_key {
                Some(path) => Linker::Root(load_offline_key(&path)?),
                None => Linker::Enroller(Credential::load(enroller.unwrap_or_default())?),
            };
            for name in names {
                let person = link_person(config, &linker, &name).await?;
                output.print(
                    &json!({ "name": name, "person": person }),
                    format!("linked {name} to person {person}"),
                )?;
            }
            Ok(())
        }
        Command::ReplaceKey { root_key, stolen_since } => {
            let result = replace_keys(config, &load_offline_key(&root_key)?, stolen_since).await?;
            let mut text = format!(
                "revoked {} grants and kept {} persons; copy {} to each instance and restart it",
                result.revoked_grant_count,
                result.kept_person_count,
                path.display()
            );
            for person in &result.unfinished_offboardings {
                text += &format!(
                    "\nperson {person} may still have memberships; to end them now, run: realmlog person offboard {person} --root-key FILE"
                );
            }
            output.print(&result, text)
        }
    }
}
