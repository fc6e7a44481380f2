//! `realmlog enrolment`: import people, redeem a code, approve the batch.

mod approval;
mod approval_file;
mod progress;
mod removal;
mod roster;
mod roster_file;
mod spreadsheet;

use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result};
use clap::builder::NonEmptyStringValueParser;
use clap::{Args, Subcommand};
use encoding_rs::Encoding;
use realmlog_client::files::{load_bundle, load_key, lock_file, save_key, write_private_file};
use realmlog_client::{
    Client, Context, Credential, EnrolmentCode, EnrolmentOffer, RosterAction, RosterChange,
    get_home_directory, get_time_after,
};
use realmlog_protocol::{EvidenceBundle, SigningKey, Timestamp, require};
use serde_json::json;

use self::approval::approve_enrolments;
use self::progress::{Status, fetch_progress};
use self::removal::remove_address;
use self::roster::{Roster, create_invitation, create_person_record};
use self::spreadsheet::{Person, format_csv, parse_people};
use super::Session;
use super::context::add_context;
use super::decoding::parse_encoding;
use super::input::{open_file, parse_duration};
use crate::output::{format_table, format_time, shorten_id};
use crate::output_file::check_output_is_replaceable;

const APPROVAL_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum Command {
    /// As an administrator, give each new person in a CSV file a one-time code
    Import(ImportArguments),
    /// Generate your key and redeem your code; run it again after approval to get your credential
    Redeem(RedeemArguments),
    /// As an administrator, show each imported person's progress
    List,
    /// As an administrator, issue grants to people who have redeemed their codes
    Approve {
        /// Approve only these people [default: all who have redeemed]
        emails: Vec<String>,
    },
    /// As an administrator, revoke a person's code or forget their enrolment, so that the next import gives them a new code
    Remove {
        /// The person's email address
        email: String,
    },
}

#[derive(Args)]
pub struct ImportArguments {
    /// A CSV file with an `email` column and optionally a `name` column
    file: PathBuf,
    /// The CSV file to write the unredeemed codes to, with mode 0600
    #[arg(long, short, value_name = "FILE", required_unless_present = "dry_run")]
    output: Option<PathBuf>,
    /// Only print the people that the file holds
    #[arg(long, conflicts_with = "output")]
    dry_run: bool,
    /// How long a new code can be redeemed
    #[arg(long, default_value = "7d", value_name = "DURATION", value_parser = parse_duration)]
    lifetime: Duration,
    /// The encoding of a file without a byte order mark
    #[arg(long, default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
    /// The header of the column that holds the address [default: `email` or a similar one]
    #[arg(long, value_name = "HEADER", value_parser = NonEmptyStringValueParser::new())]
    email_column: Option<String>,
    /// Also enrol the accounts that a status column marks as suspended, disabled or inactive
    #[arg(long)]
    include_inactive: bool,
}

#[derive(Args)]
pub struct RedeemArguments {
    /// The code from your administrator
    code: EnrolmentCode,
    /// Your key file, which becomes your credential [default: in the realmlog home directory]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Keep running until an administrator approves
    #[arg(long)]
    wait: bool,
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    match command {
        Command::Import(arguments) => import_people(arguments, session).await,
        Command::Redeem(arguments) => redeem_code(arguments, session).await,
        Command::List => list_enrolments(session).await,
        Command::Approve { emails } => approve_enrolments(&emails, session).await,
        Command::Remove { email } => remove_address(&email, session).await,
    }
}

async fn import_people(arguments: ImportArguments, session: &Session) -> Result<()> {
    let (path, mut bytes) = (&arguments.file, Vec::new());
    open_file(path)?.read_to_end(&mut bytes)?;
    let mut people = parse_people(&bytes, arguments.encoding, arguments.email_column.as_deref())
        .with_context(|| path.display().to_string())?;
    let inactive_people = people.extract_if(.., |it| it.is_inactive && !arguments.include_inactive);
    let inactive_emails = Vec::from_iter(inactive_people.map(|person| person.email));
    for email in &inactive_emails {
        eprintln!("skipped {email:?}: the account is inactive; --include-inactive enrols it");
    }
    let Some(output_path) = arguments.output else {
        let rows = people.iter().map(|person| [person.email.clone(), person.name.clone()]);
        return session.output.print(
            &json!({ "people": people, "inactive": inactive_emails }),
            format_table(["EMAIL", "NAME"], rows),
        );
    };
    require!(
        output_path.canonicalize().ok() != Some(path.canonicalize()?),
        InvalidRequest,
        "--output is the input file"
    );
    let columns = ["email", "name", "code", "expires"];
    let header = format_csv(columns, std::iter::empty())?;
    check_output_is_replaceable(&output_path, |content| content.starts_with(&header))?;
    let pending = offer_codes(&session.create_client()?, &people, arguments.lifetime).await?;
    let rows = pending.iter().map(|(person, code, expires_at)| {
        [person.email.clone(), person.name.clone(), code.to_string(), format_time(*expires_at)]
    });
    write_private_file(&output_path, &format_csv(columns, rows)?)?;
    let text = format!(
        "read {} people and wrote {} unredeemed codes to {}",
        people.len(),
        pending.len(),
        output_path.display()
    );
    session
        .output
        .print(&json!({ "person_count": people.len(), "code_count": pending.len(), "inactive": inactive_emails }), text)
}

/// Creates a code for each person who has none that works and that `client` can read. Returns the
/// unredeemed codes with their expiry.
async fn offer_codes<'a>(
    client: &Client,
    people: &'a [Person],
    lifetime: Duration,
) -> Result<Vec<(&'a Person, EnrolmentCode, Timestamp)>> {
    let (mut roster, administrator) = (Roster::load(client).await?, client.credential());
    let emails = people.iter().map(|person| person.email.clone()).collect();
    let progress_by_email = fetch_progress(client, &roster, emails).await?;
    let (mut pending, mut changes, mut offers) = (Vec::new(), Vec::new(), Vec::new());
    for person @ Person { email, name, .. } in people {
        let progress = &progress_by_email[email];
        if let Some(grant) = progress.live_grants.first() {
            let entry = roster.entries.get(email);
            if entry.is_none_or(|it| it.approval.is_none() && it.person_record.is_none()) {
                changes.push(create_person_record(email, grant.person, &administrator));
            }
            continue;
        }
        match progress.get_status() {
            Some(Status::Redeemed(_) | Status::Approved(_)) => continue,
            // The person may have been offboarded, and a new code would enrol them under a new id.
            Some(Status::Lost) => {
                eprintln!(
                    "skipped {email:?}: a recovery may have lost their approval; unless they were offboarded, run `realmlog person rotate-key`, or `realmlog enrolment remove` and import them as a new person"
                );
                continue;
            }
            _ if progress.was_enrolled => {
                eprintln!(
                    "skipped {email:?}: they were enrolled and have no live grant; to enrol them as a new person, run `realmlog enrolment remove` and import them"
                );
                continue;
            }
            None | Some(Status::Invited | Status::Expired) => {}
        }
        let invitations = roster.entries.get(email).into_iter().flat_map(|it| &it.invitations);
        let mut open_invitations =
            invitations.zip(&progress.statuses).filter(|(_, status)| **status == Status::Invited);
        let own_code = open_invitations
            .find_map(|(it, _)| Some((it.decrypt_code(&administrator)?, it.invitation.expires_at)));
        let (code, expires_at) = own_code.unwrap_or_else(|| {
            let (code, expires_at) = (EnrolmentCode::generate(), get_time_after(lifetime));
            let invitation = create_invitation(name, code, expires_at, &administrator);
            offers.push(EnrolmentOffer { id: invitation.code_id, expires_at });
            let action = RosterAction::Invite(invitation);
            changes.push(RosterChange::new(email.clone(), action, &administrator));
            (code, expires_at)
        });
        pending.push((person, code, expires_at));
    }
    roster.append_changes(client, changes).await?;
    roster.save_approvals(&administrator)?;
    client.offer_enrolments(&offers).await?;
    Ok(pending)
}

async fn list_enrolments(session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let roster = Roster::load(&client).await?;
    let (mut people, mut rows) = (Vec::new(), Vec::new());
    let emails = roster.entries.keys().cloned().collect();
    for (email, progress) in fetch_progress(&client, &roster, emails).await? {
        let Some(index) = progress.current_index else { continue };
        let name = roster.entries[&email].invitations[index].invitation.name.clone();
        let (status, public_key) =
            (progress.statuses[index], progress.statuses[index].get_public_key());
        people.push(json!({ "email": email, "name": name, "status": status.get_name(), "public_key": public_key }));
        rows.push([
            email,
            name,
            status.get_name().to_owned(),
            public_key.map(|key| key.to_string()).unwrap_or_default(),
        ]);
    }
    session.output.print(
        &json!({ "people": people }),
        format_table(["EMAIL", "NAME", "STATUS", "PUBLIC KEY"], rows),
    )
}

async fn redeem_code(
    RedeemArguments { code, output, wait }: RedeemArguments,
    session: &Session,
) -> Result<()> {
    let connection = session.create_connection()?;
    let enrolment = connection.get_enrolment(code.derive_id()).await?;
    let default_path =
        get_home_directory()?.join(format!("credentials/{}.json", shorten_id(code.derive_id())));
    let path = output.unwrap_or(default_path);
    let lock = lock_file(&path)?;
    if !path.exists() {
        save_key(&path, &SigningKey::generate())?;
    }
    drop(lock);
    let key = load_key(&path)?;
    let (public_key, redemption) = (key.public_key(), code.sign_redemption(key.public_key()));
    if enrolment.redemption.is_none_or(|first| first.subject_key != public_key) {
        check_no_other_credential(&path, None)?;
    }
    loop {
        if let Some(bundle) = connection.redeem_enrolment(&redemption).await?.bundle {
            check_no_other_credential(&path, Some(&bundle))?;
            return install_credential(
                Client::new(connection, Credential::new(key, bundle)?),
                path,
                session,
            )
            .await;
        }
        if !wait {
            let text = format!(
                "redeemed the code with public key {public_key}\nRun this command again once your administrator has approved it."
            );
            return session
                .output
                .print(&json!({ "status": "redeemed", "public_key": public_key }), text);
        }
        tokio::time::sleep(APPROVAL_POLL_INTERVAL).await;
    }
}

/// Fails if `path` holds a credential, unless it is of the enrolment that `approved_bundle` approves.
/// An approval that is repeated after a recovery has another bundle, whose grant has the same nonce.
fn check_no_other_credential(path: &Path, approved_bundle: Option<&EvidenceBundle>) -> Result<()> {
    let Ok(stored_bundle) = load_bundle(path) else { return Ok(()) };
    let identify_enrolment = |bundle: &EvidenceBundle| {
        bundle.list_grants().next_back().map(|grant| (grant.organization, grant.nonce))
    };
    require!(
        approved_bundle.map(identify_enrolment) == Some(identify_enrolment(&stored_bundle)),
        InvalidRequest,
        "{} already holds another credential; choose a new file for --output",
        path.display()
    );
    Ok(())
}

/// Saves the credential, and a context named after the person.
async fn install_credential(client: Client, path: PathBuf, session: &Session) -> Result<()> {
    let credential = client.credential();
    credential.save(&path)?;
    let name = client.get_own_chain().await?.pop().and_then(|link| link.name);
    let name = name.unwrap_or_else(|| shorten_id(credential.grant_id()));
    add_context(&name, Context { credential_path: Some(path), ..session.resolve_context()? })?;
    let value = json!({ "status": "approved", "public_key": credential.grant().subject_key, "context": name });
    session.output.print(&value, format!("approved; your context is {name}"))
}
