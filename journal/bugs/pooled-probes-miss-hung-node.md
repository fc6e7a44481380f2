# Probes over pooled connections missed a hung node

**Found by** a tester, from one failure of the behaviour suite.

**Symptom.** Behind a load balancer, a request to a hung node waited for its whole timeout.

**Cause.** The six probes of a single endpoint reused idle connections to healthy nodes. The Python SDK had the same mistake as the TypeScript SDK; the Rust SDK did not.

**Fix.** Each probe opens a connection.

**Tests.** `clients/pooled_probes_miss_hung_node`, `clients/pooled_python_probes_miss_hung_node`.
