# PAGE-31: a tab with the page of 0.5.0 throws an error after a self-trade

**Found by:** A model that tested the clients' fixes. 61d9b45b caused it.

**How it showed:** A tab that had loaded the page before its node's upgrade threw an error. Navigation went on, and a reload ended it.

**Cause:** That page does not know the closure reason `self_trade`.

**State:** Open, without a test, because it needs the released page. Reload open tabs after a node's upgrade.
