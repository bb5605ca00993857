# KNOWN-16: a candidate's block requests can overfill a signer's link

- **Found by:** the project's journal.
- **How it showed:** By reading, requests in the protocol of 4d932fe had 33 Mbit/s beside the shards' 88. A test drew 19 MiB in 4 s. On real processes, a
  tester's candidate took 30 Mbit/s from each signer, and 9 of 9 batches were still paid in 1 block.
- **Cause:** Unelected peers used the shared relay budget for blocks.
- **Fix:** They share 512 KB/s.
- **Cost:** A candidate of 4d932fe without a ledger connection cannot follow blocks above 1.5 MB at 3 s.
- **Test:** `TestUnelectedVersion2PeerGetsBlocksAtALowRate`.

The entry's other sentences are unchanged.

- **Each new key of a candidate gets four more copies.** All copies leave through the one pacer of 88 Mbit/s, after everything for elected peers
  (`TestOwnShardsPrecedeRequestsAndCandidatesComeLast`). So they delay no signer.
- **A mirror delays each block by under 6 s.** A tester's run paid 5 of 5 payouts in 2 blocks, because the signers' peers supply the blocks.
- **A faulty source costs 1.5 s a block, and faulty shard holders 6 s** (read, not run). Both need elected peers, and each timeout moves the peer behind
  the others. G4 has no deadline, and G7 covers traders and readers.
