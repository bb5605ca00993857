# OPS-31: `scripts/check-upgrade` fails if c6e7c95 follows an earlier release

- **Found by:** a model that tested the rules.
- **How it showed:** With all three releases, it ended with a timeout while it waited for a block.
- **Cause:** It ran `ledger recover` only for this tree's binary, but the ledger of c6e7c95 needs the watermark too.
- **Fix:** It recovers at the first binary that knows rules version 3.
- **Cost:** None.
- **Test:** `scripts/check-upgrade` with all three releases.
