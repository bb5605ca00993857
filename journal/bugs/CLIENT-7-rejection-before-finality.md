# CLIENT-7: A rejected order executed after a fork

**Found by:** A model that tested the trader's write path.

**How it showed:** With `--wait included`, a market order failed with `no_liquidity`, and a fork then filled it.

**Cause:** A rejection was returned from a block that was not final.

**Fix:** A rejection raises the call's level to finality. `CancelAll` with no open order is a success, and does not wait.

**Cost:** Two more blocks for a rejected call below `ConfirmFinal`.

**Tests:** `TestRejectionIsReturnedOnlyOnceItIsFinal`.
