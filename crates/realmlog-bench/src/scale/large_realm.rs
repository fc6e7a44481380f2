//! A running station and one member organization that both hold a realm with a long history.

use std::sync::Arc;

use anyhow::{Context, Result};
use realmlog_client::{Client, Credential, EventQuery, GrantRequest};
use realmlog_protocol::{Cursor, Grant, RealmId, SigningKey};
use realmlog_testkit::{LocalFederation, Organization, OrganizationSpec};

use super::history_cache::HistoryArguments;
use super::setup::{ServerArguments, add_writers};
use super::traffic::{LiveTraffic, Writer};
use crate::observer::{ViolationKind, Violations};
use crate::session::report_progress;

/// The history names its station, so a cached one needs the same keys in every run.
const KEY_SEED: u64 = 1;
const SAMPLED_PAGE_COUNT: u64 = 32;
const EVENTS_PER_SAMPLED_PAGE: usize = 100;
/// The writer of the live traffic whose events cross no link between organizations.
pub const STATION_WRITER_INDEX: usize = 0;

pub struct LargeRealm {
    pub id: RealmId,
    /// The length of the log before any live traffic.
    pub event_count: u64,
    commit_count: u64,
    pub station: Arc<Organization>,
    pub member: Arc<Organization>,
    /// A person of `station` who manages every circle.
    pub administrator: Client,
    /// A person of `member`.
    pub writer: Client,
    pub federation: LocalFederation,
}

impl LargeRealm {
    /// Starts the station and the member on `cpus`. `other_specs` are only provisioned.
    pub async fn start(
        server: &ServerArguments,
        history: &HistoryArguments,
        cpus: &[usize],
        other_specs: Vec<OrganizationSpec>,
    ) -> Result<Self> {
        let mut specs =
            vec![OrganizationSpec::new("station", 3), OrganizationSpec::new("member", 1)];
        specs.iter_mut().flat_map(|spec| &mut spec.nodes).for_each(|node| node.cpus = cpus.into());
        specs.extend(other_specs);
        let federation = server.provision_federation(specs, Some(KEY_SEED)).await?;
        let (station, member) = (federation.organization(0), federation.organization(1));

        let key = SigningKey::generate();
        let mut request = GrantRequest::person("administrator", key.public_key());
        request.terms.identity_nonce = Default::default();
        let identity = Grant::new(station.id(), None, request.terms.clone()).get_identity();
        let history =
            history.prepare_history(federation.directory(), station.clone(), identity).await?;
        report_progress(format!("starting nodes that hold {} events", history.event_count));
        // A replica discards its ledger when it first joins. The station forms first, and then
        // replays its short Raft log over the installed ledgers.
        station.start().await?;
        station.nodes().iter().try_for_each(|node| node.kill())?;
        for (organization, ledger_name) in [(&station, "governed"), (&member, "mirror")] {
            for node in organization.nodes() {
                history.install_ledger(&node.data_directory().join(ledger_name))?;
            }
        }
        federation.start_organizations(0..2).await?;

        let (id, connection) = (history.realm, station.connect()?);
        let bundle = connection.issue_root_grants(station.root_key(), vec![request]).await?.pop();
        let credential = Credential::new(key, bundle.context("the response holds no bundle")?)?;
        let administrator = Client::new(connection, credential);
        let writer = member.enroll_person("writer").await?;
        let members = [writer.credential().identity()];
        add_writers(&administrator, id, &[id.get_root_circle()], &members).await?;
        let event_count = history.event_count + 1;
        let commit_count = administrator.get_head(id).await?.commit_number + 1;
        Ok(Self {
            id,
            event_count,
            commit_count,
            station,
            member,
            administrator,
            writer,
            federation,
        })
    }

    /// Starts posts by the administrator and the writer in turn.
    pub async fn start_traffic(&self, events_per_second: u64) -> Result<LiveTraffic> {
        let writers = vec![
            Writer::new(&self.station, &self.administrator),
            Writer::new(&self.member, &self.writer),
        ];
        LiveTraffic::start(&self.administrator, self.id, writers, events_per_second).await
    }

    /// Compares pages from all parts of the history, as `reader` and the station return them.
    pub async fn check_bodies(&self, reader: &Client, violations: &mut Violations) -> Result<()> {
        for index in 0..SAMPLED_PAGE_COUNT {
            let commit_number = self.commit_count * index / SAMPLED_PAGE_COUNT;
            let query = EventQuery {
                after: Some(Cursor { commit_number, entry_index: 0 }),
                limit: Some(EVENTS_PER_SAMPLED_PAGE),
                ..EventQuery::default()
            };
            let expected = self.administrator.list_events(self.id, &query).await?.events;
            let actual = reader.list_events(self.id, &query).await?.events;
            let is_wrong = expected.is_empty()
                || serde_json::to_value(actual)? != serde_json::to_value(expected)?;
            violations.record(ViolationKind::WrongBodies, is_wrong.into(), || {
                format!("the page after commit {commit_number} differs from the station's")
            });
        }
        Ok(())
    }
}
