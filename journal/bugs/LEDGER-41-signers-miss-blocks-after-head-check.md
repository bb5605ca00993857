# LEDGER-41: signers wait on a silent replica when the head check ends (open)

**Found** by a model that tested the fix of LEDGER-33. A minority stayed down after an outage. The signers applied the first block 2 to 4 s late, and its refund took 2 blocks.

**Cause.** The check's 503 makes each signer leave the healthy replicas. The fix of LEDGER-33 stays, because that bug was a wrong answer.

**Attempt.** Streams that carry only keepalives during the check paid the refund in the next block in 3 of 3 runs. Two runs of the package's tests then timed out, so that change is not included.
