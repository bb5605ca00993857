# NODE-111: old failures kept the only working source from being asked

- **Found by:** simulation seed 7778 at d3c300f. It has not been shown on real processes.
- **How it showed:** The batch of block 75 was not pending before block 77 (G4). The threshold needed a signer without a ledger link, which had stayed at block 71.
  The fork was incidental.
- **Cause:** Sources are asked in the order of their failures since the node's start. The signer's only working peer had been banned once, which counts as 2^20 failures.
  So every request for the last shard went to a silent peer, and would have for days.
- **The same mistake elsewhere:** The relay returned to a failing source until it had as many failures as the other route. And a withholding source got
  a part of every round of shard requests, so that with one other source each large block took 4.1 to 5.9 s.
- **Fix:** A source that fails in two rounds at one head moves behind all others. A relay source that fails takes at least the other routes' count.
  A holder that has timed out gets no further part of that block while another has not. Such a block now takes 1.0 to 2.5 s.
- **Cost:** After an honest source has failed twice, each faulty one can be tried before it again.
- **Tests:** `TestFormerlyBannedSourceIsAskedOnceThePreferredOneFailsTwice`, `TestWithholdingSourceAmongTwoDelaysShardsByLessThanAnInterval` and
  `TestSourceIsLeftAfterTwoFailuresDespiteTheOldFailuresOfAnotherRoute`. The seed passes, but its faults differ from block 73 on.
