# Damaged bodies on all siblings blocked a rejoin

**Found by** models that reviewed [an earlier fix](shared-damage-blocks-rejoin.md).

**How it showed.** Both siblings had a damaged body. A node that had lost its Raft log waited for ever if its own ledger was intact, if `preserved/` had an entry, or if two ledgers exceeded its budget.

**Cause.** Nobody knew whether its ledger held something that the leader's lacked, so it could only be kept whole.

**Fix.** The leader lists its damaged bodies and asks the node for each. It checks a copy against its event and overwrites its own in place. The node's ledger then holds nothing that the leader lacks, and is preserved only if it fits.
A lagging voter repairs its leader in the same way. So do the nodes of a recovering majority, where one damaged body on the only node with all commits had left only a forced recovery, which loses commits.
Those nodes return as voters without data, which now get a damaged snapshot like learners.

**Tests.** In `known/`: `only_intact_ledger_blocks_rejoin`, `earlier_preserved_files_block_rejoin`, `preserved_ledger_blocks_rejoin`, `intact_lagging_voter_repairs_leader` and `damaged_body_blocks_majority_recovery`.
Also `damaged_body_is_repaired_only_with_its_own_bytes_and_not_during_an_export`.

**Cost.** One more scrub on a damaged leader. A new request between siblings; an earlier build drops it, which delays the fallback by 10 s.

**Open.** `damage/damaged_records_block_rejoin` is expected to fail. Records, index buckets and states are encoded by location, which differs between replicas, so a sibling's bytes cannot replace them.
A fix needs a snapshot from the recovering node to its leader, followed by log entries that the leader may have purged. That was not attempted.

`damage/unopenable_ledger_blocks_rejoin` is expected to fail too: a node whose ledger does not open supplies no body, so it still waits while `preserved/` has an entry.
