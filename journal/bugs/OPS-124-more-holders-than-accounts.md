# OPS-124: `genesis assemble` accepted more holders than `accounts_max`

- **Found by:** a model that tested a launch, as a lead.
- **How it showed:** With 1,200 holders and `accounts_max` 100, the command handed custody over. No vote can raise that bound, so no further account could ever open.
- **Cause:** Nothing compared the two numbers.
- **Fix:** The command refuses that before the handover. An existing genesis stays valid.
- **Test:** A case of `TestInvalidInputsAndDryRunsSendNothing`.
