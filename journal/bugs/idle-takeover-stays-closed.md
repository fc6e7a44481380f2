# A recovery missed a takeover behind another station's retired key

**Problem.** A realm moved from alpha to beta to gamma, and alpha and gamma recovered at once. Gamma had certified no commit. Its recovery accepted retired keys' commits only under a later certificate of its own, so the copy ended without an error at alpha's tenure. The report counted without a claim, and `recover` exited with 0. The mirror later got the transfer as a member's. That claim had no holder, so the acceptance counted as possibly forged.

**Fix.** If the copy stops before a head that transfers the realm to the station, under an acceptance key of the lost period, a dry run validates the log through that head. The usual rule then applies: each retired key's transfer needs its station's confirmation. Without one, the head becomes a claim with its holder, and the realm waits like any claim that cannot be fetched.

**Rejected.**

- Let the acceptance cover the history. It names a realm and a tenure and no commit, so a retired key's thief could put it on a forged history.
- Fail the report until the confirmation arrives. A recovering station cannot confirm, so two stations with such realms in both directions would wait for each other.
- Claim the head without the dry run. Any member could then close a realm with an invalid commit.

**Test.** `recovery_transfer/idle_takeover_stays_closed` withholds alpha's member list until gamma has all reports, which removes the race.
