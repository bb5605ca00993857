# NODE-401: a mirror delayed single blocks by almost 6 s and was not left

- **Found by:** a model that [reviewed block delivery](../delivery-review.md), by reading.
- **How it showed:** In `node401_trickling_mirror.py`, a proxy spreads every fourth block over 5.5 s. All signers behind it had three of 13 blocks after 5.6 to 5.9 s, although their second endpoint had them at once.
- **Cause:** A frame that grows counts as progress, because a gateway's block of 4 MiB may take seconds. A signer's stream advances with a block's first shard, so it never needed that allowance.
- **Fix:** A signer whose stream has caught up, and which has another endpoint, leaves a slow frame as soon as a silent stream. The next stream has the old allowance, so congestion cannot keep discarding a download.
  The signers then had the first slow block after 1.9 and 2.7 s in two runs, and all later ones at once.
- **Cost:** One more switch when the signer's own link is the cause, or when a mirror sends it a large block whole and slowly.
- **Tests:** `TestSignerLeavesAStreamThatTricklesOneBlockAsSoonAsASilentOne`, `TestSignerWaitsForAnArrivingFrameOnlyWhileItCatchesUpOrHasNoOtherEndpoint`, and the script with `--signers`.

## Gateways

- **Fix:** A node leaves its endpoint after a block that took 3.5 s instead of 6 s, if the next endpoint answered its last probe and has not failed recently. It moves when that block is complete,
  so it discards no download. The condition keeps the gateways of equally busy mirrors from alternating. In one run of the script, the first slow block took 5.4 s, the next 2.6 s, and all others none.
- **Cost:** The gateways of a mirror that needs over 3.5 s for a block move to their next endpoint sooner.
- **Tests:** `TestGatewayLeavesAStreamAfterABlockThatTookOverAnIntervalIfTheNextEndpointAnswers` and `TestGatewayDoesNotAlternateBetweenEndpointsThatDelayTheSameBlocks`.

**Open:** a delay below that limit, plus up to 1 s until a probe shows the block. The script shows it with `--brief`. A mirror that needs almost an interval for each block keeps up, and may merely be busy:
`TestFollowerKeepsUpIfAnyStreamIsFastEnough` requires that its gateways stay. Only a second download could tell the two apart, and that would double the load on the mirrors during congestion. It was not built.
