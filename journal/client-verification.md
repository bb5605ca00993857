# The Go client verifies and never votes

## The problem

The client guessed facts that nobody had signed. It compared nodes to learn the height, the block interval and a payment's outcome, and asked a node whether a key was a trade key.
Each guess had open bugs: KNOWN-13, CLIENT-91, 135, 140, 190 and 252, and NODE-181. Delivery was written twice, with timers inside the decisions.

## Decisions

- **One state machine**, `client/internal/submit`, ported from TypeScript and run on the same scripts. The direct path to the ledger is only a transport that imitates a node's updates.
- **Go still sheds a declined order without a no-op.** The no-op would add load in an overload, and delay the failure by three blocks. This is the one failure that rests on a node's word.
- **A payment's outcome is built from its receipts**, not compared with the node's. A comparison would have to list every field, and would miss the summary that the CLI prints.
- **No-ops have no salt.** Any process can then ask for the receipt of an earlier settlement, after the node has forgotten the conflict.
- **A payment refreshes its sequence number**, because nobody can prove an old conflict.
- **The CLI calls a provisional rejection `unconfirmed`**, so that every other code stays safe to repeat.
- **The network id is stored beside the key**, by chain id, because a key file is never rewritten. A loopback node may replace an id that it supplied, after a relaunch on the same ledger.
- **A remote node needs no id on a test chain, for calls that do not wait for finality.** Such a signature moves nothing elsewhere, and nothing is reported as final. Load generators rely on it.

## Wrong guesses

- A period in blocks seemed to need no current node once it was a signed time. A stale node forwarded the transaction 2 s late, which shortened the period (LEADS-2).
- An order that one node had called refused was shed when the next was overloaded, although the first had forwarded it.
- The direct transport kept the cause of a refusal for 12 blocks. A ledger that made more between two retries never made a refusal final.
- Ending a call 30 s after its no-op was signed failed the random fault test: an outage can last longer. Only a transaction that no no-op can replace ends so.
- The rewrite was expected to shrink the package. It did not; see below.

## Cost

Seconds for each CLI command on a devnet of four nodes with 3 s blocks, started just after a block. Three runs each, with 5461ec3 and this code running side by side on four shared cores.

| Command | 5461ec3 | Now |
|---|---|---|
| Deposit | 8.8 to 9.0 | 11.8 to 12.0 |
| Token transfer | 8.9 to 9.0 | 12.0 |
| Withdrawal | 12.0 | 12.0 to 12.1 |
| Wallet transfer, order | 9.0 | 9.0 |
| Rejected cancel, `--wait included` | 9.0 | 3.0 |

`BenchmarkSendUntilFinal/keys=30000`, three alternating runs, rose from 0.98 to 1.02 s to 1.25 to 1.28 s. It was not profiled.

| Source lines in `client/` | 5461ec3 | Now |
|---|---|---|
| The public package | 7,667 | 5,225 |
| `submit`, `nodepool`, `transport`, `verify` | | 1,088, 730, 557, 343 |
| Total | 7,667 | 7,943 |

The total includes receipts and the network id, about 620 lines, and unrelated features of the same period, such as split stream updates and statements.

## Still open

- A key from `key new` that has funds, has [never traded](trade-keys.md#a-key-file-without-an-account) and forgets `--account` acts for its own address. The result names that address and 0 orders.
- A payment whose sequence number another transaction took long ago can be settled only by a trusted node.
- Reads keep their own failover in `nodepool`. They share only the selected node with the machine.
