//! Wiped, stale, truncated and corrupt disks, on at most a minority of each station.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use realmlog_testkit::Node;

use super::{FaultInjector, FaultKind, Target, select_within_minority};
use crate::deployment::list_files;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Damage {
    /// The node finds it at startup, so it is repaired once the node votes again.
    Evident,
    /// The node finds it only when it reads the bytes, so it counts until the disk is replaced.
    Latent,
}

impl FaultInjector<'_> {
    pub(super) fn damage_disk(
        &mut self,
        kind: FaultKind,
        target: &Target,
        rng: &mut StdRng,
    ) -> Result<Option<String>> {
        let node = select_within_minority(target, |name| self.damaged_nodes.contains_key(name));
        if !self.is_expendable(node)
            || self.fragile_organizations.contains(&target.organization_index)
        {
            return Ok(None);
        }
        let description = if matches!(kind, FaultKind::WipedDisk | FaultKind::StaleDisk) {
            self.replace_disk(node, kind == FaultKind::StaleDisk)?;
            node.to_string()
        } else {
            self.kill_node(node)?;
            self.damaged_nodes.insert(node.to_string(), Damage::Latent);
            self.corrupted_nodes.insert(node.to_string());
            damage_random_file(node, kind, rng)?
        };
        self.start_node(node)?;
        Ok(Some(description))
    }

    /// Replaces the disk of `voter` if it has latent damage, and waits until it votes again. A node
    /// that finds damage stops voting, so a scenario cannot require commits that depend on its vote.
    pub(super) async fn repair_required_voter(
        &mut self,
        target: &Target,
        voter: &Node,
    ) -> Result<()> {
        if self.damaged_nodes.get(&voter.to_string()) != Some(&Damage::Latent) {
            return Ok(());
        }
        self.replace_disk(voter, false)?;
        self.start_node(voter)?;
        // `start` would restart a node that has exited without reporting it.
        target.nodes.iter().for_each(|node| self.check_exit(node));
        target.organization.start().await
    }

    pub(super) fn find_intact_node<'n>(
        &self,
        mut nodes: impl Iterator<Item = &'n Arc<Node>>,
    ) -> Result<Arc<Node>> {
        let node = nodes.find(|node| !self.damaged_nodes.contains_key(&node.to_string()));
        node.cloned().context("every node is damaged")
    }

    /// Kills `node` and gives it an empty disk, or the last copy of its disk.
    pub(super) fn replace_disk(&mut self, node: &Node, uses_copy: bool) -> Result<()> {
        self.kill_node(node)?;
        self.damaged_nodes.insert(node.to_string(), Damage::Evident);
        if uses_copy {
            node.restore_disk(&self.get_scratch_path(&node.to_string()))
        } else {
            node.wipe_disk()
        }
    }

    /// Replaces the copy of a running node's disk.
    pub(super) async fn copy_disk(&self, node: &Node) -> Result<()> {
        let path = self.get_scratch_path(&node.to_string());
        if path.exists() {
            fs::remove_dir_all(&path)?;
        }
        node.pause()?;
        node.copy_disk(&path)?;
        node.resume().await
    }
}

/// Truncates a file or flips one of its bits, before any zeros that were preallocated at its end.
fn damage_random_file(node: &Node, kind: FaultKind, rng: &mut StdRng) -> Result<String> {
    let mut paths = list_files(&node.data_directory());
    paths.retain(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 0));
    let Some(path) = paths.choose(rng) else { return Ok(format!("{node} has no data")) };
    let content = fs::read(path)?;
    let offset = rng.random_range(0..=content.iter().rposition(|byte| *byte != 0).unwrap_or(0));
    let file = File::options().write(true).open(path)?;
    match kind {
        FaultKind::TruncatedDisk => file.set_len(offset as u64)?,
        _ => {
            file.write_all_at(&[content[offset] ^ (1 << rng.random_range(0..8))], offset as u64)?
        }
    }
    Ok(format!("{node} at byte {offset} of {}", path.strip_prefix(node.directory())?.display()))
}
