# LAST-701: a sender's orders use the turns of its cancel

**Found** by a model that tested the rotation of small transactions (KNOWN-18), with a filler and blocks of 512 KiB. Behind 20 orders of its sender, a cancel took 8 to 11 blocks instead of at most 4. 0.5.0 excluded such traders altogether.

**Cause.** A sender's earlier small transactions, in any lane, use its turns in the rotation.

**State.** Open, with no attempt at a fix and no test.
