# GAS-800: one backend's empty logs still make a true receipt invalid

**Found** by a model that tested the fix of [DUST-801](DUST-801-verifiers-believe-empty-logs.md), which did not cause it. A proxy answered every other `eth_getLogs` for a block with an empty list, as a balancer with one faulty backend would.
`kaldera withdraw` called the receipt of a paid withdrawal invalid, and ended as `unconfirmed` after 8 s. The TypeScript verifier did the same in a unit test.

**Cause.** The check only asked whether the unfiltered list was empty. A correct backend's list passed it, although it held the very log that the first reply had omitted.

**Fix.** A log of custody with one of the requested events in that list also makes the proof unavailable. That needs no further request.

**Limit.** The verifiers still believe an empty reply if another block of the height has such a log, or if the endpoint refuses the unfiltered request. That can reject a true receipt, but cannot prove a false payment.

**Tests.** `TestEmptyLogsThatAnotherBackendContradictsMakeAProofUnavailable` and the case GAS-800 in `evm.test.ts` fail without the fix. A false certificate stays invalid beside another event of custody, and beside another contract's `BatchAccepted`.
