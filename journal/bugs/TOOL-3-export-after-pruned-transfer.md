# TOOL-3: an old transfer to the spare custody address blocked the successor

- **Found by:** a model that tested 699c950e. **Promises:** O2, O7.
- **How it showed:** After the ledger's index had expired one transfer of dust, `genesis export` refused the address: `transfers explain 0`.
- **Cause:** `sumPaidIn` ignored `searched_from`.
- **Fix:** It reads the blocks below that height backward until the balance is explained. If custody has sent anything but a handover, it reads all of them to find a payment.
- **Cost:** The export reads the archive back to the oldest such transfer, before and after the handover.
- **Test:** `TestAssembleCreditsATransferThatTheIndexHasForgotten` and `TestAssembleRefusesAPaymentThatTheIndexHasForgotten`.
