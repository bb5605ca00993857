# Listing tokens and markets

The catalog was fixed at the genesis, with at most 8 assets and 16 markets. Votes now extend it ([docs/listing.md](../docs/listing.md)).
The alternatives below were rejected on paper, and not built.

## Ids

Ids stay one byte, so no operation, order or stored format grows. That gives 128 assets and 255 markets, and ids are never reused.

An entry enters the catalog three blocks after its vote passes. The passing block is final by then, so an id has one meaning on every branch.
Clients, streams and the history therefore only append, and need no rollback of the catalog. Adding entries at once would let a fork
give the id in a signed order to another token.

The network id keeps hashing the primary catalog. The state hash has a digest of the listed entries, so custody's checkpoint proves them.

## The limit

Equal shares among 200 markets would give KAL/USD a 400th of the limit, and let 194 issuers take the rest with riskless bids.
One pool for all listed markets would let one issuer exclude the others. Each market therefore has its own part, and the parts sum to at most half.

Buy stops do not count toward a part, because every near bid displaces them.

Displacement used to read every market for each bid. It now keeps an index that only changed markets update.

## Prices

A dense feed of 200 prices from 100 signers would cost ledger space even if nothing traded. No listed price values the limit, so the listed feed is sparse:
it names only prices that should move, and an idle market costs no bytes.

## Balances

Two million accounts with 100 tokens each would be 200 million balances. A cap for each account would let anyone fill a victim's slots
with dust. One shared table would let one issuer fill it for free. So a shared table is backed by a small one for each token, with the rising fee of new accounts.
The reference model does not cover this fee; `TestNumberOfListedBalancesIsBounded` does.

## Measurements

`BenchmarkIdleMarkets`, medians of three runs on a busy machine:

| Block | 6 markets | 200 markets |
|---|---|---|
| Empty | 0.044 ms | 0.064 ms |
| 1,000 bids that displace | 1.18 ms | 1.28 ms |

`bench replay --recording` of `large` with 100,000 traders and 15 blocks, nine alternating runs on the same machine, in thousand operations a second:

| Build | Median | Range |
|---|---|---|
| Before listings, stop orders and EVM settlement | 799 | 692 to 1,316 |
| With them, 6 markets | 722 | 543 to 1,072 |
| With them, 200 markets | 776 | 569 to 835 |

The goal was a loss of at most 5%, which these runs neither show nor exclude. Two earlier sets of runs lost 8% to 12%. A profile put the largest
differences in prefetching, where an order grew by its stop, and in the test for payment reports, which is now shorter.

On an otherwise idle sandbox, five alternating runs of 40 blocks compared be2e2760 with 41629d89. The median of `large` fell by 2%, from 841,000 to 822,000, and by 5% with 200 markets.
**That of `deep` fell by 13%**, from 684,000 to 597,000. Runs of one build differed by up to 60%. Three simultaneous pairs of `deep` lost 4% to 7%, and their profiles show no single cause.

## Fees

A signer's health is read at each distribution, once a minute, so a signer that is healthy at that block earns the whole minute.
Tracking each block would rehash every signer in every block.

## Independent test

A second author read the rules, and used them on two devnets with forks: a new `fast` one, and a chain of 5461ec3 that activated version 5. The runs had tokens of
0 and 9 decimals with supplies of 2^60, delistings with open stops, a stopped signer, balance proofs, statements and the connector. Both audits passed.

| Finding | Result |
|---|---|
| A bid of a market's whole part never fits beside the earlier bids. It displaced all near ones, and could be cancelled in the same transaction. | Fixed: only a bid within an account's share of the part displaces near bids. `TestCancelledBidCannotClearTheNearBidsOfAListedMarket` |
| A fork that undid a partial fill counted the order twice on its side. That count bounds trimming, so nodes could publish different state hashes. No release has the fault. | Fixed. `TestForkedFillsLeaveEachSideItsShare` |
| A reopened genesis market returns to its feeds' price in the block of its activation. | Documented. |
| An issuer's free asks trim other markets, cancelled bids still clear distant ones, and health ignores signatures. | Known issues CORE-164 to CORE-166, from reading the rules. |
