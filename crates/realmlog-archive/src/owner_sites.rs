//! The object that lists where the archive's station runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Hash, decode, encode};

use crate::archive::Archive;
use crate::error::{ArchiveError, Result};

const OBJECT_NAME: &str = "sites";

/// The site id of each of the station's nodes, by node index, or `None` until the node has reported it.
/// Like the lease, it is not authenticated.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnerSites(pub BTreeMap<u16, Option<Hash>>);

impl OwnerSites {
    /// Returns whether a recovered station with a node at `site_id` has replaced the listed station.
    /// `is_member` selects its node indexes. The other listed nodes must be too few for a quorum.
    pub fn is_replaced_by(&self, site_id: Hash, is_member: impl Fn(u16) -> bool) -> bool {
        let member_count = self.0.keys().filter(|index| is_member(**index)).count();
        self.0.values().any(|id| *id == Some(site_id)) && 2 * member_count > self.0.len()
    }
}

impl Archive {
    /// Returns an empty list if the object is absent or damaged.
    pub async fn read_owner_sites(self: &Arc<Self>) -> Result<OwnerSites> {
        self.run_job(async |session| match session.archive.objects.read_object(OBJECT_NAME).await {
            Err(ArchiveError::Damaged { .. }) => Ok(OwnerSites::default()),
            result => Ok(decode(&result?).unwrap_or_default()),
        })
        .await
    }

    /// Replaces the list, if this node's location is the station's archive.
    pub async fn write_owner_sites(self: &Arc<Self>, sites: OwnerSites) -> Result<()> {
        self.run_job(async move |session| {
            session.prepare_location().await?;
            session.archive.objects.replace_object(OBJECT_NAME, encode(&sites)).await
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_needs_a_listed_site_and_a_majority_of_the_listed_nodes() {
        let (listed_id, other_id) = (Hash([1; 32]), Hash([2; 32]));
        for (node_count, site_id, member_count, expected) in [
            (0, listed_id, 1, false),
            (1, listed_id, 1, true),
            (1, other_id, 1, false),
            (2, listed_id, 1, false),
            (3, listed_id, 1, false),
            (3, listed_id, 2, true),
            (3, other_id, 3, false),
        ] {
            let ids = (0..node_count).map(|index| (index, (index == 0).then_some(listed_id)));
            let is_replaced =
                OwnerSites(ids.collect()).is_replaced_by(site_id, |index| index < member_count);
            assert_eq!(is_replaced, expected, "{member_count} of {node_count} nodes");
        }
    }
}
