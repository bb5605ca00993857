# Wrong answers at the edges

**Problem.** Models that used release 5461ec3 as traders and operators found ten ways in which a client, a command or a report
gave a wrong answer while the exchange itself was right. Each fix covers the kind of fault, and each has a test that fails without it.

## Editing an order

A bid for 5 filled 2. After `editOrder` with the same amount it bought 7, `fetchOrder` said 5, and post-only and the expiry were gone.

| Option | Result |
|---|---|
| Read the order, and repeat its terms | Built first, and still the path under rules version 4. It costs a request, fails for an order in the mempool, and cannot see a fill between the read and the block. The order's count of fills restarts. |
| A named amount stays the open quantity, as documented | Breaks nothing, but the most natural call, which passes `order.amount` back, still buys 7. Reducing 5 to 4 after an unseen fill of 2 buys 6. |
| The same, but an amount equal to the order's means no change | Fixes that one call. The reduction still increases the purchase. |
| The amount includes the fills, and the exchange resolves it | Chosen. No timing makes an order trade more than its amount. A bot that tops up a quote must now use a new id. |

The amendment is a set of kept terms on `ReplaceOrder` with its own kind byte. The first plan was a new operation type, which a dozen type
switches would have had to learn; as a field, only the state machine and the audit's expiries changed. History indexes fills by an order's
sequence number, which an amendment changes, so the details of an order now also scan the account's earlier fills with its id.

## Large stream updates

Cancelling 100,000 orders made one message above the Go client's limit of 32 MiB, and `Subscribe` reconnected without end.
A higher limit fixes one client and no other library. Parts with their own cursors would need a position inside a block in every cursor.
Parts without a cursor, which the client joins or discards, keep "exactly once" as it was. Only an update above 1 MiB is split.

Splitting alone was not enough: the write timeout of 15 s covered a subscriber's whole queue, so a slow link would still have looped. A write now
takes at most 1 MiB of the queue. The test's link of 100 kB/s fails without that.

## Long statements

A client could halve a refused period, but from 1970 that takes about 17 refusals to reach three hours, and each may be a replay from the genesis.
So the node names the time of the first row that does not fit. The client checks that the balances agree where it joins two parts.
One block with over 150,000 rows for one account still has no statement.

## The smaller decisions

- **Lists.** With `since` the client already read every page and then dropped all but 100 records, so that default limit is gone at no cost. Any other cut is marked.
- **Memos.** The payout id must stay in the memo, because the audit matches payments by it. Every display now has the whole memo.
- **Error classes.** A test calls 25 methods with a wrong type in each position. It found eight that threw another class, where the report had named one.
- **Prices.** Refusing root, or giving the file to the directory's owner, both guess who the node's user is. Prices are public, so the file is readable by all.
  The ledger's files are private, so `ledger recover` and `ledger restore` refuse another user's directory.
- **Empty arguments.** Three checks of single flags had missed positional arguments, lists and the memo. One check of the command line replaces them.
- **The audit.** A miss outside P2's conditions is still no violation and exits with 0, since it would fail every later audit of that chain. It is listed, and P2 says `MISSED`.
- **nginx's `sndbuf`** belongs to a listening socket, so it covers both servers on port 443. Moving either would break its published URL. Only a comment says so; this is not fixed.

## Tests

A profile put half of the server tests' processor time in creating and syncing the history's files. On one loaded machine with 4 cores, one run each,
a tmpfs took them from 30 to 18 s. With a virtual clock too, the history's tests went from 13 to 5 s. The three tests of a full disk keep the real clock,
because the writer sleeps while it holds a mutex, and `synctest` then never advances. So do the server tests that use sockets; none asserts a duration.

No fix adds work to signing or payment, and latency was not measured.

## Independent test

On real processes:

| Fix | What held | What broke, and is fixed |
|---|---|---|
| Amendments | Two keys edited three bids of 10 KAL during 40 sales, with forks that drop transactions. Each bought exactly 10, kept its terms, and its totals matched its fills. | Each amendment left a closed order with the fills of its successor, so the list summed to 7 for 3 traded. A rejection for a quantity below the fills blamed the lot size. |
| Stream parts | TypeScript received 60,000 cancels, 24 MB, at 120 kB/s, and across a disconnection. | Go looped at 400 kB/s: its pong waited behind the socket's buffer, so it reconnected every 18 s. The node's ping had the same fault on a virtual clock. Arriving bytes and a backlog now replace the pings, and Go passes at 120 kB/s. |
| Statements | 225,000 rows were equal in the CLI and TypeScript, from a whole and from a pruned node. | |
| Lists | 75,000 fills with `since`; deposits for another account | A list whose limit ended just above pruned records had no mark. |
| Prices | | The same kind: after one payment under `sudo`, the key's `.networks` file kept its owner from cancelling. |
| Tickers | The fallback to daily candles, which now has a test that fails without it | |

An empty `--memo` is accepted again. It sends what an absent one sends, and a withdrawal's memo is no exchange's tag, so the refusal protected nobody.

`net.ipv4.tcp_notsent_lowat` could replace nginx's `sndbuf` without moving a URL. At 131072 a slow reader had 200 kB queued, against 293 kB with `sndbuf` and 1,259 kB with neither.
It is a setting of the host, so a copied nginx file alone would no longer protect the ledger, and the gain on a long link was not measured. `sndbuf` stays, and its comment names the alternative.

The scenarios' traces still have no amendments, so that their figures stay comparable between releases. The simulation and the promise check send them.
