# LEDGER-82: a mirror returned to a first upstream that had not caught up

**Found** by a model that tested mirrors. The first `--ledger` was an emptied mirror that was still copying the chain. Each return delayed a block by about 3 s (L14; 2 of 2 runs).

**Cause.** The probe read `/v1/info`, which a mirror forwards to the ledger.

**Fix.** Before a return, and before a move away from a stalled stream, a `HEAD` request checks that the upstream serves the needed block itself.

**Test.** A step of `TestMirrorReturnsToItsFirstUpstreamOnceThatIsCurrent`.
