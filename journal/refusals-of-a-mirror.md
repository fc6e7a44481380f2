# What a mirror may refuse, and when its list is complete

**Problem.** An invited person got the final `not_realm_member` during the whole replay of a large realm, and `/v1/realms` omitted a realm that it had listed a moment before. Models found both.
The node confirmed a refusal with the station only if the read named a commit, and the plain list had no way to say that it was short.

## Refusals

Every read of a realm now passes one wrapper, `confirm_refusal`. It repeats a refused read at the station's head, or answers `replica_behind`. A read that succeeds pays nothing.

| Option | Verdict |
|---|---|
| Answer `replica_behind` only while a pull runs | A claim ends with its connection, so a station that stops during the replay makes the refusal final again. An isolated mirror has no claim at all |
| Ask the station before every refusal | A miss of an event and a denial of `explain` are routine, and would fail during every outage |
| Ask always for the two membership codes, and for the others while commits are known to be missing | Chosen. The SDKs already ask before they report `not_found` |
| Keep a served removal final | A missing commit can add the person again, and the state does not tell a former member from a stranger |

The cost is the last row: while the station is unreachable, a removed member retries until the timeout instead of stopping at once. They still read nothing.

**No station to ask.** A realm that never arrived has none, and the copy of a left realm never names a later station. Asking all organizations would cost 300 calls per mistyped id, and one silent organization would
keep every such refusal from ever becoming final. The node waits 1 s for a commit instead. That wait does not depend on the cursor, which also ended the leak of where such a copy ends.
An invitation that has not reached the organization is unknowable, so it remains `unknown_realm`.

## Lists

The plain list now fails, and `/v1/realm-list` is the way to a partial one. A header on the array was rejected: the programs that trust the array would ignore it.

A realm makes a list incomplete if the person is not in it and either a station or sibling claims later commits, or the copy ends before the commit that added the organization. The second condition needs no connection.
The first guess was to count every claim. But any organization can claim a realm that does not exist, and so could fail every list in the consortium. Such a claim only delays the list by 500 ms, in which a real realm's first page normally arrives.

A dishonest station can still keep the plain list failing with one realm of its own, until the operator denies it. Therefore a lag leaves `has_all_known_realms` alone: `tail --all` still starts, and a realm joined later begins at its first event.

A circle's name is a body that arrives after the commit that adds the person. A lookup that misses while a name is null asks again with `complete=true`, since only the node knows whether that name is in transit or malformed.
The same check for realm names was written and deleted: a realm's name arrived with its first page in every run.

## Hidden and absent events

A hidden local event needed no source, and an absent one needed the station's lookup, so an outage told them apart. For a hidden event the node now also looks up an id that no event has, and returns that outcome.

**Limit: a station's denial.** No digest covers the set of event ids, so a mirror that has dropped commits cannot check that none has an id. [Two ways around that](bugs/dropped-lookup-trusts-station.md) cost up to a quarter of the
history's size, or a download of all of it per mistyped id. A proof needs a new `rules_version`. The ledger therefore returns `UnverifiedAbsence` instead of `None`, so no caller can take it for a proof.

**Limit: the duration of a first search.** It took about 50 ms with 200,000 hidden events and 3 ms without, since all readers share one index. An index per reader would have to read the same headers to skip them,
and padding to a fixed time has no bound. The duration shows only the number of hidden events, which `skipped_count` and the cursors state anyway.
