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

## The case that no node can decide

A key file without an account, whose address has received funds, cancels for its own address and reports 0 orders (LEADS-7). Release 5461ec3 failed that call if
any account had granted the key. We considered restoring the state's half of that scan, and a filter of granted keys to make it cheap. Both bring back NODE-181, which
was also a wrong answer: anyone can grant any address, so a stranger could make a new trader's dead-man switch report a failure. The chain is the same in both cases: an
account with funds, no order, and a grant to its key. Only the key's holder knows which was meant, so the key file has to say it, and the result names the account and the count.
