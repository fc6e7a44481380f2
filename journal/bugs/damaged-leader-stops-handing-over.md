# A damaged leader kept a station from committing although an intact voter was ready

**Found by** `elected_node_with_a_damaged_snapshot_hands_over_before_its_first_commit`, which failed once in 57 runs.

**Symptom.** Of five nodes, one was down, two needed a snapshot, and the leader's was damaged. The fifth was intact and had the whole log, but nothing committed until the test's timeout of 60 s.

**Cause.** The first guess, that the intact node used up its attempts while it was starting, was wrong. The log shows pauses of 3 s:

1. The lagging nodes had restarted, so each election waited 3 s for the voter that was down (`catch_up_guard.rs`). They refused the successor's first request.
2. After the wait, the successor and the former leader campaigned with equal chances.
3. Each lost election counted as an attempt. After two per lagging node, only the voter that was down was untried, so the leader never handed over again.

**Fix.** A leader that has no quorum without the followers that need its snapshot hands over without a limit, and starts no election for 12 s after each attempt. It still campaigns if another leader hands over to it.
Without the second part, each round of at least 4 s would still fail half of the time.

**Tests.** Without the fix, `damaged_node_without_a_quorum_does_not_campaign_against_its_successor` failed in 4 of 4 runs, and `damaged_node_without_a_quorum_repeats_failed_handovers` in 3 of 3. With it, they and the first test each passed 20 of 20 starved runs.

**Cost.** If every electable node is damaged, leadership moves between them until another voter returns. Nothing could commit then in any case.
