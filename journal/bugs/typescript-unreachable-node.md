# TypeScript waited 10 s for a node that dropped connection attempts

**Found by** a model acting as tester: `clients/typescript_unreachable_node`.

**How it showed.** The first write took 10.5 s instead of 0.5 s.

**Cause and fix.** undici applies an abort only once a request has a connection. The SDK now stops waiting at the abort.

**Test.** The case.

**Cost.** None.
