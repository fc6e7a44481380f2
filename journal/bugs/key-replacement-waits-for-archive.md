# `replace-key` left the stolen keys live while the archive was absent

**Found by** a model acting as tester, from a lead by reading.

**How it showed.** The access server's state realm had been released to the archive, which was then absent. The command revoked the enrolling key and failed, and every hosting key and device stayed live.

**Cause.** It replays that realm before it revokes, because the revocation of a person's last key revokes the person, and only the accounts tell whom to keep.

**Fix.** If the replay fails, every person gets the new hosting key on the terms of their old grant, and the old grants are revoked. A repetition already treats such grants as those of an interrupted run.
Treating the state as lost, as for a thief's damage, would discard every account over a passing outage.

**Test.** `persons/key_replacement_waits_for_archive`.

**Cost.** One more grant per person, in that case only. The revocation still follows the client's retry timeout.
