//! Creates a station key where the root key is, from a request made on a server.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use realmlog_client::files::{make_file_public, read_json_file, write_json_file};
use realmlog_client::get_current_time;
use realmlog_protocol::{
    AuthorityCheckpoint, EvidenceId, KeyEpoch, PublicKey, RealmId, Resume, RootRotation, Signable,
    Signed, SigningKey, StationCertificate, StationIdentity, Timestamp, hash_root_key,
};
use realmlog_server::config::NodeConfig;
use realmlog_server::identity::StationSecret;
use realmlog_server::operator::{HeadView, OperatorClient};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::key_counter::{check_clock, select_counter, wait_for_next_second};
use super::nodes::{get_station_status, is_recovery_needed};
use crate::offline_key::{check_path_is_unused, load_offline_key, save_offline_key};
use crate::output::Output;
use crate::output_file::check_json_output_is_replaceable;
use crate::setup::ConfigArgument;

#[derive(Args)]
pub struct RequestArguments {
    /// Receives the request, which holds no secret
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Also lift the members' quarantine of this realm, from the station's head
    #[arg(long, value_name = "REALM_ID")]
    resume: Vec<RealmId>,
    #[command(flatten)]
    config: ConfigArgument,
}

#[derive(Args)]
pub struct CertifyArguments {
    /// The file that `station request-key` wrote
    request: PathBuf,
    /// The root key; with --rotate-root, the next root key
    #[arg(long, value_name = "FILE")]
    root_key: PathBuf,
    /// Make --root-key the root, and write the key that will follow it to this new file
    #[arg(long, value_name = "FILE")]
    rotate_root: Option<PathBuf>,
    /// Repeat a root rotation that a restored node has lost. FILE is the key that --rotate-root
    /// wrote then; give one per rotation, oldest first, and the first rotation's --root-key
    #[arg(long, value_name = "FILE", conflicts_with = "rotate_root")]
    repeat_rotation: Vec<PathBuf>,
    /// The key epoch's counter, for a machine with a wrong clock [default: the seconds since 2025]
    #[arg(long)]
    counter: Option<u32>,
    /// Receives the new private station key; delete it once it is installed
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// The file that `station request-key` writes.
#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a file of `realmlog station request-key`")]
enum RequestFile {
    Station(Box<KeyRequest>),
    /// From a node without its key file, which alone says whose node it is. It lists the identities
    /// in the node's directory, and the root key selects one.
    LostKey {
        identities: Vec<StationIdentity>,
        time: Option<Timestamp>,
    },
}

#[derive(Serialize, Deserialize)]
struct KeyRequest {
    identity: StationIdentity,
    checkpoint: AuthorityCheckpoint,
    resumed_heads: Vec<HeadView>,
    /// Whether the key must go to `station recover` instead of `station install-key`, if known.
    needs_recovery: Option<bool>,
    /// By the node's clock.
    time: Option<Timestamp>,
}

/// The file that `station certify` writes.
#[derive(Serialize, Deserialize)]
pub struct CertifiedKey {
    pub station: StationSecret,
    /// What `consortium sign-members` takes. No command reads it from here.
    #[serde(skip_deserializing)]
    certificate_id: EvidenceId,
    pub resumes: Vec<Signed<Resume>>,
    /// The time from which the counter was taken. `None` after `--counter`.
    time: Option<Timestamp>,
}

impl CertifiedKey {
    /// Reads the file at `path`, and refuses it if its counter is ahead of this machine's clock.
    pub fn load(path: &Path) -> Result<Self> {
        let key: Self = read_json_file(path)?;
        check_clock(get_current_time(), key.time, "the key")?;
        Ok(key)
    }

    pub fn get_key_epoch(&self) -> KeyEpoch {
        self.station.identity.certificate.key_epoch
    }
}

pub async fn write_request(arguments: RequestArguments, output: Output) -> Result<()> {
    check_json_output_is_replaceable::<RequestFile>(&arguments.output)?;
    let config = arguments.config.load()?;
    let request = match config.identity().load_station_secret() {
        Ok(_) => RequestFile::Station(Box::new(fetch_request(&config, arguments.resume).await?)),
        Err(error) => {
            ensure!(arguments.resume.is_empty(), "--resume needs a node with its key: {error:#}");
            let entries = config.identity().load_directory()?.entries.into_iter();
            eprintln!("{error:#}; requesting a key for a node that has lost its own");
            let identities = entries.map(|entry| entry.addresses.content.identity).collect();
            RequestFile::LostKey { identities, time: Some(get_current_time()) }
        }
    };
    write_json_file(&arguments.output, &request)?;
    make_file_public(&arguments.output)?;
    let path = arguments.output.display();
    output.print(&request, format!("wrote {path}; where the root key is, run: realmlog station certify {path} --root-key FILE --output FILE"))
}

async fn fetch_request(config: &NodeConfig, resumed_realms: Vec<RealmId>) -> Result<KeyRequest> {
    let node = OperatorClient::from_config(config)?;
    let checkpoint = get_station_status(&node).await?.checkpoint;
    let needs_recovery = is_recovery_needed(&node).await?;
    let mut resumed_heads = Vec::new();
    for realm in resumed_realms {
        let head =
            node.get_head(realm).await?.filter(|head| head.station == checkpoint.organization);
        resumed_heads.push(
            head.with_context(|| format!("this organization is not the station of realm {realm}"))?,
        );
    }
    let identity = node.get("/operator/station/identity").await?;
    Ok(KeyRequest {
        identity,
        checkpoint,
        resumed_heads,
        needs_recovery,
        time: Some(get_current_time()),
    })
}

/// Builds the request of the organization that `root_key` belongs to. The new key epoch begins with
/// the revocations of the previous certificate, which every later log extends.
fn build_lost_key_request(
    identities: Vec<StationIdentity>,
    time: Option<Timestamp>,
    root_key: &PublicKey,
) -> Result<KeyRequest> {
    let commitment = hash_root_key(root_key);
    let has_root_key = |StationIdentity { genesis, rotations, .. }: &StationIdentity| {
        genesis.root_key == *root_key
            || genesis.next_root_key_hash == commitment
            || rotations.iter().any(|rotation| rotation.next_root_key_hash == commitment)
    };
    let mut matches = identities.into_iter().filter(has_root_key);
    let identity =
        matches.next().context("--root-key belongs to no organization of the request")?;
    // Another organization can commit to any public key.
    ensure!(
        matches.next().is_none(),
        "several organizations name --root-key; delete the others from the request"
    );
    let station = identity.verify()?;
    let checkpoint = AuthorityCheckpoint {
        organization: station.organization,
        station_certificate: station.certificate_id,
        revocation_count: identity.certificate.revocation_count,
        revocation_hash: identity.certificate.revocation_hash,
    };
    Ok(KeyRequest { identity, checkpoint, resumed_heads: Vec::new(), needs_recovery: None, time })
}

pub fn certify_new_key(arguments: CertifyArguments, output: Output) -> Result<()> {
    check_path_is_unused(&arguments.output)?;
    ensure!(
        arguments.rotate_root.as_ref() != Some(&arguments.output),
        "--rotate-root and --output name the same file"
    );
    let file: RequestFile = read_json_file(&arguments.request)?;
    let is_key_lost = matches!(file, RequestFile::LostKey { .. });
    let (mut root_path, mut root_key) =
        (&arguments.root_key, load_offline_key(&arguments.root_key)?);
    let KeyRequest { mut identity, checkpoint, resumed_heads, needs_recovery, time: request_time } =
        match file {
            RequestFile::Station(request) => *request,
            RequestFile::LostKey { identities, time } => {
                build_lost_key_request(identities, time, &root_key.public_key())?
            }
        };
    let previous = identity.verify()?;
    let next_root = arguments.rotate_root.as_ref().map(|path| (path, SigningKey::generate()));
    let mut successor = next_root.clone();
    // Signatures are deterministic, so the same two keys give the same rotation.
    for path in &arguments.repeat_rotation {
        if let Some((previous_path, previous_key)) =
            successor.replace((path, load_offline_key(path)?))
        {
            select_root(&mut identity, &root_key, root_path, Some(&previous_key))?;
            (root_path, root_key) = (previous_path, previous_key);
        }
    }
    select_root(&mut identity, &root_key, root_path, successor.as_ref().map(|(_, key)| key))?;

    let (root, station_key) = (identity.verify_root()?, SigningKey::generate());
    let (root_generation, time) = (root.get_generation(), get_current_time());
    let counter = match arguments.counter {
        Some(counter) => counter,
        None => {
            check_clock(time, request_time, "the request")?;
            let is_same_root = root_generation == previous.key_epoch.root_generation;
            select_counter(
                time,
                if is_same_root { previous.key_epoch.counter.saturating_add(1) } else { 0 },
            )?
        }
    };
    let key_epoch = KeyEpoch { root_generation, counter };
    ensure!(
        key_epoch > previous.key_epoch,
        "key epoch {key_epoch} is not above the request's {}",
        previous.key_epoch
    );
    let AuthorityCheckpoint { revocation_count, revocation_hash, .. } = checkpoint;
    let certificate = StationCertificate {
        root: root.get_evidence_id(),
        station_key: station_key.public_key(),
        key_epoch,
        revocation_count,
        revocation_hash,
    };
    identity.certificate = certificate.sign(&root_key);
    let station_certificate = identity.verify()?.certificate_id;
    let sign_resume = |&HeadView { realm, commit_number, commit_hash, .. }: &HeadView| {
        Resume { realm, commit_number, commit_hash, station_certificate }.sign(&root_key)
    };
    let key = CertifiedKey {
        station: StationSecret::new(identity, &station_key),
        certificate_id: station_certificate,
        resumes: resumed_heads.iter().map(sign_resume).collect(),
        time: arguments.counter.is_none().then_some(time),
    };
    if let Some(time) = key.time {
        wait_for_next_second(time);
    }

    // A rotation must never exist without the key that it commits to.
    next_root.map(|(path, key)| save_offline_key(path, &key)).transpose()?;
    // --rotate-root may have written a key to the same path.
    check_path_is_unused(&arguments.output)?;
    write_json_file(&arguments.output, &key)?;
    let (organization, path) = (previous.organization, arguments.output.display());
    let resumed: String = resumed_heads
        .iter()
        .map(|head| format!("resumes realm {} after commit {}\n", head.realm, head.commit_number))
        .collect();
    let recovery = format!(
        "recover {path} --members members.json\nwith the file of the consortium's operator: \
         realmlog consortium sign-members {station_certificate} --output members.json"
    );
    let command = match needs_recovery {
        _ if is_key_lost => format!("install-key {path} --local\nand the same on every other node"),
        Some(true) => recovery,
        Some(false) => format!("install-key {path}"),
        None => format!(
            "install-key {path}\nor, if the station has lost data: realmlog station {recovery}"
        ),
    };
    let confirmation = match arguments.rotate_root {
        Some(_) => {
            "\nthen have the new root confirmed: realmlog consortium request-root --output FILE"
        }
        None => "",
    };
    output.print(
        &json!({ "organization": organization, "key_epoch": key_epoch, "certificate_id": station_certificate, "revocation_count": revocation_count, "resumed_heads": resumed_heads }),
        format!("certified key epoch {key_epoch} of organization {organization} with {revocation_count} revocations\n{resumed}on a node, run: realmlog station {command}{confirmation}"),
    )
}

/// Checks that `key` is the root of `identity` or, given a `next_root_key`, makes it the root.
fn select_root(
    identity: &mut StationIdentity,
    key: &SigningKey,
    key_path: &Path,
    next_root_key: Option<&SigningKey>,
) -> Result<()> {
    let (root, public_key, path) = (identity.verify_root()?, key.public_key(), key_path.display());
    let (is_current, is_next) = (
        root.key.public_key() == public_key,
        root.next_root_key_hash == hash_root_key(&public_key),
    );
    match next_root_key {
        None if is_current => {}
        Some(next_root_key) if is_next => {
            let next_root_key_hash = hash_root_key(&next_root_key.public_key());
            identity.rotations.push(
                RootRotation {
                    predecessor: root.get_evidence_id(),
                    root_key: public_key,
                    next_root_key_hash,
                }
                .sign(key),
            );
        }
        None if is_next => {
            bail!(
                "{path} is the request's next root key. If it became the root after the node's \
                 backup, add --repeat-rotation with the file that --rotate-root wrote then. Only \
                 if it has never been the root, add --rotate-root FILE"
            )
        }
        Some(_) if is_current => {
            bail!("{path} is the current root key; --rotate-root needs the next one")
        }
        _ if identity.genesis.root_key == public_key
            || identity.rotations.iter().any(|rotation| rotation.root_key == public_key) =>
        {
            bail!("{path} was retired by a root rotation; use the --root-key of the last rotation")
        }
        _ => bail!(
            "{path} is neither the current nor the next root key of organization {}",
            root.organization
        ),
    }
    Ok(())
}
