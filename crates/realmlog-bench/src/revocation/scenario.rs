//! The federation, signers and realms of `bench revocation`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::{Client, Credential, Draft};
use realmlog_protocol::{Action, Basis, Body, Event, OrganizationId, RealmId, Role, Scope};
use realmlog_testkit::{FederationOptions, LinkRule, LocalFederation, Organization, PeerSelector};

use super::Arguments;

/// Organizations 0 to 2 write and are stations. Organization 0 revokes.
pub const WRITER_COUNT: usize = 3;
/// Cut off from all others, because any member that it could reach would supply the commits.
pub const LAGGING_ORGANIZATION: usize = 3;
/// The station of each realm, repeated.
pub const STATION_PATTERN: [usize; 5] = [0, 1, 2, 1, 2];
const REVOKED_AGENT_COUNT: usize = 100;
const OTHER_AGENT_COUNTS: [usize; WRITER_COUNT] = [20, 40, 40];
const LIVE_AGENTS_PER_WRITER: usize = 101;
const ONE_WAY_DELAY_MS: f64 = 20.0;
const BODY_BYTES: usize = 256;
const CONCURRENT_REALM_CREATIONS: usize = 256;

pub struct Realm {
    pub id: RealmId,
    pub station: OrganizationId,
    /// The head after the set-up.
    pub basis: Basis,
    pub setup_event_count: u64,
}

/// An agent that submits as fast as the servers answer.
pub struct Agent {
    pub organization: usize,
    pub credential: Credential,
    pub is_revoked: bool,
}

pub struct Scenario {
    pub organizations: Vec<Arc<Organization>>,
    pub realms: Vec<Realm>,
    pub agents: Vec<Agent>,
    pub revoked_person: Client,
    /// The agents that send the live traffic, each far below its fair share.
    pub live_agents: Vec<Client>,
}

impl Scenario {
    pub async fn create(arguments: &Arguments) -> Result<(LocalFederation, Self)> {
        let binary = arguments.server_binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let federation =
            LocalFederation::start(FederationOptions::new(binary), LAGGING_ORGANIZATION + 1, 3)
                .await?;
        let organizations = federation.list_organizations();
        let revoked_person = organizations[0].enroll_person("revoked").await?;
        let persons = try_join_all(
            organizations.iter().map(|organization| organization.enroll_person("live")),
        )
        .await?;
        let mut agents = delegate_agents(&revoked_person, 0, REVOKED_AGENT_COUNT, true).await?;
        for (organization, agent_count) in OTHER_AGENT_COUNTS.into_iter().enumerate() {
            agents.extend(
                delegate_agents(&persons[organization], organization, agent_count, false).await?,
            );
        }
        let members: Vec<_> = persons.iter().chain([&revoked_person]).collect();
        let stations = STATION_PATTERN.into_iter().cycle().take(arguments.realms.into());
        let creations = stream::iter(stations).map(|station| create_realm(&members, station));
        let realms = creations.buffered(CONCURRENT_REALM_CREATIONS).try_collect().await?;
        for node in federation.list_local_nodes() {
            let delay = LinkRule {
                peers: PeerSelector::OtherOrganizations,
                delay_ms: ONE_WAY_DELAY_MS,
                ..LinkRule::default()
            };
            node.update_faults(|faults| faults.link.rules.push(delay)).await?;
        }
        let mut live_agents = Vec::new();
        for (organization, person) in persons[..WRITER_COUNT].iter().enumerate() {
            let agents =
                delegate_agents(person, organization, LIVE_AGENTS_PER_WRITER, false).await?;
            live_agents.extend(
                agents
                    .into_iter()
                    .map(|agent| Client::new(person.connection().clone(), agent.credential)),
            );
        }
        Ok((federation, Self { organizations, realms, agents, revoked_person, live_agents }))
    }
}

async fn delegate_agents(
    person: &Client,
    organization: usize,
    agent_count: usize,
    is_revoked: bool,
) -> Result<Vec<Agent>> {
    let delegate_agent = async |index| {
        let credential = person
            .delegate(&format!("agent-{index}"), Scope::ANY, Duration::from_hours(24))
            .await?;
        Ok(Agent { organization, credential, is_revoked })
    };
    try_join_all((0..agent_count).map(delegate_agent)).await
}

/// `members[station]` belongs to the organization `station`, and becomes the owner.
async fn create_realm(members: &[&Client], station: usize) -> Result<Realm> {
    let (owner, owner_identity) = (members[station], members[station].credential().identity());
    let id = owner.create_realm("backlog", owner_identity.organization).await?;
    let others = members
        .iter()
        .map(|member| member.credential().identity())
        .filter(|member| *member != owner_identity);
    let drafts = others.map(|member| {
        Draft::new(id.get_root_circle(), Action::MemberAdd { member, role: Role::Writer }, "")
    });
    let commits =
        owner.send_all(id, drafts.collect()).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
    ensure!(commits.len() + 1 == members.len(), "realm {id} got {} of its members", commits.len());
    let basis = commits[commits.len() - 1].receipt.header.get_basis();
    Ok(Realm {
        id,
        station: owner_identity.organization,

        basis,
        setup_event_count: members.len() as u64,
    })
}

impl Realm {
    /// Builds the post that `signer` and `nonce` determine, so that a queue needs only its signature.
    pub fn build_post(&self, signer: &Credential, nonce: u64) -> (Event, Body) {
        let body = Body {
            salt: u128::from(nonce).to_le_bytes(),
            content: Bytes::from_static(&[b'x'; BODY_BYTES]),
        };
        let event = Event {
            realm: self.id,
            circle: self.id.get_root_circle(),
            evidence_id: signer.evidence_id(),
            basis: self.basis,
            nonce: nonce.to_le_bytes(),
            not_after: None,
            transaction: None,
            action: Action::MessagePost,
            body: Some(body.compute_digest()),
        };
        (event, body)
    }
}
