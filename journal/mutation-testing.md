# Mutation testing

**Problem.** Six one-line changes to safety checks passed every test of the first release. Statement coverage did not show such
gaps: `registry`, `exchange` and `replica` had 94% to 96%, and up to 18%, 20% and 34% of their mutants were not killed.

## Tool

| Option | Result |
|---|---|
| Compile and run a package's tests for each mutant | Not built. The three large packages take 10 s each, so 4,900 mutants would take up to 14 hours of test time. No published tool was tried. |
| One binary with every mutant; a trace selects the tests in which a mutant changes a value (`tools/mutate`) | Chosen. The whole run takes 8 minutes with 12 workers on a shared machine. |
| A budget of 1.5 s of tests for each mutant | About 5 minutes, but too many results were undecided to work from. |

```sh
go run ./tools/mutate -budget 20s -tests './internal/core/... ./proof' \
  ./internal/core/{registry,exchange,payout,replay,book,merkle,dense} ./proof
go run ./tools/mutate -budget 20s -tests ./internal/replica/... ./internal/replica ./internal/replica/cosign
```

## Counts

Both columns are of one copy of the production code, taken just before 2d72a92. "Before" is that copy without the tests written
for this purpose. After each later addition of tests, only the survivors of the functions concerned ran again.

| Package | Mutants | Not killed before | Not killed after | Equivalent | Performance only | Open |
|---|---|---|---|---|---|---|
| registry | 1,267 | 227 | 29 | 10 | 17 | 2 |
| exchange | 1,454 | 290 | 115 | 14 | 84 | 17 |
| payout | 252 | 53 | 8 | 2 | 4 | 2 |
| replay | 50 | 8 | 1 | 0 | 0 | 1 |
| book | 457 | 156 | 74 | 6 | 65 | 3 |
| merkle | 160 | 24 | 17 | 3 | 13 | 1 |
| dense | 159 | 40 | 38 | 0 | 37 | 1 |
| replica | 688 | 237 | 35 | 10 | 13 | 12 |
| cosign | 342 | 70 | 14 | 4 | 8 | 2 |
| proof | 68 | 10 | 0 | 0 | 0 | 0 |
| total | 4,897 | 1,115 | 331 | 49 | 241 | 41 |

The last three columns are model-labelled from reading the code, not proved. "Not killed" includes the mutants whose budget ended
first: 244 before and 140 after. The tests of the node, the audit and the simulation did not run. So "before" is an upper bound, of
which 871 are certain for these packages' tests. The tool mutates no constant, loop condition as a whole, shift or struct field value other than a Boolean.

The 41 open mutants can change behaviour, or were not shown not to:

| Kind | Count |
|---|---|
| A decoder's early exits and size bounds on a corrupt snapshot, which is refused anyway | 8 |
| A replica's cleanup, retries, error handling and feed sampling | 14 |
| Displacement and eviction: two ties, the edge of the budget of failed visits, and a floor on the fullest market that no test reaches | 7 |
| Others: saturation near 2^64, early exits, redundant assertions, an error's text, edge cases of outages and thefts | 12 |

## What the tests missed

No survivor showed a bug in production code. One showed a redundant check of version 1, which is deleted. These changes had passed:

- The state hash omits the queued payouts.
- A vote, an expulsion or a price fails at exactly the threshold. Bonds of 5,000,000 never sum to a threshold; weights of 1 do.
- A replica stays live while it replays a suspected theft.
- The collateral rises before the rotation that raises it has executed.
- A withdrawal below the minimum, or a deposit of an unlisted coin, is accepted.
- A failed post is never retried.

A wrong guess: the message of 2d72a92 says that no test covered the hashing of controls and fee remainders. Those mutants were only
undecided. Applied together, they fail `TestStateHashCoversEveryBitOfASnapshot`, which lay beyond the budget. Undecided is not survived.

## Displacement and eviction under version 4

A later run of `-match 'evict|displace'` with the exchange's own tests killed 192 of 221 mutants. Four of the other 29 then got a test:
a reduced bid's standing amount, the lots above a market's share, the earlier bids of the new bid's market, and the ranking while custody is frozen.
By reading, none showed a bug. The remaining 25 are capacity hints, early exits, boundaries and ties, and the amounts of skipped bids. The other open mutants of the core did not run again.

## Version 1

Hand-written tests of version 1 would pin today's code, not the release. `generator_v1_test.go` instead produces 48 chains of 300
blocks from few, small values, and 979d1d4 computed their digests with the same generator. Today's code matched all of them at the
first run: state hashes, rejections, order events and snapshots.

## Replication, delivery and submission

**Problem.** The reviews of these three parts ran the tool on only some of their mutants, and did not classify the survivors.

Every mutant below ran without a budget, at c1cb870. The relay and the engine's report changed just afterwards, so they ran again at 070d802.
So did `confirmation.go`, with one stricter test. The three runs take about 6 minutes together on 10 cores.

```sh
go run ./tools/mutate -match 'replication/|store/raft_log' ./internal/ledgersim/replication/... ./internal/ledgersim/store
go run ./tools/mutate ./internal/controller/{delivery,relay} ./ledger/shard ./internal/node/ledgerclient
go run ./tools/mutate \
  -match 'gateway/|server/(submission|waiter|progress|ledger_routes|overload)|^client/(node_batch|node_transport|submission|overload)' \
  ./internal/node/gateway/... ./internal/node/server ./client
```

With `-previous` and `-tests`, the relay's survivors then also ran against the controller's tests. Those of the replica's group, leadership,
membership, reads, session, datagrams and socket setup ran against the tests of `ledgersim/service`. The tests of the node, the scenarios and the
network simulation did not run. The ledger's `service` package, the client's failover of reads and the TypeScript client were not mutated.

| Code | Mutants | Killed | Equivalent | Timing, cost or logging | Unreached error | Open |
|---|---|---|---|---|---|---|
| `replication` | 689 | 562 | 9 | 72 | 19 | 27 |
| `consensus` | 378 | 348 | 11 | 13 | 3 | 3 |
| The Raft log | 89 | 77 | 0 | 2 | 10 | 0 |
| `delivery` | 1,110 | 1,033 | 15 | 58 | 3 | 1 |
| `relay` | 393 | 372 | 3 | 17 | 0 | 1 |
| `shard` | 114 | 103 | 3 | 0 | 8 | 0 |
| `ledgerclient` | 388 | 330 | 2 | 53 | 0 | 3 |
| `gateway` and its three packages | 887 | 809 | 15 | 61 | 0 | 2 |
| The server's submission files | 515 | 441 | 8 | 59 | 2 | 5 |
| The client's submission files | 657 | 559 | 10 | 79 | 5 | 4 |
| total | 5,220 | 4,634 | 76 | 414 | 50 | 46 |

The last four columns are model-labelled from reading the code, not proved. "Equivalent" includes a guard that another check repeats.
"Timing, cost or logging" includes a threshold that moves by one unit, and the early release of a timer or a connection. An "unreached error" is a
failure of a library or a socket, or a call during shutdown, that no test causes. A few kills depend on scheduling or on a random delay, so
the counts differ slightly between runs of the same code.

The 46 open mutants can change behaviour, or were not shown not to:

| Kind | Count |
|---|---|
| A replica's sockets: the limits and the eviction of connections, the proxy setting, a late pong, and the kernel's count of received bytes | 21 |
| A replica's start and stop: stale messages, a rejoin without a source, and a watermark directory of another user | 6 |
| Guards that matter only in a race between two goroutines | 5 |
| State that delivery and the follower discard, and the fallback of a call that is not urgent | 5 |
| The server: a starved signer's refusal of a submission, edge cases of a pruned history, and the OpenAPI description | 5 |
| The client's queue: its order, and a second check of its bounds | 4 |

### What these tests missed

In the first complete runs, each package's own tests killed 216 of 443 mutants in `replication`, 279 of 369 in `consensus`, 774 of 1,043 in
`delivery`, 203 of 388 in `ledgerclient` and 667 of 876 in the gateway. The code has grown since, so those totals differ from the table's.
The tests mostly ran a whole network and checked its end state, which a retry repairs. The new ones give one part a single input, and check its
next output. These changes had passed the tests of their packages:

- The delivery engine adopts a branch that replaces a final block.
- An append without a new term erases the replica's vote. A rollback that a heartbeat revealed is forgotten at a restart.
- A read is confirmed at the commit index of an earlier read.
- A datagram's tag ignores its content, or its key does not depend on the producer key.
- Followers forward no entries. The test of the transfer time passed, because its emulated links have no limit on bandwidth.
- The relay submits the transactions of any account for a peer.
- A late refusal undoes an inclusion in the forwarder. A submission's response has no heartbeat, and never reports a stale node.
- The Go client takes two different outcomes for a confirmation, or says that nothing was sent after status 502.

No survivor showed a bug in production code. One showed a nil check in the delivery store that cannot fail, which is deleted.

### Fuzzing

The watermark file, the query for a log's tail, the stored Raft log and the promise check's submission lines had no fuzz target, and now have one.
Code that only passes a replica's answer or a benchmark's own data to a library's decoder has none. All 66 targets ran for at least 20 s.
Three inputs failed, and each is now a seed:

| Input | Result | Fix |
|---|---|---|
| Another replica asks for the tail after an index of 2^63 or more. | The Raft library panicked in the handler. | The log compares the index first. |
| The stored Raft log lacks its first entry. | The library panicked at the start. By reading, a later gap would have shifted the indexes. | The start fails with an error that names the entry. |
| A history manifest lists a candle file. | The decoder panicked on a zero manifest, which only the fuzz target passes. | The decoder allocates its map. |

Two runs ended with `context deadline exceeded` at exactly their time limit, and saved no input. Each of those targets passed another run of 20 s.
