# CHAIN-31: a gateway relayed cancels that close nothing, unpaid and without end

**Found by:** A model that tested the fixes of the EVM chain. The conditions of rules version 6 caused it.

**How it showed:** An account with all its funds in 20 orders sent 20 cancels that named another exchange, in each of 8 heights. The gateway relayed all 160, earned nothing, and the orders stayed open.

**Cause:** The gateway relays the cancel of an open order unpaid, because that order is then gone. It ignored the conditions, for which the exchange rejects an operation.
It also decoded with the newest rules, although before version 6 an operation with conditions is malformed.

**Fix:** `describeRequest` decodes with the rules in force, and counts an operation for another exchange only as a fee.

**Later:** The allowance for cancels was the number of the account's open orders, not of those that the cancels name. [EVM-3](EVM-3-unpaid-gas.md) has that fix.

**Test:** `TestCancelThatTheExchangeRejectsForItsConditionsMustBePaid`.
