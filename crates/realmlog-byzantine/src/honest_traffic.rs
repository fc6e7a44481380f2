//! Realms with valid logs, which must keep flowing while the cases run.

use std::sync::Arc;

use anyhow::{Context, Result};
use realmlog_client::Client;
use realmlog_protocol::{RealmId, Role};
use realmlog_testkit::Organization;

use crate::fixture::Fixture;
use crate::harness::Harness;
use crate::observer::{Expected, Violation};
use crate::peer::MockPeer;

/// A realm of which `alpha` and `beta` are members.
pub enum HonestRealm {
    /// A person writes to another real organization's station.
    Real { realm: RealmId, writer: Client },
    /// A mock writes valid commits on the sessions that also carry its invalid ones.
    Mock { station: Arc<MockPeer>, fixture: Box<Fixture> },
}

impl HonestRealm {
    pub async fn create_real(station: &Organization, partner: &Organization) -> Result<Self> {
        let owner = station.enroll_person("honest-owner").await?;
        let writer = partner.enroll_person("honest-writer").await?;
        let realm = owner.create_realm("honest", station.id()).await?;
        let member = writer.credential().identity();
        let added = owner.add_member(realm, realm.get_root_circle(), member, Role::Writer).await?;
        writer.wait_for_commit(realm, added.commit_number).await?;
        Ok(Self::Real { realm, writer })
    }

    pub async fn create_mock(
        harness: &Harness,
        station: &Arc<MockPeer>,
        seed: u64,
    ) -> Result<Self> {
        let fixture =
            harness.publish_realm(station, &harness.alpha, &[harness.beta.id()], seed).await?;
        harness.publish_log(station, &fixture, &harness.beta).await?;
        Ok(Self::Mock { station: station.clone(), fixture: Box::new(fixture) })
    }

    /// Commits one event, and waits until every node of both members has applied it.
    pub async fn commit_event(&mut self, harness: &Harness) -> Result<()> {
        let members = [&harness.alpha, &harness.beta];
        let head = match self {
            Self::Real { realm, writer } => {
                let post = writer.post_message(*realm, realm.get_root_circle(), "valid").await;
                post.context(Violation::RealmStalled)?.receipt.header
            }
            Self::Mock { station, fixture } => {
                let run = fixture.certify_next_post().await?;
                for member in members {
                    let log = vec![fixture.certify_log(0)];
                    station.lock_exchange(member.id()).served_runs.insert(fixture.realm.id, log);
                    station.push_compact_run(member.id(), &run).await?;
                }
                fixture.get_head()
            }
        };
        for member in members {
            harness.expect_realm(member, &head, Expected::Running).await?;
        }
        Ok(())
    }
}
