# OPS-130: `genesis export --price KAL/COIN=0` panicked

- **Found by:** a model that tested the fix of OPS-121. No release has it.
- **How it showed:** A division by zero, before the handover.
- **Cause:** The claims were valued at the successor's prices before its genesis was validated.
- **Fix:** `genesis assemble` and `genesis export` refuse a price of 0 when they read it.
- **Test:** A case of `TestInvalidInputsAndDryRunsSendNothing`.
