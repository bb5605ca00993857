# CLIENT-2: A lane stayed blocked after the loss of a gateway and the leader

**Found by:** A model that tested the trader's write path.

**How it showed:** A cancel-all behind 300 lost orders had not executed after 300 blocks.

**Cause:** Nothing delivered a transaction whose call had returned, except 99 at each stall. Stalls were counted for each request, and requests ended first.

**Fix:** Every tracked transaction belongs to a batch until it is final (LEADS-1). Blocks count toward a stall across requests.

**Cost:** As in LEADS-1.

**Tests:** `TestLaneRecoversALongBacklogThatItsNodeAndTheLedgerHaveLost`, `TestBlocksOfEndedRequestsCountTowardAStall`.
