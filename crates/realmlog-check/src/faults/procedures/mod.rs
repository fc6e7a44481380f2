//! Operator procedures, through the CLI. They run beside each other and beside node faults.

mod failed_transfer;
mod loss;
mod membership;
mod operator;
mod restore;
mod rotation;
mod skipped_holder;
mod transfer;

use std::fmt;
use std::sync::Arc;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_testkit::{Node, partition_nodes};
use tokio::time::Instant;

pub(super) use self::operator::Operator;
use self::restore::Recovery;
use super::{FaultKind, Schedule, Target};
use crate::clients::Realm;

/// What remains of a procedure after the steps that no fault may interrupt.
pub(super) enum Procedure<'a> {
    Rotation {
        target: Target,
        rotates_root: bool,
    },
    /// Each of `offsets` selects the next station among the realm's other members.
    Transfer {
        realm: &'a Realm,
        offsets: Vec<usize>,
    },
    /// Removes the last `node_count` nodes, and adds them again.
    Resize {
        target: Target,
        node_count: usize,
        hold_ms: u64,
    },
    Replacement {
        target: Target,
        node: Arc<Node>,
    },
    Recovery(Box<Recovery>),
    /// A kind with its own episodes. Later faults wait for [`Schedule::allow_faults`].
    Scripted {
        kind: FaultKind,
        target: Target,
        rng: Box<StdRng>,
    },
}

impl fmt::Display for Procedure<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Rotation { target, .. } | Self::Scripted { target, .. } => {
                formatter.write_str(target.organization.name())
            }
            Self::Transfer { realm, offsets } => {
                write!(formatter, "realm {} in {} steps", realm.id, offsets.len())
            }
            Self::Resize { target, node_count, .. } => {
                write!(formatter, "{} by {node_count} nodes", target.organization.name())
            }
            Self::Replacement { node, .. } => write!(formatter, "a new {node}"),
            Self::Recovery(recovery) => write!(formatter, "from a backup of {}", recovery.node),
        }
    }
}

impl<'a> Schedule<'a> {
    /// Returns nothing if the procedure would exceed what the promises tolerate.
    pub(super) async fn plan_procedure(
        &self,
        kind: FaultKind,
        target: Target,
        rng: &mut StdRng,
    ) -> Result<Option<Procedure<'a>>> {
        Ok(match kind {
            FaultKind::RealmTransfer => {
                let realm = &self.workload.realms[rng.random_range(0..self.workload.realms.len())];
                let candidate_count = realm.plan.members.len().max(3) - 1;
                let offsets = (0..rng.random_range(1..=3))
                    .map(|_| rng.random_range(0..candidate_count))
                    .collect();
                Some(Procedure::Transfer { realm, offsets })
            }
            FaultKind::StationRestore => {
                Some(Procedure::Recovery(Box::new(self.destroy_station(target, rng).await?)))
            }
            FaultKind::StationResize | FaultKind::NodeReplacement => {
                self.injector.lock().await.plan_membership_change(kind, target, rng)
            }
            _ if kind.has_own_episodes() => {
                Some(Procedure::Scripted { kind, target, rng: Box::new(StdRng::from_rng(rng)) })
            }
            _ => {
                // Half of the rotations happen while the other organizations cannot learn of them.
                if rng.random() {
                    let foreign_nodes = self.injector.lock().await.list_foreign_nodes(&target);
                    partition_nodes(&target.nodes, &foreign_nodes).await?;
                }
                let rotates_root = kind == FaultKind::RootKeyRotation;
                Some(Procedure::Rotation { target, rotates_root })
            }
        })
    }

    pub(super) async fn run_procedure(&self, procedure: Procedure<'a>) -> Result<()> {
        match procedure {
            Procedure::Rotation { target, rotates_root } => {
                self.operator.rotate_key(&target, rotates_root).await
            }
            Procedure::Transfer { realm, offsets } => {
                self.operator.transfer_realm(realm, &offsets).await
            }
            Procedure::Resize { target, node_count, hold_ms } => {
                self.resize_station(&target, node_count, hold_ms).await
            }
            Procedure::Replacement { target, node } => self.replace_node(&target, &node).await,
            Procedure::Recovery(recovery) => self.recover_station(*recovery).await,
            Procedure::Scripted { kind, target, mut rng } => {
                // No fault is applied yet, so each step has the liveness timeout.
                self.operator.set_heal_time(Some(Instant::now()));
                match kind {
                    FaultKind::FailedTransfer => self.fail_transfer(&mut rng).await,
                    FaultKind::SkippedHolder => self.skip_holder(&target, &mut rng).await,
                    _ => self.lose_history(kind, &target, &mut rng).await,
                }
            }
        }
    }
}
