//! Each organization's subscriber, which follows its busiest realms through the SDK at a follower.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use realmlog_client::{
    BodyStatus, Client, Connection, ConnectionOptions, EventQuery, Subscription, SubscriptionItem,
};
use realmlog_protocol::{CircleId, Cursor};
use tokio::task::JoinSet;

use super::churn::{create_addition, list_ancestors};
use super::{Driver, EventContext, Generator, Signer, Worker};
use crate::clock::get_time;
use crate::model::Micros;
use crate::model::arrivals::rank_realms_by_arrivals;
use crate::observer::{
    EventClass, Observer, SharedStreamLog, StreamLog, ViolationKind, get_id_prefix,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Waiting for lagging subscriptions ends once they have delivered nothing for this long.
const STALL_TIMEOUT: Micros = 30_000_000;

/// A person who sends no traffic and whom churn never affects.
pub struct Subscriber {
    signer: Arc<Signer>,
    /// Each realm's index, with the circles that the person may read.
    realms: Vec<(usize, Vec<CircleId>)>,
}

/// Open subscriptions, which end when this is dropped.
#[derive(Default)]
pub struct Subscribers {
    pub logs: Vec<SharedStreamLog>,
    _readers: JoinSet<()>,
}

impl Generator {
    /// Adds one person of each local organization to its `subscriptions_per_organization` busiest realms.
    pub async fn enroll_subscribers(&self) -> Result<Vec<Subscriber>> {
        let model = &self.driver.model;
        let ranked_realms = rank_realms_by_arrivals(model);
        let subscribers = self.run_per_organization(|worker, organization| {
            let is_member = |realm: &usize| {
                model.topology.realms[*realm].find_participant(organization).is_some()
            };
            let realms = ranked_realms.iter().copied().filter(is_member);
            let realms =
                Vec::from_iter(realms.take(model.workload.scale.subscriptions_per_organization));
            async move {
                let administrator =
                    worker.driver.lock_population(organization).administrator.clone();
                let signer = worker.issue_grants(&[administrator]).await?.swap_remove(0);
                let additions = realms.iter().map(|realm| worker.add_subscriber(&signer, *realm));
                let circles = try_join_all(Vec::from_iter(additions)).await?;
                Ok(Subscriber { signer, realms: realms.into_iter().zip(circles).collect() })
            }
        });
        subscribers.await.context("cannot enroll the subscribers")
    }
}

impl Worker {
    /// Adds `signer` to each circle in which its organization has a member, so that no further body
    /// reaches that organization. Returns those circles.
    async fn add_subscriber(&self, signer: &Signer, realm: usize) -> Result<Vec<CircleId>> {
        let (plan, realm) =
            (&self.driver.model.topology.realms[realm], self.driver.get_realm(realm));
        let participant =
            plan.find_participant(signer.organization).map(|index| &plan.participants[index]);
        let members = participant.iter().flat_map(|participant| &participant.members);
        let circles = members.flat_map(|member| &member.circles);
        let circles = circles.map(|circle| (list_ancestors(plan, *circle).count(), Some(*circle)));
        let circles = Vec::from_iter(BTreeSet::from_iter(circles.chain([(0, None)])));
        let owner = self.driver.get_realm_owner(plan.station);
        for level in Vec::from_iter(circles.chunk_by(|left, right| left.0 == right.0)) {
            let events = Vec::from_iter(level.iter().map(|(_, circle)| {
                EventContext::new(owner, realm, EventClass::Administration)
                    .with_circle(realm.get_circle_id(*circle))
                    .sign_event(create_addition(signer.credential.identity()), Bytes::new())
            }));
            self.commit_all_events(events).await?;
        }
        Ok(circles.iter().map(|(_, circle)| realm.get_circle_id(*circle)).collect())
    }
}

impl Subscribers {
    /// Subscribes at the realms' heads. The nodes must have applied the subscribers' memberships.
    pub async fn open(driver: &Driver, subscribers: &[Subscriber]) -> Result<Self> {
        let streams = try_join_all(subscribers.iter().map(|subscriber| subscriber.open(driver)));
        let (mut logs, mut readers) = (Vec::new(), JoinSet::new());
        for (subscription, log) in streams.await.context("cannot subscribe")?.into_iter().flatten()
        {
            logs.push(log.clone());
            readers.spawn(read_subscription(subscription, log, driver.observer.clone()));
        }
        Ok(Self { logs, _readers: readers })
    }

    /// Waits until every subscription has reached the last receipt, and reports the events that they skipped.
    pub async fn check_streams(&self, observer: &Observer) -> Result<()> {
        let result = self.wait_until_current(observer).await;
        for log in self.logs.iter().map(|log| log.lock()) {
            log.check_gaps(observer, &observer.get_realm_log(log.realm).lock().receipts);
        }
        result
    }

    async fn wait_until_current(&self, observer: &Observer) -> Result<()> {
        let count_pending = |log: &SharedStreamLog| {
            let log = log.lock();
            let realm_log = observer.get_realm_log(log.realm);
            realm_log.lock().receipts.iter().filter(|receipt| log.is_pending(receipt)).count()
        };
        let (mut lagging, mut last_pending_count, mut progress_time) =
            (self.logs.clone(), 0, get_time());
        loop {
            let mut pending_count = 0;
            lagging.retain(|log| {
                let count = count_pending(log);
                pending_count += count;
                count > 0
            });
            let Some(log) = lagging.first() else { return Ok(()) };
            if std::mem::replace(&mut last_pending_count, pending_count) != pending_count {
                progress_time = get_time();
            }
            let describe = || {
                let StreamLog { organization, realm, last_error, .. } = &*log.lock();
                format!(
                    "that of organization {organization} to realm {realm}, whose last error is {last_error:?}"
                )
            };
            ensure!(
                get_time() < progress_time + STALL_TIMEOUT,
                "{} subscriptions stopped delivering, such as {}",
                lagging.len(),
                describe()
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl Subscriber {
    async fn open(&self, driver: &Driver) -> Result<Vec<(Subscription, SharedStreamLog)>> {
        let organization = self.signer.organization;
        let connection =
            connect_to_followers(&driver.organizations[organization].connection_options);
        let (client, mut streams) =
            (Client::new(connection.await?, self.signer.credential.clone()), Vec::new());
        for (realm, circles) in &self.realms {
            let realm = driver.get_realm(*realm).id;
            let start = client.get_head(realm).await?.get_cursor();
            let mut subscription =
                client.subscribe(realm, EventQuery { after: Some(start), ..EventQuery::default() });
            let mut log = StreamLog::new(organization, realm, circles, get_position(start));
            record_item(subscription.next_item().await?, &mut log, &driver.observer);
            streams.push((subscription, Arc::new(Mutex::new(log))));
        }
        Ok(streams)
    }
}

/// Leaves out the node that is the leader now, unless it is the only one.
async fn connect_to_followers(options: &ConnectionOptions) -> Result<Connection> {
    let connect = |endpoints| Connection::new(ConnectionOptions { endpoints, ..options.clone() });
    let mut followers = Vec::new();
    for endpoint in &options.endpoints {
        if !connect(vec![endpoint.clone()])?.get_node_info().await?.is_leader {
            followers.push(endpoint.clone());
        }
    }
    Ok(connect(if followers.is_empty() { options.endpoints.clone() } else { followers })?)
}

async fn read_subscription(
    mut subscription: Subscription,
    log: SharedStreamLog,
    observer: Arc<Observer>,
) {
    loop {
        match subscription.next_item().await {
            Ok(item) => record_item(item, &mut log.lock(), &observer),
            // The next call resumes. A subscription that never does is reported at the end.
            Err(error) => {
                log.lock().last_error = Some(error.to_string());
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}

fn record_item(item: SubscriptionItem, log: &mut StreamLog, observer: &Observer) {
    match item {
        SubscriptionItem::Event(event) => {
            let position = get_position(event.cursor);
            if matches!(event.body_status, BodyStatus::Unavailable | BodyStatus::Gone) {
                log.report(observer, ViolationKind::WrongBodies, "had no body for", position);
            }
            let event_id_prefix = get_id_prefix(event.event_id.as_bytes());
            log.record_event(observer, position, event_id_prefix, event.circle, get_time());
        }
        SubscriptionItem::Progress(progress) => {
            progress.cursor.into_iter().for_each(|cursor| log.record_progress(get_position(cursor)))
        }
    }
}

fn get_position(cursor: Cursor) -> (u64, u64) {
    (cursor.commit_number, cursor.entry_index.into())
}
