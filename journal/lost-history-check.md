# Checking recoveries that lose history

## The problem

`station_restore` ran on an idle federation and lost nothing, and the checker compared every observation with one final log. So no run reached a reused commit number,
a second recovery, a skipped holder or a transfer during a loss. The clients could not even follow a realm into a new generation.

## The checker

| Option | Verdict |
|---|---|
| Teach each rule about branches | About 50 rules would each get an exception, and each exception can hide a bug |
| Read the lost log just before the loss, and judge each branch in full | It needs an idle station, which was the weakness |
| Judge the lost observations apart, remove them, and apply the unchanged rules to the remainder | Chosen. A lost commit that the filter does not account for still breaks the old rules |

The record declares only who lost what interval. It does not say how many commits were kept, since that is the output under test. The checker finds the fork from the final log:
it is the first commit whose timestamp follows the interval. The procedure keeps the station down for 1.2 s, more than the clock tolerance, so no timestamp is ambiguous.
An observation is excused only at or after that fork, within the interval, and at the lost station or a holder that had such a commit.

The cost is that the entries of lost commits skip the model of roles and scopes. They are ordinary commits until the loss, and every other commit of the run passes it.

## The schedule

New opening kinds would have diluted the other twelve, and changed every seed. They instead get episodes after `--duration`, from a generator of their own.
A divergence is permanent, so `skipped_holder` comes last.

A mirror is not durable. A commit that one peer had applied could be lost legitimately by a later power loss there, and the record would call that a violation. The procedure
therefore exempts one node with each realm's newest commit from later faults, and repeats a loss only after the heal.

## Wrong guesses

- **A receipt at a peer means that the peer holds the commit.** A node passes on the station's receipt before its mirror has the commit. Only applied commits and reads count.
- **`--reopen REALM` skips a silent member.** It skips only organizations that the backup does not list. A known member needs `@COUNT`, which the procedure takes from the refusal of a wrong count.
- **Whatever `archive verify` lists as lost was archived.** It also lists the commits of an upload that the loss interrupted before its manifest. Nothing signs those, and a recovery does not adopt them.
  The procedure deletes such an object after the recovery, so that every remaining entry is a violation.
- **The end of a request names its branch.** Losses with one backup overlap, and a node can hold a receipt for seconds: a batch waits for its slowest event, and a receipt for the station's generation.
  A receipt of one lost branch then arrives within the next loss's interval, before that fork, and was reported as a fork. Every branch during the request now qualifies.
  This was inferred from one run's report, without its history: a peer's receipt was the only observation that conflicted. A unit test reproduces the same three rules.
- **Simulated operations have different times.** Computation takes none, so a strict comparison of two times reported every failed transfer.

## What it found

| Finding | Cause |
|---|---|
| No simulated recovery ended | The lying member did not answer the request for used keys, which a report now requires |
| `station recover` exited with 0 while the station signed nothing | The leader restarted, and the command took the status of a node that had not replayed its log for the end of the recovery |
| A mirror ignored `before` in a page | The second succession arrived while the read waited for its commit. The old token was then decoded with the new offset, and only a station checked its distance from the head |
| A realm reused the tokens of its lost commits | It was still closed when the recovery ended. The new, empty logs of heads became complete at that moment, and then proved it intact. They now wait for the last closed realm |

The last fix changed the traces before the loss, so the passing seeds proved nothing. `realm_opened_after_recovery_reuses_tokens` fails without it.
