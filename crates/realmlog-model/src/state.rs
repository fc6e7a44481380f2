//! The state of three organizations, and what can be read from it.

use crate::lies::Deception;
use crate::rules::{Bug, Rules};

pub const NAMES: [&str; 3] = ["alpha", "beta", "gamma"];
/// The set of all organizations, one bit each.
pub const ALL_ORGANIZATIONS: u8 = 0b111;
/// The most commits of a state, with the genesis.
pub const MAX_LOG_LENGTH: usize = 6;

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Generation {
    pub first_commit: u8,
    pub offset: u8,
}

impl Generation {
    pub fn get_offset(self, number: u8) -> u8 {
        if number < self.first_commit { 0 } else { self.offset }
    }

    pub fn get_first_commit(self) -> u8 {
        if self.offset == 0 { u8::MAX } else { self.first_commit }
    }
}

/// A commit and the realm's state after it. A log is the index of its head in [`State::commits`].
#[derive(Clone, Copy, Default, Hash)]
pub struct Commit {
    pub parent: u8,
    pub number: u8,
    pub certifier: u8,
    pub key_epoch: u8,
    pub station: u8,
    pub acceptance_epoch: u8,
    pub members: u8,
    pub generation: Generation,
}

#[derive(Clone, Copy, Hash)]
pub struct Claim {
    pub head: u8,
    pub key_epoch: u8,
    pub is_settled: bool,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Opening {
    pub unreported: u8,
    pub reported: u8,
    /// Indexed by the claimed head. The restored log counts as a settled claim.
    pub claims: [Option<Claim>; MAX_LOG_LENGTH],
    pub is_reopened: bool,
    /// The claims to which a report has attached a fork without a hash chain, one bit each.
    pub unchained_forks: u8,
    /// Whether a former station has denied a transfer in the restored log.
    pub is_denied: bool,
}

impl Opening {
    pub fn list_claims(&self) -> impl Iterator<Item = Claim> + use<> {
        self.claims.into_iter().flatten()
    }
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Node {
    pub head: u8,
    /// The key epoch of the stored certificate of `head`.
    pub head_epoch: u8,
    /// The latest key epoch that this node knows of each station, including its own.
    pub key_epochs: [u8; 2],
    /// Used only with [`Bug::KeepsGenerationBesideLog`].
    pub generation: Generation,
    pub opening: Option<Opening>,
    /// The transfer on another branch that has stopped this station, or 0.
    pub late_transfer: u8,
    pub is_late_transfer_confirmed: bool,
    pub is_diverged: bool,
    /// Whether a denial has stopped this station after its opening had ended.
    pub is_denied_late: bool,
    /// The sources that have yet to report to a recovery whose opening has ended.
    pub late_sources: u8,
}

impl Node {
    /// The recovery is unfinished unless this is 0.
    pub fn get_unreported(&self) -> u8 {
        self.opening.map_or(self.late_sources, |opening| opening.unreported)
    }

    pub fn end_opening(self) -> Self {
        Self { opening: None, late_sources: self.get_unreported(), ..self }
    }
}

#[derive(Clone, Copy, Hash)]
pub struct Backup {
    pub station: u8,
    pub head: u8,
    pub head_epoch: u8,
    pub generation: Generation,
    pub directory: u8,
}

#[derive(Clone, Hash)]
pub struct State {
    pub commits: [Commit; MAX_LOG_LENGTH],
    pub commit_count: u8,
    pub nodes: [Node; 3],
    /// One backup besides those that both stations made at the genesis.
    pub backup: Option<Backup>,
    /// The source of key epochs, which the design takes from a clock.
    pub clock: u8,
    pub restore_count: u8,
    pub has_rotated: bool,
    /// The transfer that a stolen key has made, or 0.
    pub forged_commit: u8,
    pub deception: Option<Deception>,
    /// For the invariants: the commits that a `--reopen` has given up, one bit each.
    pub abandoned_commits: u16,
    pub has_override: bool,
    pub has_older_restore: bool,
}

impl State {
    /// Returns the state in which alpha has committed the genesis.
    pub fn create_initial(rules: &Rules) -> Self {
        let members = if rules.has_fixed_members { 0b11 } else { 0b1 };
        Self {
            commits: [Commit { members, ..Commit::default() }; MAX_LOG_LENGTH],
            commit_count: 1,
            nodes: [Node::default(); 3],
            backup: None,
            clock: 0,
            restore_count: 0,
            has_rotated: false,
            forged_commit: 0,
            deception: None,
            abandoned_commits: 0,
            has_override: false,
            has_older_restore: false,
        }
    }

    pub fn get_commit(&self, index: u8) -> Commit {
        self.commits[usize::from(index)]
    }

    pub fn get_node(&self, id: u8) -> &Node {
        &self.nodes[usize::from(id)]
    }

    pub fn get_node_mut(&mut self, id: u8) -> &mut Node {
        &mut self.nodes[usize::from(id)]
    }

    /// Lists the commits of the log at `head`, newest first and without the genesis.
    pub fn list_log(&self, head: u8) -> impl Iterator<Item = u8> {
        std::iter::successors(Some(head), |index| Some(self.get_commit(*index).parent))
            .take_while(|index| *index != 0)
    }

    pub fn is_prefix(&self, prefix: u8, head: u8) -> bool {
        prefix == 0 || self.list_log(head).any(|index| index == prefix)
    }

    pub fn is_conflict(&self, left: u8, right: u8) -> bool {
        !self.is_prefix(left, right) && !self.is_prefix(right, left)
    }

    pub fn is_transfer(&self, index: u8) -> bool {
        self.get_commit(index).station != self.get_commit(index).certifier
    }

    /// Returns whether the log at `head` has a transfer that the one at `other_head` lacks.
    pub fn has_further_transfer(&self, head: u8, other_head: u8) -> bool {
        self.list_log(head)
            .any(|index| self.is_transfer(index) && !self.is_prefix(index, other_head))
    }

    /// Returns whether `claim` conflicts with the log of `station`, and only with commits that another
    /// station has made without a transfer.
    pub fn conflicts_only_with_mirror(&self, station: u8, claim: u8) -> bool {
        let head = self.get_node(station).head;
        self.is_conflict(claim, head)
            && self.is_prefix(self.find_tenure_end(head, station), claim)
            && !self.has_further_transfer(head, claim)
    }

    /// Returns whether the former station confirms the transfer in commit `index`.
    pub fn is_transfer_confirmed(&self, index: u8) -> bool {
        let former = self.get_node(self.get_commit(index).certifier);
        self.is_prefix(index, former.head)
            || (former.is_late_transfer_confirmed && self.is_prefix(index, former.late_transfer))
    }

    /// Returns the last commit of the log at `head` that `station` certified or received by transfer.
    pub fn find_tenure_end(&self, head: u8, station: u8) -> u8 {
        let is_own = |index: &u8| {
            let commit = self.get_commit(*index);
            commit.certifier == station || commit.station == station
        };
        self.list_log(head).find(is_own).unwrap_or(0)
    }

    /// Returns the last succession of `station` in its own log.
    pub fn find_succession(&self, station: u8) -> Option<u8> {
        self.list_log(self.get_node(station).head).find(|index| {
            let commit = self.get_commit(*index);
            commit.certifier == station
                && commit.generation != self.get_commit(commit.parent).generation
        })
    }

    /// Returns the key epoch of `station` with which `holder` can prove commit `index`.
    pub fn get_proven_epoch(&self, holder: &Node, index: u8, station: u8) -> u8 {
        let commit = self.get_commit(index);
        match commit.certifier == station {
            true if index == holder.head => holder.head_epoch,
            true => commit.key_epoch,
            false => commit.acceptance_epoch,
        }
    }

    /// Returns whether a settled claim conflicts with the log of `id`, and is not abandoned. A claim is
    /// abandoned if it has no transfer after the fork, and a later key has certified the log from there.
    pub fn has_undecidable_claim(&self, rules: &Rules, id: u8) -> bool {
        let Node { head, opening: Some(opening), .. } = self.get_node(id) else { return false };
        let is_superseded = |claim: Claim| {
            opening.list_claims().any(|other| {
                other.key_epoch > claim.key_epoch
                    && self.is_prefix(other.head, *head)
                    && !self.is_prefix(other.head, claim.head)
            })
        };
        !rules.has_bug(Bug::IgnoresConflicts)
            && opening.list_claims().any(|claim| {
                claim.is_settled
                    && self.is_conflict(claim.head, *head)
                    && (self.has_further_transfer(claim.head, *head) || !is_superseded(claim))
            })
    }

    pub fn is_open(&self, rules: &Rules, id: u8) -> bool {
        self.get_node(id).opening.is_none_or(|opening| {
            let has_claims = opening.list_claims().any(|claim| !claim.is_settled);
            (opening.unreported == 0 || opening.is_reopened)
                && (!has_claims
                    || (opening.is_reopened && rules.has_bug(Bug::ReopensDespiteClaims)))
                && !opening.is_denied
                && !self.has_undecidable_claim(rules, id)
        })
    }

    pub fn can_order(&self, rules: &Rules, id: u8) -> bool {
        let node = self.get_node(id);
        self.get_commit(node.head).station == id
            && node.late_transfer == 0
            && !node.is_denied_late
            && self.is_open(rules, id)
    }

    pub fn get_generation(&self, rules: &Rules, node: &Node) -> Generation {
        match rules.has_bug(Bug::KeepsGenerationBesideLog) {
            true => node.generation,
            false => self.get_commit(node.head).generation,
        }
    }
}
