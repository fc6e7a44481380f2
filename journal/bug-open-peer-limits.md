# Open: what a dishonest peer can still cost

Models found these by reading. None makes a node apply an invalid commit.

| Cost | Why it is open | Test |
|---|---|---|
| One `organization.remove` of 500,000 memberships stalled a member's own realm for 1.3 s | The commit is valid, so it must be applied. Another thread would not help, because the runtime's thread also takes the mirror's writer and that realm's lock. It needs an apply step that holds neither, which was not attempted | `peers/large_removal_stalls_member`, expected to fail |
| Each fork of a revocation log holds 52 bytes until a restart, and a lookup may read all forks that revoke one grant | A cap on forks could withhold a log that a valid commit needs. Moving the branches to disk was not attempted | `memory_of_forks_is_bounded`, expected to fail |
| k dishonest sources delay the dry run of a retired tenure by 2^k seconds, at most 17 minutes each | A timeout per source makes 100 honest members each spend every step. Concurrent dry runs were not attempted | `dishonest_sources_delay_a_short_retired_tenure_by_seconds`, expected to fail |
| The holder of a key that was retired after the backup can keep a recovered realm closed | The station cannot tell that certificate from a genuine one, and opening the realm would fork it if it is genuine. Only an operator's override could decide | `peers/retired_key_keeps_realm_closed`, expected to fail |
| A station that withholds a third organization's bundle makes a proof uncheckable | Sending the bundle in the proof would disclose it to a realm that its holder never addressed | `station_cannot_make_a_proof_uncheckable`, expected to fail. `proof_discloses_no_foreign_bundle` covers the disclosure |
