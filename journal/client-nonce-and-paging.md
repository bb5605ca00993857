# Two wrong answers of the TypeScript client

## One execution, two successes

Ed25519 is deterministic. Two clients with one key that withdrew the same amount at the same height signed the same bytes, and
both reported the one payment. Only the last option was built.

| Option | Why not |
|---|---|
| The Go client's random, unreachable expiry height | The TypeScript client promises that a transaction expires after 200 blocks, and infers failure from that. |
| A random expiry within a window | A window of 100 blocks still collides once in 100. |
| Count only the answer `accepted` as one's own | After a lost reply the client cannot tell whose submission the ledger has. |
| Append a no-op with a random 56-bit nonce | Chosen |

The nonce needs no rules version. A rejected malformed operation and a no-op both leave the state unchanged, so old and new
nodes compute the same hash. It costs one operation in each transaction, and a 979d1d4 node lists it as a rejection.

## Paging by time

CCXT pages with `since = last.timestamp + 1`. All fills of a block have one timestamp, so a page that ended inside a block lost
the rest.

| Option | Why not |
|---|---|
| Give each fill its own millisecond | It reports false times, and a block can have more fills than milliseconds. |
| End the page before the split block | Many loops stop at a page shorter than `limit`, and one block can exceed `limit`. |
| Extend the page to the end of the block | Chosen. A call with only `limit` stays exact, because it asks for the newest items. |
