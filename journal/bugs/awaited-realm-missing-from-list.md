# A recovering station claimed all known realms while it awaited one

**Found by** a model, in a review of d8656c1.

**Symptom.** After `--skip-unreachable`, `has_all_known_realms` was true while the station awaited the dropped commits of a realm of which it had none. By reading, a `tail --all` would start and later replay that realm.

**Cause.** The check considered only realms with a head or a floor.

**Fix.** During a recovery it also considers the awaited realms.

**Test.** `recovering_station_lacks_an_awaited_realm_without_a_head`.

**Open at the time.** The same held for a realm that is still awaited after the recovery (`recovered_station_lacks_an_awaited_realm_without_a_head`). Such a realm usually never returns, and no command gives it up while it has no head,
so counting it would block every `tail --all` of the organization for good. A fix needs that command first.

**Fixed later.** Such a realm counts, and `--reopen REALM_ID@0` gives it up. That test now requires both.
