# Closed realms blocked the stream of all realms

**Cause.** Each realm held a subscription for the stream's lifetime, and nobody can leave a closed realm. After 4,096 of them, `tail --all` failed with `overloaded` for good.
Clients also kept the cursor of every realm that was left, until the request exceeded 16,384 positions.

| Option | Assessment |
|---|---|
| Omit closed realms | Loses their last events and their redactions |
| Exempt them from the limit | Each keeps a subscriber, a feed and a heartbeat, without a bound |
| **Drop the subscriber at the realm's end, and open it again for a redaction** | An idle realm costs a position and two counts. One total per node, cached for 250 ms, tells a stream when to compare them |

Only the last was built. At most 256 closed realms are read at once, so that a replay of many fits the limit.

**Left realms.** Forgetting a cursor at `access_ended` would break the promise that a realm continues when the reader returns. So clients keep the last 4,096.
A request may list 65,536 positions, which lets an oversized cursor file shrink by itself. Current realms open before left ones.
I first assumed that a realm which the node lacks reads as `access_ended`. It reads as `catching_up`, since the node may lag, so its cursor is kept. Each attempt waits 2 s,
and 12,000 of them occupied all 256 attempts. Now 64 wait at once, and the others are deferred.

**Limit.** Every closed realm needs its cursor in the request, so a reader with more than about 60,000 cannot resume one stream.

**Tests.** `reads/closed_realms_block_all_realms_stream` and `idle_closed_realm_delivers_each_redaction_once_and_reports_staleness`.
