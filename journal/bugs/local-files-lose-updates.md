# Overlapping commands lost updates of local files

**Found by** models acting as testers: `operations/concurrent_withdrawal_lost`, `clients/concurrent_context_add`, `persons/overlapping_imports_lose_codes` and `persons/renewal_replaces_link_and_owner`.

**How it showed.** Overlapping commands all exited with status 0, and only one's change remained in the consortium's directory file, `contexts.toml` or the enrolment roster. A renewal replaced a symbolic link instead of its target, and root's renewal took the file from the agent's user.

**Cause.** Each command read, changed and renamed over its file without a lock.

**Fix.** `lock_file` is held from the read to the write, for those files and for the creation of key, bundle and credential files. It locks the target's directory, so it leaves no lock file and ends with its process. One function replaces a file: it follows links and keeps the owner, or fails. Python and TypeScript save credentials in the same way.

Following links and keeping owners would let another user redirect root's write, or obtain a key by creating its file in `/tmp` first. Both are refused. `grant renew --repeat` exits if its file has become another agent's, which it used to overwrite.

**Cost.** Imports on one machine run one at a time. The consortium's commands ask for the passphrase before they check the directory file. The lock does not span machines that share a network file system.

**Tests.** The four cases, the unit tests of `files/replacement.rs`, and "a credential is saved through a symbolic link" in the behaviour cases.
