//! The steps of an organization that lies to a recovery. Only that recovery continues after one.

use crate::actions::{Action, require};
use crate::rules::{Rules, Violation};
use crate::state::{Commit, State};

/// The station that is lied to, and the organization that lies.
#[derive(Clone, Copy, Hash)]
pub struct Deception {
    pub station: u8,
    pub liar: u8,
}

impl Deception {
    pub fn allows_action(self, action: Action) -> bool {
        matches!(action, Action::Report { station, .. } | Action::Import(station) if station == self.station)
    }
}

impl State {
    fn begin_deception(&mut self, station: u8, liar: u8) -> Option<()> {
        let opening = self.get_node(station).opening?;
        require(self.forged_commit == 0 && !self.has_override && opening.unreported != 0)?;
        self.deception = Some(Deception { station, liar });
        Some(())
    }

    /// Gamma shows the last commit of `station` in its log, with a fork at the genesis that only its
    /// own key has certified.
    pub fn report_false_fork(&mut self, rules: &Rules, station: u8) -> Option<()> {
        let head = self.find_tenure_end(self.nodes[2].head, station);
        require(head != 0 && self.restore_count == 1)?;
        self.begin_deception(station, 2)?;
        self.report_claims(rules, station, 2)?;
        let opening = self.get_node_mut(station).opening.as_mut()?;
        opening.unchained_forks |= 1 << head;
        Some(())
    }

    /// Alpha sends the recovering beta another commit in place of its transfer to beta.
    pub fn push_other_branch(&mut self, rules: &Rules) -> Option<()> {
        let transfer = self.list_log(self.nodes[0].head).find(|index| self.is_transfer(*index))?;
        let Commit { parent, certifier, .. } = self.get_commit(transfer);
        require(self.restore_count == 1 && certifier == 0)?;
        require(self.is_prefix(self.nodes[1].head, parent))?;
        self.begin_deception(1, 0)?;
        let commit = Commit { station: 0, acceptance_epoch: 0, ..self.get_commit(transfer) };
        let head = self.append_commit(rules, commit)?;
        (self.nodes[0].head, self.nodes[1].head) = (head, head);
        Some(())
    }

    /// The recovery must keep each commit that it has certified and the honest organization holds.
    pub fn check_deceived_station(&self, rules: &Rules, deception: Deception) -> Option<Violation> {
        let Deception { station, liar } = deception;
        let head = self.get_node(station).head;
        let is_lost =
            |index: u8| self.get_commit(index).certifier == station && !self.is_prefix(index, head);
        let honest_head = self.get_node(3 - station - liar).head;
        (self.is_open(rules, station) && self.list_log(honest_head).any(is_lost))
            .then_some(Violation::LieCostsCommit)
    }
}
