//! Conflicting root rotations.

use super::TestOrganization;

impl TestOrganization {
    /// Returns what the holder of `next_root_key` can build beside this organization's own
    /// rotations: `rotation_count` rotations to keys that derive from `seed`.
    pub fn fork_lineage(&self, seed: u64, rotation_count: usize) -> Self {
        let mut fork = self.clone();
        fork.seed = seed;
        (0..rotation_count).for_each(|_| fork.rotate_root_key());
        fork
    }
}
