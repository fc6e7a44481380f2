# Repeated sign-ins used a full station's reserve

**Found by** a model acting as tester.

**How it showed.** One browser caused 483 commits and 208 KiB in 20 s.

**Cause.** A sign-in writes nothing, and ending its session commits a revocation, which may use the reserve.

**Fix.** An instance allows an account 100 sessions per hour that get no key. A full station grants none. A sign-out is never refused.

**Test.** `persons/keyless_sign_ins_are_unlimited`.

**Cost.** This bounds the rate to about 43 KiB per hour, account and instance, and does not make it zero.
