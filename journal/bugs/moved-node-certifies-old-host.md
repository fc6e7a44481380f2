# A moved node served a certificate for its old host

**Found by** a model acting as tester.

**Symptom.** A node whose address was changed while it was stopped became ready, but clients refused its certificate.

**Cause.** The node certified its host once, from the stored directory, before it heard from a sibling.

**Fix.** It certifies a newly published host before the next connection. Earlier hosts stay valid until a restart.

**Cost.** One directory lookup per TLS connection.

**Test.** `operations/moved_node_certifies_old_host`.
