//! `realmlog consortium`: the key that names organizations, and the directory that it signs.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use realmlog_client::files::{lock_file, read_json_file, write_public_json_file};
use realmlog_client::get_current_time;
use realmlog_protocol::{
    EvidenceId, KeyStanding, Signable, Signed, SigningKey, StationIdentity, judge_key, reject,
};
use realmlog_server::identity::{DirectoryFile, MembersFile};
use realmlog_server::operator::{MemberView, OperatorClient};
use realmlog_transport::{
    ConsortiumMembership, ConsortiumRoot, DirectoryEntry, MemberList, check_organization_name,
};
use serde_json::json;

use super::ConfigArgument;
use crate::offline_key::{check_path_is_unused, load_offline_key, save_offline_key};
use crate::output::Output;
use crate::output_file::check_json_output_is_replaceable;

/// Less than a new member needs to join a realm. Each rename can date later statements 1 s further ahead.
const MAX_VERSION_LEAD_MS: u64 = 100;

#[derive(Subcommand)]
pub enum Command {
    /// Create the consortium's offline key and an empty directory file
    Create(ConsortiumFiles),
    /// Sign an organization's membership into the directory file, or rename a member
    Admit {
        /// The membership-request.json that `realmlog init` wrote
        request_file: PathBuf,
        /// The organization's name, as in alice@NAME
        #[arg(long)]
        name: String,
        #[command(flatten)]
        files: ConsortiumFiles,
    },
    /// End an organization's membership in the directory file
    Withdraw {
        /// The organization's name or id
        organization: String,
        #[command(flatten)]
        files: ConsortiumFiles,
    },
    /// After a root rotation, write the file with which the consortium confirms the new root
    RequestRoot {
        /// Receives the request, which holds no secret
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Sign a member's current root into the directory file, which voids every other lineage
    ConfirmRoot {
        /// The file that `realmlog consortium request-root` wrote
        request_file: PathBuf,
        /// Confirm the root although it does not extend the one that was confirmed before
        #[arg(long)]
        replace: bool,
        #[command(flatten)]
        files: ConsortiumFiles,
    },
    /// Sign the list of all members, which a member's `station recover` waits for
    SignMembers {
        /// The id of the recovery's station certificate, which `realmlog station certify` prints
        certificate_id: EvidenceId,
        /// Receives the list and the members' addresses, which hold no secret
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        files: ConsortiumFiles,
    },
    /// Give a running node the directory file that admits its organization, or a later one, and
    /// write the organization's own addresses to the file if they have changed
    #[command(visible_alias = "update")]
    Join {
        directory_file: PathBuf,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// List the organizations that a running node knows
    List(ConfigArgument),
}

#[derive(Args)]
pub struct ConsortiumFiles {
    /// The passphrase-protected consortium key
    #[arg(long, value_name = "FILE", default_value = "consortium.key")]
    key_file: PathBuf,
    /// The public list of signed memberships
    #[arg(long, value_name = "FILE", default_value = "consortium.json")]
    directory_file: PathBuf,
}

impl ConsortiumFiles {
    /// Calls [`update_directory_file`] with the consortium key. The passphrase prompt precedes the lock.
    fn update_directory<T>(
        &self,
        change: impl FnOnce(&mut DirectoryFile, &SigningKey) -> Result<T>,
    ) -> Result<T> {
        let key = load_offline_key(&self.key_file)?;
        update_directory_file(&self.directory_file, |directory| {
            self.check_key(directory, &key)?;
            change(directory, &key)
        })
    }

    fn check_key(&self, directory: &DirectoryFile, key: &SigningKey) -> Result<()> {
        ensure!(
            directory.consortium_key == Some(key.public_key()),
            "{} belongs to another consortium key",
            self.directory_file.display()
        );
        Ok(())
    }
}

/// Applies `change` to the current content of `path`. Other commands' updates wait, so none is lost.
fn update_directory_file<T>(
    path: &Path,
    change: impl FnOnce(&mut DirectoryFile) -> Result<T>,
) -> Result<T> {
    let _lock = lock_file(path)?;
    let mut directory = read_json_file(path)?;
    let result = change(&mut directory)?;
    write_public_json_file(path, &directory)?;
    Ok(result)
}

pub async fn run(command: Command, json: bool) -> Result<()> {
    let members: Vec<MemberView> = match command {
        Command::Create(files) => return create_consortium(&files, json),
        Command::Admit { request_file, name, files } => {
            return admit_organization(&request_file, name, &files, json);
        }
        Command::Withdraw { organization, files } => {
            return withdraw_organization(&organization, &files, json);
        }
        Command::RequestRoot { output, config } => {
            return write_root_request(&output, &config, json).await;
        }
        Command::ConfirmRoot { request_file, replace, files } => {
            return confirm_root(&request_file, replace, &files, json);
        }
        Command::SignMembers { certificate_id, output, files } => {
            return sign_members(certificate_id, &output, &files, json);
        }
        Command::Join { directory_file, config } => {
            let directory: DirectoryFile = read_json_file(&directory_file)?;
            let node = config.connect()?;
            let members = node.post("/operator/directory", &directory).await?;
            let result = record_own_addresses(&node, directory, &directory_file).await;
            result.context("the node has stored the file's entries, but the file lacks its own")?;
            // A node of version 0.2.0 lacks the route.
            if node.get("/operator/directory/isolation").await.unwrap_or(false) {
                eprintln!(
                    "no other member answers at its listed addresses; unless they have yet to start or join, send {} to one of them for `realmlog consortium update`",
                    directory_file.display()
                );
            }
            members
        }
        Command::List(config) => config.connect()?.get("/operator/directory").await?,
    };
    let format_member = |member: &MemberView| {
        let addresses: Vec<_> =
            member.nodes.iter().map(|node| node.peer_address.as_str()).collect();
        let label = if member.is_withdrawn { "(withdrawn)" } else { "(not admitted)" };
        let name = member.name.as_deref().unwrap_or(label);
        format!("{name:20} {}  {}", member.id, addresses.join(" "))
    };
    Output { json }
        .print(&members, members.iter().map(format_member).collect::<Vec<_>>().join("\n"))
}

/// Organizations that have all moved can reach each other only through the file.
async fn record_own_addresses(
    node: &OperatorClient,
    mut file: DirectoryFile,
    path: &Path,
) -> Result<()> {
    let organization = node.get_status().await?.organization;
    let current: DirectoryFile = node.get("/operator/directory/file").await?;
    let addresses = &current.find_entry(organization)?.addresses;
    let is_outdated = |entry: &&mut DirectoryEntry| {
        entry.addresses.identity.genesis == addresses.identity.genesis
            && entry.addresses.nodes != addresses.nodes
    };
    if !file.entries.iter_mut().any(|entry| is_outdated(&entry)) {
        return Ok(());
    }
    update_directory_file(path, |file| {
        let entries = file.entries.iter_mut().filter(is_outdated);
        entries.for_each(|entry| entry.addresses = addresses.clone());
        Ok(())
    })?;
    eprintln!("wrote this organization's new addresses to {}", path.display());
    Ok(())
}

fn create_consortium(files: &ConsortiumFiles, json: bool) -> Result<()> {
    let _lock = lock_file(&files.directory_file)?;
    check_path_is_unused(&files.directory_file)?;
    let key = SigningKey::generate();
    save_offline_key(&files.key_file, &key)?;
    let (entries, roots) = (Vec::new(), Vec::new());
    write_public_json_file(
        &files.directory_file,
        &DirectoryFile { consortium_key: Some(key.public_key()), entries, roots },
    )?;
    let text = format!(
        "Each organization passes this to `realmlog init`:\n--consortium-key {}",
        key.public_key()
    );
    Output { json }.print(&json!({ "consortium_key": key.public_key() }), text)
}

fn admit_organization(
    request_file: &Path,
    name: String,
    files: &ConsortiumFiles,
    json: bool,
) -> Result<()> {
    check_organization_name(&name)?;
    let request = read_json_file::<DirectoryEntry>(request_file)?.verify(None);
    let record = request.with_context(|| format!("invalid request {}", request_file.display()))?;
    let organization = record.id;
    files.update_directory(|directory, key| {
        let memberships = directory.entries.iter().filter_map(|entry| entry.membership.as_ref());
        for other in memberships.filter(|membership| membership.organization != organization) {
            ensure!(
                other.name != name,
                "name {name} belongs to organization {}",
                other.organization
            );
        }
        set_membership(directory, record.entry, name.clone(), key);
        Ok(())
    })?;
    let text = format!(
        "Admitted {organization} as {name}.\nSend it {} for `realmlog consortium join`.",
        files.directory_file.display()
    );
    Output { json }.print(&json!({ "organization": organization, "name": name }), text)
}

fn withdraw_organization(reference: &str, files: &ConsortiumFiles, json: bool) -> Result<()> {
    let directory_path = files.directory_file.display();
    let organization = files.update_directory(|directory, key| {
        let member = directory.entries.iter().find_map(|entry| {
            let membership = entry.membership.as_ref().filter(|signed| !signed.is_withdrawal())?;
            (membership.name == reference || membership.organization.to_string() == reference)
                .then(|| (membership.organization, entry.clone()))
        });
        let (organization, entry) = member.ok_or_else(|| {
            reject!(NotFound, "{directory_path} has no member with the name or id {reference:?}")
        })?;
        set_membership(directory, entry, String::new(), key);
        Ok(organization)
    })?;
    let text = format!(
        "Withdrew {organization}.\nSend {directory_path} to any other member for `realmlog consortium update`."
    );
    Output { json }.print(&json!({ "organization": organization }), text)
}

fn sign_members(
    station_certificate: EvidenceId,
    path: &Path,
    files: &ConsortiumFiles,
    json: bool,
) -> Result<()> {
    check_json_output_is_replaceable::<MembersFile>(path)?;
    let key = load_offline_key(&files.key_file)?;
    let directory: DirectoryFile = read_json_file(&files.directory_file)?;
    files.check_key(&directory, &key)?;
    let memberships = directory.entries.iter().filter_map(|entry| entry.membership.as_ref());
    let members = memberships.filter(|membership| !membership.is_withdrawal());
    let organizations = Vec::from_iter(members.map(|membership| membership.organization));
    let result = json!({ "organizations": organizations });
    let text = format!(
        "Listed {} members.\nSend {} to the station's operator for `realmlog station recover --members`.",
        organizations.len(),
        path.display()
    );
    let list = MemberList { station_certificate, organizations }.sign(&key);
    write_public_json_file(path, &MembersFile { list, directory })?;
    Output { json }.print(&result, text)
}

async fn write_root_request(path: &Path, config: &ConfigArgument, json: bool) -> Result<()> {
    check_json_output_is_replaceable::<StationIdentity>(path)?;
    let identity: StationIdentity = config.connect()?.get("/operator/station/identity").await?;
    let root = identity.verify_root()?;
    write_public_json_file(path, &identity)?;
    let (id, generation) = (root.get_evidence_id(), root.get_generation());
    let text = format!(
        "Root {id}, generation {generation}.\n\
         Send {} to the consortium's operator for `realmlog consortium confirm-root`.",
        path.display()
    );
    Output { json }.print(&json!({ "root": id, "generation": generation }), text)
}

fn confirm_root(
    request_file: &Path,
    may_replace: bool,
    files: &ConsortiumFiles,
    json: bool,
) -> Result<()> {
    let root = read_json_file::<StationIdentity>(request_file)?.verify_root();
    let root = root.with_context(|| format!("invalid request {}", request_file.display()))?;
    let (organization, id, generation) =
        (root.organization, root.get_evidence_id(), root.get_generation());
    let name = files.update_directory(|directory, key| {
    let membership = directory.find_entry(organization)?.membership.as_ref();
    let name = membership.map(|membership| membership.name.clone()).unwrap_or_default();
    check_organization_name(&name)
        .with_context(|| format!("organization {organization} is not a member"))?;
    let lineage = root.lineage.to_vec();
    let mut statement = ConsortiumRoot { organization, lineage, version: get_current_time() };
    let is_replaced = |earlier: &mut Signed<ConsortiumRoot>| earlier.organization == organization;
    for earlier in directory.roots.extract_if(.., is_replaced) {
        let is_extended = earlier.is_well_formed()
            && judge_key(statement.get_lineage(), earlier.get_lineage()) == KeyStanding::Current;
        ensure!(
            is_extended || may_replace,
            "root {id} of generation {generation} does not extend the confirmed root of {name}. \
             The holder of a retired root key can make such a request; add --replace only if {name} \
             has told you that the confirmed root is wrong"
        );
        statement.version = statement.version.max(earlier.version.saturating_add(1));
    }
    directory.roots.push(statement.sign(key));
Ok(name)})?;
    let text = format!(
        "Confirmed root {id}, generation {generation}, of {name}. Check with {name} that this is its root.\n\
         Then send {} to any member for `realmlog consortium update`.",
        files.directory_file.display()
    );
    let result = json!({ "organization": organization, "root": id, "generation": generation });
    Output { json }.print(&result, text)
}

/// Signs the newest membership of `entry`'s organization into `directory`.
fn set_membership(
    directory: &mut DirectoryFile,
    entry: DirectoryEntry,
    name: String,
    key: &SigningKey,
) {
    let memberships = directory.entries.iter().filter_map(|entry| entry.membership.as_ref());
    let organization = entry.addresses.identity.genesis.compute_id();
    let is_replacement = memberships.clone().any(|it| it.organization == organization);
    let now = get_current_time();
    let min_version =
        memberships.map(|membership| membership.version.saturating_add(1)).fold(now, u64::max);
    // A station takes any other version for the time of the admission.
    let is_dated_late = min_version - now > MAX_VERSION_LEAD_MS;
    let version =
        ConsortiumMembership::select_version(min_version, is_replacement || is_dated_late);
    let membership = ConsortiumMembership { organization, name, version }.sign(key);
    directory.entries.retain(|entry| entry.addresses.identity.genesis.compute_id() != organization);
    directory.entries.push(DirectoryEntry { membership: Some(membership), ..entry });
}
