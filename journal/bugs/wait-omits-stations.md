# `grant revoke --wait` left out a station

**Found by** a model acting as tester: `reads/wait_omits_stations_of_lost_mirror`.

**How it showed.** A node without its mirror confirmed the revocation with no station listed, and the agent's event in flight then committed.

**Cause.** The stations to wait for came from the realms that the ledgers held at that moment.

**Fix.** Unless the leader's floors are complete and its ledgers have reached them, it waits for every organization in the directory.

**Cost.** Until a node has fetched a lost mirror again, `--wait` also fails for an unreachable organization that shares no realm.

**Test.** `restore::revocations::wait_for_a_revocation_names_the_station_of_a_lost_mirror`, and the case.

**No fix.** An event that was admitted before a revocation can still commit at another station until that stores the notice. Preventing it would make each revocation wait for every station, or each
commit for the signer's organization, and one unreachable organization could then block them. `--wait` is the confirmation that this window has closed, and it fails while it has not.
