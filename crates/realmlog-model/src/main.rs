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

use crate::rules::{PLANTED_BUGS, Rules};
use crate::search::{Report, search_states};
use crate::state::MAX_LOG_LENGTH;

/// The bounds within which every planted bug shows.
const DEFAULT_RULES: Rules = Rules { bug: None, max_commit_count: 4, max_restore_count: 2 };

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
        bug: None,
        max_commit_count,
        max_restore_count,
    })
}

fn main() -> ExitCode {
    let Some(rules) = parse_bounds() else {
        eprintln!(
            "usage: realmlog-model [MAX_COMMITS [MAX_RESTORES]], with MAX_COMMITS below {MAX_LOG_LENGTH}"
        );
        return ExitCode::from(2);
    };
    let report = search_states(&rules, None);
    print_report("design", &report);
    let mut has_passed = report.traces.is_empty();
    for (bug, violation) in PLANTED_BUGS {
        let report = search_states(&Rules { bug: Some(bug), ..DEFAULT_RULES }, Some(violation));
        print_report(&format!("{bug:?}"), &report);
        if !report.traces.contains_key(&violation) {
            println!("  FAILED: expected {violation:?}");
            has_passed = false;
        }
    }
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
