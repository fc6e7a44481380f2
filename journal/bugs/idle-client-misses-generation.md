# An idle client missed the generation of a realm that had returned

**Found by** a model reading the code.

**How it showed.** A realm went from alpha to beta, lost a commit in beta's recovery, and returned. A client that had been idle meanwhile got the cursor `9.0` for the event at `861080000009.0`.

**Cause.** A receipt names no generation, so all three SDKs read the head after a receipt under a new station certificate. The certificate after the return was the one that they knew. The first description blamed the shortcut for a station's first key, but any key has the bug, and a member's node caches the same judgment.

**Fix.** The station answers `expired` once a succession and two transfers follow an event's basis. Every SDK, also that of 0.3.0, then reads the head and signs again. The condition never ends, as `expired` requires.

The same mistake had a second path. If the recovered station commits the event and its response is lost, a retry after the return gets that receipt under the known certificate.
The station answered such a retry with `unknown` for good. That broke the promise that a retry gets the same position, and `check faults --seed 2` timed out on it, so it was undone.
The other station's certificate would make the client read the head, but not every commit has a stored one, and a forwarding node accepts only the sender's. So the SDKs read the head after a submission that took 1 s or more, which two transfers and a recovery do. That costs one read per slow request, and none after a quick retry. If the read fails, the cursor is refused with `invalid_cursor` as before.

| Rejected | Why |
|---|---|
| The SDKs read the head under a first key too | They would still read it only once per certificate |
| The receipt names the generation | It changes the wire format between stations, and old SDKs keep the bug |
| Expire every basis before the last transfer, in a realm with a generation | I built that first. It makes the clients of such a realm sign again after each transfer, and three simulation tests failed with it |

**Tests.** `generations/idle_client_misses_generation` and `generations/retry_misses_generation`. The fault check resets its bases to a backup's heads, so its required commits now sign again after `expired`, if a station has been lost and the head has advanced.

**Limit.** The rule does not cover a generation that 0.3.0 stores beside the log: a later station of 0.3.0 could commit the expired event.
