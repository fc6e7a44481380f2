# Repeated sign-ins used a full station's reserve

**Found by** a model acting as tester.

**How it showed.** One browser caused 483 commits and 208 KiB in 20 s.

**Cause.** A sign-in writes nothing, and ending its session commits a revocation, which may use the reserve.

**Fix.** An instance allows an account 100 sessions per hour that get no key. A full station grants none. A sign-out is never refused.

**Test.** `persons/keyless_sign_ins_are_unlimited`.

**Cost.** This bounds the rate to about 43 KiB per hour, account and instance, and does not make it zero.

## Open: each sign-out is a commit

`persons/keyless_sign_outs_use_disk_reserve`. A cookie that works at every instance stops working only through a write that all of them see. These designs were checked against the code, and none was built:

| Design | Obstacle |
|---|---|
| Store nothing for a session without a key | A copy of the cookie still gets a key or issues an agent once the station has room, which is [this bug](session-outlives-its-revocation.md) again |
| One marker ends the account's keyless sessions for the rest of the hour | It also ends that hour's later sign-ins, and those of the person's other browsers |
| A sign-in writes a record, without which its cookie is invalid | A full station then has no sessions, so nothing needs ending. But every sign-in costs a commit, and `/access/revocations` no longer works after a sign-in at a full station |
