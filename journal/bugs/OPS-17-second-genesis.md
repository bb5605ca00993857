# OPS-17: `genesis assemble` wrote geneses that must not run

**Found by** a model that tested the operators' tools. **Promises:** O2.

**How it showed.** It accepted a `rules_version` that no release implements. It also wrote a second valid genesis for a live exchange that had paid nothing.

**Cause.** The version had only the bound of a vote, and a payment by custody was the only sign of a started exchange.

**Fix.** The command refuses an unknown version. After a handover it searches the blocks back to it for a heartbeat of one of the signing keys.
The keys' sequence numbers would be cheaper, but a key from an earlier trial launch would then block the repetition of an interrupted run.

**Cost.** A repeated run reads the blocks since the handover.

**Test.** `TestRunningExchangeGetsNoSecondGenesis` and `TestInvalidInputsAndDryRunsSendNothing` failed before the fix.
