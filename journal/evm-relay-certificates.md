# Which pending copies a relay believes

## The problem

Up to eight relays have each batch, and every copy but the first reverts. So a relay waited for any valid copy in the EVM mempool, and cancelled its own for one of a lower address.
A sender can keep its transaction pending and out of every block, so a stranger stopped all payouts (CHAIN-8) or halved their rate (CHAIN-16). Three earlier fixes had each excluded one way to do that.

**Invariant:** only a mined block proves anything. A relay yields only to another operator's certified relay, and for one height for each call.

## Options

| Option | Result |
|---|---|
| A time limit for any copy | Rejected unbuilt. It ends CHAIN-8, but a stranger still delays each batch by a height. |
| Trust a sender that has executed a batch | Rejected unbuilt. A stranger can collect such addresses, and is paid for it. |
| Never cancel, and wait only for the first copy | Rejected unbuilt. `resumeBatch` needs no signature, so a stranger is always first. |
| Ignore the mempool, and take turns by heights | Rejected unbuilt. Each stopped collector would cost a height. |
| Publish the credential of the node's requests | Rejected unbuilt. It does not name the relay, so anyone could repeat it. |
| A signing key certifies the batch key | Built. The certificate follows the call's input, which the contract ignores, so neither the contract nor derivation changes. |

The node asks its deriver each second whether a certificate is missing. Nothing is stored. A certificate ends with its key's seat.

## A stranger who is mined first

Anyone can execute a batch with 8 million gas and leave it incomplete. The resumption and the next batch then took two blocks. A relay now sends both for one block, if the first call has paid
a third of the batch. Under the Amsterdam rules a full call pays a quarter, so nothing is sent that would revert. The resumption no longer waits for a derived block.

`TestStrangerDelaysTwoThousandWithdrawalsByOneHeightAtMost`, with four relays on geth:

| The stranger | Heights | Gas of the operators' reverted calls |
|---|---|---|
| Executes, starves, copies or forges each call at random; three seeds | 4, 4, 4 | 1.6, 3.2 and 3.2 million |
| Executes every call first, with 10 million gas | 5 | 12.8 million |

The stranger pays the gas of the payments in those calls, and earns their fees. My first stranger offered 8.7 million gas, which let the relay's own call complete every second batch, and showed only 4 heights.

## What it costs

- 64 bytes in each call.
- If a height omits a batch, as in a congestion, every relay that has it sends a copy. All but one revert, for up to 1.6 million gas each.
  The scenario `signer-rotation` holds batches back for 12 blocks. It wastes 10, 15, 20 and 41 million gas with 7, 10, 13 and 25 nodes, beside 34 million of useful gas. 0.5.0 wasted none with 10 and 25.
  A later run gave 15.1 and 41.3 million with 10 and 25. Fewer copies need a relay that yields for a second height, which the invariant excludes.
- During a rolling upgrade, relays of 0.5.0 and later ones ignore each other, so each batch has a second copy. A new deriver beside an old node has no certificate, and nobody waits for it.
  In one upgrade of four operators, 4 batches had 0 reverted calls before it, 4 while half of the processes were new, and 0 afterwards.
- An operator, or the thief of a batch key, can still delay each batch by one height.
