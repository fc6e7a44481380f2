//! Makes the calls of the behaviour cases with the Rust SDK.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Mutex;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use realmlog_client::{
    ClaimOptions, Client, ClientError, Committed, Content, Context, Credential, EventOrder,
    EventQuery, IdempotentRequest, Operation, RecordListQuery, RecordView, Result, Task, TaskClaim,
    Transaction,
};
use realmlog_protocol::{
    CircleId, CircleScope, ExpectedVersion, RealmId, Role, Scope, Selection, WritePolicy,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

/// The task of the last `start_renewal`.
static RENEWAL: Mutex<Option<JoinHandle<Result<Infallible>>>> = Mutex::new(None);

#[derive(Deserialize)]
struct Request {
    client: ClientSettings,
    call: String,
    arguments: Arguments,
}

#[derive(Deserialize)]
struct ClientSettings {
    id: String,
    timeouts: HashMap<String, u64>,
    #[serde(flatten)]
    context: Context,
}

#[derive(Deserialize)]
struct Arguments(Value);

#[derive(Deserialize)]
struct CircleReference {
    realm: RealmId,
    circle: CircleId,
}

#[derive(Deserialize)]
struct RecordReference {
    key: String,
    value: String,
    version: u64,
}

impl Arguments {
    /// An absent argument is null.
    fn parse<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        serde_json::from_value(self.0[name].clone())
            .map_err(|error| ClientError::InvalidInput(format!("argument {name}: {error}")))
    }

    fn get_text(&self, name: &str) -> Result<String> {
        self.parse(name)
    }
}

fn describe_circle((realm, circle): (RealmId, CircleId)) -> Value {
    json!({ "realm": realm, "circle": circle })
}

fn describe_commit(committed: Committed) -> Value {
    json!({
        "event_id": committed.event_id,
        "commit_number": committed.commit_number,
        "cursor": committed.get_cursor().to_string(),
        "version": committed.get_record_version(),
    })
}

fn describe_record(view: RecordView) -> Value {
    json!({
        "key": view.key,
        "value": view.value.as_ref().and_then(Content::as_text),
        "version": view.version,
        "hold_until": view.hold.map(|hold| hold.until),
        "author": view.author,
        "event_id": view.event_id,
        "protection": view.protection,
        "attempt_count": view.task.map_or(0, |task| task.attempt_count),
    })
}

fn save_credential(credential: Credential, path: &str) -> Result<Value> {
    credential.save(path)?;
    Ok(json!({
        "grant_id": credential.grant_id(),
        "expires_at": credential.find_expiry(),
        "lifetime": credential.find_lifetime().map(|lifetime| lifetime.as_secs_f64()),
    }))
}

async fn call_client(client: &Client, call: &str, arguments: &Arguments) -> Result<Value> {
    Ok(match call {
        "get_identity" => json!(client.credential().identity()),
        "create_realm" => {
            let station = client.credential().organization_id();
            let realm = client.create_realm(&arguments.get_text("name")?, station).await?;
            describe_circle((realm, realm.get_root_circle()))
        }
        "accept_realm" => {
            let realm = client.accept_realm(&arguments.get_text("reference")?).await?.id;
            describe_circle((realm, realm.get_root_circle()))
        }
        "find_listed_realm" => {
            let realm: RealmId = arguments.parse("realm")?;
            json!(client.list_realms().await?.iter().find(|view| view.id == realm))
        }
        "share_name" => {
            json!(client.share_name(arguments.parse("realm")?, &arguments.get_text("text")?).await?)
        }
        "label_person" => json!(
            client.label_person(arguments.parse("person")?, &arguments.get_text("text")?).await?
        ),
        "get_current_cursors" => {
            let cursors = client.get_current_cursors().await?.into_iter();
            Value::from_iter(cursors.map(|(realm, cursor)| (realm.to_string(), cursor.to_string())))
        }
        "read_all_realms" | "resume_all_realms" => {
            let cursors = arguments.parse::<HashMap<RealmId, String>>("cursors")?.into_iter();
            let cursors = cursors.map(|(realm, text)| (realm, text.parse().unwrap()));
            let (mut subscription, mut posts) =
                (client.subscribe_to_all_realms(cursors), Vec::new());
            while posts.len() < arguments.parse("count")? {
                let event = subscription.next_event().await?;
                if event.item.action == realmlog_protocol::Action::MessagePost {
                    let text = event.item.content.as_ref().and_then(Content::as_text);
                    posts.push(json!({ "realm": event.realm, "text": text }));
                }
            }
            if call == "resume_all_realms" {
                let cursors = subscription.get_cursors().into_iter();
                let cursors: HashMap<_, _> = cursors.map(|(id, it)| (id, it.to_string())).collect();
                let texts = Vec::from_iter(posts.iter().map(|post| &post["text"]));
                return Ok(json!({ "texts": texts, "cursors": cursors }));
            }
            posts.sort_by_key(|post| post["text"].to_string());
            posts.into()
        }
        "open_circle" => {
            describe_circle(client.resolve_circle(&arguments.get_text("path")?).await?)
        }
        "renew_grant" => {
            let path = arguments.get_text("path")?;
            save_credential(client.renew_credential(&Credential::load(&path)?).await?, &path)?
        }
        "start_renewal" => {
            let issuer =
                Client::from_file(client.connection().clone(), arguments.get_text("issuer_path")?)?;
            *RENEWAL.lock().unwrap() = Some(tokio::spawn(client.clone().run_renewal(issuer, None)));
            Value::Null
        }
        "join_renewal" => {
            let task = RENEWAL.lock().unwrap().take().expect("a renewal has started");
            match task.await.expect("a renewal does not panic")? {}
        }
        "revoke_grant" => json!(client.revoke_grant(arguments.parse("grant_id")?).await?),
        "revoke_single_grant" => {
            json!(client.revoke_single_grant(arguments.parse("grant_id")?).await?)
        }
        "invite_member" => {
            let listed: Vec<CircleReference> = arguments.parse("circles")?;
            let circles = Vec::from_iter(listed.iter().map(|reference| reference.circle));
            let member = arguments.parse("member")?;
            let added =
                client.invite_member(listed[0].realm, &circles, member, Role::Writer, Role::Reader);
            added.await?.into_iter().map(|(circle, _)| json!(circle)).collect()
        }
        _ => call_circle(client, arguments.parse("circle")?, call, arguments).await?,
    })
}

async fn call_circle(
    client: &Client,
    CircleReference { realm, circle }: CircleReference,
    call: &str,
    arguments: &Arguments,
) -> Result<Value> {
    Ok(match call {
        "delegate_agent" => {
            let circles = vec![CircleScope { circle, include_descendants: false }];
            let scope = Scope { circles: Selection::Only(circles), ..Scope::default() };
            let lifetime = Duration::from_secs(arguments.parse("lifetime")?);
            save_credential(
                client.delegate("agent", scope, lifetime).await?,
                &arguments.get_text("path")?,
            )?
        }
        "create_circle" => {
            let name = arguments.get_text("name")?;
            describe_circle((realm, client.create_circle(realm, circle, &name).await?))
        }
        "add_member" => {
            let (member, role) = (arguments.parse("member")?, arguments.parse("role")?);
            describe_commit(client.add_member(realm, circle, member, role).await?)
        }
        "wait_for_commit" => {
            client.wait_for_commit(realm, arguments.parse("commit_number")?).await?;
            Value::Null
        }
        "post_message" => {
            describe_commit(client.post_message(realm, circle, arguments.get_text("text")?).await?)
        }
        "post_concurrently" => {
            let (text, count) = (arguments.get_text("text")?, arguments.parse::<usize>("count")?);
            try_join_all((0..count).map(|_| client.post_message(realm, circle, text.clone())))
                .await?;
            Value::Null
        }
        "post_to_subscribers" => {
            post_to_subscribers(client, realm, circle, arguments.parse("count")?).await?;
            Value::Null
        }
        "read_events" => {
            let query = json!({ "circle": circle, "after": arguments.0["after"] });
            let query: EventQuery = serde_json::from_value(query).expect("`after` is a cursor");
            let (mut subscription, mut events) = (client.subscribe(realm, query), Vec::new());
            for _ in 0..arguments.parse::<usize>("count")? {
                let event = subscription.next_event().await?;
                events.push(json!({
                    "cursor": event.cursor.to_string(),
                    "type": event.action.get_permission().to_string(),
                    "body_status": event.body_status,
                    "text": event.content.as_ref().and_then(Content::as_text),
                }));
            }
            events.into()
        }
        "edit_message" | "redact_message" => {
            let post = arguments.parse("post")?;
            let author = client.get_event(realm, post).await?.event.author.get_identity();
            let message = realmlog_protocol::MessageReference { author, post };
            let committed = match arguments.parse::<Option<String>>("text")? {
                Some(text) => Some(client.edit_message(realm, circle, message, text).await?),
                None => client.redact_message(realm, circle, message).await?,
            };
            json!(committed.map(describe_commit))
        }
        "wait_for_stale_reason" => {
            let mut subscription = client.subscribe(realm, EventQuery::default());
            while subscription.get_stale_reason().is_none() {
                subscription.next_item().await?;
            }
            json!(subscription.get_stale_reason())
        }
        "list_events" => {
            let is_reversed = arguments.parse::<Option<bool>>("newest_first")? == Some(true);
            let parse_cursor = |name| arguments.0[name].as_str().map(|text| text.parse().unwrap());
            let query = EventQuery {
                circle: Some(circle),
                order: if is_reversed { EventOrder::Newest } else { EventOrder::Oldest },
                after: parse_cursor("after"),
                before: parse_cursor("before"),
                author: arguments.parse("author")?,
                action: arguments.parse("action")?,
                since: arguments.parse("since")?,
                until: arguments.parse("until")?,
                message: arguments.parse("message")?,
                ..EventQuery::default()
            };
            let page = client.collect_events(realm, &query, arguments.parse("limit")?).await?;
            let texts =
                Vec::from_iter(page.events.iter().map(|event| event.content.as_ref()?.as_text()));
            json!({ "texts": texts, "cursor": page.cursor.to_string(), "has_more": page.has_more })
        }
        "commit_transaction" => commit_transaction(client, realm, circle, arguments).await?,
        "increment_counter" => increment_counter(client, realm, circle, arguments).await?,
        "run_function" => run_function(client, realm, circle, arguments).await?,
        "count_records" => {
            let keys: Vec<String> = arguments.parse("keys")?;
            let count_existing = async |transaction: &mut Transaction| -> Result<usize> {
                let mut count = 0;
                for key in &keys {
                    count += usize::from(transaction.get_record(circle, key).await?.is_some());
                }
                Ok(count)
            };
            json!(client.run_transaction(realm, None, count_existing).await?.value)
        }
        "read_transaction" => {
            let query = json!({ "circle": circle, "after": arguments.0["after"] });
            let query: EventQuery = serde_json::from_value(query).expect("`after` is a cursor");
            let (mut subscription, mut texts) = (client.subscribe(realm, query), Vec::new());
            loop {
                let event = subscription.next_event().await?;
                texts.push(json!(event.content.as_ref().and_then(Content::as_text)));
                if !event.has_more_operations() {
                    break texts.into();
                }
            }
        }
        "put_record" => {
            let (key, value) = (arguments.get_text("key")?, arguments.get_text("value")?);
            let expected =
                arguments.parse::<Option<_>>("expected")?.unwrap_or(ExpectedVersion::Any);
            describe_commit(client.put_record(realm, circle, &key, value, expected).await?)
        }
        "get_newest_author" => {
            let query = EventQuery {
                circle: Some(circle),
                order: EventOrder::Newest,
                ..EventQuery::default()
            };
            json!(client.collect_events(realm, &query, 1).await?.events[0].author)
        }
        "delete_record" => {
            let (key, expected) =
                (arguments.get_text("key")?, arguments.parse::<ExpectedVersion>("expected")?);
            describe_commit(client.delete_record(realm, circle, &key, expected).await?)
        }
        "list_keys" => {
            let records = client.list_records(realm, circle, "").await?.records;
            json!(Vec::from_iter(records.into_iter().map(|view| view.key)))
        }
        "list_record_page" => {
            let (prefix, after) = (arguments.parse("prefix")?, arguments.parse("after")?);
            let query = RecordListQuery { prefix, after, ..RecordListQuery::default() };
            let page =
                client.collect_records(realm, circle, &query, arguments.parse("limit")?).await?;
            json!({ "keys": Vec::from_iter(page.records.iter().map(|view| &view.key)), "next": page.next })
        }
        "claim_record" | "extend_hold" => {
            let RecordReference { key, value, version } = arguments.parse("record")?;
            let hold = std::time::Duration::from_secs_f64(arguments.parse("seconds")?);
            let new_version = match call {
                "claim_record" => {
                    client.claim_record(realm, circle, &key, value, version, hold).await?
                }
                _ => client.extend_hold(realm, circle, &key, value, version, hold).await?,
            };
            let view = client.get_record(realm, circle, &key).await?;
            view.filter(|view| Some(view.version) == new_version).map(describe_record).into()
        }
        "get_record" => {
            let view = client.get_record(realm, circle, &arguments.get_text("key")?).await?;
            view.map(describe_record).into()
        }
        _ => call_record_rules(client, realm, circle, call, arguments).await?,
    })
}

/// Makes the calls of protected records and queues.
async fn call_record_rules(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    call: &str,
    arguments: &Arguments,
) -> Result<Value> {
    let duration = arguments.parse("seconds").map(Duration::from_secs_f64);
    let claim = arguments.parse("task").and_then(|task: Arguments| {
        let (version, attempt) = (task.parse("version")?, task.parse("attempt_count")?);
        let commit_number = task.parse("claim_commit")?;
        Ok(TaskClaim { circle, key: task.get_text("key")?, version, attempt, commit_number })
    });
    let (key, prefix) = (arguments.get_text("key"), arguments.get_text("prefix"));
    Ok(match call {
        "put_protected_record" => {
            let (value, policy) = (arguments.get_text("value")?, parse_policy(arguments)?.unwrap());
            describe_commit(client.put_protected_record(realm, circle, &key?, value, ExpectedVersion::Any, policy).await?)
        }
        "reserve_record" => {
            let key = key?;
            client.reserve_record(realm, circle, &key, parse_policy(arguments)?).await?;
            json!(client.get_reservation(realm, circle, &key).await?)
        }
        "set_max_hold" => client.set_max_hold(realm, circle, duration?).await.map(|_| Value::Null)?,
        "claim_tasks" => {
            let mut options = ClaimOptions::from(duration?);
            options.max_attempts = arguments.parse("max_attempts").unwrap_or(options.max_attempts);
            options.timeout = Duration::from_secs(arguments.parse("timeout").unwrap_or(0));
            let limit = arguments.parse("limit").unwrap_or(1);
            let describe = |task: Task| {
                let mut fields = describe_record(task.record);
                fields["attempt_count"] = task.claim.attempt.into();
                fields["claim_commit"] = task.claim.commit_number.into();
                fields["is_last_attempt"] = task.is_last_attempt.into();
                fields
            };
            client.claim_tasks(realm, circle, &prefix?, limit, options).await?.into_iter().map(describe).collect()
        }
        "retry_task" => {
            let record = client.get_record(realm, circle, &key?).await?.expect("the task exists");
            client.retry_task(realm, circle, &record).await?.into()
        }
        "extend_task" => client.extend_task(realm, &claim?, duration?).await?.into(),
        "release_task" => client.release_task(realm, &claim?, duration?).await?.into(),
        "complete_task" => match client.complete_task(realm, &claim?, &parse_operations(circle, arguments)?).await {
            Err(ClientError::RefusedOperation { operation_index, reason }) => {
                json!({ "code": reason.code, "operation_index": operation_index })
            }
            result => result?.map(|it| json!({ "operations": Value::from_iter(it.operations.into_iter().map(describe_commit)) })).into(),
        },
        "retry_dead_tasks" => {
            let mut keys = Vec::new();
            for record in client.list_dead_tasks(realm, circle, &prefix?, usize::MAX).await? {
                keys.extend(client.retry_task(realm, circle, &record).await?.then_some(record.key));
            }
            keys.sort();
            json!(keys)
        }
        _ => panic!("the adapter has no operation {call}"),
    })
}

/// A writer is an identity, or an organization's id.
fn parse_policy(arguments: &Arguments) -> Result<Option<WritePolicy>> {
    let mut fields = arguments.0.clone();
    let writers = fields.pointer_mut("/policy/writers").and_then(Value::as_array_mut);
    for writer in writers.into_iter().flatten().filter(|writer| writer.is_string()) {
        *writer = json!({ "organization": writer });
    }
    Arguments(fields).parse("policy")
}

fn parse_operations(circle: CircleId, arguments: &Arguments) -> Result<Vec<Operation>> {
    let parse_operation = |fields: &Arguments| {
        let expected = fields.parse::<Option<_>>("expect")?.unwrap_or(ExpectedVersion::Any);
        let (key, policy) = (fields.get_text("key"), parse_policy(fields)?);
        Ok(match fields.get_text("action")?.as_str() {
            "record.put" => Operation::put(circle, key?, fields.get_text("value")?, expected),
            "record.delete" => Operation::delete(circle, key?, expected),
            "record.check" => Operation::check(circle, key?, expected),
            "record.protect" => Operation::Protect { circle, key: key?, policy: policy.unwrap() },
            "record.reserve" => Operation::Reserve { circle, key: key?, policy },
            _ => Operation::post(circle, fields.get_text("text")?),
        })
    };
    arguments.parse::<Vec<Arguments>>("operations")?.iter().map(parse_operation).collect()
}

/// Delivers two messages to each of `count` subscriptions that are open at the same time.
async fn post_to_subscribers(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    count: usize,
) -> Result<()> {
    let after = Some(client.post_message(realm, circle, "start").await?.get_cursor());
    let subscribe = |_| client.subscribe(realm, EventQuery { after, ..EventQuery::default() });
    let mut subscriptions = Vec::from_iter((0..count).map(subscribe));
    for text in ["first", "second"] {
        let event_id = client.post_message(realm, circle, text).await?.event_id;
        for subscription in &mut subscriptions {
            assert_eq!(subscription.next_event().await?.event_id, event_id);
        }
    }
    Ok(())
}

async fn commit_transaction(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    arguments: &Arguments,
) -> Result<Value> {
    let operations = parse_operations(circle, arguments)?;
    let key: Option<String> = arguments.parse("idempotency_key")?;
    match client.commit_transaction(realm, &operations, key.as_deref()).await {
        Ok(result) => {
            let commits = Vec::from_iter(result.operations.into_iter().map(describe_commit));
            Ok(json!({ "id": result.id, "is_repeated": result.is_repeated, "operations": commits }))
        }
        Err(ClientError::RefusedOperation { operation_index, reason }) => {
            Ok(json!({ "code": reason.code, "operation_index": operation_index }))
        }
        Err(error) => Err(error),
    }
}

async fn increment_counter(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    arguments: &Arguments,
) -> Result<Value> {
    let increment = async |transaction: &mut Transaction| -> Result<u64> {
        let old = transaction.get_record(circle, "counter").await?;
        let value =
            old.map_or(0, |text| serde_json::from_slice(&text).expect("it is a number")) + 1;
        transaction.put_record(circle, "counter", u64::to_string(&value));
        Ok(value)
    };
    let key: Option<String> = arguments.parse("idempotency_key")?;
    let content = arguments.parse::<Option<String>>("request")?.unwrap_or_default();
    let request = key.as_deref().map(|key| IdempotentRequest { key, content: content.as_bytes() });
    let runs =
        (0..arguments.parse("count")?).map(|_| client.run_transaction(realm, request, increment));
    let mut values =
        Vec::from_iter(try_join_all(runs).await?.iter().map(|it| it.value.unwrap_or(0)));
    values.sort();
    Ok(values.into())
}

/// Returns the values that the last run has read. `interference` commits during the first run.
async fn run_function(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    arguments: &Arguments,
) -> Result<Value> {
    let interference = Arguments(json!({ "operations": arguments.0["interference"] }));
    let mut interference = parse_operations(circle, &interference).ok();
    let run_steps = async |transaction: &mut Transaction| -> Result<Vec<Option<String>>> {
        let mut values = Vec::new();
        for step in arguments.parse::<Vec<Arguments>>("steps")? {
            let (key, value) = (step.get_text("key"), step.get_text("value"));
            match (step.get_text("action")?.as_str(), parse_policy(&step)?) {
                ("record.get", _) => {
                    let value = transaction.get_record(circle, &key?).await?;
                    values.push(value.as_ref().map(|it| String::from_utf8_lossy(it).into_owned()));
                    if value.is_some() && step.0["ends_if_present"] == true {
                        break;
                    }
                }
                ("record.put", None) => transaction.put_record(circle, &key?, value?),
                ("record.put", Some(policy)) => {
                    transaction.put_protected_record(circle, &key?, value?, policy)
                }
                ("record.delete", _) => transaction.delete_record(circle, &key?),
                _ => transaction.post_message(circle, step.get_text("text")?),
            }
        }
        if let Some(operations) = interference.take() {
            client.commit_transaction(realm, &operations, None).await?;
        }
        Ok(values)
    };
    let key: Option<String> = arguments.parse("idempotency_key")?;
    let request = key.as_deref().map(|key| IdempotentRequest { key, content: b"" });
    Ok(json!({ "values": client.run_transaction(realm, request, run_steps).await?.value }))
}

fn create_client(ClientSettings { context, timeouts, .. }: &ClientSettings) -> Result<Client> {
    let mut options = context.load_connection_options()?;
    let get_timeout = |name| timeouts.get(name).copied().map(std::time::Duration::from_secs);
    options.request_timeout = get_timeout("request").unwrap_or(options.request_timeout);
    options.retry_timeout = get_timeout("retry").unwrap_or(options.retry_timeout);
    let path = context.credential_path.as_ref().expect("the runner gives a credential");
    Client::from_file(realmlog_client::Connection::new(options)?, path)
}

async fn answer_request(clients: &Mutex<HashMap<String, Client>>, request: Request) -> Value {
    let get_client = || {
        let (mut clients, settings) = (clients.lock().unwrap(), &request.client);
        if !clients.contains_key(&settings.id) {
            clients.insert(settings.id.clone(), create_client(settings)?);
        }
        Ok::<_, ClientError>(clients[&settings.id].clone())
    };
    match async { call_client(&get_client()?, &request.call, &request.arguments).await }.await {
        Ok(result) => json!({ "result": result }),
        Err(error) => json!({ "error": { "code": error.code(), "message": error.to_string() } }),
    }
}

/// Reading standard input blocks only this thread, so background tasks continue.
#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let clients = Mutex::default();
    for line in io::stdin().lines() {
        let request = Arguments(serde_json::from_str(&line?)?);
        let response = match request.parse::<Option<Vec<Request>>>("requests")? {
            Some(requests) => {
                let answers = requests.into_iter().map(|item| answer_request(&clients, item));
                json!({ "responses": join_all(answers).await })
            }
            None => answer_request(&clients, serde_json::from_value(request.0)?).await,
        };
        println!("{response}");
    }
    Ok(())
}
