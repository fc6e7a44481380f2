# A node that had lost its mirror needed the station to serve a closed realm

**Found by** a model acting as tester: `deletion/closed_redaction_needs_station`. By reading, a regression of e8cf717.

**How it showed.** Reads failed with `replica_behind` while the station was down, although another member had the whole realm.

**Cause.** The floor for reads counts a closed realm's redactions, which only the station and the own gateway supplied.

**Fix.** A read below the floor makes a node that cannot reach the station fetch them from siblings and members, and check each as before. A member serves its list to the realm's other members.

**Cost.** The first read still fails with `replica_behind`. A member that runs 0.2 does not answer. It caused [member-hides-closed-redaction.md](member-hides-closed-redaction.md).

**Test.** The case.
