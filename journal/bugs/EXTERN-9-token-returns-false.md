# EXTERN-9: a token that returns false after a transfer

**Found by:** A model that tested 699c950e.

**How it showed:** By reading: each payout of such a token would move it, but show `payment_refused`.

**Cause:** The contract takes `false` for a refusal, as ERC-20 says.

**Fix:** `deploy` simulates a transfer of 0, and refuses a token that returns anything but `true` or nothing. Reverting in the contract would make every payout of that token fail, and could not reach a deployed one.

**Cost:** A token that returns `false` only for 0 is refused too. One that reverts for 0, or changes after the launch, is not detected.

**Test:** `TestLaunchRefusesATokenWhoseTransferReturnsFalse`.

**Options for the rest,** rejected unbuilt. The contract could compare its balance after a `false`, but `verify` must accept the code of every deployed one, and none of those could change.
The deriver could take the token's `Transfer` log for the payment, but both verifiers and the contract's `claimable` would still say refused.

**An attempt,** not kept: a contract that read its balance before each transfer, and again after a failure. A transfer to an existing holder rose from 14,040 to 14,940 gas, and one to a new holder from 31,140 to 34,746, beyond the bound of the gas test.
It also depends on the token's `balanceOf`: the token of the expected failure returns 0 from every call, and its payment stayed refused. It could reach only new exchanges, whose launch already probes the token.
No fix is possible for a deployed contract: it has no upgrade, and its `claimable` stays set whatever a deriver reports.
