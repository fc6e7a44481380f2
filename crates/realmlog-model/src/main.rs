//! An exhaustive search over the recoveries and transfers of one realm among three organizations.
//!
//! `realmlog-model [MAX_COMMITS [MAX_RESTORES]]` fails if the design violates an invariant within those
//! bounds, or if a planted bug violates none. `docs/testing.md` says what the model leaves out.

mod actions;
mod invariants;
mod lies;
mod rules;
mod search;
mod state;

use std::process::ExitCode;

use crate::rules::{Bug, PLANTED_BUGS, Rules};
use crate::search::{Report, search_states};
use crate::state::MAX_LOG_LENGTH;

const DEFAULT_RULES: Rules = Rules {
    bug: None,
    max_commit_count: 4,
    max_restore_count: 2,
    has_third_station: false,
    has_fixed_members: false,
};
/// Lets both branches of a reopened realm be transferred.
const THIRD_STATION_RULES: Rules =
    Rules { max_restore_count: 1, has_third_station: true, ..DEFAULT_RULES };
/// Lets one station restore an older and then a newer backup, beside the other one's recovery.
const THIRD_RESTORE_RULES: Rules =
    Rules { max_commit_count: 2, max_restore_count: 3, ..DEFAULT_RULES };
/// Leaves one of those commits for the tenure that the newer backup revives.
const LATE_DENIAL_RULES: Rules = Rules { has_fixed_members: true, ..THIRD_RESTORE_RULES };

/// Returns the rules with `bug`, and bounds within which it shows.
fn plant_bug(bug: Bug) -> Rules {
    let rules = match bug {
        Bug::TransfersDuringRecovery => THIRD_STATION_RULES,
        Bug::RevivesDeniedTenure => THIRD_RESTORE_RULES,
        Bug::IgnoresLateDenials => LATE_DENIAL_RULES,
        _ => DEFAULT_RULES,
    };
    Rules { bug: Some(bug), ..rules }
}

fn print_report(name: &str, report: &Report) {
    println!("{name}: {} states, {} violations", report.state_count, report.traces.len());
    for (violation, actions) in &report.traces {
        let steps = Vec::from_iter(actions.iter().map(ToString::to_string));
        println!("  {violation:?}: {}", steps.join("; "));
    }
}

fn parse_bounds() -> Option<Rules> {
    let mut bounds = std::env::args().skip(1).map(|argument| argument.parse().ok());
    let max_commit_count = bounds.next().unwrap_or(Some(DEFAULT_RULES.max_commit_count))?;
    let max_restore_count = bounds.next().unwrap_or(Some(DEFAULT_RULES.max_restore_count))?;
    (bounds.next().is_none() && usize::from(max_commit_count) < MAX_LOG_LENGTH).then_some(Rules {
        max_commit_count,
        max_restore_count,
        ..DEFAULT_RULES
    })
}

fn main() -> ExitCode {
    let Some(rules) = parse_bounds() else {
        eprintln!(
            "usage: realmlog-model [MAX_COMMITS [MAX_RESTORES]], with MAX_COMMITS below {MAX_LOG_LENGTH}"
        );
        return ExitCode::from(2);
    };
    let mut has_passed = true;
    for (name, rules) in [
        ("design with a third station", THIRD_STATION_RULES),
        ("design with a third restore", THIRD_RESTORE_RULES),
        ("design with a third restore and fixed members", LATE_DENIAL_RULES),
        ("design", rules),
    ] {
        let report = search_states(&rules, None);
        print_report(name, &report);
        has_passed &= report.traces.is_empty();
    }
    for (bug, violation) in PLANTED_BUGS {
        let report = search_states(&plant_bug(bug), Some(violation));
        print_report(&format!("{bug:?}"), &report);
        if !report.traces.contains_key(&violation) {
            println!("  FAILED: expected {violation:?}");
            has_passed = false;
        }
    }
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
