//! Each organization's link conditions: the workload's network, and the link faults in force.

use anyhow::Result;
use futures::future::try_join_all;
use realmlog_testkit::{Impairment, LinkFaults, LinkRule, PeerSelector};

use super::Deployment;
use crate::model::Micros;
use crate::workload::FaultKind;

const BYTES_PER_MEGABIT: f64 = 125_000.0;
/// The inbound limit of `slow_receiver`: 2 Mbit/s.
const SLOW_RECEIVER_BYTES_PER_SECOND: u64 = 250_000;

impl Deployment {
    /// Gives every local node its conditions at `time` of the schedule, or those without any fault.
    pub async fn apply_link_conditions(&self, time: Option<Micros>) -> Result<()> {
        let (organizations, mut updates) = (self.federation.list_organizations(), Vec::new());
        let has_power_loss =
            self.model.schedule.faults.iter().any(|fault| fault.kind == FaultKind::PowerLoss);
        for (index, organization) in organizations.iter().enumerate() {
            for node in organization.local_nodes() {
                let mut conditions = self.compute_link_conditions(index, time);
                updates.push(async move {
                    node.update_faults(|faults| {
                        conditions
                            .rules
                            .extend(faults.link.rules.drain(..).filter(Impairment::has_link_rule));
                        faults.link = conditions;
                        faults.disk.is_power_loss_disabled = !has_power_loss;
                    })
                    .await
                });
            }
        }
        try_join_all(updates).await.map(drop)
    }

    fn compute_link_conditions(&self, organization: usize, time: Option<Micros>) -> LinkFaults {
        let mut conditions = self.compute_network(organization);
        let faults = self
            .model
            .schedule
            .faults
            .iter()
            .filter(|fault| time.is_some_and(|time| fault.interval.contains(&time)));
        for fault in faults.filter(|fault| fault.organizations.contains(&organization)) {
            match fault.kind {
                FaultKind::SlowReceiver => {
                    conditions.ingress_bytes_per_second = Some(SLOW_RECEIVER_BYTES_PER_SECOND)
                }
                FaultKind::Partition => conditions.rules.push(LinkRule::block(
                    self.select_peers(|peer| !fault.organizations.contains(peer)),
                )),
                FaultKind::OneWayPartition => conditions.rules.push(LinkRule {
                    block_inbound: false,
                    ..LinkRule::block(PeerSelector::OtherOrganizations)
                }),
                _ => {}
            }
        }
        conditions
    }

    fn compute_network(&self, organization: usize) -> LinkFaults {
        let (network, plans) =
            (&self.model.workload.common.network, &self.model.topology.organizations);
        let is_remote = |peer: &usize| {
            [organization, *peer]
                .iter()
                .any(|index| plans.get(*index).is_some_and(|plan| plan.is_remote))
        };
        let create_rule = |peers, round_trip_ms: f64, jitter_ms| LinkRule {
            peers,
            delay_ms: round_trip_ms / 2.0,
            jitter_ms,
            ..LinkRule::default()
        };
        let bandwidth =
            (self.model.workload.scale.node_bandwidth_mbit_per_second * BYTES_PER_MEGABIT) as u64;
        let bandwidth = Some(bandwidth).filter(|bytes_per_second| *bytes_per_second > 0);
        LinkFaults {
            rules: vec![
                create_rule(PeerSelector::Siblings, network.local_round_trip_ms, 0.0),
                create_rule(
                    self.select_peers(|peer| *peer != organization && !is_remote(peer)),
                    network.round_trip_ms,
                    network.jitter_ms,
                ),
                create_rule(
                    self.select_peers(|peer| *peer != organization && is_remote(peer)),
                    network.remote_round_trip_ms,
                    network.jitter_ms,
                ),
            ],
            egress_bytes_per_second: bandwidth,
            ingress_bytes_per_second: bandwidth,
        }
    }

    fn select_peers(&self, is_selected: impl FnMut(&usize) -> bool) -> PeerSelector {
        let indexes = (0..self.model.schedule.final_organization_count).filter(is_selected);
        PeerSelector::Organizations(
            indexes.map(|index| self.federation.organization(index).id()).collect(),
        )
    }
}
