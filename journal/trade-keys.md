# What a stolen trade key can do

A trade key cannot name a recipient, but its holder can be the counterparty. In
`testdata/scenarios/trade_key_loses_funds_by_trading.txt`, 100 KAL worth 400 COIN go for 0.1 COIN. We compared limits on paper:

| Limit | Why it fails |
|---|---|
| A price band around the best opposite order | The thief's bid is the best in a thin market. |
| A 10% band around the reference price | A round trip loses 18%, so 24 of them in one block take 99%. That price also lags, and would stop an honest maker in a fast market. |
| Post-only orders | The thief takes them inside the spread, or in an empty market. |
| A budget of turnover | It works only if it is below a maker's ordinary turnover. |

None bounds the loss, and each would suggest that it did. We built none, and the manual states the risk. The key still protects the
ledger account, the bond and the right to revoke. A bot should trade an account that holds only its working capital.

A rejection is attributed to the account only if the key was valid. Otherwise anyone could write to anyone's history.

## Independent test of key files that name the account

With the CLI and TypeScript on real nodes, no command acted for the wrong account. A grant id of another account, a contradicting `--account` and a withdrawal are refused
before anything is sent. A key of release 5461ec3 trades and amends with `--account`. Without it, its cancel-all and its switch fail and name the unused address.

## A key file without an account

Such a key, once its address had received funds, cancelled for that address and reported 0 orders (LEADS-7). Release 5461ec3 failed the call if any account had granted
the key. That was also a wrong answer (NODE-181): anyone can grant any address, so a stranger could make a new trader's dead-man switch report a failure.

We first concluded that the chain is the same in both cases. It is not, once the key has been used: a trade key signs delegated operations, and no stranger can sign those for it.

| Option | Result |
|---|---|
| Scan the grants | NODE-181 |
| New key files say that they are an account's own | `key new` also creates the keys that owners grant by address, so it cannot know. |
| The CLI notes each use of `--account` beside the key | A TypeScript program gets only the file's text. |
| **The history records for which account a key has acted** | Built. If the key's own address has had no order since, its cancel-all or switch carries `traded_account`, and fails in both clients and the CLI unless the caller names an account. |

An earlier attempt at this was dropped, because the scan also caught a key that had never been used. The scan is gone, and a file from `trade-key new` covers that key.
Without such a file, a key whose delegated operations are pruned, were stored by 5461ec3 or never existed still acts for its own address, and the result names it.
The history gains one entry for each delegating key in a block.

## Cost

"Let a trade key's file name its account" added 395 lines of source and deleted 283. It added 134 lines of tests and deleted 225. A call needs no further block or request,
and a switch no longer needs a read afterwards. Its latency was not measured by itself.
