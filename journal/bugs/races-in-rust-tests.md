# Rust tests that failed intermittently

**Found by** a model that ran each test repeatedly in its own process, at loads of 100 to 140 on 32 cores.

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `follower_without_room_takes_content_only_if_no_quorum_exists_without_it` | 3 of 1,359; 0 of 960 after the fix | In the test. A node that joins deletes its empty first segment in the background. If that followed the test's setting of 98%, the follower was at 96.4% and had room, as a trace showed. Both earlier guesses, a snapshot and `CommitStall`, were wrong | `Station::start` waits for the deletion |
| `only_a_read_of_new_mirrored_commits_syncs` | 3 of 96 | In the node. `read_gate_syncs` rose after the answer that had waited for the sync | A sync is counted when it starts, so a failed one counts too |
| `signer_at_its_limit_blocks_no_other_signer` | Earlier 28 of 28 on one core; now 0 of 30 | In the test, from reading. `open_subscription` took the SDK's `Reconnecting` progress for an open stream, so an attempt that timed out left fewer than 4,096. The last two checks would also have passed on a refusal | It waits for a progress item of the node |

A preloaded library then added a random delay to each fsync, as on a disk that the cases saturate.

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `bundle_is_released_with_its_commits_and_returns_with_them` | None at a mean of 100 ms, 6 of 6 at 200 ms | In the test. Its 300 rounds wait for no fsync, and so were a timeout of 10 s. At every delay the bundles normally go within four releases. More rounds do not help: at 400 ms the bundles outlasted 11 releases, presumably because their pack had been merged with the stubs of 2,200 commits, and so freed too little | The writer waits while a mirror has 700 unreleased commits. 0 of 12 fail at 200 ms, and 2 of 12 at 400 ms. The [causes that an earlier throttle hid](bundle-collection-never-ends.md) have their own tests |
| `power_loss_during_releases_loses_nothing` | 3 of 3 at a mean of 30 ms | In the test. One wait of 60 s covered the release of all spans of ten rounds | The timeout applies to each span |

No other test of the crates failed at a mean of 75 ms.

The system tests passed three times each at a mean of 15 ms. At 60 ms and a load of 386, `servers_get_lost_evidence_although_the_first_source_fails` got `unknown_realm`:
`bench evidence` let organizations write without waiting for their mirrors to have the realm. It now waits for them.
