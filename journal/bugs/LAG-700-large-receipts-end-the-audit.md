# LAG-700: one block with many logs ended every audit

**Found by:** A model that tested the second fix of [EXTERN-5](EXTERN-5-truncated-logs.md), which caused it.

**How it showed:** On geth with its defaults, three transactions of a stranger spent 50 million gas on empty logs. That block ended a range of the audit, which failed after 122 s with "unexpected EOF". 5aca3725 passed.
Ranges follow from the genesis, so each new audit meets the same block.

**Cause:** The audit needed the receipts of a range's last block. They had 45 MB, and a response may have 32 MiB.

**Fix:** If the receipts cannot be read, the audit asks for that block's token logs by its hash, which is as certain, and takes its sentinel from the block before.

**Cost:** Such a block costs up to 32 MiB and two requests for each coin. An endpoint without `eth_getBlockReceipts` works again, at that price for each block with logs.

**Test:** The cases "oversized receipts" and "no receipts" of `TestListLogsIsCompleteDespiteLimitsFailuresAndLag`.
