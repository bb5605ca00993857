# LEDGER-71: a fork let a replica with abandoned blocks copy the chain

**Found** by a model that tested the recovery fixes, as a remainder of LEDGER-64. A replica's backup was two blocks ahead of the recovered ledger, which then had a fork of depth 1 at the backup's head height.
The replica copied the chain, and listed an abandoned payment as final.

**Cause.** The source compared only the requester's head, whose branch number differed. The block below it had the same branch number on both chains, so its records stayed valid.

**Open.** `ledger71_fork_hides_abandoned_block.py` is the expected failure.
