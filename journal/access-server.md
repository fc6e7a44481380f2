# The access server

## Problem

A trial as a member organization showed that a person without a terminal could not sign in, that a leaver kept their key and agents,
that a CI job needed a broker with a person's key, and that `POST /mcp` was 404. The grant rules were to stay as they are.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Who issues hosted agents? | The browser's grant; a second grant of the person | An agent ends with its issuer, and a session lasts 12 hours. So each account has a *hosting key* with a grant that never expires. It adds no power, since the enrolling key could grant one at any time. It also keeps a sign-out from revoking the person's last key, which would offboard them |
| What does the browser sign? | Everything; only realm events | Posts and records. Agents need the hosting key (above), and a linked person's browser is an agent, which can neither accept an invitation nor revoke a sibling. One path through the server serves both kinds of person |
| How do ids survive a theft of the enrolling key? | The root signs each new device key; the root grants a new hosting key once | Only the root can bind keys to those ids afterwards, and it is offline. So devices become unrestricted agents of the hosting key. The same mechanism links people whom an administrator enrolled. The cost: their offboarding needs the root to end memberships |
| What state does the replacement trust? | The current records; the log up to a time | The thief had the service key. The command replays the log up to `--stolen-since` into a new realm of a new service person, which also drops any member that the thief added |
| Unique names and subjects | A transaction; index records | Transactions need a newer `rules_version` than a station in a rolling upgrade has. An index record counts only while its account has the key. Taking over a stale one rewrites the other account first, which fails that account's write in progress. There is no timeout and no repair |
| Deactivation against reactivation at two instances | A lock; the revocation count | Each step reads the person's revocation count before the account. A deactivation always raises the count, which fails a restoration in progress, and a reactivation first ensures the revocation, which makes a delayed one a repetition |
| An unprovisioned subject, with SCIM | Create an account; refuse | Refuse: no deactivation would reach that account |
| Read versions of hosted agents | The files of `realmlog mcp`; the state realm; memory | Files are per instance, so a read at one and a `put` at the other would overwrite silently. The state realm would cost a commit per read. In memory, an unseen record is only created |
| Tokens | Stored; authenticated with HMAC | HMAC, with a purpose per kind. Single use needs state, so codes, refresh generations and session keys are records that expire |
| A read token as the session | Yes; a cookie | A read token must not issue agents, and the consent page has no script. A session gets one key, since a script could otherwise get a grant for a key that it can export |
| JWT library | `jsonwebtoken` and `openidconnect`; only the latter | One verifier and one key cache for people and workloads. Its source shows that it checks neither `nbf` nor `azp`, so the server does. Its discovery type needs endpoints that Kubernetes does not publish, so the server parses that document itself |
| SDK code in the console | Port the SDK from `Buffer`; bundle it with a polyfill | A bundle of 40 KB with the SDK's own encodings and hashes. It is committed, because `cargo build` must not need Node.js. The Chromium test shows that a node accepts what it signs |
| `forward`'s batch id | Random; a hash of the body | The hash, so that a restart that sends the same batch sends the same id |

## What was wrong at first

- The schema declared `active` as required, so that no client would remove it. `scim2 test` then demanded that a user without it be refused, which would break
  providers that omit it. Now an omission changes nothing, and a removal deactivates: of the two possible mistakes, that one is safe.
- A user who was deleted and created again within seconds could adopt the old person, whose temporary offboarding key looked like an enrolment. Found by reading the code again.
- `forward` first took the SDK's `lock_file`, which locks the whole directory and would have blocked other commands.
- The first run of 1,000 sign-ins failed at the 171st. The provider's default storage keeps 1,000 entries and had evicted a sign-in in progress.

## Measurements

`tests/access/measure.js`, with a development build, 2 organizations of 3 nodes and all clients on one shared machine of 32 cores.

| Operation | Load average | Result |
|---|---|---|
| Provision 40,000 people, 64 at a time | 90 | 163 s, 245/s, p50 255 ms, p99 405 ms |
| List 1,000 of them | 90 | 2.0 s for the first page, then 15 ms |
| 1,000 first sign-ins offered at 50/s, each with a key grant | 100 | 50/s, p50 88 ms, p99 344 ms |
| The same | 400 | **26/s**, p50 19 s. None failed |
| 100 deactivations, one at a time | 100; 400 | p50 22 ms, p99 61 ms; p50 213 ms, p99 3.1 s |
| `get` by 1,000 agents at once | 150 to 400 | 645/s, p50 1.4 s, p99 4.0 s |
| `get` over standard streams, three rounds | 150 | p50 3.8, 4.4 and 4.5 ms; p99 12 to 15 ms |
| `get` over HTTP while 1,000 agents wait, alternating with those | 150 | p50 6.7, 7.0 and 7.0 ms; p99 19 to 22 ms |
| One post reaches 1,000 waiting agents | 150 | 0.57 s |

Only the first two rows had 40,000 accounts; the others had 1,000. Each row is one run unless it says otherwise.

## Not done

Back-channel logout, a device flow for `login`, SCIM groups, `private_key_jwt`, receipt verification in the browser, and the erasure of a deleted user's attributes from the state realm's log.
Neither Okta nor Entra was available: their requests were written from published examples. Only three conformance scenarios apply, since the others call tools that the suite defines.
