# Forks with two visible tips

## Problem

A simulated fork was atomic for all subscribers, so nodes never disagreed about the tip, and signatures never divided between
two branches.

## Options

| Option | Judgement |
|---|---|
| Two ledgers with their own mempools | Not built. Every query would need a side, and the accounts would be stored twice. |
| Show some streams a branch that always loses | Not built. No payout would ever execute and then be orphaned. |
| Build the replacement branch early, one block at a time, and show it to every second stream | Chosen. The result is an ordinary recorded fork. |

The competing branch is built by reverting to the common block and replaying, and it is not stored, so a new leader abandons it. A batch
anchored to the competing branch waits in the mempool for the deciding block.

In `split-forks`, the slowest withdrawal took 2 blocks at depth 1 and 3 at depth 2, with no change to the nodes. One free-running
run with a paused leader and consecutive splits had a withdrawal of 5 blocks, and one block that the audit could not explain. We
attribute both to a split that the change of leader abandoned, which leaves no fork record.
