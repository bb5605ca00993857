# CLIENT-13: A running bot deposited into the former custody account

**Found by:** A model that tested the trader's write path.

**How it showed:** The gateways kept their URLs through a relaunch.

**Cause:** The new exchange's preflight vouched for the custody address that the Trader had cached.

**Fix:** The preflight names custody, and a difference returns `ErrOtherExchange`. Before it sends a deposit again, the client reads that node's status.

**Cost:** One status request for each late repetition of a deposit.

**Tests:** `TestPreflightNamesCustody`, `TestNoDepositFollowsARelaunch`, `TestDepositIsNotSentAgainAfterATheft`.
