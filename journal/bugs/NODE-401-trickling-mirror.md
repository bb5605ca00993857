# NODE-401: a mirror delayed single blocks by almost 6 s and was not left

- **Found by:** a model that [reviewed block delivery](../delivery-review.md), by reading.
- **How it showed:** In `node401_trickling_mirror.py`, a proxy spreads every fourth block over 5.5 s. All signers behind it had three of 13 blocks after 5.6 to 5.9 s, although their second endpoint had them at once.
- **Cause:** A frame that grows counts as progress, because a gateway's block of 4 MiB may take seconds. A signer's stream advances with a block's first shard, so it never needed that allowance.
- **Fix:** A signer whose stream has caught up, and which has another endpoint, leaves a slow frame as soon as a silent stream. The next stream has the old allowance, so congestion cannot keep discarding a download.
  The signers then had the first slow block after 1.9 and 2.7 s in two runs, and all later ones at once.
- **Cost:** One more switch when the signer's own link is the cause, or when a mirror sends it a large block whole and slowly.
- **Tests:** `TestSignerLeavesAStreamThatTricklesOneBlockAsSoonAsASilentOne`, `TestSignerWaitsForAnArrivingFrameOnlyWhileItCatchesUpOrHasNoOtherEndpoint`, and the script with `--signers`.

**Open for gateways**, as the script without flags shows. A second download of the block would double their load on the mirrors during congestion, and was not built.

## Failed attempt: a lower limit for gateways

A node left its endpoint after a block that took 3.5 s instead of 6 s, if the next endpoint had answered its last probe and had not failed recently. The script passed.
But a busy mirror answers probes too, so gateways switched back and forth between mirrors and had their blocks later ([PUSH-701](PUSH-701-gateways-alternate-between-mirrors.md)). Commit 0a00bd8f was reverted.
