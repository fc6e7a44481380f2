//! What must hold in every state, and when a recovered station makes its first commit.

use crate::actions::Action;
use crate::rules::{Bug, Rules, Violation};
use crate::state::{Node, Opening, State};

impl State {
    /// Call it before station `id` ends `opening` with a commit.
    pub fn check_first_commit(&self, id: u8, opening: &Opening, violations: &mut Vec<Violation>) {
        let head = self.get_node(id).head;
        if opening.list_claims().any(|claim| claim.head != head && self.is_prefix(head, claim.head))
        {
            violations.push(Violation::ReportedCommitLost);
        }
        // Its holder can have reported from an older backup. A denial then stops that holder's branch.
        let was_only_in_backup = |holder: u8, index: u8| {
            self.has_older_restore
                && holder != id
                && self
                    .backup
                    .is_some_and(|it| it.station == holder && self.is_prefix(index, it.head))
        };
        let is_lost = |index: u8| {
            self.get_commit(index).certifier == id
                && self.abandoned_commits & (1 << index) == 0
                && !self.is_prefix(index, head)
        };
        let holds_lost_commit = |(holder, node): (u8, &Node)| {
            self.list_log(node.head).any(|it| is_lost(it) && !was_only_in_backup(holder, it))
        };
        if !opening.is_reopened && (0..).zip(&self.nodes).any(holds_lost_commit) {
            violations.push(Violation::HeldCommitLost);
        }
    }

    pub fn check_invariants(&self, rules: &Rules, violations: &mut Vec<Violation>) {
        if let Some(deception) = self.deception {
            return violations.extend(self.check_deceived_station(rules, deception));
        }
        if self.forged_commit != 0 {
            let is_applied = [0, 2].iter().any(|id| self.nodes[*id].head == self.forged_commit);
            return violations.extend(is_applied.then_some(Violation::ForgedTransferApplied));
        }
        let has_two_stations = (0..3).filter(|id| self.can_order(rules, *id)).count() > 1;
        let results = [
            (
                Violation::TokenNamesTwoCommits,
                (0..3).any(|id| self.serves_ambiguous_token(rules, id)),
            ),
            (Violation::TwoStationsWithoutOverride, has_two_stations && !self.has_override),
            (
                Violation::TwoStationsAfterReports,
                has_two_stations && self.has_every_source_reported(rules),
            ),
            (Violation::StoppedWithoutCause, self.is_stopped_without_cause(rules)),
            (Violation::DivergenceUnreported, (0..2).any(|id| self.hides_divergence(rules, id))),
            (Violation::ConfirmedTransferRefused, self.refuses_confirmed_transfer(rules)),
        ];
        violations
            .extend(results.iter().filter(|(_, is_violated)| *is_violated).map(|(it, _)| *it));
    }

    fn is_enabled(&self, rules: &Rules, action: Action) -> bool {
        self.clone().apply_action(rules, action, &mut Vec::new()).is_some()
    }

    fn serves_ambiguous_token(&self, rules: &Rules, id: u8) -> bool {
        let node = self.get_node(id);
        let generation = self.get_generation(rules, node);
        let is_ambiguous = |served: u8| {
            let number = self.get_commit(served).number;
            // At each commit, its station gave clients the tokens of that whole log.
            (1..self.commit_count).any(|head| {
                let is_other = |index| index != served && self.get_commit(index).number == number;
                self.get_commit(head).generation.get_offset(number) == generation.get_offset(number)
                    && self.list_log(head).any(is_other)
            })
        };
        !(rules.has_bug(Bug::KeepsGenerationBesideLog) && node.opening.is_some())
            && self.list_log(node.head).any(is_ambiguous)
            && self.is_open(rules, id)
    }

    /// Returns whether neither station has a report or a late claim left to receive.
    fn has_every_source_reported(&self, rules: &Rules) -> bool {
        [(0, 1), (0, 2), (1, 0), (1, 2)].into_iter().all(|(station, other)| {
            !self.is_enabled(rules, Action::Report { station, reporter: other })
                && !self.is_enabled(rules, Action::AnswerLateClaim { station, holder: other })
        })
    }

    fn is_stopped_without_cause(&self, rules: &Rules) -> bool {
        let is_reopened = |node: &Node| node.opening.is_some_and(|opening| opening.is_reopened);
        let is_decided = |node: &Node| {
            node.opening.is_some_and(|it| {
                it.unreported == 0 && it.list_claims().all(|claim| claim.is_settled)
            })
        };
        // An earlier override justifies a stop only through a lost transfer or a backup of its branch.
        let has_other_branch =
            self.backup.is_some() || (1..self.commit_count).any(|index| self.is_transfer(index));
        let has_cause = self.nodes.iter().any(is_reopened)
            || (self.has_override && has_other_branch)
            || self.has_older_restore;
        !has_cause
            && (0..2)
                .any(|id| is_decided(self.get_node(id)) && self.has_undecidable_claim(rules, id))
    }

    /// Returns whether gamma holds the commit that the succession of `station` has replaced, and cannot
    /// learn that.
    fn hides_divergence(&self, rules: &Rules, station: u8) -> bool {
        let member = &self.nodes[2];
        let Some(succession) = self.find_succession(station) else { return false };
        let head = self.get_commit(member.head);
        head.station == station
            && head.number >= self.get_commit(succession).number
            && !self.is_prefix(succession, member.head)
            && !member.is_diverged
            && self.get_node(station).opening.is_none()
            && !self.is_enabled(rules, Action::AnswerLateClaim { station, holder: 2 })
    }

    fn refuses_confirmed_transfer(&self, rules: &Rules) -> bool {
        let member = &self.nodes[2];
        let is_refused = |station: u8| {
            let (node, source) = (self.get_node(station), 1 - station);
            node.is_late_transfer_confirmed
                && self.get_commit(member.head).station == station
                && self.is_prefix(member.head, node.late_transfer)
                && self.get_node(source).head == node.late_transfer
                && self.get_node(source).opening.is_none()
                && !self.is_enabled(rules, Action::Pull { node: 2, source })
        };
        member.is_diverged && (0..2).any(is_refused)
    }
}
