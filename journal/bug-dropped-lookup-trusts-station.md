# A lookup in dropped history trusts the station (open)

**Found by** a model that read the documents. It has not been reproduced, and no test shows it yet.

**How it would show.** A station that omits a commit from its answer to a lookup makes a member show a message without an edit, or answer `not_found` for an event.

**Cause.** A mirror drops its index entries with the commits. `find_dropped_commits` verifies the commits that the station names, but not that it names all.

**Fixes considered, none built.** Scanning all dropped blocks for each lookup is correct, but downloads the realm's history and exceeds the read timeout in a large realm.
A better fix keeps a filter of the event ids and edited messages of each dropped block in its stubs, and fetches the blocks that match. That changes the stored format, and history that is already dropped needs one scan.
