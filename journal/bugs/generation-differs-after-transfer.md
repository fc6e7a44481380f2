# A transferred realm's generation can differ between its stations

**Found by** a model acting as tester, in a review of two fixes of this kind. **Fixed later:** each case, now in `tests/cases/generations/`, passes. [Successions](../succession.md) have replaced the design that this note describes.

| Case | How it shows | Cause |
|---|---|---|
| `repeated_takeover_revives_lost_tokens` | The new station recovers from before the takeover, and skips the former station, which has left the realm. A lost version then overwrites a confirmed record | The repeated takeover asks only current members for their generation |
| `mixed_station_lacks_generation` | An upgraded leader accepts the transfer while one of its nodes runs 0.1. The same overwrite succeeds | `find_generation_source` takes the record of the acceptance as proof that the generation was stored |
| `former_station_keeps_own_generation` | A former station reopens a realm, commits nothing, and learns of the transfer late. It keeps a generation that the real station lacks, and refuses valid tokens | `is_new_generation` never accepts an original generation |

With [the inheritance of generations](upgraded-station-lacks-generation.md), a station that took the realm over under 0.1 inherits that needless generation too, and refuses its own valid cursors.
That fix stays, because the bug that it ends overwrites confirmed records.
