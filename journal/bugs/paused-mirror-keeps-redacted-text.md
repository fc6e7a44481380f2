# A mirror without room kept redacted text, and its clients could not redact or leave

**Found by** models acting as testers, and the third row by reading.

| Case | How it showed |
|---|---|
| `deletion/paused_realm_serves_redacted_body` | Under `max_bytes_per_station`, redacted text stayed in the files |
| `deletion/used_share_blocks_redaction` | With a used share, the node refused the head and the event that a client needs to sign |
| `deletion/full_mirror_follows_redactions` | With its whole budget used, the node served redacted text. Its followers did not even learn that they had missed a commit |
| `deletion/paused_closed_realm_keeps_redacted_body` | The same for a closed realm's list |

**Cause.** A redaction and a current head arrived only in commits that were stored.

**Fix.** The three pauses share one mechanism. The node reads the missed commits from the station with the history request of every release, hashes them onto its head and checks the certificate.
It erases the bodies that they redact, and lists those like the redactions that a power loss has removed, so reads and scrubs explain them. A record's value is erased only once a missed commit has replaced it.
The head of that scan is a valid basis for any length of pause. The gateway announces it to its siblings. A closed realm's redaction is stored if its message is, which bounds the list.

**Rejected.**

| Option | Why |
|---|---|
| Serve the stored head | It is a valid basis for 10 minutes, and precedes the client's position after its first write |
| Go on storing commits without bodies | Unbounded |
| Drop the realm's bodies | They may be the last copy, and the quota is no denial |
| A request for a realm's redactions | Saves bandwidth, but released stations would not answer it |

**Cost.** Each paused node downloads the realm's traffic without storing it, and again from its head after a restart.
The scan [verifies each redaction](forged-redaction-erases-paused-mirror.md).

**Open.** See [the rule for paused realms](paused-mirror-forgets-its-pause.md). Beyond 32,768 such bodies, the scrub names the others as erased without a redaction (`deletion/paused_mirror_scrub_names_redacted_bodies`).
They do not read as `gone` during the pause: under `max_bytes_per_station` the read gave `forbidden`.
