# A lagging mirror denied a committed circle and event

**Found by** a model acting as tester.

**Symptom.** With the station down, `invite`, `circle create`, `record erase` and `audit prove` exited with status 4. The SDKs' `open_circle` gave `not_found`.

**Cause.** Paths were resolved, and proofs requested, from the node's state alone.

**Fix.** If the node lacks the circle or the event, all clients wait for the station's head and look again.

**Cost.** While the station is unreachable, a mistyped circle fails with status 6 after the retry timeout.

**Test.** `reads/lagging_mirror_denies_circle_and_proof`, `reads/lagging_mirror_denies_sdk_circle`.
