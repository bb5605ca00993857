# DUST-801: the verifiers blame a node for an endpoint's empty logs

**Found** by a model that looked for [LAST-723](LAST-723-audit-trusts-empty-logs.md)'s mistake elsewhere. Through a proxy that answered `eth_getLogs` with an empty list for 25 s, `kaldera withdraw` called the true receipt of a paid withdrawal invalid, and ended as `unconfirmed` after 7 s.
The TypeScript verifier threw `InvalidProof` in a unit test. No real endpoint was seen to answer so.

**Cause.** Both took the reply for true, and Go also cached it. An empty block cannot prove a false payment, because a refusal is in the same block as the log that it qualifies.

**Fix.** If a height has no log of custody, the verifier asks for all logs of each block whose bloom filter has some. An empty reply makes the proof unavailable, so the client tries again. The same command now reports the payment once the endpoint has recovered.

**Cost.** None for a valid proof, whose heights have logs. A false one costs up to two more requests for each block of its height.

**Limit.** [GAS-800](GAS-800-one-backend-omits-logs.md) added the case of several backends. The verifier still believes an endpoint that refuses the unfiltered request, or that omits only some of a height's logs.

**Tests.** `TestEmptyLogsThatContradictTheBloomFilterMakeAProofUnavailable` and the case DUST-801 in `evm.test.ts` fail without the fix.
