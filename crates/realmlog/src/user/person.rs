//! `realmlog person`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use realmlog_client::files::{load_bundle, save_bundle};
use realmlog_client::{
    Author, Client, ClientError, GrantQuery, GrantRequest, GrantView, verify_grant,
};
use realmlog_protocol::{
    ControlAction, ErrorCode, EvidenceBundle, Grant, GrantId, GrantKind, PersonId, PublicKey,
    SigningKey, reject, require,
};
use realmlog_tools::offboarding::is_temporary_grant;
use serde_json::json;

use super::grant::{load_root_key, print_issued, submit_grant, submit_revocations};
use super::input::{check_new_file, create_new_file, parse_duration};
use super::restored_state::review_restored_state;
use super::{Session, offboarding};
use crate::output::{format_author, format_table};

#[derive(Subcommand)]
pub enum Command {
    /// List your organization's persons with the identities that other organizations invite
    List,
    /// Name a person of another organization, for you and your agents only
    Label {
        /// The PERSON_ID@ORGANIZATION that their `realmlog whoami` prints, or LABEL@ORGANIZATION
        person: String,
        /// The name to show
        #[arg(required_unless_present = "remove")]
        label: Option<String>,
        /// Remove the label
        #[arg(long, conflicts_with = "label")]
        remove: bool,
    },
    /// List your labels
    Labels,
    /// List the labels, display names and pending realms that a recovery may have reverted
    Restored {
        /// Put the listed labels and names into effect, and leave the listed realms pending
        #[arg(long)]
        confirm: bool,
    },
    /// Show your name, next to your id and organization, to the members of a realm
    ShareName {
        /// A realm of which you are a member
        realm: String,
        /// The name to show
        #[arg(required_unless_present = "remove")]
        name: Option<String>,
        /// Remove the name
        #[arg(long, conflicts_with = "name")]
        remove: bool,
    },
    /// Revoke all keys of a person and of their agents, and remove the person from every realm
    Offboard(offboarding::Arguments),
    /// Bind a new key to a person, who keeps every membership, and revoke the old keys
    RotateKey(RotateArguments),
}

#[derive(Args)]
pub struct RotateArguments {
    /// The person's name or id
    person: String,
    /// The key that the person made with `realmlog key generate`
    #[arg(long, value_name = "HEX")]
    public_key: PublicKey,
    /// The bundle file to create, for the person's `realmlog key install`
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Leave the old keys and their agents valid
    #[arg(long)]
    keep_old_keys: bool,
    /// Sign with the root key, if you are not the administrator who enrolled the person
    #[arg(long, value_name = "FILE")]
    root_key: Option<PathBuf>,
    /// An earlier bundle or credential file of a person who has no live grant
    #[arg(long, value_name = "FILE")]
    previous_bundle: Option<PathBuf>,
    /// How long the new grant lasts; required if the earlier one has expired [default: until its expiry]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    lifetime: Option<Duration>,
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    match command {
        Command::List => list_persons(&client, session).await,
        Command::Label { person, label, .. } => {
            let identity = client.resolve_person(&person).await?;
            let view = client.label_person(identity, &label.unwrap_or_default()).await?;
            session
                .output
                .print(&view, format!("you now see this person as {}", format_author(&view)))
        }
        Command::Labels => {
            let views = client.list_labels().await?;
            let rows =
                views.iter().map(|view| [format_author(view), view.get_identity().to_string()]);
            session
                .output
                .print(&json!({ "persons": views }), format_table(["LABEL", "IDENTITY"], rows))
        }
        Command::Restored { confirm } => review_restored_state(confirm, &client, session).await,
        Command::ShareName { realm, name, .. } => {
            let realm = client.resolve_realm(&realm).await?;
            let view = client.share_name(realm, &name.unwrap_or_default()).await?;
            let author = format_author(&Author { person_name: None, ..view.clone() });
            session.output.print(&view, format!("other organizations now see you as {author}"))
        }
        Command::Offboard(arguments) => {
            offboarding::offboard_person(arguments, &client, session).await
        }
        Command::RotateKey(arguments) => rotate_key(arguments, &client, session).await,
    }
}

async fn list_persons(client: &Client, session: &Session) -> Result<()> {
    let query = GrantQuery { kind: Some(GrantKind::Person), ..GrantQuery::default() };
    let (grants, node) =
        tokio::try_join!(client.list_grants(query), client.connection().get_node_info())?;
    let organization = node.organization_name.unwrap_or_else(|| node.organization.to_string());
    let describe = |view: GrantView| {
        [view.name.unwrap_or_default(), format!("{}@{organization}", view.grant.person)]
    };
    let rows = BTreeSet::from_iter(grants.into_iter().map(describe));
    let persons = Vec::from_iter(
        rows.iter().map(|[name, identity]| json!({ "name": name, "identity": identity })),
    );
    session.output.print(&json!({ "persons": persons }), format_table(["NAME", "IDENTITY"], rows))
}

/// Returns the live grants of the person's own keys: at least one.
pub async fn list_person_grants(client: &Client, reference: &str) -> Result<Vec<GrantView>> {
    let person = Some(client.resolve_person(reference).await?.person);
    let grants = client.list_person_grants(person).await?;
    require!(
        !grants.is_empty(),
        NotFound,
        "person {reference:?} has no live grant in your organization"
    );
    Ok(grants)
}

/// Returns the grant of the person `person_id` that the bundle at `path` proves.
fn load_person_grant(client: &Client, path: &Path, person_id: &str) -> Result<Grant> {
    let bundle = load_bundle(path)?;
    let grant = bundle.list_grants().find(|grant| grant.kind == GrantKind::Person);
    let grant = grant.ok_or_else(|| reject!(InvalidRequest, "{path:?} holds no person's grant"))?;
    let grant = verify_grant(&bundle, grant.compute_id())?;
    require!(
        grant.organization == client.credential().organization_id(),
        InvalidRequest,
        "{path:?} belongs to another organization, {}",
        grant.organization
    );
    require!(
        !is_temporary_grant(grant),
        InvalidRequest,
        "{path:?} holds the temporary grant of an offboarding"
    );
    require!(
        grant.person.to_string() == person_id,
        InvalidRequest,
        "{path:?} belongs to person {}, not {person_id:?}; give the full id",
        grant.person
    );
    Ok(grant.clone())
}

/// Returns the one of a person's live `grants` that lasts longest.
fn select_current_grant(grants: &[GrantView]) -> Result<Grant> {
    let mut views = grants.iter().filter(|view| !is_temporary_grant(&view.grant));
    let longest = views.clone().max_by_key(|view| view.grant.expires_at.unwrap_or(u64::MAX));
    let longest = longest.ok_or_else(|| {
        reject!(NotFound, "the person is offboarded; give their full id and --previous-bundle")
    })?;
    if let Some(other) = views.find(|view| view.grant.scope != longest.grant.scope) {
        let (first, second) = (longest.id, other.id);
        let remedy = "revoke the one whose scope the new key should not have";
        Err(reject!(
            InvalidRequest,
            "grants {first} and {second} have different scopes; {remedy}"
        ))?;
    }
    Ok(longest.grant.clone())
}

/// Requests `subject_key` for the person of `grant`. Fails without `root_key` unless `client`
/// enrolled that person.
pub fn create_renewal(
    client: &Client,
    grant: &Grant,
    subject_key: PublicKey,
    root_key: Option<&SigningKey>,
) -> Result<GrantRequest> {
    Ok(match root_key {
        Some(_) => GrantRequest::renewal(grant, subject_key),
        None => client.create_renewal(grant, subject_key)?,
    })
}

/// Returns the name of the person of `current`, if a SCIM rename may have replaced that grant's.
async fn find_latest_name(client: &Client, current: &Grant) -> Result<Option<String>> {
    let views = client.list_person_grants(Some(current.person)).await?;
    if let Some(name) = views.iter().filter(|it| it.is_renamed).find_map(|it| it.name.clone()) {
        return Ok(Some(name));
    }
    // For a person whom the access server has enrolled, each rename issues another lasting grant.
    let lasting_views = views.iter().filter(|it| it.grant.expires_at == current.expires_at);
    if BTreeSet::from_iter(lasting_views.filter_map(|it| it.name.as_ref())).len() < 2 {
        return Ok(None);
    }
    match client.find_last_person_grant(current.person).await {
        // Only an administrator at an upgraded node can ask.
        Err(error) if !error.is_retryable() => Ok(None),
        view => Ok(view?.and_then(|it| it.name)),
    }
}

async fn rotate_key(arguments: RotateArguments, client: &Client, session: &Session) -> Result<()> {
    check_new_file(&arguments.output)?;
    let root_key = load_root_key(arguments.root_key.as_deref())?;
    let current = match &arguments.previous_bundle {
        Some(path) => load_person_grant(client, path, &arguments.person)?,
        None => select_current_grant(&list_person_grants(client, &arguments.person).await?)?,
    };
    let mut request = create_renewal(client, &current, arguments.public_key, root_key.as_ref())?;
    // A rename ends with its grant, and `current` has the hash of an earlier name. A key that is
    // added from `previous_bundle` ends no grant, and with `root_key` needs no live credential.
    if (arguments.previous_bundle.is_none() || !arguments.keep_old_keys)
        && let Some(name) = find_latest_name(client, &current).await?
    {
        request = request.with_name(name);
    }
    if let Some(lifetime) = arguments.lifetime {
        request = request.with_lifetime(lifetime);
    }
    // Only --previous-bundle may restore a person who has no live grant.
    let required_grant = arguments.previous_bundle.is_none().then(|| current.compute_id());
    let (root_key, person) = (root_key.as_ref(), current.person);
    let replace = |request| replace_grants(request, person, required_grant, root_key, session);
    let bundle = match arguments.keep_old_keys {
        false => replace(request).await?,
        true => match submit_grant(request.clone(), root_key, session).await {
            Err(error)
                if error.downcast_ref().map(ClientError::code) == Some(ErrorCode::GrantRevoked)
                    && required_grant.is_none()
                    && client.get_person_status(person).await?.is_revoked =>
            {
                replace(request).await?
            }
            result => result?.1,
        },
    };
    create_new_file(&arguments.output, |path| save_bundle(path, &bundle))
        .context("the new key is in force; repeat the command to get a bundle for it")?;
    print_issued(&bundle, &arguments.output, session)
}

/// Issues `request` and revokes the other grants of `person`, with `root_key` or else the session's credential.
async fn replace_grants(
    request: GrantRequest,
    person: PersonId,
    required_grant: Option<GrantId>,
    root_key: Option<&SigningKey>,
    session: &Session,
) -> Result<EvidenceBundle> {
    let client = session.create_client()?;
    let count = match client.get_person_status(person).await {
        // A rolling upgrade must not delay the replacement of a stolen key.
        Err(error) if error.code() == ErrorCode::UpgradeRequired => {
            return replace_grants_separately(request, person, required_grant, root_key, session)
                .await;
        }
        status => {
            status
                .context("cannot revoke the old keys; --keep-old-keys only adds a key")?
                .revocation_count
        }
    };
    Ok(match root_key {
        Some(key) => {
            client
                .connection()
                .replace_grants_with_root(key, request, count, required_grant)
                .await?
        }
        None => client.replace_grants(request, count, required_grant).await?,
    })
}

/// Like [`replace_grants`], in two steps, for a station that still has a node of version 0.3.0.
async fn replace_grants_separately(
    request: GrantRequest,
    person: PersonId,
    required_grant: Option<GrantId>,
    root_key: Option<&SigningKey>,
    session: &Session,
) -> Result<EvidenceBundle> {
    let (new_id, bundle) = submit_grant(request, root_key, session).await?;
    let revoke_other_grants = async {
        let grants = session.create_client()?.list_person_grants(Some(person)).await?;
        let mut ids = Vec::from_iter(grants.iter().map(|view| view.id));
        // A concurrent offboarding may have listed the person's grants before the new one committed.
        let ended_id = required_grant.filter(|id| !ids.contains(id));
        ids.retain(|id| (*id == new_id) == ended_id.is_some());
        submit_revocations(&ids, ControlAction::Revoke, root_key, session).await?;
        anyhow::Ok(ended_id)
    };
    match revoke_other_grants
        .await
        .context("the old keys may still be valid; repeat the command")?
    {
        Some(id) => Err(reject!(
            GrantRevoked,
            "grant {id} ended during the rotation, so the new key is revoked too"
        )
        .into()),
        None => Ok(bundle),
    }
}
