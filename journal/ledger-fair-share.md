# Keeping filler from delaying signers

## Problem

The fair share of a congested block was computed from all pending bytes. 230,000 accounts with one transaction behind a sequence
gap made it smaller than a heartbeat, and older filler took the rest of the block.

## Options

| Option | Judgement |
|---|---|
| Subtract transactions behind a gap | Not built. Filler behind the transfer cap, a hold or an authority change has the same effect. |
| Predict what is executable | Not built. It repeats the selection rules, and an underestimate lets filler take the whole block. |
| Raise the share in up to 8 passes, each counting the accounts that only a lack of bytes stopped | Chosen. The rules that execute also count. Tests with gaps, the transfer cap and holds fail on the old rule and pass now. |

That alone is not enough. Accounts are free, and about 8,500 with executable filler make a fair share smaller than a full post of
signatures. No rule that treats accounts alike can help. The ledger does know the keys in a priority account's authority, so their
accounts get 16 KiB of each congested block and 64 KiB of a full mempool. It remembers the last 256 such keys, so that a suspended
signer can return. That memory is not in the snapshot, and an operator that was never elected has no reserve.
