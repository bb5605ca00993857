# BIDS-703: The market maker of 0.5.0 no longer compiled

**Found by:** A model that tested the [deletion of the code for 0.4.0](../release-4-compatibility.md), which had caused it. No release has it.

**How it showed:** `go vet` of that release's `examples/marketmaker` against this tree reported too many arguments. The manual presents that program as the example for bots.

**Cause:** The deletion included the unused second parameter of `Trader.GetBlockIntervalMs`, which users did not gain from.

**Fix:** The parameter is back.

**Tests:** The present example and `client/preflight_test.go` pass the argument. Both examples of 0.5.0 were compiled against this tree once; CI does not repeat that.
