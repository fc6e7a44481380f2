//! The highest key epochs in verified evidence. Anyone can invent organizations, and a member can
//! fork its own lineage, so both are bounded. An organization's entry retires keys regardless.

use std::collections::VecDeque;

use foldhash::HashMap;
use realmlog_protocol::limits::MAX_ROOT_GENERATION;
use realmlog_protocol::{EvidenceId, KeyEpoch, KeyLineage, OrganizationId};

const MAX_ROOTS_PER_ORGANIZATION: usize = 2 * MAX_ROOT_GENERATION as usize;
/// Organizations without a directory entry. With the most roots, they take 40 MiB together.
const MAX_UNLISTED_ORGANIZATIONS: usize = 1024;

#[derive(Default)]
pub(super) struct ObservedEpochs {
    /// For each root, the highest key epoch that it or one of its successors has certified.
    epochs: HashMap<OrganizationId, HashMap<EvidenceId, KeyEpoch>>,
    unlisted_organizations: VecDeque<OrganizationId>,
}

impl ObservedEpochs {
    /// Returns the highest key epoch that the root of `key` or a successor has certified.
    pub fn get_epoch(&self, key: KeyLineage<'_>) -> KeyEpoch {
        let epochs = self.epochs.get(&key.get_organization());
        epochs.and_then(|epochs| epochs.get(key.roots.last()?)).copied().unwrap_or_default()
    }

    /// `is_listed` tells whether an organization has a directory entry.
    pub fn insert_key(&mut self, key: KeyLineage<'_>, is_listed: impl Fn(&OrganizationId) -> bool) {
        let organization = key.get_organization();
        if !self.epochs.contains_key(&organization) && !is_listed(&organization) {
            self.unlisted_organizations.push_back(organization);
        }
        if self.unlisted_organizations.len() > MAX_UNLISTED_ORGANIZATIONS
            && let Some(oldest) = self.unlisted_organizations.pop_front()
            && !is_listed(&oldest)
        {
            self.epochs.remove(&oldest);
        }
        let epochs = self.epochs.entry(organization).or_default();
        for root in key.roots {
            if epochs.len() < MAX_ROOTS_PER_ORGANIZATION || epochs.contains_key(root) {
                let highest = epochs.entry(*root).or_default();
                *highest = key.key_epoch.max(*highest);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use realmlog_crypto::sha256;

    use super::*;

    #[test]
    fn invented_organizations_and_forks_displace_no_listed_key() {
        let create_id = |index: usize| EvidenceId(sha256(&index.to_le_bytes()));
        let (key_epoch, listed) = (KeyEpoch { root_generation: 1, counter: 0 }, create_id(0));
        let mut observed = ObservedEpochs::default();
        for index in 1..3 * MAX_UNLISTED_ORGANIZATIONS {
            for roots in [&[listed, create_id(index)], &[create_id(index), listed]] {
                observed.insert_key(KeyLineage { roots, key_epoch }, |id| id.0 == listed.0);
            }
        }
        assert_eq!(observed.epochs.len(), MAX_UNLISTED_ORGANIZATIONS + 1);
        assert_eq!(observed.epochs[&OrganizationId(listed.0)].len(), MAX_ROOTS_PER_ORGANIZATION);
        assert_eq!(observed.get_epoch(KeyLineage { roots: &[listed], key_epoch }), key_epoch);
    }
}
