# Behind a load balancer, a client stayed with a failed node

**Found by** a model acting as tester: `writes/haproxy_hung_node_writes`, `writes/haproxy_partitioned_node_writes`.

**How it showed.** Writes failed for 30 s while two of three nodes were healthy.

**Cause and fix.** The balancer keeps a connection on one node. The Rust SDK replaced it only if the whole endpoint was silent. It now measures the silence of submissions and of other requests separately, and reconnects when retryable failures persist for 1 s. Python and TypeScript had the same fault behind a TCP balancer: after such a failure, their next request closes its socket.

**Test.** Both cases, and the behaviour case "a client leaves a connection that a load balancer keeps on a partitioned node".

**Cost.** Up to one reconnection per second and endpoint while requests fail, also when the fault is a station's.
