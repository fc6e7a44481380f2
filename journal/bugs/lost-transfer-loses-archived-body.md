# A recovery lost a private body that the new station of a lost transfer had archived

**Found by** a model that varied the recoveries of both stations of a transfer. The test is `recovery_transfer/lost_transfer_loses_archived_body`.

**How it showed.** Both stations were restored from earlier backups. The new station's archive had a private post, but not the transfer. A third organization had every commit before the transfer, and no private body. The new station began its recovery first. The former station's `recover` exited with 0 and named the body as missing, while the other archive had its text. 40 s later the post was still `gone`, and the text had left that archive too. The build 04353110 also ends with the post `gone`.

**Cause.** The archive has no mark of an incoming copy, so the new station adopts the commits as an ordinary realm of its governed ledger. Its mirror then gets the third organization's longer log. `complete_transfer` took any mirror that is ahead under another station as proof that this station has the bodies, and released the copy. That holds only for a commit that follows an own transfer.

**Fix.** If another station has certified the copy's last commit, `confirm_release` first asks the realm's station for its heads. The copy stays until they include the mirror's head and `is_complete` says that the station has no unfinished recovery. The existing requests of that recovery fetch the bodies from the copy. The case also checks that the copy is deleted afterwards.

**Cost.** One call before such a release. The copy stays while the realm's station is unreachable or recovering, and for good if that station no longer lists the realm for this organization, as after its removal and a further transfer. This also applies to a former station whose recovery has imported commits beyond its own transfer.

**Not tried.** `discard_abandoned_copy` deletes a marked copy, from a backup taken during the transfer, once the new station's recovery has ended and its mirror has a later commit. By the code it can lose bodies in the same way, and the same call would guard it. No case shows that yet. A station that is restored only after it has answered finds the copy deleted.
