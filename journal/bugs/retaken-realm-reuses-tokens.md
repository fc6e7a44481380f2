# A realm that was taken over again after a recovery reused its lost tokens

**Found by** a model that fixed [transfers during a recovery](transfer-during-recovery-loses-bodies.md). The test is `generations/retaken_realm_reuses_tokens`.

**How it showed.** A new station lost its first commit, which no member had. It recovered with `--skip-unreachable`, and imported the realm again later. The lost commit's cursor then skipped a new message.

**Cause.** A recovery starts generations only in the realms that it has imported. Once the station signs, a log that ends in a transfer to it takes the path of an ordinary transfer, which started none.

**Fix.** If the acceptance's key precedes the last recovery, the imported realm stays closed until it has a generation that its members have stored.

**Cost.** That also applies to a transfer which was accepted before a recovery and committed after it, since only the former station's clock could tell the two apart. Such a transfer waits until all members are reachable.
