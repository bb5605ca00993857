# LEADS-2: An outdated node shortened periods in Go and the CLI

**Found by:** A model that followed earlier testers' leads.

**How it showed:** A halted, stale or syncing node shortened the switch, a grant and `--expires-in`.

**Cause:** As in RECORD-6.

**Fix:** All three use `Trader.GetCurrentHeight`.

**Cost:** As in RECORD-6.

**Tests:** `TestDeadManSwitchCountsFromACurrentHeight`.
