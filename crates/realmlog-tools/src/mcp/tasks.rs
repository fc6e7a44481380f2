//! The actions of the tool `task`.

use std::time::Duration;

use anyhow::Result;
use realmlog_client::{ClaimOptions, DEFAULT_MAX_ATTEMPTS, RecordView};
use realmlog_protocol::{reject, require};
use serde_json::{Value, json};

use super::listings::select_value;
use super::parameters::{TaskAction, TaskParameters};
use super::{AgentTools, DEFAULT_HOLD_SECONDS, DEFAULT_ITEM_LIMIT, MAX_SILENT_WAIT_SECONDS};
use crate::tasks::{describe_task, parse_claim};
use crate::transactions::TransactionAccess;

impl AgentTools {
    pub(super) async fn run_task_action(
        &self,
        input: TaskParameters,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Value> {
        require!(
            input.operations.is_none() || matches!(input.action, TaskAction::Complete),
            InvalidRequest,
            "only `complete` takes `operations`"
        );
        require!(
            input.key.is_none() || !matches!(input.action, TaskAction::ClaimNext),
            InvalidRequest,
            "`claim_next` takes `prefix`, not `key`"
        );
        let Self { client, seen_versions, budget, .. } = self;
        let (realm, circle) = client.resolve_circle(&input.circle).await?;
        let access = self.access_records(realm, circle);
        let prefix = input.prefix.as_deref().unwrap_or_default();
        let hold = Duration::from_secs(input.hold_seconds.unwrap_or(DEFAULT_HOLD_SECONDS));
        let get_key =
            || input.key.clone().ok_or_else(|| reject!(InvalidRequest, "this action needs `key`"));
        let get_claim =
            || parse_claim(circle, get_key()?, input.claim.as_deref().unwrap_or_default());
        match input.action {
            TaskAction::ClaimNext => {
                let timeout_seconds =
                    input.timeout_seconds.unwrap_or(0).min(MAX_SILENT_WAIT_SECONDS);
                let max_attempts = input.max_attempts.unwrap_or(DEFAULT_MAX_ATTEMPTS);
                let options = ClaimOptions {
                    hold,
                    max_attempts,
                    timeout: Duration::from_secs(timeout_seconds),
                };
                let claim =
                    client.claim_tasks_unless(realm, circle, prefix, 1, options, &is_cancelled);
                let mut task = claim.await?.pop();
                // The host ignores the result of a cancelled call.
                if let Some(task) = task.take_if(|_| is_cancelled()) {
                    client.release_task(realm, &task.claim, Duration::ZERO).await?;
                }
                let task = task.map(|task| {
                    access.observe_task_claim(&task);
                    budget.render_item(&describe_task(&task), select_value(&task.record), 0)
                });
                return Ok(json!({ "task": task.transpose()? }));
            }
            TaskAction::Complete => {
                let access = TransactionAccess { client, seen_versions, realm };
                let operations = input.operations.as_deref().unwrap_or_default();
                return Ok(
                    self.shorten_operations(access.complete_task(&get_claim()?, operations).await?)
                );
            }
            TaskAction::ListDead => {
                let records =
                    client.list_dead_tasks(realm, circle, prefix, DEFAULT_ITEM_LIMIT + 1).await?;
                let mut list = budget.start_list();
                let fits = |view: &&RecordView| list.push_item(view, Some(select_value(view)));
                let has_more = records.iter().take(DEFAULT_ITEM_LIMIT).take_while(fits).count()
                    < records.len();
                access.observe_dead_tasks(&records[..list.items.len()])?;
                return Ok(json!({ "records": list.items, "has_more": has_more }));
            }
            TaskAction::Extend => access.extend_task(&get_claim()?, hold).await?,
            TaskAction::Release => {
                let delay = Duration::from_secs(input.delay_seconds.unwrap_or(0));
                access.release_task(&get_claim()?, delay).await?
            }
            TaskAction::Retry => access.retry_task(&get_key()?).await?,
        }
        Ok(json!({ "key": input.key }))
    }
}
