# Review of the access server's authentication code

Of commit 402b946f, by a model that did not write it, by reading only: **no sequence below was run**. Paths are in `crates/realmlog-access/src/` unless they start with `crates/` or `docs/`.
I found no way for an unauthenticated caller to get a session, token or grant.

All 20 are fixed. Findings 12 and 18, the cached keys of 10, and the transferred realm of 8c have no test of their own. Where a fix differs from the proposal:

| Finding | Fix |
|---|---|
| 5 | `realmlog login` has its own sign-in and cookie, which yields one code. A recent session was not enough, since a copy of its cookie would still work for minutes |
| 6 | At `/mcp` the reservation ends once the body is parsed. The connection's backlog bounds the writes after that |
| 7 | A deactivation searches live grants by name, with a new filter of `/v1/grants`. The address annotation names only the last person, and each sign-in overwrites it. A rename then needs no refusal |
| 9 | A subject also claims the index of `externalId`, so the two cannot name different accounts, also after concurrent requests |
| 12 | Every handler except MCP's outlives its request. That also closes the cancelled fetch of 10 |
| 16 | The limit is per token, because the jobs of a CI matrix share a subject |

A second review, also by reading, found four smaller faults in those fixes, which are fixed without tests of their own: `/ready` could queue tasks without a bound, a failed search for
other persons left the user's own person live, `replace-key` skipped accounts without naming them, and any agent could start the search by name.

A third model read those four fixes and every source file except `config.rs`, `login.rs`, `pages.rs`, `error.rs` and `scim/discovery.rs`, and ran `tests/access`. Three fixes hold. The second had moved the search
for other persons behind the account's write, and the offboarding task did not repeat it. If the instance stopped in between, a manually enrolled person kept their keys until the provider
repeated the request, although the user already read as inactive. The task now holds the addresses until a search has succeeded. The test of a lost revocation has such a person, and failed without the fix.

## High

### 1. Enrolment codes of the stolen key survive `replace-key`, and can take over any manually enrolled person
`administration.rs:148-207`; `crates/realmlog/src/user/enrolment/roster.rs:79-81,119-121,144-153`; `approval.rs:48-60,111` in that directory.

1. The enrolling key is an administrator. Its thief reads `identity_nonce` of person V from `/v1/grants`. Administrator A has enrolled V, who needs no account.
2. The thief appends a roster `Invite` for an unused address with `grant_nonce` = that nonce, offers the code, and redeems it with their own key.
3. The operator runs `replace-key`, which does not touch the roster. `is_authentic` accepts any key that has ever been an administrator.
4. A runs the routine `enrolment approve` without arguments. The grant's person is `H(organization, A's key, nonce)` = V. `find_conflict` and the node's `find_enrolment_conflict` look only at the address.

The thief now has an unrestricted key of V without expiry, after the recovery (or before it, which the recovery does not revoke either). With a random nonce they get a new person with an address of their choice.
This contradicts "Cannot act as a person who has no account or link". The nonce defect is older, but this key is the first administrator key on a server that faces the internet. It needs an organization that also uses `enrolment approve`.
**Sure:** high. **Fix:** `approve` skips (a) a code whose signer's grant is revoked, and (b) a candidate whose `grant.person` has or had a grant with another `name_hash`, unless it repeats this approval. Live grants suffice for (b) only together with a test for expired persons.

### 2. `link` gives a revoked or expired person an unrestricted grant without expiry
`administration.rs:109-116`.

A contractor is enrolled with a scope or `--lifetime`, and linked. SCIM deactivates and reactivates them. The reactivation fails, and both the message and docs/access.md say to repeat `link`.
`list_person_grants` is now empty, so `request` keeps `Scope::ANY` and `expires_at: None`. The same happens when the grant has only expired: the sign-in error asks for `link`.
Also with a live grant, the link drops `delegation_depth`, and with `--root-key` the scope of the enrolling administrator (rule V8 applied it before).
**Sure:** high. **Fix:** without a live grant take the terms of the last grant that is no offboarding key (`find_last_person_grant` can return such a key, so skip those, or store the terms in the account). Refuse if it has expired or none is found. Copy `delegation_depth`, and use the view's effective scope. `import_account` (line 279) also drops the depth.

### 3. A hosted agent can block the deactivation of its own person, and all sign-ins
`directory.rs:73-84`; `mcp.rs:90-104`; `scim/mod.rs:243,252`; `crates/realmlog-client/src/client/writes.rs:87-92`; `connection/backlog.rs`.

The store, the enroller and every hosted agent share one `Connection`, hence one `Backlog` per station. `/mcp` has no limit per agent or person.
An agent keeps enough `post` or `transact` calls in progress to a realm of the own station to fill it (256 MiB, or the adaptive limit, which falls to 1,024 writes).
`put_record` of the store is content too, and is refused at once with `overloaded`. A deactivation writes its task and the account **before** it revokes, so it answers 503 with nothing revoked and no task that would continue. Consents, refreshes and session keys fail as well.
docs/api.md:110 already says "Use another connection for revocations".
**Sure:** high for the sharing; the agent must offer writes faster than the station commits them, which I did not measure. **Fix:** a second `Connection` for `create_agent`, and the limit of finding 6.

## Medium

### 4. One unauthenticated client can take both instances out of the load balancer
`server.rs:127-129`; `rate_limit.rs:53-61`; `listener.rs:64`.

In the documented deployment `trusted_proxies` is empty, or the balancer passes TLS through and cannot add `X-Forwarded-For`. If it replaces the source address, all clients and the health check share one address.
A few hundred requests per second per instance to `/.well-known/...` then make `GET /ready` answer 429, so SCIM and MCP go down too. 4,096 idle connections do the same.
An entry in the form `IP:PORT` (Azure Application Gateway) does not parse, and silently selects the proxy's address.
**Sure:** high for the code; it depends on the balancer. **Fix:** take `/ready` out of the limiter and cache its result for 1 s (also omit the cause from its body). Parse `SocketAddr` too. State in the setup that the balancer must keep the source address or be in `trusted_proxies`.

### 5. A session cookie yields an unrestricted person key that outlives the session and the sign-out
`oauth/consent.rs:162-188`; `oauth/tokens.rs:174-184`; the claim at `sessions.rs:162-163` and docs/access.md "until the session ends".

With a copied cookie: `POST /authorize?client_id=realmlog-login&...` with `Origin` and `decision=allow`, read `Location`, and `POST /token` with any `public_key`. It works any number of times, although the session has its key.
The grant has `Scope::ANY`, so unlike an agent it can add members, and lasts 12 h from **now**. Signing out does not revoke it.
Related: the sessions that `realmlog login` and an MCP consent create have no key, so no device list shows them, and neither the console's Revoke nor `person rotate-key` ends them (`sessions.rs:126`).
**Sure:** high. **Fix:** for `LOGIN_CLIENT_ID`, require a sign-in of the last few minutes (store its time in `Session`, and otherwise call `start_sign_in`), and cap the grant at `session.expires_at`. Correct the table.

### 6. Request bodies have no total limit, also for a deactivated person
`console.rs:28,37,50-56,168-174`; `mcp.rs:28,96-103`; `listener.rs:28`.

`/v1/*` checks only the cookie's HMAC, so a signed-out or deactivated person can use it for 12 h, without a rate limit. Each request buffers 8 MiB before `is_console_route` runs, a GET too.
4,096 connections that each send 8 MiB less one byte hold 32 GiB for 60 s, from one address. A hosted agent can do the same at `/mcp`, where `rewrite_request` also parses the body into a `Value`, and `wait` holds a subscription for 600 s. There is no total limit on connections either.
**Sure:** high. **Fix:** a semaphore of bytes for both routes, reserved before the body is read, with a share per account; check the route first; limit all connections.

### 7. A deactivation answers 200 while a manually enrolled person keeps their keys
`scim/mod.rs:168,254,276`; `directory.rs:115-133`.

Adoption happens only at creation, and only if `userName` equals the enrolled address. Enrol `a.b@corp.example` from the CSV, and let the provider create `userName: ab@corp.example` with that address in `emails` (usual with Entra's UPN). The account gets a second person.
A later correction of `userName` adopts nobody, and overwrites the address annotation. A `grant issue a.b@corp.example` after the provisioning is missed too. The deactivation revokes only the second person. docs/access.md says without a condition "SCIM revokes them also without a link".
**Sure:** high. **Fix:** at a deactivation also revoke each live person without an account whose name is `userName` or the primary email; refuse with 409 a rename to the address of such a person.

### 8. Root signs whatever identity an account record names, and the thief can influence `replace-key`
`administration.rs:109-119,163-171,240-248,276-289`; `crates/realmlog/src/access_server.rs:110`.

- a. Nothing checks that `account.person` is `H(organization, enrolling_key, identity_nonce)`. The thief keeps `person`, sets the other two to those of an unlinked V, and sets their own `subject`. `link`, or `replace-key` with a `--stolen-since` that is too late, then has the root grant a hosting key of V. `link` prints the unchanged `account.person`.
- b. Without `--stolen-since` every record of the thief is trusted, silently. A replaced `subject` then signs in as the victim after the recovery.
- c. In those cases an account with an empty or control-character `name` makes `issue_root_grants` fail with `invalid_request`. That aborts before line 195 on every repetition, so all hosting keys stay live. Any error of `read_accounts` other than `not_realm_member` does so too, such as that of a realm transferred to a station that is then stopped.
- d. Even with the right time: the thief overwrites an account and redacts its last earlier value. Line 242 skips the redacted event and keeps an **older** value, such as `active` before a deactivation or deletion. If they have also restored that person's grant, the leaver gets a new hosting key.

**Sure:** high for a to c, medium for d (I assume that a redacted event has no `content`). **Fix:** compare the derived person with `account.person` before signing; make `--stolen-since` required; skip an account on any final refusal; for d drop the account when its last trusted write is unreadable (map event to key by the action's key hash).

### 9. A verified address binds a subject to an account that SCIM has assigned to another subject
`sign_in.rs:258-276`.

Account A has `externalId` X and has never signed in. Subject S has no account yet, and a verified address equal to A's name (a reassigned alias, or an address change that precedes the provisioning cycle).
S gets A's person with its invitations, or a linked person's history, and X is refused for good. S's own SCIM user B is never used, because the subject index comes first. **Deactivating B answers 200 and leaves S's keys and agents alive.**
docs/access.md lists the rule, but not this effect. **Sure:** high for the code; it needs such an address. **Fix:** match by address only if `external_id` is `None`, unless a setting says that `externalId` is not the subject. Refuse a SCIM user whose `externalId` is the subject of another account.

### 10. Unauthenticated callers spend the provider's rate limits
`sign_in.rs:87-100`; `issuer.rs:105-123`.

One `/sign-in` cookie is reusable for 10 minutes. Each `/callback?state=ID&code=x` makes a token request with the client secret: 12,000 per minute per address and instance, at the default. A provider that throttles the client then refuses everybody's sign-in.
For a workload issuer, `failed_at` is set only after the fetch. A caller that sends an unknown `kid` and disconnects cancels the handler, so `MIN_FETCH_INTERVAL` never applies, and valid tokens wait for the mutex meanwhile.
**Sure:** high for the requests, medium for the effect. **Fix:** limit refused code exchanges per address to a few per minute; record the attempt's time before the fetch, and serve cached keys without that mutex.

## Low

| # | Location | Sequence | Sure | Fix |
|---|---|---|---|---|
| 11 | `oauth/tokens.rs:158-194` | A replay between the `is_redeemed` write and the `grant` write, or the loser of the compare-and-set at another instance, is refused but revokes nothing. The docs say that it revokes the agent. It needs the verifier | High | The replay stores a flag; write `grant` with compare-and-set, and revoke on a conflict |
| 12 | `sessions.rs:171-189,198` | A disconnect or the 60 s timeout after `issue_grant` drops the handler. The record stays `Pending`, so sign-out does not revoke that key | Medium | Run the function in `tokio::spawn` |
| 13 | `oauth/clients.rs:24,74`; `consent.rs:84` | A client registers `microsoft-edge:https://host/cb`, `googlechromes://host/cb` or `x-safari-https://host/cb`. The page names only a local application, but the code goes to a remote host | Medium | Show the whole escaped URI for private schemes |
| 14 | `oauth/tokens.rs:166` | A client names itself `console` or `command line`. Its events show as `EMAIL/console`, which the docs define as the linked person's own device | High | Prefix hosted agents' names, such as `mcp:` |
| 15 | `sign_in.rs:194-195` | A site navigates a signed-out person's window to `/authorize` 17 times with a long `state`. The cookies of 3.9 KB each exceed 64 KiB (3 suffice behind a proxy with 8 KiB), so every request fails for 10 minutes | High | Delete the other attempt cookies beyond one or two |
| 16 | `workload.rs:111-124` | One valid token issues grants without a limit until it expires: 200 permanent control events per second per address. Revoking the agent does not stop it | High | Limit exchanges per rule and subject |
| 17 | `workload.rs:93` | While an issuer is unreachable, an unsigned token gets 503 with the cause if its subject has a rule, and 400 otherwise. Line 101 intends to hide that | High | Omit the cause; fetch the keys by issuer before matching subjects |
| 18 | `offboarding.rs:78-87` | A pass waits for all `end_memberships` calls. Slow ones (an unreachable partner) delay the revocation of a task whose request has died | High | Revoke for all tasks first, and run memberships in another loop |
| 19 | `http_client.rs:49` | `login` and `forward` to `http://127.0.0.1` use `HTTP_PROXY`, which then gets the code, JWT or events in clear text | Medium | Bypass the proxy for loopback URLs |
| 20 | `server.rs:155` | No `Strict-Transport-Security`, on an origin that serves signing code | High | Add it for an https `public_url` |

## Checked, no finding

- openidconnect 4.1.2's source checks `iss`, `aud`, `exp`, `typ`, `crit` and the algorithm list, and refuses HMAC for a public client. The server adds `nonce`, `nbf` and `azp`.
- `state` is bound to a `__Host-` cookie. PKCE is mandatory on both sides, and `login` checks `state` and `iss`. HMAC purposes are distinct. Redirect matching is exact, and an invalid request is not redirected.
- Consent needs the own `Origin`; pages have `frame-ancestors 'none'` and escape users' text. The console has no HTML sink.
- A code is redeemed once across instances, and refresh generations use compare-and-set. A hosted agent's grant is checked under a read barrier on each request. Hosted and workload agents have depth 0; the MCP tools have no file or URL parameter.
- The interleavings of deactivation, restoration and the temporary key that I traced against `realmlog-core/src/control/persons.rs` all end revoked, and success follows the commit.
- The metadata fetch checks literal and resolved addresses, without a proxy or redirects. I saw no secret in a log call. `forward` saves only delivered cursors.

## Not read

`scim/discovery.rs`; the console's `sdk.js`, `main.js` and rendering modules (only searched for HTML sinks); `cursor_file.rs`; the changes to `dev.rs`; the tests other than `key-replacement.js`;
the sources of rmcp, oauth2, reqwest, hyper, axum and standardwebhooks. Findings 10, 12 and 19 rest on their documented behaviour: hyper drops a handler on a disconnect, and reqwest uses the environment's proxy.
