//! Faults that tests inject into transfers.

use serde::{Deserialize, Serialize};

use crate::Station;
use crate::node::Node;

/// How a node deviates in a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransferFault {
    /// As the realm's station, it orders a transfer without a copy, as a dishonest station can and
    /// version 0.3.0 did.
    CommitBeforeCopy,
    /// As the next station, it reports a complete copy and never confirms it.
    WithholdConfirmation,
    /// As the realm's station, it orders a transfer during an unfinished recovery, as version 0.3.0 does.
    IgnoreRecovery,
}

impl Station {
    /// Replaces the injected fault.
    pub fn set_transfer_fault(&self, fault: Option<TransferFault>) {
        *self.node.maintenance.transfer_fault.lock() = fault;
    }
}

impl Node {
    pub(super) fn has_transfer_fault(&self, fault: TransferFault) -> bool {
        *self.maintenance.transfer_fault.lock() == Some(fault)
    }
}
