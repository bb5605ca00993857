# GAS-801: a bundle above the fee limit blocks its gateway

**Found** by a model that tested the fix of [DUST-800](DUST-800-fee-limit-stops-small-batches.md), which did not cause it. At 200 gwei under geth's default `--rpc.txfeecap`, 20 accounts submitted 4 KB each to one gateway.
A trader's later cancel there had not executed after 40 s, in both runs. With a tenth of the bytes it took 1 s. The node stayed healthy.

**Cause.** The bundle had a gas limit of 6.6 million, so its relay could offer at most 150 gwei. No block could include it, and every later bundle waited behind its nonce. It cost its senders nothing while it waited.

**Fix.** Once a refusal has shown the fee limit, the relay cancels each pending bundle that the limit keeps below the base fee, and posts its transactions and their successors again.
New bundles take half of the gas that the limit allows. A single transaction may take all of it; a larger one stays in the pool with its lane's successors, until the price falls or it expires after 8 blocks.
The same cancel now takes 2 s. Nothing changes for an endpoint that refuses nothing.

**Cost.** 21,000 gas for each cancellation and each further bundle. A successor in a later bundle is paid for twice.

**Limit.** A bundle that pays the base fee, but not the tip of full blocks, is not split. A tester found [GAS-810](GAS-810-oversized-transactions-fill-the-pool.md) and [GAS-811](GAS-811-bundle-neither-raised-nor-cancelled.md).

**Tests.** The three tests of `bundle_fee_limit_test.go` fail without the fix.
