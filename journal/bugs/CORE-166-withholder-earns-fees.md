# CORE-166: A signer that sends heartbeats but no signatures earns fees (open)

**Found by:** A model that read the rules of the listings and fees.

**Cause:** Fees follow the heartbeats. A batch executes with the first threshold of signatures that its collector has.

**No fix is possible from the blocks.** While batches are on time, a chain on which a signer withholds its signatures equals one on which they arrive last, as those of the most distant 30% do. The options were compared by reasoning.

| Option | Judgement |
|---|---|
| Pay the signers of the executed batches | Distant honest signers earn nothing, and a collector raises its own share by choosing whom to include. |
| Put a recent batch's signature in each heartbeat | A withholder signs after the batch has executed, when that helps nobody. |
| Have every signer post for a sample of the batches | A withholder posts for those alone. |
| Have every signer post for every batch | 100 more operations for each batch, each with gas on an EVM chain. A withholder's post still arrives a block after the collector needed it. |

**Attempt.** The first option's evidence was measured: a patched simulation counted each signer in the executed batches of the healthy phase (`kaldera simulate --profile fast --seeds 10`, 24 honest signers in four regions).
Of 280 batches, twelve signers were in all, six in 215 to 243, and the six of one region in none. So any rule that pays by executed signatures, even one that asks for a single one, leaves a quarter of the honest signers unpaid. No rule was changed.

Once its absence delays a batch, the posts show it, and its suspension ends its fees.

**Test:** `TestExpectedFailureSignerThatSignsNoBatchEarnsNoFees`.
