# Tools called a bad copy good, and replaced keys

**Found by** models acting as testers, on real processes.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `archive/backup_accepts_damaged_manifest` | A "verified" backup restored an empty station | The scrub skipped the manifest, the export copied it from disk, and `restore` checked only the file's hash | The scrub verifies the manifest and the presence and length of its files. An export rewrites a damaged manifest from memory. `restore` opens and scrubs the ledger before it puts it in place |
| `archive/concurrent_backups_corrupt_file` | A second command wrote into a finished backup | One fixed temporary name | A unique temporary file, and a rename that replaces nothing |
| `archive/finish_move_accepts_incomplete_copy` | The operator was told to erase the only intact copy | The seal covered only the Raft log | `begin-move` records the SHA-256 of every ledger file, and `finish-move` compares them. A scrub would have made a ledger with old damage impossible to move |
| `operations/output_overwrites_key` | Five commands replaced `root.key` or a credential | No check | They replace only an empty file or an earlier output of their own, so scripts that repeat them still work. `station certify` had the same fault when `--rotate-root` and `--output` named one file |

**Cost.** `restore`, `begin-move` and `finish-move` each read the data once more. Restoring a backup that was made with `--skip-scrub` of a damaged ledger needs that flag too. A move that an earlier release began needs `begin-move` again, which keeps its code.

**Tests.** `copies.rs` of the system tests, `failures.rs` and `corruption.rs` of `realmlog-ledger`, and the four cases.
