# PUSH-700: an unregistered node halts a signer with a retired producer key

- **Found by:** a model that tested the second attempt at [KNOWN-15](KNOWN-15-false-routes.md), whose author had suspected it. No release has the bug.
- **How it showed:** A backup from before a handover ran as a separate replica, and an unchanged node with an unregistered key followed it. A signer that was cut off took over 30 blocks of that branch
  as final and reported `live`. When its link returned, it halted with `final_fork`. So did a wiped signer that had seen the handover, and a signer beside a backup that had the current key.
- **Cause:** A node without a ledger link took final blocks from any key, if they led to a head that was dated now. The holder of a producer key chooses the date, and the node lacks the block that retires that key.
- **Fix:** The push connection was reverted. Only the keys that a node knows, and its own endpoints, supply its blocks again.
- **Cost:** KNOWN-15 is open again. That outage ends when one signer reaches the ledger, whereas a halt needs an operator.
- **Test:** `push700_unregistered_node_halts_signer.py`, which fails with the push connection.
