//! The faults that mock organizations cause: `invalid_relay` and `invalid_station`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use realmlog_byzantine::workload::MockGroup;
use realmlog_protocol::{Action, Role};
use realmlog_testkit::Organization;
use tokio::sync::Mutex;

use crate::deployment::Deployment;
use crate::driver::{Driver, Generator};
use crate::model::schedule::ScheduledFault;
use crate::observer::ViolationKind;
use crate::session::report_progress;
use crate::workload::{FaultKind, format_key};

struct MockFault {
    group: MockGroup,
    /// The station of the relayed realm.
    station: Arc<Organization>,
    is_complete: bool,
}

/// The mocks that this generator runs, by fault index.
#[derive(Default)]
pub struct MockFaults(BTreeMap<usize, Mutex<MockFault>>);

impl MockFaults {
    /// Starts the mocks of the faults whose target realm has a local station. Relays join that
    /// realm, and stations create realms of their own.
    pub async fn prepare(deployment: &Deployment, generator: &Generator) -> Result<Self> {
        let (model, federation, mut faults) =
            (&deployment.model, &deployment.federation, BTreeMap::new());
        for (index, fault) in model.schedule.faults.iter().enumerate() {
            let plan = &model.topology.realms[fault.realm];
            let targets = match fault.kind {
                _ if !generator.driver.is_local(plan.station) => continue,
                FaultKind::InvalidRelay => plan.list_organizations().collect(),
                FaultKind::InvalidStation => fault.organizations.clone(),
                _ => continue,
            };
            let targets = targets.into_iter().map(|index| federation.organization(index)).collect();
            let seed = model.workload.common.seed.wrapping_add(index as u64);
            let mut group = MockGroup::start(federation, targets, fault.count, seed).await?;
            if fault.kind == FaultKind::InvalidStation {
                group.create_realms().await?;
            } else {
                add_relays(generator, fault.realm, &group).await?;
            }
            let station = federation.organization(plan.station);
            faults.insert(index, Mutex::new(MockFault { group, station, is_complete: false }));
        }
        Ok(Self(faults))
    }

    /// Sends the invalid data of the fault at `index`, if this generator runs its mocks.
    pub async fn run_fault(
        &self,
        driver: &Driver,
        index: usize,
        fault: &ScheduledFault,
    ) -> Result<()> {
        let Some(mock_fault) = self.0.get(&index) else { return Ok(()) };
        let MockFault { group, station, is_complete } = &mut *mock_fault.lock().await;
        let duration =
            Duration::from_micros(fault.interval.end.saturating_sub(fault.interval.start));
        if fault.kind == FaultKind::InvalidStation {
            group.certify_invalid_commits(fault.event_count, duration).await;
        } else {
            let realm = driver.get_realm(fault.realm).id;
            group.relay_invalid_events(realm, station, fault.event_count, duration).await?;
        }
        report_progress(format!("{}: sent {} events", format_key(fault.kind), fault.event_count));
        *is_complete = true;
        Ok(())
    }

    /// Reports each invalid commit of a mock station that a node applied. Relayed events need no
    /// check of their own, because they differ from the real station's log. Fails if a fault has
    /// not sent all its events.
    pub async fn check_results(&self, driver: &Driver) -> Result<()> {
        for (index, mock_fault) in &self.0 {
            let mock_fault = mock_fault.lock().await;
            for (realm, valid_count) in mock_fault.group.list_realms() {
                let applied_count = driver.observer.get_realm_log(realm).lock().commits.len();
                for number in valid_count..applied_count {
                    driver.observer.report_violation(ViolationKind::InvalidEventsAccepted, || {
                        format!("a node applied the invalid commit {number} of realm {realm}")
                    });
                }
            }
            ensure!(mock_fault.is_complete, "fault {index} did not send all of its event_count");
        }
        Ok(())
    }
}

async fn add_relays(generator: &Generator, realm: usize, group: &MockGroup) -> Result<()> {
    let additions = generator.run_per_organization(|worker, organization| {
        let is_station = organization == generator.driver.get_realm(realm).station;
        let members = if is_station { group.list_persons() } else { Vec::new() };
        async move {
            for member in members {
                worker
                    .change_membership(
                        realm,
                        None,
                        Action::MemberAdd { member, role: Role::Writer },
                    )
                    .await?;
            }
            Ok(())
        }
    });
    additions.await.map(drop)
}
