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

## Version 1

Hand-written tests of version 1 would pin today's code, not the release. `generator_v1_test.go` instead produces 48 chains of 300
blocks from few, small values, and 979d1d4 computed their digests with the same generator. Today's code matched all of them at the
first run: state hashes, rejections, order events and snapshots.
