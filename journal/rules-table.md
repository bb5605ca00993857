# One rules table, built forward

## Problem

Rules were selected in four ways: an interface of 34 methods in the registry, one of 11 in the exchange, ten flags, and version predicates. Old versions
embedded the current one and overrode what differed. So the default for any new behaviour was "in every version": an edit of a current method changed
versions 1 to 4 unless its author remembered to copy the old body into an override. Version 5 was about to take edits in several places at once.

## Freezing version 4 first

Before any change, the code of release 5461ec3 recorded the digests of 36 generated chains of 200 blocks, six of their snapshots, and the hash of 12 chains
that fill the book, the limit and the queues. Twelve of the 36 start under versions 1 to 3, and all twelve reach version 4 by a vote. The chains also send
operation kinds that did not exist yet, with the bytes that version 5 later gave a meaning. That pins their rejection as malformed.

## Options

| Option | Result |
|---|---|
| A table of functions in each package, as go-ethereum's jump table | Not built. The functions need each package's private types, so it is four tables, and nothing shows what a version changed as a whole. Five of the registry's methods only returned a constant. |
| One table in `internal/core/rules` | Not built. `protocol` needs it for the parameter count and the genesis, and may not import the core. |
| **One table of named fields in `protocol`** | Built. Each version copies the previous one. A new field is off in every released version. |

Version 2's budgeted matching keeps an interface, `matcher`, because it has state and replaces ten steps. The field `BudgetsRemovals` selects it, so the
table is still the only selector. The wrappers for versions 1 and 3 and for the upgrade from version 2 became branches.

A table does not stop an edit of shared code from changing an old version. Only the recorded hashes do. To see how much they cover, each of the 37 assignments
of versions 2 to 4 was removed in turn. The generated chains and the stored files caught 32. The other five were the refusal of Bech32m addresses, the
index of recent bids, a FOK order's own budget, a leaver's lapsed approval, which takes 28,800 blocks, and the second decision of a block. Unit tests had
those, but compared version 3 with "the newest", which had just stopped meaning 4. They now also run version 4, and catch all five.

## What nearly went wrong

- **A new kind inside a delegation.** The old decoder fails on the whole payload. The new one decodes it, so the trade key would be checked first, and
  the reason would change from `malformed_operation` to `not_authorized`. An unknown operator kind would even use up a ballot of the block's limit.
  `DefinesOperation` therefore runs before anything else reads the operation.
- **The header decides an activation.** A vote for version 5 lapses under header version 1. Applied to unknown versions too, that would make "an upgrade is
  required" depend on the block, and a fork could return that error after the chain had rolled back. An unknown version always halts, as under 5461ec3.
- **Header version 1 under rules version 5** is replayed with the default interval instead of halting. The ledger never produces it, because a version 5
  authority names owners, which needs header version 2, and header versions never fall.

## Cost

Source: 742 lines added and 614 deleted, of which about 100 added lines are the encoding of deadlines. The review expected 150 fewer lines; the table and its
comments take about 190. Tests: 304 lines for the freeze. The stored chains of all four versions keep their hashes.
[signed-deadlines.md](signed-deadlines.md) has the block times, which show no change.
