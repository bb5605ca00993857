# WEB-11: three options were neither honoured nor refused

A model that tested the TypeScript client and the page found it.

- **How it showed.** `fetchBalance` accepted a node that contradicted `custodyAddress`. `account: null` disabled the check of a trade-only key. A huge `callTimeoutMs` threw after signing.
- **Cause.** Only `loadNetwork` checked the address, null counted as a value, and no duration had a maximum.
- **Fix.** The pool checks each node before its first use and after it was unreachable. Null is absent. The constructor refuses every duration that a timer cannot hold.
- **Cost.** With `custodyAddress`, one more request for each node and outage.
- **Test.** `web/client/test/failover.test.ts`, "no read is answered by a node that contradicts"; `web/client/test/trading.test.ts`, "the option account" and "that no timer can hold".
