# Loosened checks of the scenarios and the node's tests

A model that had loosened none of them compared each with the rules.

| Check | Verdict |
|---|---|
| `slow-leave` and `signer-rotation-after-failure` passed if nobody could ever leave | Tightened. The failed nodes now recover after the old last block, and every leaver must depart. With 25 nodes, 18 and 21 signers remained, as expected. |
| `signer-rotation-consecutive` expects 3 rotations, not 6 | The old count is impossible. The changes span 6 blocks, and each rotation takes one block to become due and one to be confirmed. A run with 25 nodes had exactly 3. |
| `signer-rotation` takes 7 blocks, not 6 | The old count is impossible. 3,000 transfers fill 6 blocks exactly, and X14 reserves slots for deposits. The scenario asserts exact counts. |
| The sell-off has 83 blocks, not 75 | The old length described a feed that followed fills, which X18 forbids. The 40 blocks for each refund are unchanged. |
| `refund-storm-slow` allows 42 blocks | That is a miss of P2, and the scenario only bounds it; see [KNOWN-3](KNOWN-3-refund-deadline.md). |
| The node's tests ignore starvation | No assertion changed. The detector reads the machine's load, so with it the tests depend on speed. `internal/node/priority` tests it. |
