# The loser of concurrent creations or invitations got an unknown outcome

**Found by** a model acting as tester: 288 of 942 losing `circle create` commands exited with 7, in a run with 11 leader faults.

**Cause.** A [checked](../checked-commits.md) event that met an undecided rival was `unknown` with `overloaded`. Its repetition got `invalid_request`, which is not permanent, so the client had to stay with `unknown`.

**Fix.** The leader keeps the event and judges it again after its proposal, for up to `request_timeout`. Making the refusal permanent was rejected: a delayed creation passes once its signer has left the sibling.

The same check refused a nonce whose commit a follower had served and the leader had not applied yet. It now allows for the leader's undecided proposals. That was found by reading, and has only a unit test.

**Test.** `clients/concurrent_loser_gets_unknown_outcome`.

**Cost.** One more proposal for a loser. After a lost response the outcome is still unknown, which is right.
