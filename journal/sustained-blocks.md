# Sustained blocks

## Problem

On the reference machines a block of the peak took a signer 57 ms, and 400,000 quotes a second took 129 ms. And although one block may take a second,
a node's lag grows if the mean of consecutive blocks exceeds the interval of 250 ms. No benchmark measured that mean.

    go test ./internal/core/replay -run '^$' -bench Sustained -benchtime 1x -sustained-blocks 20

The state has 3 million accounts, a million orders and 200 markets. A block's time runs from its verified form to the state hash and a signer's price feed.
`peak` and `quotes` imitate the trader benchmark, and every other mix fills each block. Each mix starts from the state that the previous one left.

## What each change gains

Mean ms a block on four cores of a quiet 32-core AMD EPYC machine, in three runs. Five such processes ran at once. The first four rows alternated with the other three.
Every build with rules version 6 ended each mix at the same state hash.

| Build, each with the changes above it | `peak` | `quotes` | `many_makers` | `dust` | `listed` | `short_ladders` |
|---|---|---|---|---|---|---|
| 699c950e | 80, 50, 57 | 146, 119, 113 | 195, 158, 162 | 315, 295, 296 | 491, 489, 468 | 352, 340, 332 |
| Rules version 6 and the fix of LIMIT-1 | 69, 55, 57 | 146, 121, 118 | 198, 164, 182 | 270, 236, 238 | 372, 323, 309 | 300, 298, 298 |
| [Trimming from a compact array](trim-scan.md) | 62, 48, 47 | 153, 115, 110 | 198, 174, 183 | 250, 192, 188 | 307, 272, 282 | 269, 297, 257 |
| [A ladder's side at once](ladder-batches.md) | 52, 45, 51 | 116, 83, 100 | 154, 123, 129 | 180, 164, 165 | 289, 249, 245 | 276, 254, 243 |
| [The price feed's sums by page](bugs/CORE-90-dust-levels.md) | 31, 30, 37 | 84, 88, 93 | 131, 125, 143 | 177, 178, 191 | 231, 237, 256 | 248, 262, 252 |
| The recent account list, and a tighter scan | 30, 26, 28 | 71, 76, 83 | 118, 118, 129 | 162, 173, 165 | 250, 240, 224 | 242, 254, 244 |
| **Levels updated on every core, and prefetches for short ladders** | **29, 27, 28** | **79, 75, 82** | 127, 125, 127 | 172, 158, 159 | 204, 201, 199 | 236, 237, 223 |

The slowest of the peak's 20 blocks fell from 66 to 92 ms to 34 to 37.

| Build | `fills` | `stops` | `swaps` | `due_stops` | `priority_cache` | `displacement` |
|---|---|---|---|---|---|---|
| Rules version 6 and the fix of LIMIT-1 | 346, 280, 285 | 267, 240, 233 | 278, 263, 236 | 155, 143, 137 | 236, 228, 235 | 210, 217, 218 |
| All changes | **263**, 249, **262** | 180, 185, 198 | 216, 228, 249 | 127, 119, 137 | 183, 178, 183 | 191, 193, 192 |

## The search

`-bench Sustained/search -search-count 9 -sustained-blocks 8` with the seeds 1 to 4 drew 36 mixes of ladders, calls, takers, FOK orders, stops, swaps and cancel-alls. The builds alternated on the same machine,
whose speed drifted by a fifth, and the sums of their 36 checksums are equal. The new build also [skips most scans](trim-scan.md#skipping-most-scans).

| Build | The slowest mix's mean, ms | Mixes above 250 ms | The median mix |
|---|---|---|---|
| Rules version 6 and the fix of LIMIT-1 | 298, 317, 254 | 6, 9, 1 | 184, 190, 170 |
| All changes | **258, 290, 290** | 1, 1, 3 | 156, 153, 175 |

No mix was over twice the median, so the search found no slow path. The slowest differed from run to run. All are ladders whose quotes cross, from thousands of accounts:
`ladders4(t4096,m6,o-524288,w2097152,q1)` took 258, 234 and 261 ms. The search is random and short, and has no dead-man switches, replacements or price falls.

The most expensive single blocks did not change measurably. `FullState/stops/withdraw` with one trade key took 1.39 to 1.74 s before and 1.67 to 1.81 s after in its slowest variant, with the search running beside it.

## Cheaper fills

The mix `short_fills` is the slowest of the search. In its profile and that of `fills`, a seventh of the matching goroutine's time applied level changes far from the best price.

| Change | Part that it shortens | Before, ms a block | After |
|---|---|---|---|
| Changes beyond a side's first four pages wait until the best level reaches them | Finding the best level | 29, 32 | 6, 6 |
| The quotes behind a ladder's crossing ones [rest together](ladder-batches.md) | The operations, with the first change | 144 | 133 |
| The next large block's event lists are allocated on an idle core, which holds about 45 MB more | Reserving the lists | 5 | Under 1 |
| The price feed searches the pages of 32 changes together | Applying them to its sums | 9 | 7 |

These are the profiles' means over both mixes. The last three changes were built together. The whole blocks were timed on four cores of a shared Intel Xeon, with two old and two new processes at once, twice:

| Mean ms a block | `fills` | `short_fills` |
|---|---|---|
| Before | 229, 236, 262, 277 | 224, 237, 157, 167 |
| **After** | **204, 202, 204, 227** | **186, 215, 146, 133** |
| Before, with a load average above 100 | 357, 446, 537 | 242, 290, 258 |
| After, likewise | 289, 365, 303 | 210, 307, 284 |

One run of the search's 36 mixes on that machine gave a median of 147 ms. The slowest took 243, 223 and 217 ms, and the last two of those have no fills. The old build did not run beside it.

Under that load, `peak`, `quotes` and `short_ladders` did not change measurably. The builds had equal state hashes in 22 mixes, and in a second run of 28 also equal orders, trades, ladders and rejections.

The boundary between near and distant changes moves only while none waits. A buy stop's rank can return with another slot after a fork, so a boundary that followed the first page would reorder its changes and keep the wrong slot.
`TestRankKeepsItsLatestIDWhileTheFirstLevelApproachesIt` fails for that variant, which the random tests passed.

## Wrong guesses

- We suspected rules version 6. It costs nothing measurable.
- We took the price feed's scan of dust for an attack only. It was the peak's largest gain: a side that lacks the required depth is read to its end, and the idle asks lie there.
  A live signer runs the feed after its signature exchange, so that part delays a payout only when the next block is already waiting.
- On the development machine single blocks took up to a second. Those were first touches of fresh memory, not the replay.

## What stands in the way

A replaced quote still costs about 0.6 µs on one core. No line has over 5% of that profile, and each ladder reads what the previous one wrote, so other cores cannot take a part.
`fills` closes or trades 266,000 orders of scattered accounts in each block, and its mean is only 9 to 19% below the interval. **So a filler can still make the lag of a slower or busier machine grow.**
The sure remedy is a lower cap on a block's weight, but 400,000 quotes a second need three quarters of the present one.
