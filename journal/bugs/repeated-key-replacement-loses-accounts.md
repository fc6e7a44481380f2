# A second `access-server replace-key` deleted every account

**Found by** a model that tested the operator's commands. The other rows come from trying each command twice and interrupted.

| How it showed | Cause | Fix |
|---|---|---|
| A repetition exited with 0, kept no account and revoked every person | The first run copies the accounts at its own time, which is after `--stolen-since` | `keys.json` records when the copy ended, and earlier commits are trusted. If `--stolen-since` precedes the key and an account has changed since, the command fails before it revokes anything. That also covers a file that an earlier release has replaced |
| A deactivated user stayed in a partner's realm | Offboarding tasks were not copied, and the new key cannot grant a temporary key to a person of the old one | The tasks are copied, each with a root grant for 23 hours. The command lists the persons |
| A run in a second instance's directory created a second key, with accounts that could not sign in | Nothing showed that the key had been replaced | It fails if no grant of the old key is left and another access server's key is live |
| A repetition with an earlier `--stolen-since` kept what the interrupted run had copied (by reading) | The import only added | It removes other accounts, and revokes the interrupted run's grants |
| Each interrupted `init` left an administrator and a person whose keys were lost | The key was saved last | It is saved first, and the grants' nonces derive from it |
| A thief who had left the state realm kept all hosting keys live (by reading) | The error of a read was tested as that of a write | It is tested by its code |

A refusal of every `--stolen-since` before the key would be simpler, but would fail the repetition of a command whose output was lost.

**Tests.** `persons/repeated_key_replacement_loses_accounts`, `offboarding/key_replacement_drops_pending_offboarding`, and `persons/interrupted_access_commands_repeat`, which kills each command after each write.

**Cost.** A `--stolen-since` before the key's creation reads the state realm's log twice.
