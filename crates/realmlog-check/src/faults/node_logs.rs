//! Finds the defects that a node logs and then hides from its clients by recovering.

use super::FaultInjector;

/// All organizations of a run are honest, so no node may find misbehaviour.
const FORBIDDEN_MESSAGES: [&str; 2] = ["panicked at", "stored a misbehaviour proof"];
const CORRUPTION_MESSAGES: [&str; 2] = ["the ledger has failed", "discarded a corrupt ledger"];

impl FaultInjector<'_> {
    /// Records a failure for each node whose log has an error that no fault explains.
    pub fn check_node_logs(&self) {
        for (organization, node) in self.api.list_nodes() {
            let node = &self.api.nodes[node];
            let is_corrupted = self.corrupted_nodes.contains(&node.to_string());
            let log = std::fs::read_to_string(node.log_path()).unwrap_or_default();
            let lines = list_powered_lines(&log)
                .filter(|line| !self.is_declared_divergence(line, organization))
                .skip_while(|line| !is_unexplained_error(line, is_corrupted));
            let lines: Vec<_> = lines.take(2).collect();
            if !lines.is_empty() {
                self.api.recorder.add_failure(format!("{node}: {}", lines.join(" ")));
            }
        }
    }

    /// After a reopening, the skipped holder stores the proof of its divergence, and so may the others.
    fn is_declared_divergence(&self, line: &str, organization: usize) -> bool {
        self.workload.realms.iter().any(|realm| {
            let verdict = match realm.diverged_organization.get() {
                None => return false,
                Some(holder) if *holder == organization => "verdict=Diverged",
                Some(_) => "verdict=MemberDiverged",
            };
            line.contains(verdict) && line.contains(&format!("realm={}", realm.id))
        })
    }
}

/// Omits corruption between an injected power loss and the next start: the process still reads the
/// files that the power loss has truncated.
fn list_powered_lines(log: &str) -> impl Iterator<Item = &str> {
    let mut has_power = true;
    log.lines().filter(move |line| {
        has_power &= !line.contains("injecting a power loss");
        has_power |= line.contains("fault injection is enabled");
        has_power || is_unexplained_error(line, true)
    })
}

fn is_unexplained_error(line: &str, is_node_corrupted: bool) -> bool {
    let contains_any = |messages: &[&str]| messages.iter().any(|message| line.contains(message));
    contains_any(&FORBIDDEN_MESSAGES)
        || (contains_any(&CORRUPTION_MESSAGES) && !is_node_corrupted && !line.contains("injected"))
}

#[cfg(test)]
mod tests {
    use super::{is_unexplained_error, list_powered_lines};

    #[test]
    fn lines_count_again_after_a_restart() {
        let log = "before\ninjecting a power loss\nduring\npanicked at\nfault injection is enabled\nafter";
        let lines: Vec<_> = list_powered_lines(log).collect();
        assert_eq!(lines, ["before", "panicked at", "fault injection is enabled", "after"]);
    }

    #[test]
    fn ledger_failure_needs_a_disk_fault() {
        let line = "ERROR the ledger has failed error=the state digest differs";
        assert!(is_unexplained_error(line, false));
        assert!(!is_unexplained_error(line, true));
        assert!(!is_unexplained_error("the ledger has failed error=injected fsync failure", false));
        assert!(is_unexplained_error("thread 'main' panicked at src/lib.rs", true));
    }
}
