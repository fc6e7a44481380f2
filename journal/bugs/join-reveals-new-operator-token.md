# A replaced operator token could fetch the new one

**Found by** a model, by reading.

**Symptom.** Between the write of a new `identity/operator.token` and the node's restart, a join token made with the old one returned the new one.

**Cause.** The node authenticates with the token that it read at its start, but `/join` read the secrets from the files.

**Fix.** `/join` refuses, before it adds a node, if the file's token is not the one that the node accepts. Returning the old token would give the new node a retired one.

**Test.** `operations/join_reveals_new_operator_token`.

**Cost.** No node joins through that node until its restart.
