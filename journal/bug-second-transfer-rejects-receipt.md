# A valid receipt is rejected after a second transfer

- **Found by:** a tester, a model, under plain load with two transfers 2 s apart.
- **How it shows:** A client last saw station A. The realm moves to B, which commits the client's write, and moves again before the client verifies the receipt. All three SDKs report `unknown_outcome`, and say that B is not the station. Nothing is lost.
- **Cause:** `verify_commit` accepts the station that the client last saw and the current one, not the station at that commit.
- **Open.** No fix was tried. It needs the station at a given commit from the node, as `former_station` gives it for records, in the HTTP API and three SDKs. Accepting any organization's certificate would accept forged receipts.
- **Test:** `tests/cases/clients/second_transfer_rejects_receipt.py`, expected to fail.
