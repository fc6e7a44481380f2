# A valid receipt is rejected after a second transfer

- **Found by:** a tester, a model, under plain load with two transfers 2 s apart.
- **How it showed:** A client last saw station A. The realm moves to B, which commits the client's write, and moves again before the client verifies the receipt. All three SDKs report `unknown_outcome`, and say that B is not the station. Nothing is lost.
- **Cause:** `verify_commit` accepted the station that the client last saw and the current one, not the station at that commit.
- **Fix:** If the signer is neither, each SDK asks its node for the last `realm.transfer` before that commit, and accepts the station that it names. The node is also the source of the current station.
- **Cost:** One event query for each such receipt.
- **Open:** Transfers are events of the root circle, so a credential that may not read it still gets `unknown_outcome`. That needs a new route. Accepting any organization's certificate would accept forged receipts.
- **Tests:** `tests/cases/writes/second_transfer_rejects_receipt.py`, and `second_transfer_rejects_scoped_receipt.py`, which is expected to fail.
