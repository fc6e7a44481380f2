//! Prints a generated history and this implementation's verdicts, for another verifier to compare.
//!
//! Usage: `generate_history SEED STEP_COUNT [1]`, where 1 adds policies and claims. The output is JSON lines. The first line has `realm`
//! and `evidence`, a list of hex `EvidenceObject`s. Each further line has `run`, a hex
//! `CertifiedRun` of one commit; `code` and `entry_index`, which are null where they do not apply;
//! and `state_digest`, the head's after the run.

use std::{error::Error, io::Write, sync::Arc};

use realmlog_core::{
    CommitError,
    testing::{ChurnGenerator, TestMirror},
};
use realmlog_protocol::encode;
use serde_json::json;

/// Steps generated after `realm.close` is scheduled.
const CLOSING_STEP_COUNT: u64 = 8;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<u64> =
        std::env::args().skip(1).map(|argument| argument.parse()).collect::<Result<_, _>>()?;
    let ([seed, step_count] | [seed, step_count, 1]) = arguments[..] else {
        return Err("usage: generate_history SEED STEP_COUNT [1]".into());
    };
    let cache = Arc::default();
    let (mut generator, genesis) = ChurnGenerator::new(seed, &cache);
    generator.has_record_rules = arguments.len() == 3;
    let mut runs = vec![genesis];
    runs.extend((0..step_count).flat_map(|_| generator.generate_runs()));
    generator.schedule_close();
    runs.extend((0..CLOSING_STEP_COUNT).flat_map(|_| generator.generate_runs()));

    let objects = generator.organizations.iter().flat_map(|organization| &organization.evidence);
    let evidence: Vec<_> = objects.map(|object| hex::encode(encode(object))).collect();
    let mut output = std::io::stdout().lock();
    writeln!(output, "{}", json!({ "realm": generator.realm.id, "evidence": evidence }))?;

    let mut mirror = TestMirror::new(generator.realm.id, &cache);
    for run in runs {
        let run_hex = hex::encode(encode(&run));
        let (code, entry_index) = match mirror.apply_run(run) {
            Ok(()) => (None, None),
            Err(CommitError::Uncertified(rejection) | CommitError::Fork(rejection)) => {
                (Some(rejection.code), None)
            }
            Err(CommitError::Invalid { entry_index, rejection }) => {
                (Some(rejection.code), entry_index)
            }
            Err(CommitError::Pending(pending)) => return Err(pending.into()),
        };
        let state_digest = mirror.state.get_head().map(|head| head.header.state_digest);
        writeln!(
            output,
            "{}",
            json!({ "run": run_hex, "code": code, "entry_index": entry_index, "state_digest": state_digest })
        )?;
    }
    Ok(())
}
