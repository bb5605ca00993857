# A node's part when the ledger resumes

## Problem

The producer also signed the blocks that a restored ledger has lost. Nodes guessed which branch was present: from timestamps, from the pace at which a peer's head rose,
and from unsigned queries. [NODE-82](bugs/NODE-82-live-peers-supply-abandoned-blocks.md) took four fixes and a regression, and stayed open. A signer without a ledger link could not show its headers at all.
Nodes also guessed the block interval from timestamps, which failed while the ledger repeated one (NODE-183).

## Reports

`resumption.Reporter` is a state machine of its own, beside the controller and the delivery engine. Inside the controller it would have needed an exception for each state that signs nothing.

| Relay | Posts a second at 100 signers (computed) | Result |
|---|---|---|
| Each node sends the proposal to all peers, and posts their reports | 10,000 | Rejected |
| A node asks peers only when no endpoint answers | 100 | Rejected: an endpoint that lies could hide the proposal |
| Each idle node asks two peers a second, and answers by the same route | 300 | Built |

In the tests, one ledger link carries the reports of 25 nodes in a mesh, and of 9 in a line, within the ledger's 10 s for objections.
A node reports for every proposal that it sees. Only the copy that it offers to peers is chosen by the producer's time, so an old or future-dated proposal hides no other.

A node that has just loaded a snapshot has no header for it. Its older headers would support a head below that snapshot, so it then sends them without a signature.

## Epochs

The delivery engine keeps the lowest verified header of the newest epoch. Heights count only within that epoch, so the ledger's height can now fall.
An earlier fix of NODE-82 had failed because it could not.

- **The proof of a loss** compares that header with the node's highest signed headers. The first draft used only the chain's final height. By reading, that halts a correct node
  which loads a snapshot of the new epoch and then hears from a lagging peer. The header must be at or below both final heights.
- **Attestations.** Peers on lost blocks attest heights that the new chain reaches later, and a threshold of them would then halt an emptied node. So an outdated peer's attestations are dropped.
- **Shards.** Ignoring outdated peers altogether would stall the first block of each epoch, because all peers are outdated until they have it. So the filter is on the block's epoch.
- **Snapshots.** Refusing every snapshot of an earlier epoch would make an emptied node replay from the genesis after each ordinary power loss. So one query remains:
  such a snapshot is loaded if the ledger serves its certificate's block. The answer is unsigned, but only selects a snapshot.
- **A lower head** of a later epoch is adopted once it reaches the own height, as in any fork. That costs at most one block, and the head never falls.

## What remains

An emptied node that hears only from nodes with lost blocks, and not from the ledger, follows them. It halts with the proof when it first sees the new epoch, unless `epoch_min` is set. An automatic new start [was removed](bugs/NODE-82-live-peers-supply-abandoned-blocks.md#the-automatic-discard-was-removed).
The deleted peer confirmation caught the case in which those peers stood still, at the price of one block's delay in every start without a ledger link.
No rule can decide this case from signed data: the same peers may be the only ones that can object to a wrong restore.

Under header version 1 a node assumes 3 s. A faster test ledger of that version gets timeouts that are too long, until it switches to version 2.

## Cost

| Change | Source added | Deleted | Tests added | Deleted |
|---|---|---|---|---|
| Reports and epochs | 947 | 627 | 781 | 612 |
| Simulation | 152 | 4 | 7 | 2 |
| Interval | 16 | 51 | 20 | 41 |

Each probe of an endpoint now verifies one signature, once a second. Each applied block costs one more header hash. Latency was not measured.

## Independent test

After a forced loss, a node without a ledger link first saw the new epoch above its own final height. No header proved the loss, so it never halted. It stayed `live` and stale on
the lost blocks, and sent heartbeats with their state hash through its peers, which the audit reports for ever as a violation of P5.
Now two blocks of a later epoch that do not descend from the final block halt it, and a heartbeat waits for a block of the ledger's epoch.

Emptied nodes that started before the forced ledger copied the lost blocks from their peers. They stayed `syncing`, refused a query and a withdrawal, and halted at the first
block of the new epoch. That costs a second emptying, and is listed as NODE-82. Refusing peers until the ledger answers would also stop an emptied signer from reporting after an ordinary power loss.
