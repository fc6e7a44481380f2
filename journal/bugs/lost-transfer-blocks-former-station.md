# The archived copy of a lost transfer blocked the former station's recovery

**Found by** a model that varied the recoveries of both stations of a transfer. The test is `recovery_transfer/lost_transfer_blocks_former_station`.

**How it showed.** Both stations were restored from earlier backups. The new station's archive had commits that the former station's backup lacked, but not the transfer. The new station recovered. The former one still signed nothing 70 s later, although all nodes ran and a third organization had every commit before the transfer: "node 0 of beta lists commit 9 and has not sent its log". It also waits without the third organization, and then no count that `recover` offers keeps the archived commits. The build 04353110 waits too.

**Cause,** by the errors and the code. The new station lists the archived copy's head, and has no certificate of it. Its mirror does not pass that head once the former station has retired its key. `is_head_irreplaceable` excuses only a commit that is final or precedes a transfer, and nobody holds the transfer.

**Fix.** Open. The error offers `--skip-unreachable` and `--reopen REALM_ID@COUNT`.

**Options, judged by the code and not built.** Excusing every unsent head that the mirror holds is unsafe: a later key's certificate of that commit can outrank a longer branch. Omitting the head from the new station's list would drop the archived commits silently when no third organization has them. A fix needs an answer that distinguishes "this node has no certificate of the commit" from "it cannot send one now", so that the former station can excuse a head whose hash its mirror holds. Without a third organization, it also needs a rule for importing commits that have no certificate.
