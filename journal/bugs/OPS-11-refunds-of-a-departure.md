# OPS-11: new bids used the limit that an unpaid refund had freed

- **Found by:** a model that tested the operators' tools.
- **How it showed:** With `account_share_basis_points` voted to 10,000, a departure evicted one bid of the whole limit. Before its refund was paid, another trader
  bid up to the new limit: 35,000 KAL against 30,000 that a theft would forfeit.
- **Cause:** An eviction closes whole bids, and admission ignored unpaid refunds.
- **Fix:** Only the sealing of an election lowers the limit at unchanged prices, and its refunds precede its rotation. While that is outstanding, rules version 4 admits
  bids only as far as they and those refunds fit within the collateral of the set in force. This needs no new state.
- **Not built:** Counting every unpaid refund would refuse all new bids for up to 40 blocks after a fall of the price, which G2 does not need.
- **Cost:** Until those refunds are paid, normally for one block, new bids can be refused although the limit has room.
- **Test:** `TestUnpaidRefundsOfADepartureCountAgainstNewBids`, which runs both versions.
