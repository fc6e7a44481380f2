# Another client's repetition was refused while the first call could still commit

**Found by** a model's review.

**Cause.** A refusal leaves the key free, and only the first client knows that a copy of its transaction is still in transit. The station must refuse that copy and still take a later call. On an idle realm both have the same basis, and a hold ends without a commit.

**Fix.** The state machine records a fence in the realm's metadata, one of 256 per person. A transaction passes it with a later basis, or with a token that the station has dictated since. Any other is `expired`, and the message has the token. A transfer or restore loses the fences, so every earlier basis then needs a token.

| Rejected | Why |
|---|---|
| A refusal takes the key | It breaks the promise that a refused transaction leaves its key free |
| The nonce holds the signing time | It depends on the clients' clocks |
| Only a later basis passes | It needs no client change, but on an idle realm the key would stay refused after the hold's end |
| A fence in the leader's memory | A proposal can pass it before the refusal is applied |
| A control record per key | Each keyed transaction would search the store's index |
| One value per realm, with the last 64 keys | I built that first. Each refusal appended up to 1.6 KB to the log, and one partner could keep ending the others' tokens |
| A fence after a conflict with an exact version too | Each repeated run of a function would cost a round trip, and no call with that version can commit. That was [wrong](stale-repetition-sets-no-fence.md) |

**Tests.** `writes/other_client_refused_before_commit`, `writes/key_fence_outlasts_station_changes`, and `transactions.toml` in `sdk/behaviour`.

**Cost** (not measured). A state read per keyed transaction. Such a refusal appends about 100 bytes to the ledger's log, which [the disk share counts](key-fences-escape-limits.md). The next call under that key on an idle realm takes one more round trip, as does a keyed transaction whose basis precedes a transfer or recovery.

**Not covered.** Clients of 6391ee76 set no such nonce. A failure that does not reach the realm's rules sets no fence: an unreachable or overloaded station, an ended grant, a function's exception.
