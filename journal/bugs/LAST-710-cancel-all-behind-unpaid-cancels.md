# LAST-710: a cancel-all waits behind cancels by id beyond the fee allowance

**Found** by a model that tested CHECK-703's fix. On geth, a key with an allowance of 100 placed 200 orders a second for 4 s, cancelled each by id 300 ms later, and then cancelled all.
With four gateways that took 20 to 34 s, and once over 60 s. With one, it had not returned after 90 s. Clients from before that fix were no faster. With the default allowance it took 8 s.

**Cause,** by reading only: the cancel of a refused or unsent order has no target, so the gateway refuses it too, and it needs a no-op.

**State.** Open, with no attempt at a fix and no test.
