# A recovery ignored the commits of an interrupted upload

**Found by** a model acting as tester: `recovery_archive/interrupted_upload_loses_commits`.

**How it showed.** The station was killed between a volume's bodies and its manifest. `recover` exited with 0 without the post in it, and the station reused its commit number.

**Cause.** The adoption read only volumes with a manifest.

**Fix.** It also reads each attempt without one from the newest history's last position on. The volume's key authenticates its blocks. Evidence that was new in the volume is lost with the manifest, so a commit that cannot be imported becomes a claim: a member returns it, or `recover` fails and names it.

**Cost.** Such a realm can need `--reopen REALM_ID@COUNT`. `lossy_restore` and `repeated_restore` take that step, and kill the station during an upload if they can.

**Tests.** The case, and `recovery_archive/interrupted_upload_lacks_evidence`.
