# CALL-4 and BOT-8: a crashed Go program's orders rested long afterwards

**Found by:** A model that tested 699c950e.

**How it showed:** Orders that a gateway held during an outage executed 30 blocks after the crash, behind a final cancel-all (C25). The example market maker's delayed ladder placed six quotes after its switch had fired.

**Cause:** Go's transactions never expire, and nothing tied an order to the switch that was meant to cover it.

**Fix:** Under rules version 6, a `Trader` attaches a placement deadline when a call gets its sequence number. It adds `NeedsSwitch` if the last switch that it has sent, and that has not failed, was to run when the call was made, or precedes the order in its transaction. The example sends its switch with every ladder. Every operation also names its exchange, which a successor requires (CALL-5). The preflight and the stream's status carry the rules version, so a running client notices the activation without another read.

**Cost:** 9 bytes for each operation, and about 10 more for a placement. The example sends one more operation and one read fewer in each block. Rules version 5 keeps the bug.

**Test:** `client/conditions_test.go`, and `TestExportedGenesisLaunches` for the id.

**Choices:** The time is the client's clock, raised to that of the newest signed header as for every deadline. No node can overstate that, and an EVM chain has none. The rules version is the last current node's word and not the highest so far, because one false claim would otherwise make every later cancel malformed.
