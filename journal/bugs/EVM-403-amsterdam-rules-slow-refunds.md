# EVM-403: refunds miss their deadline under Ethereum's Amsterdam rules (open)

**Found by:** A model. It is one of the [earlier limits](../earlier-limits.md).

**How it showed:** 20,000 transfers took 160 blocks instead of 40, because a full batch needs more than one block under those rules.

**Fix:** None was attempted.

**Test:** The expected failure with this id in `evm/internal/relay/known_bugs_test.go`.
