# Which keys a recovery trusts, and stopped realms at the read gate

A second review took up four cases that [the first](retired-key-review.md) had found by reading. Each fix has a test that fails when only its rule is removed.

| Case | Decision |
|---|---|
| A retired key feeds a recovery | The station records the key epoch in which it halted, and ignores commits and checkpoints of earlier keys. Keys retired after the backup remain a limit |
| A recovery extends a quarantined foreign realm | Other stations' keys count as retired there, so the existing dry run demands a later own commit |
| A node without floors serves a stopped realm at any state | The exemption is deleted. The cost is one `accept-state` where the reported head is unreachable |
| A former station's low head, a forged transfer, a disowned transfer | Limits, stated in `docs/reads.md` and `docs/keys.md` |

Options that were rejected, by reasoning and not by measurement:

- The key before the recovery's key as the bound. A repeated recovery would then refuse what the first one had not yet fetched.
- A field in `StationState`. It would change stored checkpoints. A replica that lacks the record has a lower bound, which refuses nothing genuine, so the record needs no machine version.
- Refusing every commit of a quarantined realm. A station would forget a tenure of its own, and could begin it again.
- The highest head that any organization reports as a floor. Any member could then block reads.

The bound has one cost: after an undetected rollback and an `install-key`, a later recovery refuses commits that only earlier keys have certified.
