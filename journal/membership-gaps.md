# Four gaps in membership, votes and evidence

A review of rules version 2 reproduced each of these.

## A vote on `bond_min` gave 60% custody

All owners raised `bond_min`, which should have cut a coalition from 60% to 48%. The signers below it became leavers, and leavers go
in an order that they can influence. The coalition's small members unbonded last and others reported lag, so only the honest small
members went. The coalition then had 72.3%.

Releasing all of them or none was not built: `signers_min` can always force a partial release. In version 3, `bond_min` applies to
candidates only. Owners who want a signer gone expel it by name. The simulation finds the fault in 3 of the first 100 seeds with
`--rules-version 2 --coalition-percent 63`.

## An expelled signer kept its seat

The latest request to leave was retained longest, and an expelled signer could renew its request with `Bond 1` and `Unbond`. Now the
expelled go first. Among them, the height of the expulsion replaces that of the request, or the same move would outlast a later expulsion.

## Posts that counted but paid nobody

The state accepted a posted signature in any lane, and nodes read only the first operation in lane 3. One signer could so prevent a
suspension, and 8 of 25 stopped payouts while the status said that all of them signed.

| Option | Judgement |
|---|---|
| The state rejects what nodes do not read | Not built. It needs a rules version, and the state machine would have to know lanes. |
| Nodes and the audit read every post, through one function | Chosen. It also repairs chains under version 2, and such a post now completes the payout. |

That alone left two cases: a post before the batch is final, for nodes with `wait_for_finality`, and a post before a node's snapshot.
So after each block a node also takes the signatures that the state has verified.

A simulation seed showed a further delay of posts. A fork dropped one post, and the next waited behind the gap in its lane, while its
node counted it as pending for three blocks. A node now repeats its pending posts after a fork.

## A vote on the tick size dropped a halt

A market vote set all of a market's rules, and replaced the scheduled one.

| Option | Judgement |
|---|---|
| Derive the subject from what differs from the rules in force | Not built. A tick vote that is signed before a halt and included after it would be a vote to resume. |
| A new operation | Not built. It needs a second list in the state and in the API. |
| A market vote without sizes is a vote on the halt | Chosen. Version 2 rejects such a vote, so no old block changes its meaning. |

A vote with sizes and a halt is now rejected, so that no halt is ignored silently. The activation splits each open or scheduled
vote into the subjects that it would have changed.
