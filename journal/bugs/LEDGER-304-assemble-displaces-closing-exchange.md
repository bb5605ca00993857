# LEDGER-304: `genesis assemble` took the custody role during a closing's payouts

- **Found by:** a model that read the [custody succession](../review-custody-succession.md). No release has the check that was incomplete.
- **How it showed:** A closing exchange's node was paused with 100 COIN unpaid. `genesis assemble` on the spare address succeeded, and the priority and the decision on a resume moved to signers that had never run.
- **Cause:** The check took an authority that refuses transfers for a finished closing. Custody gets that authority before its first closing payout.
- **Fix:** The predecessor must also hold no coin. Its inactivity would prove nothing, because stalled signers are inactive too.
- **Cost:** Coins that belong to nobody, such as a lost late deposit, keep the refusal after `closed`. `genesis export`, which replays the closing, and `--witness` still work.
- **Test:** `TestAssembleWaitsForTheLastClosingPayout`.
