# A trial restore must not change the live archive

## The problem

The manual said "for a trial restore, use a copy of the archive". An operator who copies `node.toml` does not. `archive/trial_restore_erases_live_archive` shows the result with 0.3.0: a redaction
in the trial zeroed the body in the only copy of the live station's history, and the trial's volumes could halt that station.

## Options

| Option | Why not |
|---|---|
| A `--trial` or `read_only` setting | The operator who forgets the copy forgets the setting |
| A recovered station never edits inherited volumes | Redactions must reach them after a real recovery |
| Notice the other station's new volumes | An idle station writes none, and a busy one only every 10 minutes |
| A lease that whoever holds it keeps | A trial that starts during a restart of the station would lock that station out |
| **A lease, with priority for the earlier recovery** | Chosen |

A trial and a real recovery do exactly the same. They differ only in whether the old station still runs, so that is what the lease shows. Its holder is the key epoch of the station's last recovery,
which rotations do not change. A station that was never recovered only writes it, and never waits. The wait counts on the reader's monotonic clock from its first read, which a restored node makes
as soon as it starts, so no clocks are compared and a real recovery rarely waits at all.

**Cost.** One `HEAD`, one `PUT` and one `GET` per 5 s and station, and one more `GET` per renewal and round after a recovery.

**A wrong first rule.** "The lease has changed since my last read, so its holder runs" blocked a recovery in place for 10 minutes, because that node's last read was from its own start. Only two reads
under the same own holder count.

## What remained

The lease took silence for permission. [A marker and a confirmation](archive-ownership.md) replaced that.
