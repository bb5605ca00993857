# KNOWN-2: without peer links, a filler delays payouts

- **Found by:** the project's journal.
- **How it showed:** With 25 signers that cannot reach each other, payouts took up to 12 to 19 blocks instead of 2.
- **Cause:** Each signer then fetches each whole block. That is 25 x 4 MiB in 3 s, or 93 Mbit/s for each of three replicas, beside Raft. The lag grows with each block.
- **Fix:** None. The bug is open.
- **Test:** `known2_partition_under_filler.py`, an expected failure.

| Block size | Payout latency in blocks, one run each |
|---|---|
| 4 MiB, the default | Up to 14 |
| 1 MiB, by `--block-bytes-max` | 2 in all 17 blocks, which confirms the cause |
| Prototype: 1 MiB for 20 blocks once 18 signers have posted signatures | 4, 5, 4, 4, 3, and then 2 in all 11 blocks |

The prototype was not kept, for two reasons.

- It does not keep the promise. The ledger learns of the partition only after it has produced full blocks, which every signer must still fetch.
- Its signal is not specific. Signers post when the mempool lacks a batch after 1.2 s. With working peer links and full blocks, batches arrived after
  1.0 to 2.8 s. So a filler alone would cut the capacity to a quarter, and could exclude traders more cheaply.

A specific signal would be each signer's own report that it fetched shards from the ledger. It needs a new field in every replica's and mirror's
requests, and would still be one full block late. Only a limit that holds in advance meets the 2 blocks: about 25 MiB divided by the number of signers.

**No delivery can fix it.** Without peer links, every byte that a signer gets has left a replica. On the reference network a threshold is 71 signers, which need 71 x 4 MiB = 298 MB
of each incompressible block. Three links of 100 Mbit/s carry 113 MB in an interval. So the lag grows whatever the order, coding or schedule, unless the cap is lower in advance,
and that would take three quarters or more of the capacity from every healthy network.

`known2_partition_under_filler.py --small-blocks` holds the bound that an operator can choose: with 25 signers and 1 MiB, each payout takes 2 blocks. CI adds `--stepped`, which [counts blocks and bytes](../timing-of-expected-failures.md).
