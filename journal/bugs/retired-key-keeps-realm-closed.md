# A false claim of dropped commits kept a recovered realm closed

**Found by** a model's review.

**How it showed.** A non-member with a station key that was retired after the backup certified an invented commit, and claimed to have dropped those before it. The realm never opened again, and no option helped.

**Cause.** Nothing could lower the commit number that a realm awaits.

**Fix.** The station cannot tell that claim from one by an organization that joined in the lost commits, so the realm still closes. `--reopen REALM_ID` now dismisses the claims of non-members, once every node of every member has answered without such a claim.
A member that lies counts as a non-member once the consortium has withdrawn it.

**Cost.** One new command of the state machine. An honest organization whose claim is dismissed diverges.

**Known from reading, without a test.** A realm that opens after awaited commits asks only its members for bodies, so it can lose those that only a former station without members holds. [An attempt to show it](recovery-omits-former-station-bodies.md) found that loss in an ordinary report instead.

**Test.** `peers/retired_key_keeps_realm_closed`.
