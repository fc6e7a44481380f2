# A transfer copies first and commits afterwards

## Problem

A transfer was an ordinary event. Only its commit entitled the new station to the bodies of private circles, and that commit cannot be undone. So the
realm took no commits for the whole copy, and for good if the copy could not end: the former station was lost, or the realm did not fit. Each such bug had got
a guard of its own: three size estimates, two request deferrals with caches in every cycle, and `--skip-bodies`. The case `transfer_stalls_without_former_station`
still failed, and no further guard could fix it.

## Design

The owner's event entitles the new station, which imports the realm into its governed ledger while the realm takes commits. The station then pauses the realm,
has the head confirmed, and proposes the transfer under the condition that it directly follows that head. The log's format does not change.

| Question | Options | Choice |
|---|---|---|
| Where the copy lives | The leader's mirror, or the governed ledger | The governed ledger. A mirror is not replicated, drops history under pressure, and would have to be imported during the pause |
| Where the station keeps the pending transfer and the pause | Replicated with a deadline, or in the leader's memory | Memory. Every failure of the leader then resumes the realm, and no event pays for a lookup in the state machine |
| What makes the pause safe | Tracking the proposals in flight, or a condition in the state machine | The condition, `OrderAfterHead`. The pause then serves only progress, and a bug in it loses nothing |
| Who commits the transfer | The station, from a stored event, or a live submission | A live submission. A stored event would outlive its admission, its basis and its client's last answer |
| The answer during the copy | `unknown`, a new code, or `refused` with `replica_behind` | `refused`. After an `unknown`, clients must report even a final refusal as an unknown outcome. Version 0.3.0 cannot decode a new code, and its clients retry this one |
| How the owner is checked | A dry run of the realm's rules on the leader, or also the state machine's | Both. Only the state machine knows the revocations that overtook the admission, so each submission replicates one `CheckEntries` |

After its confirmation the new station is a prepared participant of a two-phase commit. A timeout must not delete that copy: the transfer may have committed
unnoticed, and the former station may be gone. It is deleted only on proof, which is another commit after its head or the station's denial after a barrier.
`confirmed_copy_outlasts_partition` shows the case. An unconfirmed copy needs no proof, and the flag that tells them apart is replicated before the first pause.

A deleted copy counts as a released realm, because the archive and the recovery already handle volumes whose bodies were swept.

Transfer, recovery and adoption of the archive now share `Importer` and `BodyFetcher`. They differ only in the source, and in what its denial of a body proves.

## Measurements

`experiments/transfer_pause.py`: two stations of three nodes on one shared machine of 32 cores, with a load average of 40 to 155. A third organization posts in a loop.
Version 0.3.0 is a release build and the new code an optimized dev build. Three alternating runs each.

| Realm | Version | Until the new station's first commit | Longest interval without a commit | Pause at the former station |
|---|---|---|---|---|
| 100 posts | 0.3.0 | 0.06, 0.06, 0.07 s | 37, 43, 44 ms | |
| | Copy first | 0.12, 0.13, 0.18 s | 41, 48, 74 ms | 10, 13, 36 ms |
| 100,000 posts and 256 MiB of private bodies | 0.3.0 | 17.1, 17.2, 19.3 s | 16.1, 17.0, 17.4 s | |
| | Copy first | 6.6, 9.2, 10.8 s | 59, 79, 108 ms | 9, 19, 24 ms |

The outage no longer depends on the realm's size. A small transfer takes twice as long, for its further Raft rounds and calls. The large copy is faster,
probably because private bodies no longer pass through the mirror of each node. I did not measure that separately.

## What went wrong

- I assumed that the publisher skips imported commits, as its comment said. It tested for a foreign certifier, which a restored run never has. A station that
  copied would have signed and pushed another station's commits to all members.
- A returning realm's copy passes through the station's own earlier tenure, where "the governed head names this station" is true. That closed the mirror to
  new commits for minutes, and no release could delete the copy. Hence the explicit record and its own command.
- The mirror kept every commit that the governed ledger lacked, as it must in a recovery. During a copy it thereby held the space for which the copy waited:
  `import_deadlocks_state_machine` stopped at 119 of 440 commits. The station serves that history, so the ordinary policy applies.
- One timer served both stall limits. After minutes of waiting for the archive, a restart of the new station cleared that cause and the transfer failed at once.
- No copy was deleted during a recovery, but one that has skipped an organization may never end. A copy now records its key epoch.
- The first injected station that never confirms answered at once, so its test never reached the pause's limit: the longest post took 0.08 s.

## What remains

- A transfer with a node of version 0.3.0 is [refused](bugs/transfer-with-0-3-0-stops-realm.md). The takeover without a copy and `--skip-bodies` remain for stored transfers and dishonest stations.
- A failed transfer [has disclosed](bugs/open-failed-transfer-discloses-bodies.md) the bodies that it copied.
- A dishonest new station can confirm and then order nothing, like any station.
- A body that the former station lacks, and that only a member of a private circle holds, is no longer fetched. That member keeps it, as before the transfer.
- `RealmPhase` does not hold a transfer's states. It is stored in an `Opening`, whose presence closes the realm or blocks its release. A copy must do neither, and the pause is not replicated.
- The import is sequential: it reads, fetches and replicates one page of 1 MiB at a time. That no longer pauses the realm, so I did not overlap the steps.
