# CORE-1: two distant orders pinned the price of an idle market

**Found by** a model that tested the state machine and the price feed. **Promises:** G5, B1.

**How it showed.** With a bid at 0.001 and an ask at 1,000 in KAL/USD, that price stayed at 1.000 for 240 blocks after KAL/COIN fell by 90%.

**Cause.** The feed added up moves. A market copied each proposed move of its token's other market, unless it had both a bid and an ask, and
the cross rate was reset whenever it no longer explained the prices. So a move that was skipped or copied twice became permanent.
CORE-2, LEADS-10 and the double fall of KNOWN-22 have the same cause.

**Fix.** Each token has one value: its first market's reference price, clamped to the converted quotes of all its markets. Each market reports that
value at a kept cross rate, clamped to its own quotes. A clamp never changes the rate. The node saves the rates in `data/cross-rates.json`.

| Option | Result |
|---|---|
| The lowest converted reference price as the value | Not built. Two halves of the weight with different rates would lower each other's market without end. |
| Always the genesis rate | Not built. It needs no state, but after one coin has really moved against the other, a thin book would cause a false fall or rise. |
| Change the rate whenever the two median spreads exclude it | Not built. Two medians can have one block in common, so a quote that leaves just after a move would shift the rate for good. |
| Change it when both markets are narrow or configured, and exclude it in 21 of 41 blocks | Built. |

**Cost and limits.** One more file in `data/`. A node without it takes the rates from the reference prices, which is wrong while a quote holds one of
them back; the median corrects that unless most of the weight loses the file at such a time. An idle market now follows a configured price of its token's
first market, as far as that market's quotes allow. The 25% that makes a spread narrow is a judgment.

**Tests.** In `internal/controller/pricefeed`, these failed before the fix: `TestDistantQuotesDoNotPinAPrice`, `TestFallInBothMarketsCountsOnce` and
`TestNarrowQuotesThatLeaveJustAfterAFallDoNotChangeTheCrossRate`. `TestCrossRatesSurviveARestart` in `internal/node` fails if the file is not loaded.
