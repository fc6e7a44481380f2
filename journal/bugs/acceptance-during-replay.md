# An acceptance named the tenure of an outdated mirror

**Found by** CI: `transfer/interrupted_return_frees_copy` failed in about one run of four. It looked like a timeout, because the harness waited for a copy that a refused command never began.

**Cause.** `station accept-transfer` read the tenure from the mirror without the read gate. A node that was fetching the realm again answered `unknown_realm`, or signed
an earlier tenure, which the transfer then refused. In such a state it also compared `message_retention` with the wrong station, or with none.

**Fix.** The node that is asked, and the leader, first wait until the realm passes the gate, and otherwise answer `replica_behind`. A state that ends with the transfer to this station is exempt: a recovery accepts it while the gate is closed.

**Test.** `transfer/acceptance_during_replay`.
