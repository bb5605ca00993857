# CORE-12: a node answers from an endpoint of another ledger

- **Found by:** a model that tested the core.
- **How it showed:** While the real ledger was down, a wallet read returned another chain's balance.
- **Cause:** The node checked endpoints only until one confirmed the genesis.
- **Fix:** Each probe compares the chain id, producer key and coins. An endpoint that fails gets no query or submission until it passes.
- **Cost:** None. An endpoint that has just come up is unchecked until the next probe.
- **Test:** `TestNodeAnswersNothingFromAnotherLedger`.
