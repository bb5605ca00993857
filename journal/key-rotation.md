# Recovery phrases and key rotation

A key file was a trader's only backup, and nothing replaced a leaked one. A hand-built `set_authority` did, but the clients then refused the new key,
and a thief's trade-only keys went on trading. No option below was timed; they differ in what can go wrong.

## The phrase encodes the seed

A wallet's derivation (PBKDF2, then BIP-32 or SLIP-10) is one-way, so existing keys would have had no phrase. With the seed as BIP-39's entropy, every key has one.
The cost is that the same words give another key in a wallet, which each interface says.

## How a recovered key finds its account

| Option | Problem |
|---|---|
| Put the address in the phrase | 24 words hold 32 bytes, and an address takes 20. |
| An index from keys to accounts on the nodes | Anyone can give an account of theirs to someone else's public key, and a node can lie. |
| Use the key's own address if that has a ledger account, and otherwise ask | One base unit sent to that address selects the wrong account. |
| **Bind the seed to the account** | The user must keep the address, which is no secret. |

A successor's seed is 22 random bytes, a 6-byte marker and a 4-byte checksum of the account. Recovery needs no node, and refuses a missing or wrong address.

## The key carries its account

`PrivateKey.Address` returns the account in both clients. The senders, receipts, offline signing, the connector and the page's storage therefore needed no change.
The page has one storage entry for an account, so it asks the ledger before another key overwrites that.

## Crashes and forks

The new key is synced to `KEY_FILE.next` before any transaction names it, and neither file is ever deleted. If a repeated command finds the new key installed,
it sends a rotation from that key to itself, whose finality implies that of the first.

Two guesses were wrong. The ledger's refusal of an old key ended as `unconfirmed`, because that key cannot sign the no-op that settles a refusal, so the clients now compare the key
with the account's before they sign. And the cancel-all in the same transaction is rejected when no order is open, which at first reported an executed rotation as failed.

## Beside another user of the key

The rotation first used the lane of orders. While another program sent 20 transactions a second with the old key, `key rotate` lost the sequence number in all 10 attempts over a
60 ms round trip, and failed after 11 s. The page makes one attempt. A rotation now uses lane 2, which no trader's program does, and took 1.3 s against 200 transactions a second.
A thief can occupy any lane on purpose, but can then rotate the key as well.

A rotation can overtake a pending payment of the old key. A node calls that refusal final, but no receipt proves it, so the page showed **Unknown** for ever, and the unused sequence number
blocked the new key's next withdrawal. The TypeScript client now signs a no-op, which settles it once the new key is unlocked. The CLI ends with `unconfirmed`, and `tx settle` with the new key decides it.

## The dead-man switch

A switch that a thief had set outlived the rotation (VENUE-3). A rule could end it, but would leave the orders of a bare `set_authority` open and unprotected.
So both clients remove the switch in the transaction that cancels every order.
