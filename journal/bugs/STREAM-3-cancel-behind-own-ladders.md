# STREAM-3: A maker's cancel waits behind its own ladders (open)

**Found by:** The journal listed it.

**How it showed:** While 60 makers offer 2.4 million quotes a second, and blocks hold 533,000, a cancel takes 1.3 to 1.7 s at the p99 and up to 2.1 s.

**Cause:** A cancel needs every earlier sequence number of its lane, and the ledger gives each sender only its share of a full block.

**Why no fix is possible in this transaction format:** To fill blocks, a maker must have about two blocks of ladders signed and under way. If its share then falls to a tenth, those take twenty blocks, and nothing can recall them.
A cancel that passed them would be undone by them. A larger share for a lane with a cancel would go to every filler that appends one. A field with which a transaction consumes the numbers before it would work, but is a new format of the ledger.

**Attempt:** The window shrank by seven eighths of the omitted bytes instead of half. These are alternate runs of `streamload -rate 2400000 -traders 60 -quotes 100 -warm-up 0s -duration 10s` on a busy machine. It gained nothing, and was not kept.

| Window | Quotes a second | Cancel p99, s |
|---|---|---|
| In use | 521,000; 522,000; 460,000 | 1.3; 1.3; 1.7 |
| The attempt | 348,000; 520,000; 409,000 | 1.6; 1.6; 2.1 |

**Tests:** `TestSmallerShareDelaysACancelOnlyByWhatWasAlreadySent` holds the bound: three blocks of the maker's share, once what it had sent before that share fell has drained.
`TestExpectedFailureCancelWaitsAtMostThreeBlocksAfterTheMakersShareFalls` shows the wait in the same model.
