# The order of a repeated batch

## Problem

Fault seed 400228 got receipts at 379.18, 432.0 and 379.19 for one request. The first attempt had refused a record deletion, its answer was lost, and the signer's leader sent
the request again. A client's own retry does the same: on 747dab0, submitting `[delete k, put k]` twice deletes the record.

## Options

| Option | Verdict |
|---|---|
| State it as a limit | Landed first, and withdrawn: it is a wrong answer |
| Do not resend such a batch | It only moves the retry to the SDK |
| Remember refusals in the state machine | Memory for the whole basis window, and lost in a transfer |
| Check in the state machine, with request boundaries in the proposal | A new Raft format, and lookups on every replica |
| Guess the boundaries from the signer | A fresh request beside another's retry would be refused, and replayed events could starve a signer |
| **Check on the leader** | Chosen. No Raft change, and only requests with a precondition before another event of that realm pay one lookup per event |

The leader's log alone misses a copy that is proposed and not yet applied. So it also keeps the ids of such events in flight, and answers a second copy `unknown` as a whole.
Answering only the one event would have made the SDK retry it alone, which is another request and may commit. For the same reason this refusal is not weakened to `unknown` after an unanswered attempt.

That first fix failed 2 of 200 seeds, both during a transfer. The former station answered the refused event `unknown`, since the realm had moved, and its successors with receipts, so it was
resent alone. A station now withholds the receipts of the events behind an `unknown` one that has a precondition.

The independent check then saw one reordering in 45,333 batches without a transfer, while a station with a slow disk stalled for 2.3 s. The first guess, that a new leader searches the log
before it has applied earlier terms, was wrong: a node counts as leader only after that. By reading, a leader that loses its quorum abandons its proposals and forgot their ids, yet it commits
them if the quorum returns in the same term. A test now reproduces it: the followers' fsync takes 4 s, and their answers are blocked until the leader gives up.

The first fix kept the ids until an empty proposal was applied, and polled for that. Consensus already knows which abandoned proposals it has not yet applied or refused, so it now withholds the leader's role
until there are none. That needs no task in the station, and also protects every other caller that reads the state and then proposes.

A forwarded message merges many requests. A new message type would fail at a 747dab0 peer, so the lengths travel as a last lookup item, which such a station refuses like any unknown realm.
Both directions were run against that release: they work, with the old order. The lookups' cost was not measured.
