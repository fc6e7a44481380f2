# A member without memory for a realm kept an erased record value

**Found by** the model that [paused such realms](realm-without-memory-serves-redacted-body.md).

**Symptom.** A value that was current at the stored head stayed in the member's files, unserved, after the owner had replaced and redacted it.

**Cause.** The scan of missed commits skips record writes, since judging them needs the whole state. The value therefore still counted as current.

**Fix.** When a valid redaction names such a value, a second scan reads the missed commits through that redaction with the whole state. It has its own cursor, which only advances, so each commit is read at most twice and the served head never goes back. It takes turns with the first scan, and starts again if the key that certified its head is retired.

**Cost.** The state stays loaded during that scan. If all states would exceed 7/8 of the memory limit, the load fails and is repeated every 2 s.

**Test.** `deletion/realm_without_memory_keeps_erased_value`.
