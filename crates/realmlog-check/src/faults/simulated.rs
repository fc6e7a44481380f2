//! The faults that only a simulation has.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_simulator::{is_active, reset_connections, update_host};

use super::{FaultInjector, FaultKind, Target, format_nodes};

impl FaultInjector<'_> {
    /// Affects any number of a station's nodes.
    pub(super) fn degrade_hosts(
        &self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> String {
        let nodes = &target.nodes[..rng.random_range(1..=target.nodes.len())];
        let (loss_percent, delay_ms) = (rng.random_range(1..30), rng.random_range(2..200));
        for port in nodes.iter().map(|node| node.listen_addresses().peer.port()) {
            match kind {
                FaultKind::PacketLoss => update_host(port, |host| {
                    host.loss_probability = f64::from(loss_percent) / 100.0
                }),
                FaultKind::SlowProcess => update_host(port, |host| {
                    host.max_scheduling_delay = Duration::from_millis(delay_ms)
                }),
                _ => reset_connections(port),
            }
        }
        match kind {
            FaultKind::PacketLoss => format!("{} by {loss_percent}%", format_nodes(nodes)),
            FaultKind::SlowProcess => format!("{} by {delay_ms} ms", format_nodes(nodes)),
            _ => format_nodes(nodes),
        }
    }

    pub(super) fn start_lies(&mut self, rng: &mut StdRng) -> Result<String> {
        let member = self.workload.lying_member.clone().context("the run has no lying member")?;
        let rng = StdRng::from_rng(rng);
        self.lie_tasks.spawn(async move { member.send_lies(rng).await });
        Ok("to all organizations".to_owned())
    }

    pub(super) async fn remove_simulated_faults(&mut self) {
        self.lie_tasks.shutdown().await;
        self.workload.lying_member.iter().for_each(|member| member.end_lies());
        for node in self.api.nodes.iter().filter(|_| is_active()) {
            update_host(node.listen_addresses().peer.port(), |host| {
                (host.loss_probability, host.max_scheduling_delay) = (0.0, Duration::ZERO);
            });
        }
    }
}
