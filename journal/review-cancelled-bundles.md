# An independent test of cancelled bundles and of the ballots' checksum

A model that had written neither tested the fixes of [GAS-811](bugs/GAS-811-bundle-neither-raised-nor-cancelled.md) and [LEADS-820](bugs/LEADS-820-ballots-file-without-checksum.md), with separate processes. Neither fix caused a bug in these runs.

## GAS-811

Four nodes used geth with its default limits. Each row is one run of about 70 blocks.
In the first five, blocks omitted a bundle with a gas limit of 4.5 million until the base fee had passed its offer of about 198 gwei. Ten lanes submitted 130 transactions in all.

| Base fee | Cancelled bundles |
|---|---|
| Steady, 2% above the offer | 1. Without the fix, the bundle still blocked its gateway after 64 blocks. |
| Rising by 1.5% a block, to over 550 gwei | 1 |
| Alternating 5% above and below the offer | 1 |
| Falling by 3% a block | 1 |
| 200 gwei and then 159, with `--fee-cap-gwei 230` | 1 |
| From 280 to 400 gwei and back, with single transactions of 32 KB | 0. One waited from 379 gwei until the price fell. |
| 5 gwei | 0, and no cancelled batch |

Every transaction executed, at heights in its lane's order, and the audits were clean. All ten lanes paid the same fees, and each run with ten lanes paid its one withdrawal once. Only the bundles' wallet calls the changed code.

The relay cancels after one block above the offer. In the falling and alternating runs, the old bundle would have been payable within two blocks. That costs 21,000 gas, and the split bundles were in the next block.

## LEADS-820

A node restarted beside 60 `.ballots` files with one changed bit each, and listed no wrong ballot. The 19 cases of the script that found the bug passed, including a full disk and a rollback to 0.5.0.
The changed test only gains a case.

## What broke

[GAS-820](bugs/GAS-820-offer-stops-below-the-fee-cap.md), which release 0.5.0 also has, is open.

## Not tried

Reorgs and restarts during these cancellations, an endpoint with a least tip, a public provider, and mainnet's finality delay.
