# Offboarding as one replicated fact

## The problem

In 0.3.0 an offboarding was a sequence of CLI steps with two files on one machine. The station could not tell a renewal
from a restoration, since both were the same signed `Grant`. About 20 notes in `bugs/` each patched one interleaving
with another check in the CLI: a second check after a renewal, up to 32 rounds of listing and revoking, the revocation
of duplicate approvals. Five known issues remained, each with a failing case: a killed or older command, a second
machine, a restart, a recovery, and an unsigned lifetime. No further check in a client could close them.

## The design

| Fact | Where it lives | Returns in a recovery from |
|---|---|---|
| A person is revoked | Revocation log: the person id XOR an index | Partners, the archive |
| An address is blocked | Revocation log: a keyed hash XOR an index | The same |
| A code is removed | Revocation log: `RevokePerson` of an id derived from the code | The same |
| One of the first two is lifted | An annotation that names the id | The archive |
| Invitations, reservations, removals | An annotation log of signed changes | The archive |
| A station has been sent a `realm.create` | An annotation | The archive |

What ends access is in the log that most copies hold. What grants access is not, so a partial recovery errs towards
refusal.

## Options

**Where a restoration lives.** In the revocation log it would need no annotation, and all logic would be in the
control state. But a partner that reports late returns a lost history's entries. A lost "revoke 0, restore 0" would
then lift a new "revoke 0" that the recovered station has committed meanwhile. An annotation loses nothing by comparison:
without the archive the restored grant is lost too.

**Whether a key rotation is a revocation plus a restoration.** That gives one counter for everything. But a rotation
after a recovery would use up the index of a lost offboarding, whose late report would then be ignored. So
`ReplaceGrants` takes no index, and names a grant that must still be live.

**A separate `Restore` action** was the plan. A command that is killed between it and the grant leaves a person who is
renewable again and has no key. `ReplaceGrants` does both in one commit, and also ends the old keys, which removed
the listing loop from `rotate-key`.

**An explicit action only.** The 0.3.0 CLI offboards with `Revoke`. So revoking the last key revokes the person too.
`RevokePerson` is still needed, because a renewal can commit between a listing and its revocations.

**Opaque ids or XOR.** With `H(person, index)` a recovery would look up every live person for each batch of entries.
With XOR, the first 28 bytes find the person in an ordered index. A partner that knows the person id can tell that
they were revoked, as it already could from their grant ids.

**The address key.** A new random secret is in no backup from before the upgrade, and neither is the archive's secret
in one of 0.1 or 0.2.0. The time of the first commit has about 25 unknown bits. The signature of the first control event
has 256, is in every backup that holds a grant, and never leaves the organization. It needs no migration.
Whoever archives control commits later must keep that one.

**Codes in the roster.** A plain roster would let the server substitute its own code, which 0.3.0 ruled out. Keeping
codes in a local file would keep the file. So a code is encrypted under the importing administrator's key, and the
change is signed. An approver checks the signer's grant against the root key, not against the station's certificate.
An address can have several invitations, because two machines' files can each hold a code that is already sent.

**Migration.** The old roster file is read on each enrolment command and never changed. Deleting it would lose its
entries in a recovery from a backup of 0.3.0. Addresses that other machines enrolled come from one scan of the control log.

**An ended issuer.** The note on this bug feared that a fix would restore revoked access. The bundle's certified proof
shows that the grant was committed, and the revocation log covers it by id or by person, so neither needs the issuer
to be live. The bug needs no 0.2.0 data: an administrator who comes and goes between a backup and a round is enough.

**An unsigned lifetime.** No signed data tells a late commit from an edited file, so the renewal asks. The station's
`latest-lifetime` route refuses too, which covers the agents of 0.3.0 clients.

## Wrong guesses

- I first put the removal of a code only in the roster. A recovery then returned a stolen, redeemed code, and a routine
  approval enrolled it. The local file had prevented that. It is now a revocation (`persons/recovery_returns_removed_code`).
- I counted a subject's revocations by the log alone. The archive can return a restoration before its revocation, and
  the next offboarding would then have taken an index that was already lifted. The count includes restorations.
- A lost approval looks like an unredeemed code. Marking all of those `lost` would need one `enrolment remove` for each
  invited person after each recovery. Offboarded addresses are blocked anyway, so only entries from old files are marked.

## Costs

- A person's revocation adds one log entry, and one more for an address. Removing a code adds one.
- A person's grant reads two more records. The first `realm.create` at each other station takes one more Raft round.
  An ordinary event pays one comparison of its action.
- Without an archive, a recovery forgets imports and approvals after the backup. At first such a person got a code for a
  second id, where 0.3.0 had listed them as `lost`. A log entry at every partner for each enrolment would keep the fact,
  but a lost grant has only local copies anyway. So each administrator's machine keeps a copy of the roster's enrolments,
  and appends those that the station lacks. The copy decides nothing itself.
- `rotate-key` was first refused during a rolling upgrade. That delayed the replacement of a stolen key and prevented
  nothing, since `--keep-old-keys` signs the same grant. It now grants and then revokes until the upgrade ends.
- A hold in a realm that the whole organization has left is listed as of that departure. Its servers get no later commit.

Each new case fails on the 0.3.0 binary and passes with its control.
