# A node that had lost its mirror denied a realm by name

**Found by** a model acting as tester.

**Symptom.** With the station down, `events NAME` and the Python and TypeScript `open_circle` gave `not_found` for a realm that the node had served, and `realm create` duplicated the name.

**Cause.** `GET /v1/realms?reference=` returned an empty list although a realm was below its floor.

**Fix.** An empty result is `replica_behind` while a realm that the mirror policy allows is below its floor, unless `reference` is another whole id. A node that has lost its floors too knows nothing of a realm whose station is silent, so the SDKs also report `not_found` only after a list without `is_incomplete`.

**Cost.** In that state `realm create` and mistyped names fail with `replica_behind`. Without floors, mistyped names fail that way until every station has answered, as unknown ids do. `realm create` then [waits only for stations whose realms the organization has mirrored](lost-floors-repeat-realm-name.md).

**Test.** `reads/lost_mirror_denies_realm_name`, `reads/lost_floors_deny_realm_name`, `reads/denied_lost_realm_allows_creation`.
