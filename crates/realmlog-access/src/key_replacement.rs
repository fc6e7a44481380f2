//! `replace-key`. It prepares the new key in `keys.next.json`, and replaces `keys.json` last.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::files::{read_json_file, write_json_file};
use realmlog_client::{ClientError, Connection, GrantQuery, GrantRequest, GrantView};
use realmlog_protocol::{
    ControlAction, ErrorCode, EvidenceObject, Grant, GrantId, GrantKind, PersonId, SigningKey,
    Timestamp, reject,
};
use realmlog_tools::offboarding::{is_temporary_grant, restrict_request};
use serde::Serialize;

use crate::accounts::{ACCOUNT_PREFIX, Account, AccountState};
use crate::administration::{
    SERVER_NAME, complete_keys_file, copy_terms, issue_root_grant, lock_keys_file,
};
use crate::config::Config;
use crate::directory::Directory;
use crate::discarded_persons::{record_discarded_addresses, restore_discarded_addresses};
use crate::keys::{FormerKey, KEYS_FILE_NAME, KeysFile};
use crate::state_history::{StateHistory, read_state_history};

const NEXT_KEYS_FILE_NAME: &str = "keys.next.json";
/// Precedes the `copied_until` of a replaced `keys.json`, whose accounts an earlier backup holds.
const REPLACED_KEYS_PREFIX: &str = "keys.replaced-";
const UNFINISHED_MESSAGE: &str =
    "the enrolling key is revoked, but not every grant that it issued; repeat the command";
const UNCOPIED_MESSAGE: &str = "all grants of the old key are revoked, but the accounts are not copied yet; repeat the command";
const MAX_CONCURRENT_PERSONS: usize = 256;
/// The station grants a revoked person no key for more than 24 hours.
const OFFBOARDING_KEY_LIFETIME: Duration = Duration::from_secs(23 * 60 * 60);

#[derive(Serialize)]
pub struct Replacement {
    pub kept_person_count: usize,
    pub revoked_grant_count: usize,
    /// The deactivated persons who had not yet left all their realms.
    pub unfinished_offboardings: Vec<PersonId>,
}

/// Revokes the enrolling key and every grant that the server can use, and moves the accounts as of
/// `stolen_since` to a new key. Their persons keep their ids. The call can be repeated.
pub async fn replace_keys(
    config: &Config,
    root_key: &SigningKey,
    stolen_since: Timestamp,
) -> Result<Replacement> {
    let connection = &config.create_connection()?;
    let [path, next_path] =
        [KEYS_FILE_NAME, NEXT_KEYS_FILE_NAME].map(|name| config.directory.join(name));
    let _lock = lock_keys_file(&path).await?;
    let (old, old_file) = (&Directory::load(connection, &path)?, read_json_file(&path)?);
    let trusted_until = find_trusted_time(old, &old_file, root_key, stolen_since).await?;
    remove_installed_keys(&next_path, &old_file)?;
    revoke_single_grant(connection, root_key, old.enroller.credential().grant_id()).await?;
    complete_keys_file(connection, root_key, &next_path).await.context(UNFINISHED_MESSAGE)?;
    let (new, mut new_file) =
        (&Directory::load(connection, &next_path)?, read_json_file::<KeysFile>(&next_path)?);
    new_file.former_keys = collect_former_keys(&config.directory, &old_file);
    let views = list_replaced_grants(old, new).await.context(UNFINISHED_MESSAGE)?;
    let history = read_state_history(old, root_key, trusted_until).await;
    if history.as_ref().is_err_and(is_state_unreadable)
        && let Some(earlier_path) = find_earlier_keys_file(&config.directory, &old_file)?
    {
        rotate_hosting_keys(new, root_key, &views).await.context(UNFINISHED_MESSAGE)?;
        keep_keys_file(&config.directory, &old_file)?;
        bail!(reject!(
            InvalidRequest,
            "the state realm of the present key cannot be read, and no account is copied. If the station was restored from a backup that precedes this key, the previous key's grants may be live: move {} to {KEYS_FILE_NAME}, and repeat the command that replaced that key. Otherwise move {REPLACED_KEYS_PREFIX}*.json to another directory and repeat this command, which then discards all accounts",
            earlier_path.display()
        ))
    }
    if views.is_empty() {
        refuse_replaced_key(new, &new_file, root_key, &next_path).await?;
    }
    let (history, read_error) = match history {
        // A thief who has made the state unreadable must not be able to keep the grants live.
        Err(error) if is_state_unreadable(&error) => (StateHistory::default(), Some(error)),
        // The state may become readable again, as when the archive returns.
        Err(error) => {
            rotate_hosting_keys(new, root_key, &views).await.context(UNFINISHED_MESSAGE)?;
            return Err(error.context(UNCOPIED_MESSAGE));
        }
        Ok(history) => (history, None),
    };

    let replace = async {
        // The new grants come first, because the revocation of a person's last key revokes the person.
        let accounts = select_accounts(old, &history);
        let kept_person_count = import_accounts(new, root_key, &accounts, &views).await?;
        record_copy_time(new, &mut new_file, &next_path).await?;
        record_discarded_addresses(new, &accounts, &views).await?;
        run_concurrently(views.iter().map(|it| revoke_single_grant(connection, root_key, it.id)))
            .await?;
        restore_discarded_addresses(new).await?;
        let unfinished_offboardings = import_offboardings(new, root_key, &history).await?;
        keep_keys_file(&config.directory, &old_file)?;
        record_copy_time(new, &mut new_file, &path).await?;
        let revoked_grant_count = views.len() + 1;
        anyhow::Ok(Replacement { kept_person_count, revoked_grant_count, unfinished_offboardings })
    };
    let replacement = replace.await.context(UNFINISHED_MESSAGE)?;
    std::fs::remove_file(next_path)?;
    match read_error {
        Some(error) => {
            Err(error.context("all grants are revoked, but the accounts cannot be read"))
        }
        None => Ok(replacement),
    }
}

pub(crate) async fn run_concurrently<T>(
    tasks: impl Iterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    stream::iter(tasks).buffer_unordered(MAX_CONCURRENT_PERSONS).try_collect().await
}

/// Returns the time from which account changes are discarded.
///
/// A `stolen_since` before the key existed is a mistake, or repeats the command that has created the
/// key. It never discards an account: if one has changed since, this fails.
async fn find_trusted_time(
    old: &Directory,
    old_file: &KeysFile,
    root_key: &SigningKey,
    stolen_since: Timestamp,
) -> Result<Timestamp> {
    let granted_at = match old.enroller.credential().bundle().objects.last() {
        Some(EvidenceObject::Grant(part)) => part.proof.summary.timestamp,
        _ => 0,
    };
    let created_at = old_file.copied_until.unwrap_or(granted_at);
    if stolen_since >= created_at {
        return Ok(stolen_since);
    }
    let history = match read_state_history(old, root_key, created_at).await {
        Err(error) if is_state_unreadable(&error) => StateHistory::default(),
        result => result?,
    };
    let created_at_text = jiff::Timestamp::from_millisecond(created_at as i64)?;
    ensure!(
        history.trusted.accounts == history.current.accounts,
        reject!(
            InvalidRequest,
            "nothing is revoked: --stolen-since precedes {created_at_text}, when the present key was created, and would discard all account changes since then. If the stolen key has been replaced, nothing remains to do. If the present key is stolen, give the time of that theft"
        )
    );
    Ok(created_at)
}

/// Stores `file`, which is about to be replaced, in `directory`.
fn keep_keys_file(directory: &Path, file: &KeysFile) -> Result<()> {
    let name = format!("{REPLACED_KEYS_PREFIX}{}.json", file.copied_until.unwrap_or(0));
    Ok(write_json_file(&directory.join(name), file)?)
}

/// Returns the keys of `old_file` and of the replaced files in `directory`. After a recovery, one of
/// those can be later than `old_file`.
fn collect_former_keys(directory: &Path, old_file: &KeysFile) -> Vec<FormerKey> {
    // An unreadable file must not stop the revocation.
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let entries =
        entries.filter(|it| it.file_name().to_string_lossy().starts_with(REPLACED_KEYS_PREFIX));
    let files = Vec::from_iter(entries.filter_map(|entry| {
        let report_error =
            |error: &_| eprintln!("the keys of {:?} are not kept: {error}", entry.path());
        read_json_file::<KeysFile>(&entry.path()).inspect_err(report_error).ok()
    }));
    let seeds = files
        .iter()
        .chain([old_file])
        .flat_map(|file| file.former_keys.iter().map(|key| key.0).chain([file.secret_key]));
    BTreeSet::from_iter(seeds).into_iter().map(FormerKey).collect()
}

/// Returns the path of the newest replaced file in `directory` that precedes `current_file`.
fn find_earlier_keys_file(directory: &Path, current_file: &KeysFile) -> Result<Option<PathBuf>> {
    let parse_time = |path: &Path| {
        let name = path.file_name()?.to_str()?.strip_prefix(REPLACED_KEYS_PREFIX)?;
        name.strip_suffix(".json")?.parse::<Timestamp>().ok()
    };
    let mut paths_by_time = BTreeMap::new();
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        paths_by_time.extend(parse_time(&path).map(|time| (time, path)));
    }
    let mut earlier_paths = paths_by_time.range(..current_file.copied_until.unwrap_or(0));
    Ok(earlier_paths.next_back().map(|(_, path)| path.clone()))
}

/// Removes what remains of the replacement that has written `current_file`.
fn remove_installed_keys(next_path: &Path, current_file: &KeysFile) -> Result<()> {
    if next_path.exists()
        && read_json_file::<KeysFile>(next_path)?.secret_key == current_file.secret_key
    {
        std::fs::remove_file(next_path)?;
    }
    Ok(())
}

/// Returns the person grants that `old` has issued or can use, and those of an interrupted
/// replacement, whose `stolen_since` may have been later.
async fn list_replaced_grants(old: &Directory, new: &Directory) -> Result<Vec<GrantView>> {
    let enroller_id = old.enroller.credential().grant_id();
    let mut views = new.enroller.list_person_grants(None).await?;
    views.retain(|GrantView { grant, .. }| {
        let is_hosting_key = |directory: &Directory| {
            grant.subject_key == directory.secret.derive_hosting_key(grant.person).public_key()
        };
        grant.parent == Some(enroller_id) || is_hosting_key(old) || is_hosting_key(new)
    });
    Ok(views)
}

/// Revokes the grants of `views` that the old key can use. Each person first gets the hosting key of
/// `new`, and so stays live until a repetition can tell who has an account.
async fn rotate_hosting_keys(
    new: &Directory,
    root_key: &SigningKey,
    views: &[GrantView],
) -> Result<()> {
    let connection = new.enroller.connection();
    let derive_key = |grant: &Grant| new.secret.derive_hosting_key(grant.person).public_key();
    let is_old = |grant: &Grant| grant.subject_key != derive_key(grant);
    let grants = select_lasting_grants(views).into_values().filter(|grant| is_old(grant));
    let renewals = grants.map(|grant| async move {
        let request = GrantRequest::renewal(grant, derive_key(grant));
        match connection.issue_root_grants(root_key, vec![request]).await {
            // Such as a person who has been offboarded since the listing.
            Err(error @ ClientError::Refused(_)) if !error.is_retryable() => Ok(()),
            result => Ok(result.map(drop)?),
        }
    });
    run_concurrently(renewals).await?;
    let old_views = views.iter().filter(|view| is_old(&view.grant));
    run_concurrently(old_views.map(|view| revoke_single_grant(connection, root_key, view.id)))
        .await
        .map(drop)
}

/// Returns each person's grant that ends last, unless it is temporary.
fn select_lasting_grants(views: &[GrantView]) -> BTreeMap<PersonId, &Grant> {
    let mut grants = Vec::from_iter(views.iter().map(|view| &view.grant));
    grants.retain(|grant| !is_temporary_grant(grant));
    grants.sort_by_key(|grant| grant.expires_at.unwrap_or(Timestamp::MAX));
    let mut lasting_grants = BTreeMap::new();
    lasting_grants.extend(grants.into_iter().map(|grant| (grant.person, grant)));
    lasting_grants
}

/// Fails if the command has replaced the old key, of which no grant is left, in another directory.
/// A second new key would divide the instances.
async fn refuse_replaced_key(
    new: &Directory,
    new_file: &KeysFile,
    root_key: &SigningKey,
    next_path: &Path,
) -> Result<()> {
    let (kind, name) = (Some(GrantKind::Administrator), Some(SERVER_NAME.to_owned()));
    let views =
        new.enroller.list_grants(GrantQuery { kind, name, ..GrantQuery::default() }).await?;
    let own_ids = [&new.store.client, &new.enroller].map(|it| it.credential().grant_id());
    let other = views.iter().find(|view| !own_ids.contains(&view.id));
    let Some(other) = other.filter(|_| new_file.copied_until.is_none()) else { return Ok(()) };
    std::fs::remove_file(next_path)?;
    for id in own_ids {
        revoke_single_grant(new.enroller.connection(), root_key, id).await?;
    }
    bail!(reject!(
        InvalidRequest,
        "this key has been replaced; copy {KEYS_FILE_NAME} from the directory in which the command ran. If that file is lost, run `realmlog grant revoke {} --root-key FILE` and repeat the command",
        other.id
    ))
}

fn is_state_unreadable(error: &anyhow::Error) -> bool {
    use ErrorCode::{NotCircleMember, NotFound, NotRealmMember, UnknownRealm};
    error.downcast_ref::<ClientError>().is_some_and(|error| {
        matches!(error.code(), NotCircleMember | NotFound | NotRealmMember | UnknownRealm)
    })
}

async fn revoke_single_grant(
    connection: &Connection,
    root_key: &SigningKey,
    id: GrantId,
) -> Result<()> {
    match connection.commit_root_action(root_key, ControlAction::RevokeOnly(id)).await {
        // It has expired since it was listed.
        Err(error) if error.code() == ErrorCode::UnknownGrant => Ok(()),
        result => Ok(result.map(drop)?),
    }
}

/// Writes `file` to `path`, with the time before which the state realm holds only copied records.
async fn record_copy_time(new: &Directory, file: &mut KeysFile, path: &Path) -> Result<()> {
    let head = new.store.client.get_station_head(new.store.realm).await?;
    file.copied_until = Some(head.timestamp + 1);
    Ok(write_json_file(path, file)?)
}

/// Returns the accounts to copy, by id. A deleted one is needed only for its offboarding.
fn select_accounts<'a>(
    old: &Directory,
    StateHistory { trusted, .. }: &'a StateHistory,
) -> BTreeMap<&'a str, &'a Account> {
    let task_ids = BTreeSet::from_iter(trusted.tasks.values().map(|task| &task.account_id));
    let accounts = trusted.accounts.values().filter(|account| {
        (account.state != AccountState::Deleted || task_ids.contains(&account.id))
            && old.has_valid_identity(account)
    });
    accounts.map(|account| (&*account.id, account)).collect()
}

/// Makes `accounts` those of `new`, and returns the number of persons who have a new hosting grant.
async fn import_accounts(
    new: &Directory,
    root_key: &SigningKey,
    accounts: &BTreeMap<&str, &Account>,
    views: &[GrantView],
) -> Result<usize> {
    let mut entries = new.store.list_entries::<Account>(ACCOUNT_PREFIX).await?;
    entries
        .retain(|entry| entry.value.as_ref().is_some_and(|it| accounts.get(&*it.id) != Some(&it)));
    let deletions = entries
        .iter()
        .map(|entry| async move { Ok(new.store.delete_value(&entry.key, entry.version).await?) });
    run_concurrently(deletions).await?;
    let lasting_grants = select_lasting_grants(views);
    let imports = accounts.values().map(|account| {
        import_account(new, root_key, account, lasting_grants.get(&account.person).copied())
    });
    Ok(BTreeSet::from_iter(run_concurrently(imports).await?.into_iter().flatten()).len())
}

/// Copies `account`. If it is active, grants the new hosting key on the terms of the old `grant`,
/// and returns the person. Only a person whom an access server has created needs no `grant`.
async fn import_account(
    new: &Directory,
    root_key: &SigningKey,
    account: &Account,
    grant: Option<&Grant>,
) -> Result<Option<PersonId>> {
    loop {
        let entry = new.store.read_account(&account.id).await?;
        match new.store.save_account(account, entry.value.as_ref(), entry.version).await {
            // Only a thief writes two accounts with one name or subject. That must not stop the revocation.
            Err(error) if !error.status.is_server_error() => {
                eprintln!("account {:?} is not copied: {error}", account.name);
                return Ok(None);
            }
            // A write of an interrupted command can arrive late.
            Ok(false) => {}
            result => break result.map(drop)?,
        }
    }
    if !account.is_active() || (grant.is_none() && !account.has_created_person) {
        return Ok(None);
    }
    let mut request =
        account.request_grant(new.secret.derive_hosting_key(account.person).public_key());
    if let Some(grant) = grant.filter(|_| !account.has_created_person) {
        copy_terms(&mut request, grant);
    }
    match new.enroller.connection().issue_root_grants(root_key, vec![request]).await {
        // Such as a person who has been offboarded, or an invalid name.
        Err(error @ ClientError::Refused(_)) if !error.is_retryable() => {
            eprintln!("account {:?} gets no new key: {error}", account.name);
            Ok(None)
        }
        result => {
            new.save_hosting_bundle(account.person, &result?[0]).await?;
            Ok(Some(account.person))
        }
    }
}

/// Lets `new` continue the offboardings of the accounts that it has as inactive. Returns the persons
/// of all unfinished offboardings, also of those that began after the theft.
async fn import_offboardings(
    new: &Directory,
    root_key: &SigningKey,
    StateHistory { trusted, current }: &StateHistory,
) -> Result<Vec<PersonId>> {
    let mut addresses_by_id = BTreeMap::new();
    addresses_by_id.extend(current.tasks.values().map(|task| (&task.account_id, &[][..])));
    addresses_by_id.extend(trusted.tasks.values().map(|it| (&it.account_id, &it.addresses[..])));
    let imports = addresses_by_id.into_iter().map(|(id, addresses)| async move {
        let Some(account) = new.store.read_account(id).await?.value else { return Ok(None) };
        let person = account.person;
        if new.revoke_inactive_person(id, person, false).await?.is_none() {
            return Ok(new.enroller.get_person_status(person).await?.is_revoked.then_some(person));
        }
        let key = new.secret.derive_hosting_key(person).public_key();
        let mut request = restrict_request(account.request_grant(key));
        // The name may belong to another account by now.
        request.name = None;
        let request = request.with_lifetime(OFFBOARDING_KEY_LIFETIME);
        let bundle = issue_root_grant(new.enroller.connection(), root_key, request).await?;
        new.save_offboarding_bundle(person, &bundle).await?;
        new.schedule_offboarding(&account, addresses).await?;
        Ok(Some(person))
    });
    Ok(run_concurrently(imports).await?.into_iter().flatten().collect())
}
