# PEERS-1: idle uploads stop all payouts

- **Found by:** a model that tested ways to stop payouts.
- **How it showed:** 4,096 addresses each announced 8 KiB and sent nothing. Every submission of a larger batch got 503.
- **Cause:** Signers and strangers shared one budget, which evicts its largest holder.
- **Fix:** Signers, listed clients and all others have separate budgets for uploads and for decoded transactions, on replicas and mirrors. In every budget, also
  a gateway's, stalled transfers go first when no client holds over a sixteenth.
- **Cost:** The bound on that memory is three times as high if signers and listed clients fill theirs too.
- **Test:** `TestSmallerPublicUploadsDoNotEvictASigners`, `TestManySmallStalledTransfersDoNotEvictALargerOne`.
