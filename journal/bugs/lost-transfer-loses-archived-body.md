# A recovery lost a private body that the new station of a lost transfer had archived

**Found by** a model that varied the recoveries of both stations of a transfer. The test is `recovery_transfer/lost_transfer_loses_archived_body`.

**How it showed.** Both stations were restored from earlier backups. The new station's archive had a private post, but not the transfer. A third organization had every commit before the transfer, and no private body. The new station began its recovery first. The former station's `recover` exited with 0 and named the body as missing, while the other archive had its text. 40 s later the post was still `gone`, and the text had left that archive too. The build 04353110 also ends with the post `gone`.

**Probable cause,** by the code only. The new station adopts the archived commits into its governed ledger, apparently without the mark of an incoming copy. Its mirror then gets the third organization's longer log. `complete_transfer` takes a mirror that is ahead under another station for a realm that has left, assumes that this station has the bodies, and releases the copy.

**Fix.** Open. The copy must stay, and serve its bodies, until the realm's station has recovered and holds them.
