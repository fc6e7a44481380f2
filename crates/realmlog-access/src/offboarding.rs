//! Completes the deactivation of an account, and ends its person's memberships, in the background.

use futures::{StreamExt, stream};
use realmlog_client::{Client, Credential, get_current_time};
use realmlog_protocol::{EvidenceBundle, ExpectedVersion, PersonId, SigningKey, Timestamp};
use realmlog_tools::offboarding::{RealmPlan, carry_out_plan, restrict_request};
use serde::{Deserialize, Serialize};

use crate::accounts::Account;
use crate::directory::{Directory, is_grant_live};
use crate::error::Result;
use crate::keys::{decode_bundle, encode_bundle};
use crate::store::Entry;

pub const TASK_PREFIX: &str = "offboarding/";
/// Lets the request that created a task revoke the person first.
const FIRST_ATTEMPT_DELAY_MS: u64 = 1_000;
const MIN_RETRY_DELAY_MS: u64 = 4_000;
const MAX_RETRY_DELAY_MS: u64 = 6 * 60 * 60 * 1000;
/// A task precedes the deactivation of its account, by less than this.
const MAX_DEACTIVATION_DELAY_MS: u64 = 10 * 60 * 1000;
const MAX_CONCURRENT_TASKS: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
pub struct Task {
    pub account_id: String,
    person: PersonId,
    /// The addresses for which [`Directory::revoke_other_persons`] has not succeeded.
    #[serde(default)]
    pub addresses: Vec<String>,
    created_at: Timestamp,
    attempt_count: u32,
    next_attempt_at: Timestamp,
}

fn build_task_key(account_id: &str) -> String {
    format!("{TASK_PREFIX}{account_id}")
}

fn build_offboarding_bundle_key(person: PersonId) -> String {
    format!("offboarding-key/{person}")
}

impl Directory {
    /// Call it before saving the deactivation, so that any instance can complete that.
    pub async fn schedule_offboarding(
        &self,
        account: &Account,
        addresses: &[String],
    ) -> Result<()> {
        let created_at = get_current_time();
        let task = Task {
            account_id: account.id.clone(),
            person: account.person,
            addresses: addresses.to_vec(),
            created_at,
            attempt_count: 0,
            next_attempt_at: created_at + FIRST_ATTEMPT_DELAY_MS,
        };
        let key = build_task_key(&account.id);
        Ok(self.store.write_value(&key, ExpectedVersion::Any, &task).await.map(drop)?)
    }

    /// Calls [`Self::revoke_other_persons`] for `addresses` and those in the task of `account`.
    pub async fn complete_address_revocations(
        &self,
        account: &Account,
        addresses: &[String],
    ) -> Result<()> {
        let entry = self.store.read_entry::<Task>(build_task_key(&account.id)).await?;
        let mut task = entry.value.filter(|task| !task.addresses.is_empty());
        let mut addresses = addresses.to_vec();
        addresses.extend(task.iter_mut().flat_map(|task| task.addresses.drain(..)));
        self.revoke_other_persons(account, &addresses).await?;
        if let Some(task) = task {
            self.store.write_value(&entry.key, entry.version, &task).await?;
        }
        Ok(())
    }

    /// Revokes the persons of each due task that no attempt has reached.
    pub async fn complete_revocations(&self) -> Result<()> {
        self.run_due_tasks(|_, task| async move {
            if task.attempt_count == 0
                && let Some(account) =
                    self.revoke_inactive_person(&task.account_id, task.person, false).await?
                && !task.addresses.is_empty()
            {
                self.complete_address_revocations(&account, &[]).await?;
            }
            Ok(())
        })
        .await
    }

    /// Makes one attempt at each offboarding that is due.
    pub async fn continue_offboardings(&self, keep_memberships: bool) -> Result<()> {
        self.run_due_tasks(|entry, task| self.attempt_task(entry, task, keep_memberships)).await
    }

    async fn run_due_tasks<F: Future<Output = Result<()>>>(
        &self,
        attempt: impl Fn(Entry<Task>, Task) -> F,
    ) -> Result<()> {
        let (entries, now) = (self.store.list_entries(TASK_PREFIX).await?, get_current_time());
        let attempt = &attempt;
        let run_task = |mut entry: Entry<Task>| async move {
            let key = entry.key.clone();
            if let Some(task) = entry.value.take_if(|task| task.next_attempt_at <= now)
                && let Err(error) = attempt(entry, task).await
            {
                tracing::warn!("{key} is unfinished and will be repeated: {error}");
            }
        };
        stream::iter(entries).for_each_concurrent(MAX_CONCURRENT_TASKS, run_task).await;
        Ok(())
    }

    async fn attempt_task(
        &self,
        entry: Entry<Task>,
        mut task: Task,
        keep_memberships: bool,
    ) -> Result<()> {
        let now = get_current_time();
        // Until the revocation is in force, every pass repeats it without a delay.
        let Some(account) =
            self.revoke_inactive_person(&task.account_id, task.person, false).await?
        else {
            if now > task.created_at + MAX_DEACTIVATION_DELAY_MS {
                self.store.delete_value(&entry.key, entry.version).await?;
            }
            return Ok(());
        };
        // `complete_revocations` needs the task until it has searched these addresses.
        if !task.addresses.is_empty() {
            return Ok(());
        }
        task.next_attempt_at =
            now + (MIN_RETRY_DELAY_MS << task.attempt_count.min(16)).min(MAX_RETRY_DELAY_MS);
        task.attempt_count += 1;
        if self.store.write_value(&entry.key, entry.version, &task).await?
            && self.end_memberships(&account, keep_memberships).await?
        {
            let current = self.store.read_entry::<Task>(entry.key).await?;
            if current.value.is_some_and(|current| current.created_at == task.created_at) {
                self.store.delete_value(&current.key, current.version).await?;
            }
        }
        Ok(())
    }

    /// Stores the root's temporary grant for the hosting key of `person`, whom another key has enrolled.
    pub async fn save_offboarding_bundle(
        &self,
        person: PersonId,
        bundle: &EvidenceBundle,
    ) -> Result<()> {
        let (key, bundle) = (build_offboarding_bundle_key(person), encode_bundle(bundle));
        Ok(self.store.write_value(&key, ExpectedVersion::Any, &bundle).await.map(drop)?)
    }

    /// Returns a client with a temporary key of the person, unless only the root can grant one.
    async fn load_offboarding_client(&self, account: &Account) -> Result<Option<Client>> {
        if self.is_enroller_of(account) {
            let key = SigningKey::generate();
            let mut request = restrict_request(account.request_grant(key.public_key()));
            // The name may belong to another account by now.
            request.name = None;
            return Ok(Some(
                self.create_client(self.enroller.issue_credential(key, request).await?),
            ));
        }
        let entry = self.store.read_entry::<String>(build_offboarding_bundle_key(account.person));
        let Some(bundle) = entry.await?.value else { return Ok(None) };
        let key = self.secret.derive_hosting_key(account.person);
        let client = self.create_client(Credential::new(key, decode_bundle(&bundle)?)?);
        Ok(is_grant_live(&client).await?.then_some(client))
    }

    /// Returns whether nothing remains that a later attempt could do.
    async fn end_memberships(&self, account: &Account, keep_memberships: bool) -> Result<bool> {
        let Account { name, person, .. } = account;
        let Some(client) = self.load_offboarding_client(account).await? else {
            tracing::warn!(
                "{name:?} is revoked; to end their memberships, run `realmlog person offboard {person} --root-key FILE`"
            );
            return Ok(true);
        };
        // A restoration after this read revokes the temporary key.
        if self.store.read_account(&account.id).await?.value.is_some_and(|it| it.is_active()) {
            client.revoke_grant(client.credential().grant_id()).await?;
            return Ok(true);
        }
        let plan = RealmPlan { new_owner: None, keep_memberships };
        let departure = carry_out_plan(&client, plan, |_| ()).await?;
        // The next attempt needs a key that this server cannot grant again.
        if departure.is_complete() || self.is_enroller_of(account) {
            client.revoke_grant(client.credential().grant_id()).await?;
        }
        for outcome in &departure.outcomes {
            for hold in &outcome.holds.remaining_holds {
                tracing::warn!(
                    "{name:?} may still hold records of circle {} in realm {}; an admin there can pass --override-hold",
                    hold.circle,
                    outcome.realm
                );
            }
            if let Some(error) = &outcome.error {
                tracing::warn!(
                    "{name:?} is revoked but remains in realm {}: {error}; see `realmlog person offboard {person} --root-key FILE`",
                    outcome.realm
                );
            }
        }
        Ok(departure.is_complete())
    }
}
