# One station per realm after a recovery

## The problem

Testers left two stations confirming commits of one realm in two ways, and lost bodies in two more. Earlier fixes had each handled one order of a transfer and a late report.

| Case | Needs |
|---|---|
| `forks/transferred_branches_both_commit` | A transfer before a skipped organization reports |
| `transfer/transfer_omits_body_of_private_member`, `recovery_bodies/transfer_before_late_report_loses_body` | The same |
| `forks/newer_backup_revives_denied_tenure` | Three restores, and no override |

The model had found neither fork. It had two stations and two restores. It now also searches with a third station (2.8 million states) and with a third restore (11.6 million), and finds each fork in 12 steps.

## Rule 1: an unfinished recovery transfers nothing

A late report reaches only the recovering station, and only the realm's present station can import a body or stop its branch. So the station keeps its realms until every source has reported or is withdrawn.

| Option | Verdict |
|---|---|
| Pass late reports on to the next station | It would stop a realm on a former station's word, for ever |
| Refuse only realms that may have lost commits | A realm with every commit can still lack private bodies |
| Also refuse transfers to the recovering station | The model passes without it: the other station's log is complete |

The code that answers a late claim after a release stays. Stations of 0.3.0 have made such transfers, and the model reaches it through a backup of a reopened branch. Its cases inject `ignore_recovery`.

## Rule 2: the former station is asked

A recovery asks each former station about the transfer that ended its tenure.

| The former station | Answer |
|---|---|
| Holds that transfer, has stopped for it, or has yet to get the caller's report | No denial |
| Is still recovering, with the realm closed or unknown | No denial. It discards the caller's report and asks again |
| Has continued the realm without it | A denial, which is a conflicting claim and stops the realm |

| Option | Verdict |
|---|---|
| Require a certified succession as proof | An idle realm has none yet, and a liar can certify one |
| Let the former station stop its own branch | A stolen retired key and a former owner could then stop a recovered realm at any time. It also stops the branch that all members follow |
| Use the absence of a `TransferCertificate` | A station that is about to import the transfer has none either |

The denial is an ordinary claim with a reserved hash, so it needs no new version of the state machine.

## Rule 3: every other station is asked

A withdrawn former station denies nothing, and it may have passed its branch on. So each report also compares the tenures of the realms that both stations govern since a transfer. If neither list begins with the other, the answer counts as a denial.

| Option | Verdict |
|---|---|
| Ask the others only if the former station is withdrawn | It can be withdrawn after they have reported |
| Send rule 2's request to everyone | It shows realm ids to organizations that were never members. The request has hashes instead |
| Keep every realm of a withdrawn former station closed | Each later recovery would need an override |

The model has no withdrawal, so only cases test this rule.

## What remains

- A lying former station, or since rule 3 any organization that knows the realm's id, can close a transferred realm during a recovery, as it can by silence. `--reopen REALM_ID@COUNT` ends both.
- Between `--reopen` and a [late denial](bugs/late-denial-stops-nothing.md), both stations take commits.
- A former station of 0.3.0 [answers through its heads and its record of the transfer](bugs/released-former-station-denies-nothing.md).
