# CONNECT-300: with relay fees, one burst blocked the connector

**Found by:** A model that tested 699c950e.

**How it showed:** Of 2,000 concurrent orders on geth, about 40 executed. Every later request timed out, and the dead-man switch cancelled the running bot's orders.

**Cause:** A transaction had up to 512 orders, but a gateway lets a new account have only 64 fees pending. It was refused forever, and the renewals waited behind it.

**Fix:** On an EVM chain a transaction has at most 63 requests. The connector also follows the gateway's window: it starts with 63 orders that are not final, allows one more for each that executes in time, and starts again after a late one. The others wait unsigned, where they delay no cancel.

**Cost:** The first burst takes several rounds of three blocks, also without fees. All 2,000 orders executed within 41 s in one run.

**Test:** `TestTransactionOnAnEVMChainFitsANewAccountsFeeWindow` and `TestOrdersOnAnEVMChainWaitUnsignedUntilEarlierOnesArePaid`.

**Failed attempt:** The bound on a transaction alone passed the reproduction, but only 291 orders executed. The gateway delayed the signed ones beyond their deadline, and the switch still fired.

**Second fix:** Such a transaction of the Go or TypeScript client still blocked its key. The gateway now refuses one that exceeds the window by itself with `insufficient_funds`, so the client replaces it with a no-op and fails the call. `TestTransactionAboveTheWindowIsRefusedForGood` replaces the expected failure.
