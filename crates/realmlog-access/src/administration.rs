//! What needs the root key or another enroller: creating the server's key, linking, and replacing that key.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::files::{check_file_is_creatable, write_json_file};
use realmlog_client::{
    Client, ClientError, Connection, Credential, EventQuery, GrantQuery, GrantRequest,
    get_current_time,
};
use realmlog_protocol::{
    Action, ControlAction, ErrorCode, EvidenceBundle, Grant, GrantId, GrantKind, PersonId,
    RecordKey, SigningKey, Timestamp, reject,
};
use realmlog_tools::offboarding::{is_temporary_grant, restrict_request};
use serde::Serialize;

use crate::accounts::{ACCOUNT_PREFIX, Account, AccountKey, AccountState};
use crate::config::Config;
use crate::directory::Directory;
pub use crate::keys::KEYS_FILE_NAME;
use crate::keys::{KeysFile, Secret, encode_bundle, generate_id};

/// Of the administrator, the service person and the state realm.
const SERVER_NAME: &str = "access-server";
const NEXT_KEYS_FILE_NAME: &str = "keys.next.json";
const UNFINISHED_MESSAGE: &str =
    "the enrolling key is revoked, but not every grant that it issued; repeat the command";
const MAX_CONCURRENT_PERSONS: usize = 256;

async fn issue_root_grant(
    connection: &Connection,
    root_key: &SigningKey,
    request: GrantRequest,
) -> Result<EvidenceBundle> {
    Ok(connection.issue_root_grants(root_key, vec![request]).await?.swap_remove(0))
}

/// Creates an enrolling key, its service person and their state realm, and writes them to `path`.
pub async fn create_keys(
    connection: &Connection,
    root_key: &SigningKey,
    path: &Path,
) -> Result<()> {
    ensure!(!path.exists(), "{} already exists", path.display());
    check_file_is_creatable(path)?;
    let key = SigningKey::generate();
    let bundle = issue_root_grant(
        connection,
        root_key,
        GrantRequest::administrator(SERVER_NAME, key.public_key()),
    )
    .await?;
    let enroller = Client::new(connection.clone(), Credential::new(key.clone(), bundle.clone())?);
    let service_key = Secret::new(&key).derive_service_key();
    let request = GrantRequest::person(SERVER_NAME, service_key.public_key());
    let service = enroller.issue_credential(service_key, request).await?;
    let (service_bundle, station) = (encode_bundle(service.bundle()), service.organization_id());
    let state_realm =
        Client::new(connection.clone(), service).create_realm(SERVER_NAME, station).await?;
    let file = KeysFile {
        secret_key: key.to_seed(),
        bundle: encode_bundle(&bundle),
        service_bundle,
        state_realm,
    };
    Ok(write_json_file(path, &file)?)
}

/// Who can bind a key to a person whom the server has not enrolled.
pub enum Linker {
    Root(SigningKey),
    Enroller(Credential),
}

/// Grants the hosting key of the person `name`, who keeps their id and their other keys. It also
/// restores a revoked person whose account is active.
pub async fn link_person(config: &Config, linker: &Linker, name: &str) -> Result<PersonId> {
    let connection = config.create_connection()?;
    let directory = Directory::load(&connection, &config.directory.join(KEYS_FILE_NAME))?;
    let (store, enroller) = (&directory.store, &directory.enroller);
    let account = match store.find_account(AccountKey::Name(name)).await? {
        Some((account, _)) => account,
        None => {
            ensure!(
                config.scim.is_none(),
                reject!(NotFound, "the identity provider has not provisioned {name:?}")
            );
            let mut account = directory.build_account(generate_id(), name);
            directory.adopt_enrolled_person(&mut account).await?;
            ensure!(
                !directory.is_enroller_of(&account),
                reject!(NotFound, "no live person has the address {name:?}")
            );
            let version = store.read_account(&account.id).await?.version;
            ensure!(
                store.save_account(&account, None, version).await?,
                "the account has changed; repeat the command"
            );
            account
        }
    };
    ensure!(
        directory.has_valid_identity(&account),
        reject!(
            Forbidden,
            "the account {name:?} has been altered to name another person; run replace-key"
        )
    );
    // A deactivation after the read of the account raises the count, which fails a restoration.
    let status = enroller.get_person_status(account.person).await?;
    let is_active =
        store.read_account(&account.id).await?.value.is_some_and(|account| account.is_active());
    ensure!(is_active, reject!(Forbidden, "the identity provider has deactivated {name:?}"));
    let mut request =
        account.request_grant(directory.secret.derive_hosting_key(account.person).public_key());
    if !account.has_created_person {
        copy_terms(&mut request, &load_person_terms(enroller, &account).await?);
    }
    let count = status.revocation_count;
    let bundle = match (linker, status.is_revoked) {
        (Linker::Root(key), false) => issue_root_grant(&connection, key, request).await?,
        (Linker::Root(key), true) => {
            connection.replace_grants_with_root(key, request, count, None).await?
        }
        (Linker::Enroller(credential), is_revoked) => {
            let is_enroller = account.enrolling_key == Some(credential.key().public_key());
            ensure!(
                is_enroller,
                reject!(Forbidden, "another key has enrolled {name:?}; use --root-key")
            );
            let client = directory.create_client(credential.clone());
            match is_revoked {
                false => client.issue_grants(vec![request]).await?.swap_remove(0),
                true => client.replace_grants(request, count, None).await?,
            }
        }
    };
    directory.save_hosting_bundle(account.person, &bundle).await?;
    Ok(account.person)
}

/// Gives `request` the limits of `grant`.
fn copy_terms(request: &mut GrantRequest, grant: &Grant) {
    (request.terms.scope, request.terms.expires_at) = (grant.scope.clone(), grant.expires_at);
    request.terms.delegation_depth = Some(grant.delegation_depth);
}

/// Returns the grant whose limits a link must keep: the person's live grant that ends last, or else
/// their last one. Its scope includes that of the administrator who has issued it.
async fn load_person_terms(enroller: &Client, account: &Account) -> Result<Grant> {
    let Account { name, person, .. } = account;
    let views = enroller.list_person_grants(Some(*person)).await?.into_iter();
    let views = views.filter(|view| !is_temporary_grant(&view.grant));
    let view = match views.max_by_key(|view| view.grant.expires_at.unwrap_or(Timestamp::MAX)) {
        None => enroller.find_last_person_grant(*person).await?,
        view => view,
    };
    let view = view.filter(|view| !is_temporary_grant(&view.grant));
    let view = view.ok_or_else(|| reject!(NotFound, "the station has no grant of {name:?}"))?;
    ensure!(
        !view.grant.is_expired_at(get_current_time()),
        reject!(GrantExpired, "the last grant of {name:?} has expired; issue them a new one first")
    );
    let effective_scope = view.effective_scope.filter(|scope| scope.within_circles.is_empty());
    let effective_scope = effective_scope.ok_or_else(|| {
        reject!(
            InvalidRequest,
            "no single scope expresses the circles that both {name:?} and their enroller may use"
        )
    })?;
    Ok(Grant { scope: effective_scope.scope, ..view.grant })
}

#[derive(Serialize)]
pub struct Replacement {
    pub kept_person_count: usize,
    pub revoked_grant_count: usize,
}

/// Revokes the enrolling key and every grant that the server can use, and moves the accounts as of
/// `trusted_until` to a new key. Their persons keep their ids. An interrupted call can be repeated.
pub async fn replace_keys(
    config: &Config,
    root_key: &SigningKey,
    trusted_until: Timestamp,
) -> Result<Replacement> {
    let connection = &config.create_connection()?;
    let [path, next_path] =
        [KEYS_FILE_NAME, NEXT_KEYS_FILE_NAME].map(|name| config.directory.join(name));
    let old = Directory::load(connection, &path)?;
    let enroller_id = old.enroller.credential().grant_id();
    revoke_single_grant(connection, root_key, enroller_id).await?;
    if !next_path.exists() {
        create_keys(connection, root_key, &next_path).await?;
    }
    let new = &Directory::load(connection, &next_path)?;
    let accounts = match read_accounts(&old, root_key, trusted_until).await {
        // A thief who has made the state unreadable must not be able to keep the grants live.
        Err(error) if error.downcast_ref().is_some_and(is_final_error) => Err(error),
        result => Ok(result.context(UNFINISHED_MESSAGE)?),
    };

    let query = GrantQuery { kind: Some(GrantKind::Person), ..GrantQuery::default() };
    let mut views = new.enroller.list_grants(query).await?;
    views.retain(|view| {
        view.grant.parent == Some(enroller_id)
            || view.grant.subject_key
                == old.secret.derive_hosting_key(view.grant.person).public_key()
    });
    let mut lasting_grants = BTreeMap::new();
    views.sort_by_key(|view| view.grant.expires_at.unwrap_or(Timestamp::MAX));
    lasting_grants.extend(
        views
            .iter()
            .filter(|view| !is_temporary_grant(&view.grant))
            .map(|view| (view.grant.person, &view.grant)),
    );
    // The new grants come first, because the revocation of a person's last key revokes the person.
    let imports = accounts.iter().flatten().map(|account| {
        import_account(new, root_key, account, lasting_grants.get(&account.person).copied())
    });
    let kept_persons: Result<Vec<_>> =
        stream::iter(imports).buffer_unordered(MAX_CONCURRENT_PERSONS).try_collect().await;
    let kept_persons = kept_persons.context(UNFINISHED_MESSAGE)?;
    let revocations = views.iter().map(|view| revoke_single_grant(connection, root_key, view.id));
    stream::iter(revocations)
        .buffer_unordered(MAX_CONCURRENT_PERSONS)
        .try_collect::<()>()
        .await
        .context(UNFINISHED_MESSAGE)?;
    let outcome =
        accounts.map(drop).context("all grants are revoked, but the accounts cannot be read");
    std::fs::rename(next_path, path)?;
    outcome?;
    let kept_person_count = BTreeSet::from_iter(kept_persons.into_iter().flatten()).len();
    Ok(Replacement { kept_person_count, revoked_grant_count: views.len() + 1 })
}

fn is_final_error(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(_)) && !error.is_retryable()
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

/// Replays the log, because a thief of the key may have changed the current records.
async fn read_accounts(
    old: &Directory,
    root_key: &SigningKey,
    trusted_until: Timestamp,
) -> Result<Vec<Account>> {
    let (connection, service, key) =
        (old.enroller.connection(), old.store.client.credential(), SigningKey::generate());
    // An offboarding key is also granted to a revoked person, and it can read.
    let request = restrict_request(GrantRequest::renewal(service.grant(), key.public_key()));
    let reader = old.create_client(Credential::new(
        key,
        issue_root_grant(connection, root_key, request).await?,
    )?);
    let mut query =
        EventQuery { circle: Some(old.store.realm.get_root_circle()), ..EventQuery::default() };
    let mut accounts = BTreeMap::<RecordKey, Option<Account>>::new();
    // If the thief has transferred the realm, its new station may never answer.
    if reader.get_head(old.store.realm).await?.station == service.organization_id() {
        reader.get_station_head(old.store.realm).await?;
    }
    loop {
        let page = reader.list_events(old.store.realm, &query).await?;
        for event in page.events {
            let Action::RecordPut { key: record_key, .. } = event.action else { continue };
            if event.timestamp >= trusted_until {
                continue;
            }
            match event.key.zip(event.content) {
                Some((key, content)) if key.starts_with(ACCOUNT_PREFIX) => {
                    let account = serde_json::from_slice(&content.0).unwrap_or_default();
                    accounts.insert(record_key, account);
                }
                // After the redaction of a value, the previous one is outdated.
                _ => _ = accounts.remove(&record_key),
            }
        }
        if !page.has_more {
            reader.revoke_grant(reader.credential().grant_id()).await?;
            return Ok(accounts
                .into_values()
                .flatten()
                .filter(|it| it.state != AccountState::Deleted && old.has_valid_identity(it))
                .collect());
        }
        query.after = Some(page.cursor);
    }
}

/// Copies `account`. If it is active and the old key has a `grant` of its person, grants the new
/// hosting key on the same terms and returns the person.
async fn import_account(
    new: &Directory,
    root_key: &SigningKey,
    account: &Account,
    grant: Option<&Grant>,
) -> Result<Option<PersonId>> {
    let entry = new.store.read_account(&account.id).await?;
    match new.store.save_account(account, entry.value.as_ref(), entry.version).await {
        // Only a thief writes two accounts with one name or subject. That must not stop the revocation.
        Err(error) if !error.status.is_server_error() => {
            eprintln!("account {:?} is not copied: {error}", account.name);
            return Ok(None);
        }
        result => ensure!(result?, "account {} has changed", account.id),
    }
    let Some(grant) = grant.filter(|_| account.is_active()) else { return Ok(None) };
    let mut request =
        account.request_grant(new.secret.derive_hosting_key(account.person).public_key());
    copy_terms(&mut request, grant);
    match new.enroller.connection().issue_root_grants(root_key, vec![request]).await {
        // Such as a person who has been offboarded since the listing, or an invalid name.
        Err(error) if is_final_error(&error) => {
            eprintln!("account {:?} gets no new key: {error}", account.name);
            Ok(None)
        }
        result => Ok(new
            .save_hosting_bundle(account.person, &result?[0])
            .await
            .map(|()| Some(account.person))?),
    }
}
