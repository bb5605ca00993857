# LEDGER-6: a mirror never leaves an upstream whose blocks do not verify

- **Found by:** a model that tested the ledger.
- **How it showed:** The mirror asked the same upstream five times a second, and stayed at block 3 of 63.
- **Cause:** An error of the stream's handler was no failure of the endpoint, and keepalives counted as progress.
- **Fix:** An unusable block abandons the upstream. A mirror without progress also asks its other upstreams, and moves to one whose signed head is ahead at
  three checks.
- **Cost:** One `/v1/info` for each other upstream in each second without a block.
- **Test:** `TestMirrorLeavesAnUpstreamThatSuppliesNoValidBlock`.
