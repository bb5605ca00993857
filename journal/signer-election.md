# Health, removal and election of signers

These rules were derived by working through failure timelines, and each timeline is now a test in
`internal/signers/election_test.go`. The rejected rules were not built; the block counts are arithmetic on the default
parameters (a heartbeat every 10 blocks, staggered).

## An outage must not shrink the set

The obvious rule is "remove silent signers while the weight that heartbeats reaches the threshold". It fails at both
ends of an outage, because heartbeats are staggered:

| Moment | What the ledger shows | Result under the obvious rule |
|---|---|---|
| 30 nodes die together | They become silent three a block. After nine blocks 27 are silent and 73 look live. | Removals are sealed, though no threshold exists to sign them. |
| They return | They heartbeat over several blocks. At first 71 are live and 29 silent. | Removals of nodes that are already running. |

So silence has two periods. A node stops counting as live after 25 blocks, and becomes removable only after 60,
counted from the later of its last heartbeat and the last block without a live threshold.

## Lag needs two heartbeats

A node that resumes after a pause sends one heartbeat with an old height and catches up at once. Removing on that
heartbeat would punish the recovery. A second unhealthy heartbeat costs 10 blocks. A node at 1.5 intervals a block
passes the lag limit of 3 after about 12 blocks, so it is removable by block 32, and the lagging nodes themselves reach
and sign that rotation by block 48: half of the 100 blocks allowed.

A removed node needs three healthy intervals to return, because a slow node that has just loaded a snapshot looks
healthy for about 12 blocks.

Consecutive heartbeats are measured in heights, not counted. A counter can be advanced by sending two heartbeats in one
block, and a counter that ignores early heartbeats can be stalled by sending one every block.

## Leavers can destroy the threshold

With 30 signers of which 8 are dead, five healthy leavers would leave 17 live of 25, below the threshold of 18. Refusing
the whole rotation is safe, but it also blocks key replacements and joins, which are the way out. The election instead
retains leavers one at a time, latest request first, until the new set has a live threshold: here three leave.

## A live threshold was a wrong guess

The first rule sealed a rotation in the block in which it became due, if the new set's live weight reached its
threshold. "Live" means a heartbeat in the last 25 blocks, and that is too old for a step that cannot be undone. A run on
real processes showed it: 8 of 28 nodes died, three blocks later two running nodes left, and custody went to a set with
18 running members of 26, one short of the threshold. The old set could still have paid. A reading of the code had noticed
the same window and wrongly accepted it as a limit to document.

| Option | Cost | Result |
|---|---|---|
| Wait for the scheduled heartbeats | Up to 10 blocks a rotation | Not built |
| Count any heartbeat after the rotation became due | 1 block | Not built: while the confirmation waits, its first senders can fail too |
| Count only heartbeats of the last 3 blocks | 1 block | Not built: lagging nodes see the request late, so a set that needs them might never rotate |
| Healthy members in the last 3 blocks, lagging ones since the rotation became due | 1 block, and one more heartbeat from each node | Kept; `confirmation_test.go` and `signer-rotation-after-failure` |

A node that fails between its confirming heartbeat and the rotation's execution still goes unnoticed. No rule can
close that window.

## Undo by copy

The registry holds at most 400 operators, and about ten change in a block. Each block copies the slice of pointers and
only the operators that it changes, and caches each operator's digest. The previous registry is the undo record, so
rollback has no code of its own to get wrong, and readers need no lock.

## Key proofs are the one expensive operation

`SetSigningKey` verifies an Ed25519 signature, roughly a hundred times the cost of an order. Anyone with the minimum
bond could fill blocks with invalid proofs, so each owner gets one verification a block.

## What a second reading found

Each row was first shown by a failing test, in `limits_test.go`, `election_test.go` or `registry_test.go`.

| Sequence | Result | Rule now |
|---|---|---|
| One owner replaces its key, or leaves and returns, in every block | 90 rotations in 90 blocks; each exit can lower the limit | 12 requests at once, then one every 100 blocks |
| New candidates displace each other in a full registry, each with one invalid key proof | 800 verifications in a block for 800 candidates, with no bound | The verification belongs to the entry, so at most 400 |
| 8 of 30 signers report a wrong hash, and 5 correct ones leave | 17 correct signers of 25, below the threshold of 18 | Diverged weight does not count toward a new set's threshold |
| A vote raises the heartbeat interval to 100 and leaves `feed_fresh_blocks` at 40 | Two thirds are never fresh, so the price and the limit stop moving | A feed counts for at least 2.5 intervals |

A cooldown after every voluntary exit was the simpler rate limit. It was rejected because it also keeps an operator who
left once by mistake out for ten minutes.

An operation from an address that is no operator scanned the whole registry: 4.2 µs with 400 entries, or 2.2 s for a full
block (`go test ./internal/signers -bench Repeated`, one run on a loaded machine). An index makes it 0.2 µs.
