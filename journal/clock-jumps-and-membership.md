# Clock jumps, membership changes and openraft's contract

## An implausible jump stays out of station time

**Problem.** One write while a majority's clocks were two years ahead moved station time there for good. Every token and grant then looked expired, and `doctor` passed.

| Option | Result |
|---|---|
| Cap each proposal's advance at 24 hours | Rejected: a station that was really down for a month would need 30 proposals, and a jump would enter in the same way |
| Store the boot id and the boot time, and compare after a restart | Rejected: it cannot judge a reboot, which is when clocks are wrong, and it leaves no simple way to accept a correct jump |
| Refuse all barriers during a jump | Rejected: revocations would stop, and a group of virtual machines that was paused for two days would stay down |
| Filter each node's own clock reading | Rejected: barriers need the raw time too, or a real pause would keep expired grants alive. That is a second field in the siblings' header |
| **Filter the agreed time for proposals only, against `CLOCK_BOOTTIME` within one process** | Kept. Grants and tokens follow the raw clocks, which errs towards refusing. A restart accepts the new time |

A jump of up to 24 hours enters station time, and locked readers out until the clocks caught up, because a token was compared with station time. A token is now also
valid at the agreed clock time. Grants stay on station time: judging them by clocks that went back would revive expired ones.

**Left.** Nodes that all *start* with a wrong clock cannot tell that from downtime. `doctor` reports it after the correction.

## Membership changes only through Raft

**Problem.** The directory entry is a last-writer-wins list, and the leader added every listed node to Raft. Two removals on two followers that could not hear each other
published the first node again, and it became a voter again.

Sending directory edits to the leader would only have narrowed the race to a change of leader. The dependency is now reversed: a join commits a learner under an unused Raft id,
which the existing repair replaces with the id that the node offers, and the leader removes from the directory whatever Raft does not list.

## openraft's contract

`allow_log_reversion` was on so that a leader could not panic. It was not needed: a follower whose log went back sees a later counter of its own disk in the header of the leader's next message,
and halts before it answers. The option is now on only under the planted bug that disables this check.

Followers answer appends as they complete, and two message classes can overtake each other, so responses reached openraft out of order. Its contract allows fewer responses than requests,
so the stream drops a response that a later acknowledgement covers. Reordering them would have needed a sequence number on the wire.
