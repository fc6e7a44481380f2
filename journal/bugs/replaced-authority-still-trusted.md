# Operator commands trusted a replaced certificate authority

**Found by** a model acting as tester: `operations/replaced_authority_still_trusted`, which is the test.

**How it showed.** After every node had switched to `[tls]`, a proxy with a certificate of the built-in authority received the operator token and the new station key.

**Cause.** `station install-key`, `station recover` and join tokens always added the built-in authority to the system's roots.

**Fix.** One function returns that authority, and only for a node without `[tls]`.

**Cost.** While only some nodes have `[tls]`, run these commands on one without it, or add `client-ca.pem` to `SSL_CERT_FILE`.
