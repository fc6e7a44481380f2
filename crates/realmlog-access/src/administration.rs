//! What needs the root key or another enroller: creating the server's key, and linking.

use std::path::Path;

use anyhow::{Result, ensure};
use realmlog_client::files::{FileLock, load_key, lock_file, save_key, write_json_file};
use realmlog_client::{Client, Connection, Credential, GrantRequest, SaltedName, get_current_time};
use realmlog_protocol::{
    EvidenceBundle, Grant, GrantKind, PersonId, PublicKey, SigningKey, Timestamp, reject,
};
use realmlog_tools::offboarding::is_temporary_grant;

use crate::accounts::{Account, AccountKey};
use crate::config::Config;
use crate::directory::Directory;
pub use crate::key_replacement::{Replacement, replace_keys};
pub use crate::keys::KEYS_FILE_NAME;
use crate::keys::{KeysFile, Secret, encode_bundle, generate_id};

/// Of the administrator, the service person and the state realm.
pub(crate) const SERVER_NAME: &str = "access-server";

pub(crate) async fn issue_root_grant(
    connection: &Connection,
    root_key: &SigningKey,
    request: GrantRequest,
) -> Result<EvidenceBundle> {
    Ok(connection.issue_root_grants(root_key, vec![request]).await?.swap_remove(0))
}

/// Excludes other commands that write the keys file `path`.
pub(crate) async fn lock_keys_file(path: &Path) -> Result<FileLock> {
    let path = path.to_owned();
    Ok(tokio::task::spawn_blocking(move || lock_file(&path)).await??)
}

/// Creates an enrolling key, its service person and their state realm, and writes them to `path`.
/// A repetition of an interrupted call completes the same key, person and realm.
pub async fn create_keys(
    connection: &Connection,
    root_key: &SigningKey,
    path: &Path,
) -> Result<()> {
    let _lock = lock_keys_file(path).await?;
    let is_new = !path.exists();
    complete_keys_file(connection, root_key, path).await?;
    ensure!(is_new, "{} already exists", path.display());
    Ok(())
}

/// Writes the keys file `path` unless it exists. The caller holds [`lock_keys_file`].
pub(crate) async fn complete_keys_file(
    connection: &Connection,
    root_key: &SigningKey,
    path: &Path,
) -> Result<()> {
    let pending_path = path.with_extension("pending");
    if !path.exists() {
        if !pending_path.exists() {
            save_key(&pending_path, &SigningKey::generate())?;
        }
        write_json_file(
            path,
            &enrol_server(connection, root_key, load_key(&pending_path)?).await?,
        )?;
    }
    if pending_path.exists() {
        std::fs::remove_file(pending_path)?;
    }
    Ok(())
}

/// Returns the same request for the same arguments, so that a repetition issues no second grant.
fn request_server_grant(secret: &Secret, kind: GrantKind, key: PublicKey) -> GrantRequest {
    let nonce = |purpose| secret.derive_nonce(purpose, &key.to_string());
    let name = SaltedName { salt: nonce("name salt"), text: SERVER_NAME.to_owned() };
    let mut request = GrantRequest::new(kind, SERVER_NAME, key);
    (request.terms.nonce, request.terms.identity_nonce) =
        (nonce("grant nonce"), nonce("server identity nonce"));
    (request.terms.name_hash, request.name) = (name.compute_hash(), Some(name));
    request
}

async fn enrol_server(
    connection: &Connection,
    root_key: &SigningKey,
    key: SigningKey,
) -> Result<KeysFile> {
    let secret = Secret::new(&key);
    let request = request_server_grant(&secret, GrantKind::Administrator, key.public_key());
    let bundle = issue_root_grant(connection, root_key, request).await?;
    let enroller = Client::new(connection.clone(), Credential::new(key.clone(), bundle.clone())?);
    let service_key = secret.derive_service_key();
    let request = request_server_grant(&secret, GrantKind::Person, service_key.public_key());
    let service = enroller.issue_credential(service_key, request).await?;
    let (service_bundle, station) = (encode_bundle(service.bundle()), service.organization_id());
    let service = Client::new(connection.clone(), service);
    // Another person can have invited the service person to a realm of the same name.
    let mut realms = service.get_realm_list().await?.realms.into_iter();
    let state_realm = match realms.find(|view| !view.is_pending && view.head.station == station) {
        Some(view) => view.id,
        None => service.create_realm(SERVER_NAME, station).await?,
    };
    Ok(KeysFile {
        secret_key: key.to_seed(),
        bundle: encode_bundle(&bundle),
        service_bundle,
        state_realm,
        copied_until: None,
        former_keys: Vec::new(),
    })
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
    unbind_former_issuer(config, &directory, &account.id).await?;
    Ok(account.person)
}

/// Lets the next sign-in bind the account `id` again, if its subject is of another issuer than `oidc.issuer`.
async fn unbind_former_issuer(config: &Config, directory: &Directory, id: &str) -> Result<()> {
    let entry = directory.store.read_account(id).await?;
    if let (Some(previous), Some(oidc)) = (&entry.value, &config.oidc)
        && previous.subject.as_ref().is_some_and(|(issuer, _)| *issuer != oidc.issuer)
    {
        let account = Account { subject: None, ..previous.clone() };
        ensure!(
            directory.store.save_account(&account, Some(previous), entry.version).await?,
            "the account has changed; repeat the command"
        );
    }
    Ok(())
}

/// Gives `request` the limits of `grant`.
pub(crate) fn copy_terms(request: &mut GrantRequest, grant: &Grant) {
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
