# Open: a retired key keeps a recovered realm closed

**Found by** a model, by reading.

**How it shows.** A non-member signs an invented commit 1,000 with a station key that was retired after the backup, and reports the commits as dropped. The realm stays closed, also after `--reopen`.

**Cause.** The restored station does not know of the rotation, so it cannot tell that certificate from a genuine one.

**Not fixed.** Opening the realm would fork it if the certificate is genuine. An override for the operator was not attempted.

**Test.** `peers/retired_key_keeps_realm_closed`, expected to fail.
