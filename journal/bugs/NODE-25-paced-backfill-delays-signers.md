# NODE-25: relayed signers catch up at 64 KB/s after their sources restart

- **Found by:** a model that tested the fixes of the signer node.
- **How it showed:** Two of four signers missed 40 s of large blocks and returned with peer links only. A withdrawal took 134 s instead of 6 s.
- **Cause:** A source chose the slow, descending backfill whenever its store could retain the gap, whatever its size.
- **Fix:** Once the backfill has used up its burst of 4 MiB, the source also passes blocks on from the other end, at 2 MB/s. The withdrawal took 9 s.
- **Cost:** The source fetches each such block once for each peer that lacks it.
- **Test:** `TestPeerDoesNotWaitForAPacedBackfill`, which also bounds the rate. `TestBackfillIsPaced` keeps its bound for a peer that has had its one fast copy.
