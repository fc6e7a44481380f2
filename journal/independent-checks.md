# Independent checks: reference verifier, mock peers, fuzzing

The crates' own tests share their authors' reading of the rules. These three checks take their
expectations from `docs/` instead. [docs/testing.md](../docs/testing.md) has the commands.

## Reference verifier

It was written before any Rust source was read, and matched on its first run. Seeds 100 to 199 with
400 steps gave 123,038 runs (18,862 accepted, 40 error codes) and no difference. The specification
left two points to guess, and now states them: which certificate covers a commit when a run has a
handoff, and the verdict on a commit 0 without a genesis. No history produced `limit_exceeded`.

V8 is checked against every state since the basis, and `held_since` is derived from those states.
Copying the bookkeeping would only have tested it against itself.

## Byzantine check

An invalid commit with an arbitrary digest proves little, because a node that skipped the rule
would still refuse the digest. The mocks therefore compute a consistent digest, and the check
requires the rule's own code in the quarantine reason.

| Finding | Result |
|---|---|
| Members compared heads only with the next two in id order. Silent members between two honest ones hid a fork for the whole 60 s wait. Seeds 1 and 2 passed and seed 3 failed, so the scenario now selects its ids. | Fixed: all connected members compare. |
| Unanswered history requests held the shared page budget. A one-commit gap fill waited 7.7 s behind 4 such peers, and over 60 s behind 32. | Fixed: each source has a budget of its own. |
| An outsider who knows a bundle's id can name it in an invalid commit of its own realm, and a member of that realm receives the bundle in the proof. | Not fixed, because the proof needs it. It is a limit in `docs/federation.md`, and its scenario was removed. |
| A node passes a foreign station's receipt to the client unchecked. | The API tells clients to verify, so the scenario now tests the Rust SDK. |
| Once (seed 7, load average 125), a node did not quarantine after a proof that was sent a single time. It applied nothing invalid. | Not reproduced. Mocks lost messages when a session ended, and now repeat them: see `fault-check.md`. |
| A genesis needs no consent of the station that it names. | Reported. The `Station` route relies on it. |

Wrong guesses in the check itself:

- It expected a joiner to refuse a retired key that nothing had told it was retired.
- It expected `retired_key_epoch` from a station, which answers `unknown` to get a new admission.
- With five checks at once at a load average near 100, three seeds had timeouts in valid steps. The
  mocks answered on the thread that also signed histories, and did not serve the logs that they
  had pushed. Both were changed; the lost sessions that would explain it were inferred, not logged.
- One scenario sent a run under a new key without serving that key's certificate. It passed only
  when the preceding `Resume`, which carries the certificate, was processed first.

## Fuzzing

Ten targets ran for 25 s each without a sanitizer, with 14,000 to 2.2 million executions in the
nine that did not crash. `ledger_files` found a panic and an unbounded allocation for a manifest
whose snapshot catalog points outside its files. Both need a matching CRC, so they are unlikely on
a real disk. The catalog is now validated when it is opened, and 23,000 further executions passed.
`ledger_copies`, which was added later, ran 37,767 executions in 90 s without a failure.

## The check ran out of file descriptors

A run on two cores failed with "Too many open files". The 113 mocks gossiped the directory with each other, and their
process reached its limit of 20,000 descriptors after 16 s. From then on a mock's dial or accept could fail, which may
explain the intermittent failures above, although that is not shown. Mocks no longer dial to gossip. No case, timeout or seed changed.
