# LEDGER-405: blocks were slow for 35 s after two replicas had been paused (open)

**Found by:** A model that measured `fast` in emulated regions, in [one of three runs](../ledger-fast-blocks.md).

**How it showed:** With forks in 30% of the blocks and two of five replicas paused for 2 s, blocks came up to 5.7 s apart for 35 s.

**Attempt:** Three runs of `kaldera bench traders --regions --profile fast --signers 7 --gateway-count 4 --traders 400 --rate 300 --fork-probability 0.3 --duration 70s`, on four shared cores.
Each paused the first two replicas twice for 2 s. No call failed, and the worst p99 of an interval was 2.2 s. Two runs recorded the longest gap between final blocks: 0.5 and 1.2 s.
That load is light, so a cause that needs large blocks would not show.

**Test:** None. The cause is unknown, and no script has shown the bug, so an expected failure could only pass.
