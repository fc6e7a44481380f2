# A valid receipt is rejected after a second transfer

- **Found by:** a tester, a model, under plain load with two transfers 2 s apart.
- **How it showed:** A client last saw station A. The realm moves to B, which commits the client's write, and moves again before the client verifies the receipt. All three SDKs report `unknown_outcome`, and say that B is not the station. Nothing is lost.
- **Cause:** `verify_commit` accepted the station that the client last saw and the current one, not the station at that commit.
- **Fix:** If the signer is neither, each SDK asks its node for the stations from that commit on. The node is also the source of the current station. A later station counts because it certifies the receipt of a retry.
- **First fix:** The SDKs read the last `realm.transfer` before the commit. That is an event of the root circle, so a credential that may not read it still got `unknown_outcome`. Accepting any organization's certificate would accept forged receipts.
- **Cost:** One request for each such receipt. A node of 0.3.0 lacks the route, and the outcome is then unknown.
- **Tests:** `tests/cases/writes/second_transfer_rejects_receipt.py`, and `second_transfer_rejects_scoped_receipt.py`.
