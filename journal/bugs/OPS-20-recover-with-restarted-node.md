# OPS-20: `ledger recover --node` believed a restarted node

**Found** by a model that tested the operators' tools. A backup at block 9 was accepted, although every given node had final block 40.

**Cause.** A node that starts without the ledger stays `syncing` at an old height, and the command ignored its state.

**Fix.** `--node` accepts only a live node, and otherwise names `--heads`.

**Cost.** After a reboot of the nodes, the operator needs their `ledger-heads.json`.

**Tests.** `TestLedgerRecoverRefusesANodeThatIsNotLive`.
