//! `realmlog grant`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::{Args, Subcommand};
use futures::{StreamExt, stream};
use realmlog_client::files::{lock_file, save_bundle};
use realmlog_client::{
    Client, ClientError, ControlCommit, Credential, EffectiveScope, GrantQuery, GrantRequest,
    GrantView, OrganizationView, RevocationDelivery, collect_write_results, select_by_name,
};
use realmlog_protocol::{
    CircleScope, ControlAction, ErrorCode, EvidenceBundle, GrantId, GrantKind, Permission,
    PersonId, PublicKey, Rejection, Scope, Selection, SigningKey, require,
};
use serde_json::json;

use super::Session;
use super::input::{check_new_file, create_new_file, parse_duration};
use super::realm::format_organization;
use crate::offline_key::load_offline_key;
use crate::output::{format_expiry, format_table, shorten_id};

const DEFAULT_AGENT_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
const MAX_CONCURRENT_REVOCATIONS: usize = 16;

#[derive(Subcommand)]
pub enum Command {
    /// Delegate to an agent; as an administrator, enrol a person; with --root-key, an administrator
    Issue(IssueArguments),
    /// List the live grants that you may see
    List {
        /// administrator, person or agent
        #[arg(long, value_parser = parse_kind)]
        kind: Option<GrantKind>,
    },
    /// As its issuer, give a credential file a new key and expiry; its identity, scope and lifetime stay
    Renew {
        /// The credential file to replace
        file: PathBuf,
        /// How long the new grant lasts [default: as long as the current one]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        lifetime: Option<Duration>,
        /// Keep running, and renew an agent when half of its lifetime has passed or its issuer is renewed
        #[arg(long)]
        repeat: bool,
    },
    /// Extend your agents' grants from a realm to the successor that you have accepted
    Move(super::continuation::MoveArguments),
    /// Permanently end an agent or a key, and the agents below it
    Revoke(RevokeArguments),
}

#[derive(Args)]
pub struct IssueArguments {
    /// The subject's name, which only your organization sees
    name: String,
    /// The credential file to create, or with --public-key the bundle file
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Grant to a key that the subject generated, instead of generating one
    #[arg(long, value_name = "HEX")]
    public_key: Option<PublicKey>,
    /// administrator, person or agent [default: the kind below the issuer's]
    #[arg(long, value_parser = parse_kind)]
    kind: Option<GrantKind>,
    /// Sign with the organization's root key instead of your credential
    #[arg(long, value_name = "FILE")]
    root_key: Option<PathBuf>,
    /// How long the grant lasts [default: 24h for an agent, otherwise unlimited]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    lifetime: Option<Duration>,
    /// How many more links may follow; 0 forbids sub-agents [default: as many as possible]
    #[arg(long, value_name = "N")]
    depth: Option<u8>,
    #[command(flatten)]
    scope: ScopeArguments,
}

#[derive(Args)]
#[command(next_help_heading = "Scope (never more than the issuer may do)")]
struct ScopeArguments {
    /// Allow this whole realm; repeatable
    #[arg(long = "realm", value_name = "REALM")]
    realms: Vec<String>,
    /// Allow this circle, as REALM/CIRCLE; repeatable
    #[arg(long = "circle", value_name = "CIRCLE")]
    circles: Vec<String>,
    /// Also allow the descendants of each --circle
    #[arg(long, requires = "circles")]
    descendants: bool,
    /// Allow only these, such as read,message.post. `content` is read and the message and record
    /// actions; `any` adds members, circles and realms [default: content for an agent, otherwise any]
    #[arg(long = "action", value_name = "ACTION", value_delimiter = ',', value_parser = parse_actions)]
    actions: Vec<Selection<Permission>>,
}

#[derive(Args)]
pub struct RevokeArguments {
    /// A subject's name, or a grant's id or id prefix. Any grant of an agent, even an expired one,
    /// stands for the agent
    grant: String,
    /// End only this grant's key; an agent keeps its other keys and can be renewed
    #[arg(long)]
    single_grant: bool,
    /// Also wait until the other organizations' stations have stored the revocation
    #[arg(long)]
    wait: bool,
    /// Sign with the organization's root key instead of your credential
    #[arg(long, value_name = "FILE")]
    root_key: Option<PathBuf>,
}

fn parse_kind(text: &str) -> Result<GrantKind, serde_json::Error> {
    serde_json::from_value(text.into())
}

fn parse_actions(text: &str) -> Result<Selection<Permission>, Rejection> {
    Ok(match text {
        "any" => Selection::Any,
        "content" => Scope::default().actions,
        _ => Selection::Only(vec![text.parse()?]),
    })
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    match command {
        Command::Issue(arguments) => issue_grant(arguments, session).await,
        Command::List { kind } => {
            let mut grants = session
                .create_client()?
                .list_grants(GrantQuery { kind, ..GrantQuery::default() })
                .await?;
            grants.sort_by_cached_key(|view| (view.grant.kind as u8, view.name.clone()));
            session.output.print(&json!({ "grants": grants }), format_grants(&grants))
        }
        Command::Renew { file, lifetime, repeat } => {
            renew_file(&file, lifetime, repeat, session).await
        }
        Command::Move(arguments) => super::continuation::move_grants(arguments, session).await,
        Command::Revoke(arguments) => {
            let (mut grant_ids, person) = resolve_grants(&arguments, session).await?;
            // The root key needs no credential, without which no grants can be listed.
            if arguments.single_grant
                && (arguments.root_key.is_none() || session.create_client().is_ok())
            {
                grant_ids.truncate(1);
                let client = session.create_client()?;
                grant_ids.extend(client.list_other_grants_of_key(grant_ids[0]).await?);
            }
            let create_action = match arguments.single_grant {
                true => ControlAction::RevokeOnly,
                false => ControlAction::Revoke,
            };
            let root_key = load_root_key(arguments.root_key.as_deref())?;
            let report = revoke_grants(
                &grant_ids,
                person,
                create_action,
                root_key.as_ref(),
                arguments.wait,
                session,
            )
            .await?;
            report.print_report(session)
        }
    }
}

async fn issue_grant(arguments: IssueArguments, session: &Session) -> Result<()> {
    check_new_file(&arguments.output)?;
    let kind = match (arguments.kind, &arguments.root_key) {
        (Some(kind), _) => kind,
        (None, Some(_)) => GrantKind::Administrator,
        _ if session.create_client()?.credential().grant().kind == GrantKind::Administrator => {
            GrantKind::Person
        }
        _ => GrantKind::Agent,
    };
    let key = SigningKey::generate();
    let subject_key = arguments.public_key.unwrap_or(key.public_key());
    let mut request = GrantRequest::new(kind, arguments.name, subject_key);
    request.terms.scope = arguments.scope.resolve(request.terms.scope.actions, session).await?;
    request.terms.delegation_depth = arguments.depth;
    let lifetime =
        arguments.lifetime.or((kind == GrantKind::Agent).then_some(DEFAULT_AGENT_LIFETIME));
    if let Some(lifetime) = lifetime {
        request = request.with_lifetime(lifetime);
    }
    let root_key = load_root_key(arguments.root_key.as_deref())?;
    let (grant_id, bundle) = submit_grant(request, root_key.as_ref(), session).await?;
    let result = create_new_file(&arguments.output, |path| match arguments.public_key {
        Some(_) => save_bundle(path, &bundle),
        None => Credential::new(key, bundle.clone())?.with_lifetime(lifetime).save(path),
    });
    if let Err(error) = result {
        // A repeated command would otherwise create a second subject with this name.
        let revocation =
            submit_revocations(&[grant_id], ControlAction::Revoke, root_key.as_ref(), session)
                .await;
        return Err(match revocation {
            Ok(_) => error.context(format!("cannot save grant {grant_id}, so it has been revoked")),
            Err(cause) => anyhow!(
                "cannot save grant {grant_id} ({error:#}) or revoke it ({cause:#}); run `realmlog grant revoke {grant_id}`"
            ),
        });
    }
    print_issued(&bundle, &arguments.output, session)
}

/// Loads the file of `--root-key`, which asks for its passphrase.
pub fn load_root_key(path: Option<&Path>) -> Result<Option<SigningKey>> {
    path.map(load_offline_key).transpose()
}

/// Issues one grant with `root_key`, or else with the session's credential.
pub async fn submit_grant(
    request: GrantRequest,
    root_key: Option<&SigningKey>,
    session: &Session,
) -> Result<(GrantId, EvidenceBundle)> {
    let mut bundles = match root_key {
        Some(root_key) => {
            session.create_connection()?.issue_root_grants(root_key, vec![request]).await?
        }
        None => session.create_client()?.issue_grants(vec![request]).await?,
    };
    let bundle = bundles.swap_remove(0);
    Ok((get_grant_id(&bundle)?, bundle))
}

fn get_grant_id(bundle: &EvidenceBundle) -> Result<GrantId> {
    let grant_id = bundle.list_grants().next_back().map(|grant| grant.compute_id());
    grant_id.context("the server returned a bundle without a grant")
}

impl ScopeArguments {
    async fn resolve(
        self,
        default_actions: Selection<Permission>,
        session: &Session,
    ) -> Result<Scope> {
        let whole_realms = self.realms.iter().map(|path| (path, true));
        let (mut realms, mut circles) = (Vec::new(), Vec::new());
        for (path, include_descendants) in
            whole_realms.chain(self.circles.iter().map(|path| (path, self.descendants)))
        {
            let (realm, circle) = session.create_client()?.resolve_circle(path).await?;
            realms.extend((!realms.contains(&realm)).then_some(realm));
            circles.push(CircleScope { circle, include_descendants });
        }
        Ok(Scope {
            realms: build_selection(realms),
            circles: build_selection(circles),
            actions: self.actions.into_iter().reduce(merge_selections).unwrap_or(default_actions),
        })
    }
}

fn merge_selections<T: Clone>(left: Selection<T>, right: Selection<T>) -> Selection<T> {
    match (left, right) {
        (Selection::Only(left), Selection::Only(right)) => Selection::Only([left, right].concat()),
        _ => Selection::Any,
    }
}

fn build_selection<T>(items: Vec<T>) -> Selection<T> {
    if items.is_empty() { Selection::Any } else { Selection::Only(items) }
}

async fn renew_file(
    path: &Path,
    mut lifetime: Option<Duration>,
    repeat: bool,
    session: &Session,
) -> Result<()> {
    let (issuer, mut credential) = (session.create_client()?, Credential::load(path)?);
    let report_retry = |error: &ClientError| eprintln!("retrying the renewal: {}", error.code());
    loop {
        credential = if repeat {
            issuer.renew_with_retries(&credential, lifetime, report_retry).await?
        } else if lifetime.is_some() {
            issuer.renew_credential_with_lifetime(&credential, lifetime).await?
        } else {
            issuer.renew_credential(&credential).await?
        };
        lifetime = credential.find_lifetime();
        save_renewal(&credential, path)?;
        print_issued(credential.bundle(), path, session)?;
        if !repeat {
            return Ok(());
        }
        issuer.wait_until_renewal_is_due(&credential, lifetime).await;
    }
}

/// Replaces `path`, unless it has meanwhile become the credential of another person or agent.
pub fn save_renewal(credential: &Credential, path: &Path) -> Result<()> {
    let _lock = lock_file(path)?;
    let actor = credential.grant().get_actor();
    require!(
        Credential::load(path).ok().is_none_or(|current| current.grant().get_actor() == actor),
        InvalidRequest,
        "{} now holds the credential of another person or agent",
        path.display()
    );
    Ok(credential.save(path)?)
}

/// Prints the expiry of the whole chain, which can be earlier than that of the new grant.
pub fn print_issued(bundle: &EvidenceBundle, path: &Path, session: &Session) -> Result<()> {
    let (grant_id, expires_at) = (get_grant_id(bundle)?, bundle.find_expiry());
    let text = format!(
        "wrote {}: grant {grant_id}, expires {}",
        path.display(),
        format_expiry(expires_at)
    );
    session.output.print(&json!({ "grant_id": grant_id, "expires_at": expires_at }), text)
}

/// A name selects every live grant of one subject, because a person can have several keys. If the
/// subject is a person, their id is returned too.
async fn resolve_grants(
    arguments: &RevokeArguments,
    session: &Session,
) -> Result<(Vec<GrantId>, Option<PersonId>)> {
    let reference = arguments.grant.as_str();
    if let Ok(id) = reference.parse() {
        return Ok((vec![id], None));
    }
    let grants = session.create_client()?.list_grants(GrantQuery::default()).await?;
    let named =
        Vec::from_iter(grants.iter().filter(|view| view.name.as_deref() == Some(reference)));
    let get_subject = |view: &GrantView| (view.grant.get_actor(), view.grant.identity_nonce);
    let is_id_prefix = grants.iter().any(|view| shorten_id(view.id) == reference);
    if !named.is_empty()
        && !is_id_prefix
        && !arguments.single_grant
        && named.iter().all(|view| get_subject(view) == get_subject(named[0]))
    {
        let subject = Some(&named[0].grant).filter(|grant| grant.kind == GrantKind::Person);
        return Ok((named.iter().map(|view| view.id).collect(), subject.map(|grant| grant.person)));
    }
    match select_by_name("grant", reference, &grants, |view| (view.id, view.name.as_deref())) {
        Err(error @ ClientError::NotFound(_)) => Err(error).context(
            "an agent without a live grant is revoked by the whole id of any earlier grant",
        ),
        result => Ok((vec![result?.id], None)),
    }
}

/// Commits `action` with `root_key`, or else with the session's credential. The outer error is local.
async fn submit_action(
    action: ControlAction,
    root_key: Option<&SigningKey>,
    session: &Session,
) -> Result<realmlog_client::Result<ControlCommit>> {
    Ok(match root_key {
        Some(root_key) => session.create_connection()?.commit_root_action(root_key, action).await,
        None => session.create_client()?.commit_control_action(action).await,
    })
}

/// Revokes `person` as a whole. `grant_ids` are their live grants.
async fn submit_person_revocation(
    person: PersonId,
    grant_ids: &[GrantId],
    root_key: Option<&SigningKey>,
    session: &Session,
) -> Result<Option<ControlCommit>> {
    let client = session.create_client()?;
    let revoke_listed_grants =
        || submit_revocations(grant_ids, ControlAction::Revoke, root_key, session);
    if root_key.is_none() && client.credential().grant().kind != GrantKind::Administrator {
        return revoke_listed_grants().await;
    }
    let revocation_count = match client.get_person_status(person).await {
        // A rolling upgrade must not delay the revocation, but that is not final yet.
        Err(error) if error.code() == ErrorCode::UpgradeRequired => {
            revoke_listed_grants().await?;
            return Err(error).context(format!(
                "the listed keys of person {person} are revoked, but they can get new ones; run `realmlog person offboard {person}` after the upgrade"
            ));
        }
        result => result?.revocation_count,
    };
    let action = ControlAction::RevokePerson { person, revocation_count };
    Ok(Some(submit_action(action, root_key, session).await??))
}

/// Revokes each grant, even if another fails, and returns the last commit.
pub async fn submit_revocations(
    grant_ids: &[GrantId],
    create_action: fn(GrantId) -> ControlAction,
    root_key: Option<&SigningKey>,
    session: &Session,
) -> Result<Option<ControlCommit>> {
    let submit = |action| submit_action(action, root_key, session);
    let actions = stream::iter(grant_ids.iter().copied().map(create_action));
    let results: Vec<_> = actions.map(submit).buffered(MAX_CONCURRENT_REVOCATIONS).collect().await;
    let commits = collect_write_results(results.into_iter().collect::<Result<Vec<_>>>()?)?;
    Ok(commits.into_iter().max_by_key(|commit| commit.revocation_count))
}

/// The output of a command that revokes grants, as JSON and as text.
#[derive(Default)]
pub struct RevocationReport {
    pub value: serde_json::Value,
    pub lines: Vec<String>,
    unreachable_count: usize,
    delivery_error: Option<anyhow::Error>,
}

async fn wait_for_delivery(
    client: &Client,
    commit: &ControlCommit,
) -> Result<(RevocationDelivery, Vec<OrganizationView>)> {
    tokio::try_join!(
        client.wait_for_revocation(commit.revocation_count),
        client.list_organizations()
    )
    .context("the revocation is in force, but its delivery is not confirmed")
}

impl RevocationReport {
    /// Extends a wait that has reached every station to the revocation of an offboarding's temporary
    /// key in `commit`. If that wait fails, [`Self::print_report`] returns the error.
    pub async fn wait_for_later_revocation(&mut self, client: &Client, commit: &ControlCommit) {
        if self.unreachable_count > 0 {
            return;
        }
        let subject = "the revocation of the offboarding's temporary key";
        match wait_for_delivery(client, commit).await {
            Ok((delivery, directory)) => {
                self.lines.extend(delivery.unreachable.iter().map(|id| {
                    format!(
                        "could not reach {} with {subject}",
                        format_organization(&directory, *id)
                    )
                }));
                (self.value["delivery"], self.unreachable_count) =
                    (json!(delivery), delivery.unreachable.len());
            }
            Err(error) => {
                self.lines.push(format!("could not confirm the delivery of {subject}"));
                (self.value["delivery"], self.delivery_error) = (json!(null), Some(error));
            }
        }
    }

    /// Prints the report, and then fails if a station has not stored the revocation.
    pub fn print_report(self, session: &Session) -> Result<()> {
        session.output.print(&self.value, self.lines.join("\n"))?;
        require!(
            self.unreachable_count == 0,
            StationUnavailable,
            "the revocation is in force, but {} stations have not stored it yet",
            self.unreachable_count
        );
        self.delivery_error.map_or(Ok(()), Err)
    }
}

/// Revokes each grant, or the whole `person` whose grants they are. With `wait`, also waits until the
/// other stations have stored that.
pub async fn revoke_grants(
    grant_ids: &[GrantId],
    person: Option<PersonId>,
    create_action: fn(GrantId) -> ControlAction,
    root_key: Option<&SigningKey>,
    wait: bool,
    session: &Session,
) -> Result<RevocationReport> {
    let commit = match person {
        Some(person) => submit_person_revocation(person, grant_ids, root_key, session).await?,
        None => submit_revocations(grant_ids, create_action, root_key, session).await?,
    };
    let commit = commit.context("there is no grant to revoke")?;
    let mut value = json!({ "revoked": grant_ids, "revoked_agent": commit.revoked_agent, "commit_number": commit.commit_number });
    let mut lines = Vec::from_iter(grant_ids.iter().map(|id| format!("revoked grant {id}")));
    lines.extend(person.map(|id| format!("revoked person {id}")));
    lines.extend(commit.revoked_agent.map(|agent| {
        format!(
            "revoked agent {}: all of its grants have ended, and it cannot be renewed",
            shorten_id(agent)
        )
    }));
    let mut unreachable_count = 0;
    if wait {
        let (delivery, directory) = wait_for_delivery(&session.create_client()?, &commit).await?;
        for (label, stations) in [
            ("stored by", &delivery.stored),
            ("could not reach", &delivery.unreachable),
            ("not sent to the withdrawn and denied", &delivery.omitted),
        ] {
            lines.extend(
                stations
                    .iter()
                    .map(|id| format!("{label} {}", format_organization(&directory, *id))),
            );
        }
        if delivery.stored.is_empty() {
            lines.push("no other station holds it: without an archive, a restore from an earlier backup undoes it".to_owned());
        }
        (value["delivery"], unreachable_count) = (json!(delivery), delivery.unreachable.len());
    }
    Ok(RevocationReport { value, lines, unreachable_count, delivery_error: None })
}

pub fn format_grants(grants: &[GrantView]) -> String {
    let rows = grants.iter().map(
        |GrantView { id, name, grant, expires_at, effective_scope, is_revoked, .. }| {
            let kind = format!("{:?}", grant.kind).to_lowercase();
            [
                name.clone().unwrap_or_default(),
                kind,
                shorten_id(id),
                if *is_revoked {
                    "revoked".to_owned()
                } else {
                    format_expiry(expires_at.or(grant.expires_at))
                },
                format_scope(
                    &effective_scope
                        .clone()
                        .unwrap_or_else(|| EffectiveScope::from_chain([&grant.scope])),
                ),
            ]
        },
    );
    format_table(["NAME", "KIND", "GRANT", "EXPIRES", "SCOPE"], rows)
}

fn format_scope(EffectiveScope { scope, within_circles }: &EffectiveScope) -> String {
    fn format_selection<T>(
        label: &str,
        selection: &Selection<T>,
        format_item: impl Fn(&T) -> String,
    ) -> Option<String> {
        let Selection::Only(items) = selection else { return None };
        let text = Vec::from_iter(items.iter().map(format_item)).join(",");
        Some(format!("{label}={}", if items.is_empty() { "none" } else { &text }))
    }
    let format_circle = |item: &CircleScope| {
        shorten_id(item.circle) + if item.include_descendants { "/*" } else { "" }
    };
    let limits = [
        format_selection("realms", &scope.realms, |realm| shorten_id(realm)),
        format_selection("circles", &scope.circles, format_circle),
        format_selection("actions", &scope.actions, Permission::to_string),
    ];
    let format_outer_limit =
        |items: &Vec<_>| format_selection("within", &Selection::Only(items.clone()), format_circle);
    limits
        .into_iter()
        .chain(within_circles.iter().map(format_outer_limit))
        .flatten()
        .reduce(|left, right| format!("{left} {right}"))
        .unwrap_or_else(|| "any".to_owned())
}
