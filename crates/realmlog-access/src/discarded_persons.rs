//! Lets those whose account `replace-key` discards sign in as new persons.
//!
//! The revocation of a person's last key also revokes their address. The command lifts that again,
//! and records the address first, because a repetition no longer lists the revoked grants.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use anyhow::Result;
use realmlog_client::{GrantView, RosterAction, RosterChange};
use realmlog_protocol::{ExpectedVersion, PersonId};
use realmlog_tools::offboarding::is_temporary_grant;
use serde::{Deserialize, Serialize};

use crate::accounts::Account;
use crate::directory::Directory;
use crate::key_replacement::run_concurrently;
use crate::keys::hash_text;

const RECORD_PREFIX: &str = "discarded-address/";

#[derive(Serialize, Deserialize)]
struct DiscardedAddress {
    address: String,
    persons: BTreeSet<PersonId>,
    /// That of `address`, once `persons` are revoked.
    revocation_count: u32,
}

/// Records the unrevoked addresses of the persons of `views` who have none of `accounts`.
pub async fn record_discarded_addresses(
    directory: &Directory,
    accounts: &BTreeMap<&str, &Account>,
    views: &[GrantView],
) -> Result<()> {
    let kept_persons = BTreeSet::from_iter(accounts.values().map(|account| account.person));
    let replaced_ids = &BTreeSet::from_iter(views.iter().map(|view| view.id));
    let mut persons_by_address = BTreeMap::<_, BTreeSet<_>>::new();
    for GrantView { name, grant, .. } in views {
        if let Some(address) = name.as_ref().filter(|name| name.contains('@'))
            && !kept_persons.contains(&grant.person)
            && !is_temporary_grant(grant)
        {
            persons_by_address
                .entry(address.to_ascii_lowercase())
                .or_default()
                .insert(grant.person);
        }
    }
    let writes = persons_by_address.into_iter().map(|(address, candidates)| async move {
        let (enroller, mut persons) = (&directory.enroller, BTreeSet::new());
        for person in candidates {
            let is_ending =
                |it: &GrantView| replaced_ids.contains(&it.id) || is_temporary_grant(&it.grant);
            if enroller.list_person_grants(Some(person)).await?.iter().all(is_ending) {
                persons.insert(person);
            }
        }
        let statuses = enroller.list_address_statuses(slice::from_ref(&address)).await?;
        if let Some(status) = statuses.first().filter(|it| !it.is_revoked && !persons.is_empty()) {
            let key = format!("{RECORD_PREFIX}{}", hash_text(&address));
            let revocation_count = status.revocation_count + persons.len() as u32;
            let record = DiscardedAddress { address, persons, revocation_count };
            directory.store.write_value(&key, ExpectedVersion::Any, &record).await?;
        }
        Ok(())
    });
    run_concurrently(writes).await.map(drop)
}

/// Lifts the revocation of each recorded address, unless it has been revoked once more.
pub async fn restore_discarded_addresses(directory: &Directory) -> Result<()> {
    let entries = directory.store.list_entries::<DiscardedAddress>(RECORD_PREFIX).await?;
    let mut changes = Vec::new();
    for record in entries.iter().filter_map(|entry| entry.value.as_ref()) {
        let DiscardedAddress { address, persons, revocation_count } = record;
        // This `log_length` keeps the enrolment codes of the address.
        let action = RosterAction::Remove { log_length: 0, revocation_count: *revocation_count };
        changes.push(RosterChange::new(address.clone(), action, &directory.enroller.credential()));
        for person in persons {
            eprintln!(
                "person {person} has no account as of --stolen-since and is revoked; {address:?} signs in as a new person"
            );
        }
    }
    directory.enroller.append_roster_changes(changes).await?;
    let deletions = entries.iter().map(|entry| async move {
        Ok(directory.store.delete_value(&entry.key, entry.version).await?)
    });
    run_concurrently(deletions).await.map(drop)
}
