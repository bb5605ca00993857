# NODE-110: a simulated run ended before a repaired node could replay the chain

**Found** by seed 6999 at d3c300f. Node 1 ended as syncing at block 28,750 of 28,880.

**Cause.** The node's state was corrupted just before the last repair, and it began a replay from the genesis just after it. A simulated block takes 1 ms to apply, and the node advanced by 3,000 blocks in every interval.
The fixed 8 blocks after the repair are too few for a chain that holds an upgrade's day of notice. No node code is at fault.

**Fix.** That phase lasts at least as long as a replay, rounded up, and one more block. It is unchanged below 21,000 blocks.
On a longer chain, nodes that replay nothing also get the extra time. A model that did not write the change found the node live 200 ms after the old deadline.

**Test.** `TestRecoveryPhaseOutlastsAReplayFromTheGenesis` fails without the fix.
