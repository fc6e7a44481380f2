# Naming a person in a request starved that person's writes

**Found by** a tester of the core, from a reviewer's suspicion, before any release had the bug.

**Symptom.** With 400 connections that replayed one of Bob's events at the start of each request, Bob's transactions got `overloaded` for 10 s.

**Cause.** The rate limit charges the person whom the unverified first event names. The window of throttled requests was shared by person and then by connection, without the level of the source address, so Bob got 1/401 of it.

**Fix.** The window is shared by person and source address first. Bob still enters the window, but only while the node is saturated, when the flood's address would get half of the node anyway.

**Rejected.** A token bucket per person and address would multiply the allowance of a person whose agents run on many hosts.

**Test.** `overload/named_signer_loses_its_share`.
