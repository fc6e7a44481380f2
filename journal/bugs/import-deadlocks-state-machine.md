# An import deadlocked the state machine

**Found by** a model that reviewed the code: `overload/import_deadlocks_state_machine`.

**How it showed.** During a transfer to a station with a short `min_local_history`, no realm of that station committed any more, also after a restart.

**Cause.** An imported event had its basis in archived history. Raft apply read the archive for rules V6 and V7 under the realm's write lock, which that read takes too. An unreachable archive would have stopped the node instead.

**Fix.** The governed ledger looks up no basis below its oldest one, which is replicated state. A new event with such a basis is refused as before. An imported one has passed both rules in the leader's mirror,
or in this station before it was archived. Apply no longer waits for remote data. Keeping the whole basis window would have exceeded the budget that the operator has put first.

**Cost.** For such events, a recovery from the archive relies on the manifest's signature for V6 and V7.

**Tests.** The case, and `remote::station_imports_a_commit_with_a_released_basis_without_a_source` (ledger).
