//! A breadth-first search on all cores. It keeps only a fingerprint of each state that it has left.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasherDefault, Hash, Hasher};
use std::sync::Mutex;

use crate::actions::{Action, list_actions};
use crate::rules::{Rules, Violation};
use crate::state::State;

const SHARD_COUNT: usize = 1_024;
const MAX_TRACE_LENGTH: usize = 47;

/// A 64-bit multiplicative hash. A collision would hide a state from the search.
#[derive(Default)]
struct FingerprintHasher(u64);

impl Hasher for FingerprintHasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(8) {
            let word = chunk.iter().fold(0, |word, byte| word << 8 | u64::from(*byte));
            let product = u128::from(self.0 ^ word ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
            self.0 = product as u64 ^ (product >> 64) as u64;
        }
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

/// The indexes of the actions that lead to a state.
#[derive(Clone, Copy)]
struct Trace {
    length: u8,
    action_indexes: [u8; MAX_TRACE_LENGTH],
}

impl Trace {
    fn append_action(mut self, index: u8) -> Self {
        self.action_indexes[usize::from(self.length)] = index;
        Self { length: self.length + 1, ..self }
    }
}

pub struct Report {
    pub state_count: usize,
    /// A shortest trace of each violation.
    pub traces: BTreeMap<Violation, Vec<Action>>,
}

struct Search<'a> {
    rules: &'a Rules,
    actions: Vec<Action>,
    fingerprints: Vec<Mutex<HashSet<u64, BuildHasherDefault<FingerprintHasher>>>>,
    traces: Mutex<BTreeMap<Violation, Trace>>,
}

impl Search<'_> {
    /// Returns whether `state` is new.
    fn insert_state(&self, state: &State) -> bool {
        let mut hasher = FingerprintHasher::default();
        state.hash(&mut hasher);
        let shard = &self.fingerprints[hasher.finish() as usize % SHARD_COUNT];
        shard.lock().expect("no thread has panicked").insert(hasher.finish())
    }

    /// Returns the new successors of `states`.
    fn expand_states(&self, states: Vec<(State, Trace)>) -> Vec<(State, Trace)> {
        let (mut successors, mut violations) = (Vec::new(), Vec::new());
        for (state, trace) in states {
            for (index, action) in (0..).zip(&self.actions) {
                let mut next = state.clone();
                if next.apply_action(self.rules, *action, &mut violations).is_none() {
                    violations.clear();
                    continue;
                }
                if self.insert_state(&next) {
                    next.check_invariants(self.rules, &mut violations);
                    successors.push((next, trace.append_action(index)));
                }
                for violation in violations.drain(..) {
                    let mut traces = self.traces.lock().expect("no thread has panicked");
                    traces.entry(violation).or_insert(trace.append_action(index));
                }
            }
        }
        successors
    }
}

/// Visits every state that `rules` allow, or only those as near as the first with `goal`.
pub fn search_states(rules: &Rules, goal: Option<Violation>) -> Report {
    let fingerprints = Vec::from_iter((0..SHARD_COUNT).map(|_| Mutex::default()));
    let search = Search { rules, actions: list_actions(), fingerprints, traces: Mutex::default() };
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let trace = Trace { length: 0, action_indexes: [0; MAX_TRACE_LENGTH] };
    let (mut level, mut state_count) = (vec![vec![(State::create_initial(rules), trace)]], 0);
    let lock_traces = || search.traces.lock().expect("no thread has panicked");
    while !level.is_empty() && goal.is_none_or(|goal| !lock_traces().contains_key(&goal)) {
        state_count += level.iter().map(Vec::len).sum::<usize>();
        let (batches, successors) = (Mutex::new(level), Mutex::new(Vec::new()));
        let expand_batches = || {
            let pop_batch = || batches.lock().expect("no thread has panicked").pop();
            while let Some(batch) = pop_batch() {
                let states = search.expand_states(batch);
                let parts = Vec::from_iter(states.chunks(4_096).map(<[_]>::to_vec));
                successors.lock().expect("no thread has panicked").extend(parts);
            }
        };
        std::thread::scope(|scope| {
            (0..thread_count).for_each(|_| drop(scope.spawn(expand_batches)))
        });
        level = successors.into_inner().expect("no thread has panicked");
    }
    let list_steps = |(violation, trace): (&Violation, &Trace)| {
        let indexes = trace.action_indexes[..usize::from(trace.length)].iter();
        (*violation, indexes.map(|index| search.actions[usize::from(*index)]).collect())
    };
    let traces = lock_traces().iter().map(list_steps).collect();
    Report { state_count, traces }
}
