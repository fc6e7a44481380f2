# Cases whose outcome varied between runs

**Found by** CI, in which about one of 973 cases failed per run, and by a model that repeated that set on a loaded machine.
Some runs preloaded a library that delays each fsync by a random time, and one in 64 by eight times as much.

| Case | How it showed | Cause | Fix and its test |
|---|---|---|---|
| `recovery_evidence/missing_only_manifest_passes_doctor` | In CI, `doctor` asked for `archive take-over` and never named the manifest | **Product.** `doctor` reported only the first of five kinds of archive failure. From the first failed round on, the awaited take-over hid the damage. The case passed only if it read `doctor` before that round | `doctor` reports all of them. The case now waits for the failed round, and always fails without the fix |
| `retention/replaced_first_node_ends_retention` | At 25 ms per fsync, retention was off after the replacement of node 0 | **Product.** `node join` copied the period from the inviting node's ledger, which follows the replicated record only after a poll and a read barrier. The replacement got no default, and node 0 without one turns retention off | It copies the record's period. `retention/join_copies_outdated_retention` delays that poll |
| `operations/audit_accepts_retired_key` | `node finish-move` ran for over 150 s, on a machine with gigabytes of unwritten build output | **Product.** It called `syncfs`, which waits for the writes of every program | It syncs the node's own files: `operations/finish_move_syncs_file_system` |
| `archive/trial_restore_erases_live_archive`, `replication/rollback_to_single_voter_forks`, `overload/long_scopes_stall_foreign_station` | In those same 150 s, at a load of 270 to 425: a take-over succeeded, a node needed over 10 s to start, and a post took 3.4 s | Syncs took seconds, probably behind that `syncfs`. By reading, the real station then missed the 5 s in which it must renew the archive's lease | None besides the one above |
| `overload/streams_of_many_circles_escape_budget` | A commit took 1.16 s of 1 s, in one of ten runs on eight shared cores at a load of 187. Other runs took 0.27 to 0.80 s | The commit waits while 4,000 streams are woken and written. A profile shows no hot spot | **Open.** Woken streams would have to take turns, which needs a benchmark of fan-out |
| `overload/membership_flood_starves_content`, which CI skips | `overloaded`, "the replication queue is full", in three of four runs at a load of about 100 | The node got about 0.75 of its two cores, and the apply thread waited twice as long as it ran. Once a proposal is 2 s old, the leader refuses every sender's | **Open.** It needs its two cores |
| `reads/name_in_transit_reads_as_absent` | The lookups succeeded, once, after 1.4 s of injected pauses | **Test.** It must cut the link within one round trip of 1 s, or the name arrives | The link stops by itself before the first delivery after the commit. The case still fails on e6fd68b1 |
| `disk/checkpoint_exceeds_budget` | In CI, `doctor` did not say that writes are refused | **Test.** By its log the node was full for 9.5 s, and had room again 0.4 s before the writers' timeouts of 10 s ended. `doctor` was right | Further writers fill that space. The limit on the peak covers all of them |
| `transfer/transfer_expires_messages_of_siblings` | In CI, its set-up killed the leader 1,282 times, and node 1 never succeeded it | **Test.** Among equal logs the Raft ids decide, so one node can lose every election | It uses `make_leader`, which handles that |
| `peers/growing_copy_fills_station` | It failed in only one of three runs without its fix | It checked only a later post | It also checks the size. 6391ee76 fails 3 of 3 runs with 57.8 MiB, and the fix passes 10 of 10 with 52 MiB |

**Cost.** `doctor`'s archive line can be longer. `finish-move` makes one sync per file, and no longer syncs files that `node.toml` does not name.

## What found them

| One run of the CI set, at a load of 80 to 200 | Unexpected outcomes |
|---|---|
| Unchanged | None |
| 25 ms per fsync on average | The first two rows |
| A pause of up to 1.5 s before 12% of the commands | The first two rows |
| A pause of up to 1.2 s at 60% of a case's steps | Three, all during the `syncfs` |

Load alone found nothing, because autogroup scheduling protects a session from the others. Reading about 50 cases that sleep found nothing either.

The closest limits, as the used part of each: `recovery_archive/unlisted_volumes_exceed_budget` 51 of 60 s at 25 ms per fsync, `overload/named_signer_loses_its_share` 6.5 of 10 s there,
and `retention/recovery_without_archive_expires_early` 29 of 40 s.
