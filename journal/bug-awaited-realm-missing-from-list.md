# A recovering station claimed all known realms while it awaited one

**Found by** a model, in a review of d8656c1.

**Symptom.** After `--skip-unreachable`, `has_all_known_realms` was true while the station awaited the dropped commits of a realm of which it had none. By reading, a `tail --all` would start and later replay that realm.

**Cause.** The check considered only realms with a head or a floor.

**Fix.** During a recovery it also considers the awaited realms.

**Test.** `recovering_station_lacks_an_awaited_realm_without_a_head`.

**After the recovery** the same held for a realm that was still awaited. The check now covers it (`recovered_station_lacks_an_awaited_realm_without_a_head`).
