//! The object by which a running station shows that it uses the archive.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{KeyEpoch, decode, encode};

use crate::archive::{Archive, Session};
use crate::error::{ArchiveError, Result};

const LEASE_NAME: &str = "lease";

/// It is not authenticated, since whoever can forge it can also delete the volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lease {
    /// The key epoch of the station's last recovery, or zero. Release 0.3.0 yields to a lower one.
    pub holder: KeyEpoch,
    /// Differs in each renewal.
    pub nonce: u32,
    /// Identifies the node's directories and the boot of its machine.
    pub writer: u32,
    /// The time between two renewals.
    pub interval_ms: u32,
}

impl Archive {
    /// Returns `None` if the lease is absent or damaged.
    pub async fn read_lease(self: &Arc<Self>) -> Result<Option<Lease>> {
        self.run_job(async |session| session.read_lease().await).await
    }

    /// Replaces the lease, if this node's location is the station's archive.
    pub async fn write_lease(self: &Arc<Self>, lease: Lease) -> Result<()> {
        self.run_job(async move |session| {
            session.prepare_location().await?;
            session.archive.objects.replace_object(LEASE_NAME, encode(&lease)).await
        })
        .await
    }
}

impl Session {
    /// See [`Archive::read_lease`].
    pub async fn read_lease(&self) -> Result<Option<Lease>> {
        match self.archive.objects.read_object(LEASE_NAME).await {
            Err(ArchiveError::Damaged { .. }) => Ok(None),
            result => Ok(decode(&result?).ok()),
        }
    }
}
