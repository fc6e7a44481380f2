# A repeated `station recover` halted a station that had just recovered

**Found by** a model that read the code after seed 400437 of the fault check.

**How it showed.** If a recovery ended between a second command's status read and its declaration of the loss, the station halted again and needed another key.

**Cause.** The declaration was recognized as a repetition only while the recovery ran.

**Fix.** The replicated state records the key epoch of the last recovery, from machine version 5 on.

**Cost.** One control record per recovery.

**Test.** `recovery::declaration_that_is_repeated_after_its_recovery_halts_nothing` (station).
