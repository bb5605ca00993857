# LEDGER-68: a mirror that receives no contradicting block serves abandoned blocks (open)

**Found** by a model that tested the ledger's fixes. After `--abandon-lost-blocks`, a running mirror returned the abandoned block 5, while its `/v1/info` reported the recovered head, 104.

**Cause.** The fix of LEDGER-63 needs a contradicting block from the mirror's stream. In two cases none arrives:

- The ledger is below the mirror's last final height, where the stream starts. This lasts until the ledger reaches that height.
- The upstream is a mirror that has detected the contradiction, and so refuses streams.

**Not tried.** A mirror without a confirmed stream could compare the ledger's signed head with its stored header of that height, which covers the first case.
The second needs a mirror to pass on the contradicting header, which changes the protocol. An unsigned refusal must not count, because a correct mirror would then refuse too (LEDGER-67).

**Test.** `ledger68_mirror_serves_abandoned_block.py` is an expected failure. On 3 busy CPUs it failed 5 of 5 runs, and so did `--chained`. `--control` passed 5 of 5.
