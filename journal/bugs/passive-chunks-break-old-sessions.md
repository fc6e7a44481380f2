# A busy node broke its sessions with nodes of 6391ee76

**Found by** a tester of the core, before any release had the bug.

**Symptom.** A partner on 6391ee76 reconnected more than once a second, and its posts took up to 1.5 s.

**Cause.** The chunk header for passive chunks was added to `realmlog/3` while that version was unreleased. 6391ee76 then became a release, which speaks `realmlog/3` and refuses the header.

**Fix.** This release speaks `realmlog/4`, and only that has the header.

**Test.** `upgrade/paced_node_breaks_sessions_of_6391ee76`, and the transport's table of lazy frames.
