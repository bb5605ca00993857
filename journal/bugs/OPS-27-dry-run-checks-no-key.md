# OPS-27: a dry run accepted keys that the launch refused

- **Found by:** a model that read the launch commands.
- **How it showed:** `genesis assemble --dry-run` succeeded with a wrong custody key, an empty funding key, or a custody account of another multisig. So did `genesis export`.
- **Cause:** It returned before the handover, which held those checks.
- **Fix:** It checks custody's authority and each key that is given. It still needs none.
- **Cost:** With a funding key, one ledger read for each operator key.
- **Test:** `TestInvalidInputsAndDryRunsSendNothing` repeats each case as a dry run.
