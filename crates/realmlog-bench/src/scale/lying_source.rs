//! A mock member that relays valid commits and then serves altered evidence for them.

use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use foldhash::HashMap;
use futures::future::try_join_all;
use realmlog_byzantine::MockPeer;
use realmlog_client::Credential;
use realmlog_federation::wire::{
    Message, PageRequest, Request, Response, RunWithBodies, STREAM_CHANNEL, decode_page,
};
use realmlog_protocol::{
    EvidenceId, EvidenceObject, Identity, OrganizationId, PersonId, RealmId, encode,
};
use realmlog_testkit::{LocalFederation, Node, retry_until_ok};
use realmlog_transport::Link;

const PAGE_BYTES: u32 = 1 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct LyingSource(Arc<MockPeer>);

impl LyingSource {
    pub async fn start(federation: &LocalFederation) -> Result<Self> {
        let (key, address) = (federation.derive_consortium_key(), Ipv4Addr::LOCALHOST.into());
        let peer = MockPeer::start(federation, &key, address, rand::random()).await?;
        let organizations = federation.list_organizations();
        try_join_all(organizations.iter().map(|member| peer.connect(member.id()))).await?;
        Ok(Self(peer))
    }

    pub fn get_identity(&self) -> Identity {
        Identity { organization: self.0.id, person: PersonId(self.0.id.0) }
    }

    /// Returns the first page of the commits `numbers`.
    pub async fn fetch_runs(
        &self,
        station: OrganizationId,
        realm: RealmId,
        numbers: RangeInclusive<u64>,
    ) -> Result<Vec<RunWithBodies>> {
        let (first_number, last_number) = numbers.into_inner();
        let page = PageRequest { realm, first_number, last_number, max_bytes: PAGE_BYTES };
        match self.0.send_request(Link::Organization(station), &Request::History(page)).await? {
            Response::History(bytes) => Ok(vec![decode_page(&bytes)?]),
            response => bail!("the station answered {page:?} with {response:?}"),
        }
    }

    /// Pushes `runs` to `servers`, and answers their requests for the grants of `agents` falsely.
    pub async fn relay_runs(
        &self,
        runs: Vec<RunWithBodies>,
        agents: &[Credential],
        servers: &[Arc<Node>],
    ) -> Result<()> {
        let altered_objects: HashMap<_, _> = agents.iter().filter_map(alter_grant).collect();
        let payload = encode(&Message::Runs(runs));
        for organization in servers.iter().map(|server| server.id().organization) {
            self.0.lock_exchange(organization).served_evidence = altered_objects.clone();
            self.0.connect(organization).await?.send(STREAM_CHANNEL, &payload)?;
        }
        Ok(())
    }

    /// Fails unless one of `servers` asks this source for evidence.
    pub async fn wait_for_request(&self, servers: &[Arc<Node>]) -> Result<()> {
        let has_asked = |server: &Arc<Node>| {
            let exchange = self.0.lock_exchange(server.id().organization);
            exchange.requests.iter().any(|request| matches!(request, Request::Evidence(_)))
        };
        retry_until_ok(REQUEST_TIMEOUT, || async {
            ensure!(servers.iter().any(has_asked), "no server has asked the lying source");
            Ok(())
        })
        .await
    }
}

fn alter_grant(agent: &Credential) -> Option<(EvidenceId, Arc<EvidenceObject>)> {
    let EvidenceObject::Grant(mut part) = agent.bundle().objects.last()?.clone() else {
        return None;
    };
    part.grant.content.expires_at = Some(0);
    Some((agent.evidence_id(), Arc::new(EvidenceObject::Grant(part))))
}
