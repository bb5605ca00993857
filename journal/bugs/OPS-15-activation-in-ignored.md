# OPS-15: `--activation-in` was ignored for a change that had passed

- **Found by:** a model that tested the operator's tools.
- **How it showed:** A threshold voted to bring a scheduled halt forward, and each command voted for the old height.
- **Cause:** Scheduled changes counted as open proposals.
- **Fix:** With `--activation-in` they do not.
- **Cost:** An owner that uses the flag after its proposal has passed opens another, which expires.
- **Test:** `TestActivationDelayReschedulesAPassedChange`.
