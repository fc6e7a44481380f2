//! The mock peers of the workload faults `invalid_relay` and `invalid_station`.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{select_ok, try_join_all};
use realmlog_federation::wire::{
    Message, PageRequest, Request, Response, RunWithBodies, STREAM_CHANNEL, decode_page,
};
use realmlog_protocol::{Action, CertifiedRun, Identity, RealmId, Signable, encode};
use realmlog_testkit::{LocalFederation, Organization, retry_until_ok};
use realmlog_transport::Link;
use tokio::time::{Instant, sleep, timeout};

use crate::TIMEOUT;
use crate::fixture::Fixture;
use crate::harness::derive_seed;
use crate::peer::MockPeer;
use crate::runs::{compute_last_header, skip_commits};

const SEND_INTERVAL: Duration = Duration::from_millis(100);
/// A relay reuses the previous commit if the station does not serve its head in this time.
const HEAD_TIMEOUT: Duration = Duration::from_secs(1);

struct Mock {
    peer: Arc<MockPeer>,
    /// The mock's own realm and signers.
    fixture: Fixture,
}

/// Mock organizations, each connected to every target. Keep them until the targets have ended.
pub struct MockGroup {
    mocks: Vec<Mock>,
    targets: Vec<Arc<Organization>>,
}

impl MockGroup {
    /// Starts `mock_count` members of `federation`, on the address of this host's nodes.
    pub async fn start(
        federation: &LocalFederation,
        targets: Vec<Arc<Organization>>,
        mock_count: usize,
        seed: u64,
    ) -> Result<Self> {
        ensure!(mock_count > 0 && !targets.is_empty(), "mock_count is 0 or targets is empty");
        let local_node = federation.list_local_nodes().pop();
        let address =
            local_node.map_or(Ipv4Addr::LOCALHOST.into(), |node| node.listen_addresses().peer.ip());
        let mut mocks = Vec::new();
        for index in 0..mock_count {
            let seed = derive_seed(seed, &format!("workload mock {index}"));
            let peer =
                MockPeer::start(federation, &federation.derive_consortium_key(), address, seed)
                    .await?;
            try_join_all(targets.iter().map(|target| peer.connect(target.id()))).await?;
            mocks.push(Mock { fixture: Fixture::create(&peer, peer.id, &[], seed).await?, peer });
        }
        Ok(Self { mocks, targets })
    }

    /// Lists one person of each mock. They must be members of a realm before the mocks relay it.
    pub fn list_persons(&self) -> Vec<Identity> {
        self.mocks.iter().map(|mock| mock.fixture.owner.get_identity()).collect()
    }

    /// Relays `event_count` altered, reordered and uncommitted events of `realm` over `duration`.
    pub async fn relay_invalid_events(
        &mut self,
        realm: RealmId,
        station: &Organization,
        event_count: usize,
        duration: Duration,
    ) -> Result<()> {
        let source = self.mocks[0].peer.clone();
        let mut head = retry_until_ok(TIMEOUT, || fetch_head(&source, station, realm)).await?;
        let mut pacer = Pacer::new(event_count, duration);
        let (mock_count, target_count) = (self.mocks.len(), self.targets.len());
        while let Some(indexes) = pacer.wait_for_batch().await {
            if let Ok(Ok(newer)) = timeout(HEAD_TIMEOUT, fetch_head(&source, station, realm)).await
            {
                head = newer;
            }
            for index in indexes {
                let mock = &mut self.mocks[index % mock_count];
                let run = mock.falsify_head(&head);
                pacer.record_attempt(
                    mock.send_run(&self.targets[index / mock_count % target_count], run),
                );
            }
        }
        Ok(())
    }

    /// Makes each mock the station of a realm of all targets, and waits until their nodes hold it.
    pub async fn create_realms(&mut self) -> Result<()> {
        for Mock { peer, fixture } in &mut self.mocks {
            fixture.add_organizations(self.targets.iter().map(|target| target.id())).await?;
            fixture.writer = fixture.writer_organization.add_person();
            for target in &self.targets {
                peer.push_evidence(target.id(), fixture.list_evidence()).await?;
                peer.push_run(target.id(), &fixture.certify_log(0)).await?;
            }
            let head = fixture.get_head();
            for node in self.targets.iter().flat_map(|target| target.nodes()) {
                retry_until_ok(TIMEOUT, || async {
                    let applied = node.operator().get_head(head.realm).await?;
                    let is_current =
                        applied.is_some_and(|applied| applied.commit_number == head.number);
                    ensure!(
                        is_current,
                        "node {node} has not applied the valid log of a mock station"
                    );
                    Ok(())
                })
                .await?;
            }
        }
        Ok(())
    }

    /// Certifies `commit_count` commits over `duration`, each with a post by a non-member at the
    /// next position of a realm of [`Self::create_realms`], and sends them to every target.
    pub async fn certify_invalid_commits(&mut self, commit_count: usize, duration: Duration) {
        let (mut pacer, mock_count) = (Pacer::new(commit_count, duration), self.mocks.len());
        while let Some(indexes) = pacer.wait_for_batch().await {
            for index in indexes {
                let mock = &mut self.mocks[index % mock_count];
                let entries = vec![mock.fixture.build_post()];
                let run = mock.fixture.forge_commit(entries, |_| {});
                let receivers =
                    self.targets.iter().filter(|target| mock.send_run(target, run.clone()));
                pacer.record_attempt(receivers.count() > 0);
            }
        }
    }

    /// Lists each realm of [`Self::create_realms`] with the number of its valid commits.
    pub fn list_realms(&self) -> Vec<(RealmId, usize)> {
        self.mocks.iter().map(|mock| (mock.fixture.realm.id, mock.fixture.headers.len())).collect()
    }
}

impl Mock {
    /// Returns whether a session took the run.
    fn send_run(&self, target: &Organization, certified: CertifiedRun) -> bool {
        let message = Message::Runs(vec![RunWithBodies { certified, bodies: Vec::new() }]);
        self.peer
            .transport
            .send(Link::Organization(target.id()), STREAM_CHANNEL, &encode(&message))
            .is_ok()
    }

    /// Returns a run of one event that differs from `head`, a run of one genuine commit.
    fn falsify_head(&mut self, head: &CertifiedRun) -> CertifiedRun {
        let (fixture, header, mut altered) =
            (&mut self.fixture, compute_last_header(head), head.clone());
        altered.run.commits[0].entries.truncate(1);
        let mut reordered = altered.clone();
        (reordered.run.first_number, reordered.run.previous_hash) =
            (header.number + 1, header.compute_hash());
        match fixture.draw_number() % 3 {
            0 => {
                fixture.corrupt_bytes(&mut altered.run.commits[0].entries[0].event.content.nonce);
                altered
            }
            1 => reordered,
            _ => {
                let mut event = fixture
                    .build_owner_entry(header.realm.get_root_circle(), Action::MessagePost)
                    .event
                    .content;
                (event.realm, event.basis) = (header.realm, header.get_basis());
                let uncommitted =
                    fixture.owner_organization.admit_event(event.sign(&fixture.owner.key));
                reordered.run.commits[0].entries = vec![uncommitted];
                reordered
            }
        }
    }
}

/// Fetches the newest commit of `realm` from `station`, as a member does.
async fn fetch_head(
    peer: &MockPeer,
    station: &Organization,
    realm: RealmId,
) -> Result<CertifiedRun> {
    let requests = station.nodes().iter().map(|node| Box::pin(node.operator().get_head(realm)));
    let number = select_ok(requests).await?.0.context("the station lacks the realm")?.commit_number;
    let page = PageRequest::for_commit(realm, number, 1);
    let response =
        peer.send_request(Link::Organization(station.id()), &Request::History(page)).await?;
    let Response::History(bytes) = response else { bail!("the station answered {response:?}") };
    let CertifiedRun { run, certificate } = decode_page(&bytes)?.certified;
    let skipped_count = run.commits.len().checked_sub(1).context("the page is empty")?;
    Ok(CertifiedRun { run: skip_commits(&run, skipped_count), certificate })
}

/// Spreads a number of sends evenly over a duration, and repeats those that fail.
struct Pacer {
    started_at: Instant,
    duration: Duration,
    total_count: usize,
    sent_count: usize,
    attempt_count: usize,
}

impl Pacer {
    fn new(total_count: usize, duration: Duration) -> Self {
        Self { started_at: Instant::now(), duration, total_count, sent_count: 0, attempt_count: 0 }
    }

    /// Returns the indexes of the attempts that are due, or `None` once all sends have succeeded.
    async fn wait_for_batch(&self) -> Option<std::ops::Range<usize>> {
        if self.sent_count >= self.total_count {
            return None;
        }
        sleep(SEND_INTERVAL).await;
        let fraction = self.started_at.elapsed().div_duration_f64(self.duration).min(1.0);
        let due_count = (self.total_count as f64 * fraction) as usize - self.sent_count;
        Some(self.attempt_count..self.attempt_count + due_count)
    }

    fn record_attempt(&mut self, is_sent: bool) {
        self.attempt_count += 1;
        self.sent_count += usize::from(is_sent);
    }
}
