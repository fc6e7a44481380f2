//! Faults that leave a node running, but slow or cut off.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use realmlog_server::operator::Faults;
use realmlog_transport::{LinkRule, PeerSelector};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Node;

const RUN_DURATION: Duration = Duration::from_millis(10);
const STOP_DURATION: Duration = Duration::from_millis(90);
const LINK_DELAY_MS: f64 = 100.0;
const SYNC_DELAY_MS: u64 = 5_000;

/// A fault from which a leader should recover by handing over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impairment {
    /// Blocks its links to other organizations.
    UplinkLoss,
    /// Lets it run for 10 ms in every 100, as a CPU quota does.
    SlowCpu,
    /// Adds 5 s to each fsync.
    SlowDisk,
    /// Delays all that it sends by 100 ms.
    SlowLinks,
}

impl Impairment {
    fn build_link_rule(self) -> Option<LinkRule> {
        match self {
            Self::UplinkLoss => Some(LinkRule::block(PeerSelector::OtherOrganizations)),
            Self::SlowLinks => Some(LinkRule { delay_ms: LINK_DELAY_MS, ..LinkRule::default() }),
            Self::SlowCpu | Self::SlowDisk => None,
        }
    }

    /// Returns whether [`Node::impair`] adds such a rule.
    pub fn has_link_rule(rule: &LinkRule) -> bool {
        [Self::UplinkLoss, Self::SlowLinks]
            .iter()
            .any(|it| it.build_link_rule().as_ref() == Some(rule))
    }

    fn get_sync_delay_ms(self) -> u64 {
        if self == Self::SlowDisk { SYNC_DELAY_MS } else { 0 }
    }
}

/// An impairment that is in force.
#[must_use = "only `remove` ends it"]
pub struct ActiveImpairment {
    node: Arc<Node>,
    impairment: Impairment,
    throttling_task: JoinSet<()>,
}

impl Node {
    /// Applies `impairment`, also to later processes of the node.
    pub async fn impair(self: &Arc<Self>, impairment: Impairment) -> Result<ActiveImpairment> {
        let add_faults = |faults: &mut Faults| {
            faults.link.rules.extend(impairment.build_link_rule());
            faults.disk.sync_delay_ms += impairment.get_sync_delay_ms();
        };
        self.update_faults(add_faults).await?;
        let (node, mut throttling_task) = (self.clone(), JoinSet::new());
        if impairment == Impairment::SlowCpu {
            throttling_task.spawn(async move {
                loop {
                    node.set_throttled(true);
                    sleep(STOP_DURATION).await;
                    node.set_throttled(false);
                    sleep(RUN_DURATION).await;
                }
            });
        }
        Ok(ActiveImpairment { node: self.clone(), impairment, throttling_task })
    }
}

impl ActiveImpairment {
    pub async fn remove(mut self) -> Result<()> {
        self.throttling_task.shutdown().await;
        self.node.set_throttled(false);
        let (rule, delay_ms) =
            (self.impairment.build_link_rule(), self.impairment.get_sync_delay_ms());
        let remove_faults = |faults: &mut Faults| {
            faults.link.rules.retain(|other| Some(other) != rule.as_ref());
            faults.disk.sync_delay_ms = faults.disk.sync_delay_ms.saturating_sub(delay_ms);
        };
        self.node.update_faults(remove_faults).await
    }
}
