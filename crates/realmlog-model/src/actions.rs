//! The steps of the organizations, their operators and a thief. Each returns `None` unless it is enabled.

use std::fmt;

use crate::rules::{Bug, Rules, Violation};
use crate::state::{
    ALL_ORGANIZATIONS, Backup, Claim, Commit, Generation, NAMES, Node, Opening, State,
};

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Post,
    Invite(u8),
    Transfer,
    TransferAndLeave,
    /// Gamma is never restored, and commits nothing, so this ends a branch.
    TransferToGamma,
}

#[derive(Clone, Copy)]
pub enum Action {
    Commit(u8, Event),
    Pull {
        node: u8,
        source: u8,
    },
    BackUp(u8),
    Restore {
        station: u8,
        is_initial: bool,
    },
    Report {
        station: u8,
        reporter: u8,
    },
    Import(u8),
    Reopen(u8),
    Rotate(u8),
    /// A station that has made its succession answers a claim on another branch.
    AnswerLateClaim {
        station: u8,
        holder: u8,
    },
    ConfirmTransfer(u8),
    /// A retired key of alpha and an owner's key transfer the realm to beta, which is an accomplice.
    ForgeTransfer,
    /// Gamma lies to this station.
    ReportFalseFork(u8),
    /// Alpha, a former station, lies to beta.
    PushOtherBranch,
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |id: u8| NAMES[usize::from(id)];
        let (actor, text) = match *self {
            Self::Commit(id, Event::Invite(member)) => (id, format!("invites {}", name(member))),
            Self::Commit(id, event) => (id, format!("commits {event:?}")),
            Self::Pull { node, source } => (node, format!("pulls from {}", name(source))),
            Self::BackUp(id) => (id, "backs up".into()),
            Self::Restore { station, is_initial: true } => {
                (station, "restores its first backup".into())
            }
            Self::Restore { station, .. } => (station, "restores its second backup".into()),
            Self::Report { station, reporter } => {
                (reporter, format!("reports to {}", name(station)))
            }
            Self::Import(id) => (id, "settles a claim".into()),
            Self::Reopen(id) => (id, "runs --reopen".into()),
            Self::Rotate(id) => (id, "rotates its key".into()),
            Self::AnswerLateClaim { station, holder } => {
                (station, format!("answers the late claim of {}", name(holder)))
            }
            Self::ConfirmTransfer(id) => (id, "runs confirm-transfer".into()),
            Self::ForgeTransfer => (1, "forges a transfer".into()),
            Self::ReportFalseFork(id) => (2, format!("reports a false fork to {}", name(id))),
            Self::PushOtherBranch => (0, "sends beta another branch".into()),
        };
        write!(formatter, "{} {text}", name(actor))
    }
}

pub fn list_actions() -> Vec<Action> {
    let mut actions = vec![Action::Rotate(0), Action::ForgeTransfer, Action::PushOtherBranch];
    actions.push(Action::Commit(0, Event::TransferToGamma));
    for station in 0..2 {
        use Event::{Invite, Post, Transfer, TransferAndLeave};
        let events = [Post, Invite(1), Invite(2), Transfer, TransferAndLeave];
        actions.extend(events.map(|event| Action::Commit(station, event)));
        actions.extend([true, false].map(|is_initial| Action::Restore { station, is_initial }));
        let steps = [Action::BackUp, Action::Import, Action::Reopen, Action::ConfirmTransfer];
        actions.extend(steps.map(|create_action| create_action(station)));
        actions.push(Action::ReportFalseFork(station));
        for other in (0..3).filter(|id| *id != station) {
            actions.push(Action::Report { station, reporter: other });
            actions.push(Action::AnswerLateClaim { station, holder: other });
        }
    }
    for node in 0..3 {
        actions.extend((0..3).filter(|id| *id != node).map(|source| Action::Pull { node, source }));
    }
    actions
}

pub fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl State {
    /// Appends to `violations` what only the step itself shows.
    pub fn apply_action(
        &mut self,
        rules: &Rules,
        action: Action,
        violations: &mut Vec<Violation>,
    ) -> Option<()> {
        require(self.deception.is_none_or(|deception| deception.allows_action(action)))?;
        match action {
            Action::Commit(id, event) => self.commit_event(rules, id, event, violations),
            Action::Pull { node, source } => self.pull_log(rules, node, source, violations),
            Action::BackUp(station) => self.take_backup(rules, station),
            Action::Restore { station, is_initial } => {
                self.restore_backup(rules, station, is_initial)
            }
            Action::Report { station, reporter } if self.get_node(station).opening.is_none() => {
                self.report_late(rules, station, reporter)
            }
            Action::Report { station, reporter } => self.report_claims(rules, station, reporter),
            Action::Import(station) => self.settle_best_claim(rules, station),
            Action::Reopen(station) => {
                let opening = self.get_node_mut(station).opening.as_mut()?;
                require(opening.unreported != 0 && !opening.is_reopened)?;
                (opening.is_reopened, self.has_override) = (true, true);
                Some(())
            }
            Action::Rotate(station) => {
                require(!self.has_rotated && self.forged_commit == 0)?;
                (self.clock, self.has_rotated) = (self.clock + 1, true);
                self.get_node_mut(station).key_epochs[usize::from(station)] = self.clock;
                Some(())
            }
            Action::AnswerLateClaim { station, holder } => {
                self.answer_late_claim(rules, station, holder)
            }
            Action::ConfirmTransfer(station) => {
                let is_genuine = self.get_node(station).late_transfer != self.forged_commit;
                let node = self.get_node_mut(station);
                require(is_genuine && node.late_transfer != 0 && !node.is_late_transfer_confirmed)?;
                node.is_late_transfer_confirmed = true;
                Some(())
            }
            Action::ForgeTransfer => self.forge_transfer(rules),
            Action::ReportFalseFork(station) => self.report_false_fork(rules, station),
            Action::PushOtherBranch => self.push_other_branch(rules),
        }
    }

    pub fn append_commit(&mut self, rules: &Rules, commit: Commit) -> Option<u8> {
        require(self.commit_count <= rules.max_commit_count)?;
        self.commits[usize::from(self.commit_count)] = commit;
        self.commit_count += 1;
        Some(self.commit_count - 1)
    }

    /// Notes the commits that a reopened station gives up when it certifies its head.
    fn record_override(&mut self, id: u8) {
        let node = *self.get_node(id);
        if node.opening.is_some_and(|opening| opening.is_reopened) {
            for index in 1..self.commit_count {
                self.abandoned_commits |= u16::from(!self.is_prefix(index, node.head)) << index;
            }
        }
    }

    fn commit_event(
        &mut self,
        rules: &Rules,
        id: u8,
        event: Event,
        violations: &mut Vec<Violation>,
    ) -> Option<()> {
        require(self.commit_count <= rules.max_commit_count && self.forged_commit == 0)?;
        require(self.can_order(rules, id))?;
        let node = *self.get_node(id);
        let parent = self.get_commit(node.head);
        let mut commit = Commit {
            parent: node.head,
            number: parent.number + 1,
            certifier: id,
            key_epoch: node.key_epochs[usize::from(id)],
            generation: self.get_generation(rules, &node),
            acceptance_epoch: 0,
            ..parent
        };
        match event {
            Event::Post => {}
            Event::Invite(member) => {
                require(commit.members & (1 << member) == 0 && !rules.has_fixed_members)?;
                commit.members |= 1 << member;
            }
            Event::Transfer | Event::TransferAndLeave | Event::TransferToGamma => {
                let target = if matches!(event, Event::TransferToGamma) { 2 } else { 1 - id };
                let target_node = self.get_node(target);
                require(target != 2 || rules.has_third_station)?;
                require(node.get_unreported() == 0 || rules.has_bug(Bug::TransfersDuringRecovery))?;
                require(target_node.head == node.head && commit.members & (1 << target) != 0)?;
                require(self.is_open(rules, target))?;
                commit.station = target;
                commit.acceptance_epoch =
                    target_node.key_epochs.get(usize::from(target)).copied().unwrap_or(0);
                commit.members &= !(u8::from(matches!(event, Event::TransferAndLeave)) << id);
            }
        }
        if let Some(opening) = &node.opening {
            commit.generation = self.create_succession(rules, opening, &commit);
            self.check_first_commit(id, opening, violations);
        }
        self.record_override(id);
        let head = self.append_commit(rules, commit)?;
        let is_stored = rules.has_bug(Bug::KeepsGenerationBesideLog);
        let generation = if is_stored { commit.generation } else { Generation::default() };
        *self.get_node_mut(id) =
            Node { head, head_epoch: commit.key_epoch, generation, ..node.end_opening() };
        Some(())
    }

    fn create_succession(&self, rules: &Rules, opening: &Opening, commit: &Commit) -> Generation {
        let mut first_commit = commit.generation.get_first_commit().min(commit.number);
        if rules.has_bug(Bug::KeepsGenerationBesideLog) {
            // A skipped organization is asked for its generation only if it is still a member.
            let members = self.get_commit(commit.parent).members;
            let sources =
                opening.reported & if opening.is_reopened { members } else { ALL_ORGANIZATIONS };
            for source in (0..3).filter(|source| sources & (1 << source) != 0) {
                first_commit = first_commit.min(self.nodes[source].generation.get_first_commit());
            }
        }
        let offset = match rules.has_bug(Bug::CountsTermsInLog) {
            true => commit.generation.offset + 1,
            false => commit.key_epoch,
        };
        Generation { first_commit, offset }
    }

    fn pull_log(
        &mut self,
        rules: &Rules,
        id: u8,
        source_id: u8,
        violations: &mut Vec<Violation>,
    ) -> Option<()> {
        let (mut node, source) = (*self.get_node(id), *self.get_node(source_id));
        let head = self.get_commit(source.head);
        let certifier = usize::from(head.certifier);
        require(source.head != 0 && head.members & (1 << id) != 0 && head.certifier != id)?;
        let is_extension = self.is_prefix(node.head, source.head);
        require(is_extension || (node.is_diverged && rules.has_bug(Bug::RewindsDivergedMembers)))?;
        require(self.is_open(rules, source_id))?;
        if node.is_diverged && is_extension {
            require(self.has_further_transfer(source.head, node.head))?;
            require(!rules.has_bug(Bug::StopsDivergedMembers))?;
        }
        let is_fenced = !rules.has_bug(Bug::OmitsFencing);
        let is_certified_now = head.certifier == source_id;
        let key_epoch =
            if is_certified_now { source.key_epochs[certifier] } else { source.head_epoch };
        // A confirmed transfer covers the commits before it.
        let is_covered = self.is_transfer(source.head) && self.is_transfer_confirmed(source.head);
        require(!is_fenced || is_covered || key_epoch >= node.key_epochs[certifier])?;
        for index in self.list_log(source.head).take_while(|index| *index != node.head) {
            let commit = self.get_commit(index);
            // An own tenure that may have begun before the restore returns only through a claim.
            let is_fresh = commit.acceptance_epoch == node.key_epochs[usize::from(id % 2)];
            let is_own = commit.certifier == id || (commit.station == id && !is_fresh);
            require(!is_own || node.opening.is_none())?;
            let is_retired = commit.key_epoch < node.key_epochs[usize::from(commit.certifier)];
            let needs_confirmation = is_fenced && is_retired && self.is_transfer(index);
            require(!needs_confirmation || self.is_transfer_confirmed(index))?;
        }
        violations.extend((!is_extension).then_some(Violation::AppliedCommitUndone));
        if head.station == id && node.head != source.head {
            node = node.end_opening();
        }
        (node.head, node.head_epoch, node.is_diverged) = (source.head, key_epoch, false);
        node.key_epochs[certifier] = key_epoch.max(node.key_epochs[certifier]);
        if rules.has_bug(Bug::KeepsGenerationBesideLog) {
            node.generation = head.generation;
        }
        *self.get_node_mut(id) = node;
        if is_certified_now {
            self.record_override(source_id);
        }
        Some(())
    }

    fn take_backup(&mut self, rules: &Rules, station: u8) -> Option<()> {
        require(self.backup.is_none() && self.restore_count < rules.max_restore_count)?;
        let node = self.get_node(station);
        let head = self.find_tenure_end(node.head, station);
        require(head != 0 && self.forged_commit == 0)?;
        let head_epoch = self.get_proven_epoch(node, head, station);
        let has_directory = rules.has_bug(Bug::AsksRestoredDirectory);
        let directory = if has_directory { self.get_commit(head).members } else { 0 };
        self.backup =
            Some(Backup { station, head, head_epoch, generation: node.generation, directory });
        Some(())
    }

    fn restore_backup(&mut self, rules: &Rules, station: u8, is_initial: bool) -> Option<()> {
        require(self.restore_count < rules.max_restore_count && self.forged_commit == 0)?;
        let second = self.backup.filter(|backup| backup.station == station);
        let generation = Generation::default();
        let initial = Backup { station, head: 0, head_epoch: 0, generation, directory: 1 };
        let Backup { head, head_epoch, generation, directory, .. } =
            if is_initial { initial } else { second? };
        self.has_older_restore |= is_initial && second.is_some();
        (self.clock, self.restore_count) = (self.clock + 1, self.restore_count + 1);
        let sources = match rules.has_bug(Bug::AsksRestoredDirectory) {
            true => directory | 1,
            false => ALL_ORGANIZATIONS,
        };
        let mut opening = Opening { unreported: sources & !(1 << station), ..Opening::default() };
        opening.claims[usize::from(head)] =
            (head != 0).then_some(Claim { head, key_epoch: head_epoch, is_settled: true });
        let mut key_epochs = [0; 2];
        key_epochs[usize::from(station)] = self.clock;
        let opening = Some(opening);
        *self.get_node_mut(station) =
            Node { head, head_epoch, key_epochs, generation, opening, ..Node::default() };
        Some(())
    }

    /// Makes `holder` retire the earlier keys of `station`.
    fn fence_keys(&mut self, station: u8, holder: u8) {
        let index = usize::from(station);
        self.get_node_mut(holder).key_epochs[index] = self.get_node(station).key_epochs[index];
    }

    pub fn report_claims(&mut self, rules: &Rules, station: u8, reporter: u8) -> Option<()> {
        let mut opening = self.get_node(station).opening?;
        require(opening.reported & (1 << reporter) == 0 && self.forged_commit == 0)?;
        let holder = *self.get_node(reporter);
        // A reporter that is recovering too adds the claims that it has yet to import.
        let recorded = holder.opening.filter(|_| !rules.has_bug(Bug::OmitsRecordedClaims));
        let recorded = recorded.unwrap_or_default().list_claims().filter(|claim| !claim.is_settled);
        for head in recorded.map(|claim| claim.head).chain([holder.head]) {
            let head = self.find_tenure_end(head, station);
            let key_epoch = self.get_proven_epoch(&holder, head, station);
            let is_dropped = rules.has_bug(Bug::DropsClaimsBesideMirror)
                && self.conflicts_only_with_mirror(station, head);
            let claim = &mut opening.claims[usize::from(head)];
            if head != 0 && !is_dropped && claim.is_none_or(|claim| claim.key_epoch < key_epoch) {
                *claim = Some(Claim { head, key_epoch, is_settled: false });
            }
        }
        if !rules.has_bug(Bug::RevivesDeniedTenure) {
            opening.is_denied |= self.ask_former_station(station, reporter);
        }
        opening.reported |= 1 << reporter;
        opening.unreported &= !(1 << reporter);
        self.get_node_mut(station).opening = Some(opening);
        self.fence_keys(station, reporter);
        if rules.has_bug(Bug::ImportsOnReport) {
            let claims = opening.list_claims().filter(|claim| !claim.is_settled);
            claims.for_each(|claim| self.settle_claim(rules, station, claim));
        }
        Some(())
    }

    /// Returns whether `former` denies its last transfer in the log of `station`. While it can still
    /// import that transfer, it asks `station` for another report instead.
    fn ask_former_station(&mut self, station: u8, former: u8) -> bool {
        let (head, node) = (self.get_node(station).head, *self.get_node(former));
        let transfer =
            self.list_log(head).find(|index| self.get_commit(*index).certifier == former);
        let is_lost = |index: &u8| {
            !self.is_prefix(*index, node.head)
                && node.opening.is_none_or(|it| it.claims[usize::from(*index)].is_none())
        };
        if self.get_commit(head).station != station
            || transfer.filter(is_lost).is_none()
            || node.late_transfer != 0
            || node.get_unreported() & (1 << station) != 0
        {
            return false;
        }
        let opening = self.get_node_mut(former).opening.as_mut();
        let Some(opening) = opening.filter(|it| it.unreported != 0 && !it.is_reopened) else {
            return true;
        };
        opening.reported &= !(1 << station);
        opening.unreported |= 1 << station;
        false
    }

    /// A report after the realm's first commit includes a denial, and the answer to its claim.
    fn report_late(&mut self, rules: &Rules, station: u8, reporter: u8) -> Option<()> {
        require(self.get_node(station).late_sources & (1 << reporter) != 0)?;
        require(self.forged_commit == 0)?;
        if !rules.has_bug(Bug::IgnoresLateDenials) && self.ask_former_station(station, reporter) {
            self.get_node_mut(station).is_denied_late = true;
        }
        self.answer_late_claim(rules, station, reporter);
        self.fence_keys(station, reporter);
        self.get_node_mut(station).late_sources &= !(1 << reporter);
        Some(())
    }

    fn settle_best_claim(&mut self, rules: &Rules, station: u8) -> Option<()> {
        let opening = self.get_node(station).opening?;
        let compute_rank = |claim: &Claim| {
            let key_epoch =
                if rules.has_bug(Bug::PrefersLongestClaim) { 0 } else { claim.key_epoch };
            (key_epoch, self.get_commit(claim.head).number)
        };
        let claim =
            opening.list_claims().filter(|claim| !claim.is_settled).max_by_key(compute_rank)?;
        // Any conflict with a transfer stops the realm, so its import waits only for the new station.
        let is_departure = opening.reported & (1 << self.get_commit(claim.head).station) != 0;
        require(opening.unreported == 0 || opening.is_reopened || is_departure)?;
        self.settle_claim(rules, station, claim);
        Some(())
    }

    fn settle_claim(&mut self, rules: &Rules, station: u8, claim: Claim) {
        let Node { head, opening, .. } = *self.get_node(station);
        let is_extension = claim.head != head && self.is_prefix(head, claim.head);
        let replaces_mirror = self.conflicts_only_with_mirror(station, claim.head);
        let is_abandoned = rules.has_bug(Bug::AcceptsUnchainedForks)
            && opening.is_some_and(|it| it.unchained_forks & (1 << claim.head) != 0);
        let node = self.get_node_mut(station);
        if (is_extension || replaces_mirror) && !is_abandoned {
            (node.head, node.head_epoch) = (claim.head, claim.key_epoch);
        }
        if let Some(opening) = &mut node.opening {
            opening.claims[usize::from(claim.head)] = Some(Claim { is_settled: true, ..claim });
        }
    }

    fn answer_late_claim(&mut self, rules: &Rules, station: u8, holder: u8) -> Option<()> {
        let (node, holder_node) = (*self.get_node(station), *self.get_node(holder));
        let claim = self.find_tenure_end(holder_node.head, station);
        require(node.opening.is_none() && self.is_conflict(claim, node.head))?;
        let is_station = self.get_commit(node.head).station == station;
        // Without the log, only the header of the succession is left to compare.
        let succession = self.get_commit(self.find_succession(station)?);
        let has_header = !rules.has_bug(Bug::ForgetsSuccessionOnRelease);
        require(is_station || (has_header && self.get_commit(claim).number >= succession.number))?;
        let is_diverging =
            self.get_commit(holder_node.head).station == station && !holder_node.is_diverged;
        let is_stopping = is_station
            && node.late_transfer == 0
            && self.get_commit(claim).station != station
            && !rules.has_bug(Bug::IgnoresLateTransfers);
        require(is_diverging || is_stopping)?;
        self.fence_keys(station, holder);
        self.get_node_mut(holder).is_diverged |= is_diverging;
        if is_stopping {
            let node = self.get_node_mut(station);
            node.late_transfer = claim;
            node.is_late_transfer_confirmed = rules.has_bug(Bug::ConfirmsLateTransfers);
        }
        Some(())
    }

    /// The search ends soon after it: a later recovery could not tell the forgery from a lost commit.
    fn forge_transfer(&mut self, rules: &Rules) -> Option<()> {
        require(self.forged_commit == 0 && self.nodes.iter().all(|node| node.opening.is_none()))?;
        // A member that has not heard of the recovery takes the stolen key for the current one.
        require(self.nodes[2].key_epochs[0] == self.nodes[0].key_epochs[0])?;
        let parent = self.get_commit(self.find_succession(0)?).parent;
        let Commit { number, members, generation, station, .. } = self.get_commit(parent);
        require(station == 0)?;
        let (number, members) = (number + 1, members | 0b10);
        let commit =
            Commit { parent, number, station: 1, members, generation, ..Commit::default() };
        self.forged_commit = self.append_commit(rules, commit)?;
        self.nodes[1] = Node { head: self.forged_commit, ..Node::default() };
        Some(())
    }
}
