# An independent test of the shards of replaced keys

A model that had not written it tested the fix of [SEED-800](bugs/SEED-800-shards-of-lost-keys-are-awaited.md) against bd14aac3, with separate processes on 4 shared CPUs.
It found no new bug, and the fix stays. It found one cost: while lost keys own most shards, a ledger with a fast link serves more of the repair.

## Method

Ten signers followed one replica in `standard`, with blocks of 2 s. Each interval added 500 kB of incompressible data and one withdrawal.
Signers that had lost their keys replaced them in two groups, the second of which restored the threshold. A slow ledger link had 20 Mbit/s.
Three signers "without a link" lost all packets to and from the ledger just before the last `replace-key`. "Mixed" means that the ledger and five signers ran 0.5.0.

## Results

The table gives the megabytes of repair for all signers, over the 9 to 17 blocks around the replacements. The runs of one row differ in length by up to one block.

| Keys | Network | Runs of each build | From the ledger: bd14aac3 | With the fix | From peers: bd14aac3 | With the fix |
|---|---|---|---|---|---|---|
| 10 kept | | 1 | 0.2 | 0 | 0.3 | 0.5 |
| 10 kept | Slow; 3 without a link | 1 | 0 | 0 | 0 | 0 |
| 10 kept | Mixed; 9 forks | 1 | 0 | 0.1 | 0 | 0 |
| 7 lost | | 2 | 7 to 8 | 18 to 19 | 11 to 12 | 0.4 to 3 |
| 7 lost | 3 without a link | 1 | 16 | 19 | 13 | 7 |
| 7 lost | Slow; 3 without a link | 1 | 15 | 13 | 11 | 16 |
| 7 lost | Slow; mixed | 3 | 12 to 13 | 9 to 10 | 6 to 8 | 12 to 14 |
| 10 lost | Slow | 2 | 30 to 34 | 22 to 28 | 23 | 26 to 30 |

- **Payouts:** No audit reported a violation or a suspension. Three pairs of runs recorded the block of the last `replace-key`, and in both builds payouts resumed in the next one.
  The rotation followed one block later, or two in one run of bd14aac3. An earlier mixed run resumed one block later with the fix, but did not record that block, and two repetitions that did showed no difference.
  The longest withdrawal waits for the script's `replace-key`, so it does not compare the builds. With kept keys, none took longer with the fix. Both runs with forks ended with two payouts still unpaid.
- **Blocks:** With 7 lost keys and a fast link, the slowest signer had each of the last three blocks before or at the rotation after 0.1 s, and after 0.7 s at bd14aac3. The shared CPUs make such times rough.
- **The cost:** Every signer now requests its missing shards before any peer has the block, so the ledger serves them all: 2.3 to 2.8 times the bytes, and 200 kB for each signer and block.
  At bd14aac3 the timeouts expired at different moments, and the first signers served the others. The sum of both sources is about the same, and a slow ledger served no more than before.

## The two tests

Both fail with the earlier `repair.go`, pass with the fix, and use a simulated clock. No existing test changed. The second test's bound of three timeouts lies between the two measured results.
Neither counts bytes, and neither has a signer that keeps its old key.

## Not tried

`fast` and its regional shards, more than 10 signers, blocks of 4 MiB, delay between peers, several replicas, and forks while lost keys own shards.
