# `finish-move` did not sync a `node.toml` that is not beside the identity directory

**Found by** a model that tested the [replacement of `syncfs`](intermittent-cases.md).

**Symptom.** With `identity_directory = "secrets/identity"`, strace shows a sync of every copied file but `node.toml`. A power loss could then leave it empty; none was simulated.

**Cause.** `sync_copy` derives that path from `identity_directory`. By reading, a `--config` file of another name is missed too.

**Fix.** It syncs the file that `--config` names.

**Test.** `operations/finish_move_skips_configuration`.
