# OPS-8: a failed `operator bond --proof` had bonded

- **Found by:** a model that tested the operator's tools.
- **How it showed:** With another operator's key, each repetition of the failed command raised the bond.
- **Cause:** The rules accept the bond and the key separately.
- **Fix:** The command looks the key up before it signs. If the key is rejected nevertheless, the error has the code `partially_executed` and says not to repeat the bond.
- **Cost:** One more request.
- **Test:** `TestBondWithAnotherOperatorsKeySendsNothing`.
