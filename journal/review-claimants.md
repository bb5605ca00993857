# Review of the claimants, the index after a fork and the rotation

A model that wrote none of them tested the fixes of ROLE-700, NODE-400, PEAK-700, LEDGER-164, CORE-33 and KNOWN-18. It then wrote the two fixes below, which no other model has tested.

## What broke

| Fix | Result |
|---|---|
| ROLE-700 | [SHARE-700](bugs/SHARE-700-older-claimant-stops-the-start.md): the ledger did not start after a power loss. Fixed. |
| ROLE-700 | [SHARE-701](bugs/SHARE-701-spare-key-confirms-a-backup.md): a spare key replaced final blocks. That part is undone, so a resume after a theft needs `--witness` again. |

## What held on real processes

Each is one run on 4 CPUs of a loaded machine.

| Case | Result |
|---|---|
| Three replicas, and a claimant and a filler that flood bytes and transfers, through a failover and a power loss. Both profiles, with intervals of 1 s and 500 ms | Nine withdrawals took at most 2 blocks in each, nobody was suspended, and the audit passed. Deposits were final in 5 blocks, and in 6 to 14 in `fast`. |
| NODE-400: the start block is pruned | A false signing key ended the node. While the archive was missing, a signer restarted and paid. The false node ended once it was back. |
| PEAK-700: 15 forks and kills, each with the index from before the fork | No rebuild, against 15 before the fix, and all 2,416 lookups matched the blocks. They also matched with two runs of 0.5.0 in between. |
| KNOWN-15: a gap of 4,500 blocks, and a fork | The signers caught up through the push, and paid. |

The rotation took 0.25 ms of a block's 234 ms in a CPU profile of `BenchmarkMempool/full_mempool`, changed to `fast`. That load fills its share at once, so it is not the longest scan.

## Not settled

OPS-301's script, with 50 and 25 signers, failed in one of three runs, with a withdrawal of 4 blocks. Another suspended two signers. Its signers fetched 57 to 92 MB of missing shards, and 13 and 23 MB in two controls.
The role had moved in both runs that printed it, and the shards then have the same owners as in the control.
Run side by side on the same CPUs, the case and its control both took up to 6 blocks and fetched 99 and 133 MB. So a lack of CPU time suffices for a failure, and the script needs an idle machine.

## Changed tests

- OPS-400's replacement is right about the cause, but set `MayOmitForks` itself, so it did not cover the audit of a network. A second test now does.
- The restore of a killed mirror without a recorded height must now be refused first, and the test keeps its earlier assertions. It is stricter.
- The two larger fixtures of `exclusion_test.go` keep their assertions. Without the added accounts, the rotation would include the trader and hide steps 2 and 3. LEDGER-164's tests are stricter.

## Not tried

LEDGER-164 and the rotation were only read, and run through their Go tests. Not run: a claimant with 128 keys, a full disk or a full mempool, and OPS-400 after a real restore.
By reading, a claimant is also exempt from `--accounts-max` and the restriction of a full disk, as custody is.
