# CHAIN-2: on an accepted chain with slow finality, no signer was healthy

**Found by:** A model that tested 699c950e.

**How it showed:** With finality after 21 s, all nodes were `lagging`, and no rotation followed (E25).

**Cause:** A heartbeat reports the node's final height, which trails the chain by the finality delay. The launch accepted 30 s, and `lag_blocks_max` allows 3 heights beyond the usual 2.

**Fix:** `chain-id` and `deploy` refuse a delay above `lag_blocks_max` + 1 heights, and above 7, which the relay's pool and a heartbeat's expiry allow. `verify` keeps 30 s, so that an operator can join a running exchange. The rules cannot subtract the delay: no block states it, and a node could claim any.

**Cost:** The launch accepts about 12 s instead of 30 s. An exchange that already runs on a slower chain must vote for a higher `lag_blocks_max`; that was not run.

**Test:** `TestLaunchRefusesAFinalityDelayThatMakesEverySignerLag`. The original script now ends at the refusal, so a copy ran five operators at the bound of four heights, with 2 and with 3 blocks a height. All were healthy, the set rotated, and six withdrawals were paid.

**Second fix:** The rules can subtract a delay that every signer shows. From version 6, a heartbeat on an EVM chain may lag by `lag_blocks_max` plus the least lag of the active seats that are not silent, up to 5 blocks.
A quantile was rejected, because a coalition could then raise its own bound. One seat that reports no lag restores the old bound, and the vote remains for that case.

**Cost:** Signers that are all equally slow count as healthy for 5 more blocks. After finality has slowed, signers are `lagging` until each has sent a heartbeat. The audit still names `lag` as the cause of the payouts' delay.

**What remains:** Earlier rules, and a finality beyond seven heights, which was not run again.

**Test:** `TestLagThatEverySignerSharesIsHealthyOnAnEVMChain`. On geth, five operators' finality slowed to seven heights. Before, all were `lagging`, and a departure caused no rotation in 130 s. Now all were healthy, and the set rotated.
