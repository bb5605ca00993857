# The Go client's bugs, tried in TypeScript and the page

Models that tested the Go client found these, or the journal listed them. The model that fixed TypeScript tried each there. Tests are in `web/client/test`.

| Bug | In TypeScript | Fix | Test |
|---|---|---|---|
| KNOWN-13, CLIENT-10, CLIENT-11 (false rejection) | One node's report of a payment was believed. | A second node confirms each stage of a payment, and `waitForWithdrawal`. After 15 s the call is unconfirmed. A node that the others dispute three times is left. | `failure-proof.test.ts`, `failover.test.ts` |
| CLIENT-11 (false height) | A height of 10^9 disabled all reads. | An inclusion above the transaction's expiry is a failure of the node. Any height, also a stream's, is lowered once a read fails and a current node is over 20 blocks below it. | `failure-proof.test.ts`, `false-height.test.ts` |
| CLIENT-9, CLIENT-14, RECORD-1, RECORD-8 | A first refusal or a 400 failed the call. | That of WEB-1 | `failure-proof.test.ts` |
| CLIENT-8 | The document advised a lookup. | It now names `resumeSubmission`. | |
| CLIENT-15 | A cancel behind over 99 declined transactions waited for their 30 s. | One that is declined twice ahead of an admitted urgent transaction is replaced by a no-op. | `failure-proof.test.ts` |
| CLIENT-5 | With several nodes, one refused topic closed the connection. | Only that topic is repeated once the connection has another. | `stream.test.ts` |
| CLIENT-13, LEADS-1, KNOWN-9 | See WEB-14, WEB-2 and WEB-12. | | |
| LEADS-6 | `fetchOpenOrders` omitted a replaced order. | It reads until the pages share a block. After three attempts it returns their union. | `failover.test.ts` |
| KNOWN-23 | One admitted order reset the count of pauses. | It lowers the count by one. | `failure-proof.test.ts` |

The confirmation costs a payment one short request for each stage, and one round trip before its call returns. With two nodes listed and one down, payments execute but end as unconfirmed.

By reading, these do not apply. CLIENT-1: no signing call takes a signal. CLIENT-2: every tracked transaction is sent again. CLIENT-3: final transactions do not count toward the limit.
CLIENT-4: at most 1,000 transactions are in flight. CLIENT-6: `editOrder` needs a price. CLIENT-7: only a final rejection is thrown. LEADS-3: a grant is one transaction. KNOWN-14: there is no preflight. LEADS-7 is in the node.

Two leads held, by reading. The page could not change the price of an order whose `expiry_height` exceeds 2^53; it now clamps that height.
A dismissed closure that was not final hid the other branch's closures up to its height; the page now stores such closures one by one (`web/page/test/progress.test.ts`).

## The bugs from number 60

| Bug | Tried on | In TypeScript and the page |
|---|---|---|
| CLIENT-60, CLIENT-64 | A devnet after a theft | Calls never ended: WEB-83. The page said "Unknown". Neither has a settlement or a wallet transfer, so the dropped no-op does not apply. |
| CLIENT-61 | A devnet without its ledger | Balances, orders, controls and `fetchLedger` were returned as stale. The reloaded page showed the balances, also in a lookup. Only the wallet and the reserves failed. |
| CLIENT-62 | A devnet, with the extension delayed | The revocation executed last. A revocation of two keys did not: WEB-81. |
| CLIENT-63 | A devnet | WEB-82 |
| CLIENT-65 | Fake gateways | The call throws `OutcomeUnknown` after 30 s, and its submission fails at the expiry. `failure-proof.test.ts` has both. |
| CLIENT-80 to CLIENT-82 | A fake node, and reading | A record is bound to its chain (WEB-82). There is no bond. Only the CCXT methods check for an unused account: a `Submission` of a raw, resumed or offline dead-man switch states the outcome without that check. |
| RECORD-60 | Fake gateways | Its fix covers TypeScript, and its test passes. |
| API-60 | A devnet without its ledger | `fetchStatement` tried the next nodes and threw `NetworkError`. |
| API-61 | Reading | The fix is in the node. The client repeats its 502, and no `queued` revokes a final state. |
| API-62 | Reading | A transaction has one deposit. |
| API-63 | Reading | The client leaves such a node after 9 s, which is `next_update_ms` and 1 s. It follows a shorter interval without a change. |
| API-64 | A fake node | A stream keeps its cursor after `behind` (`stream.test.ts`). The page uses no cursor. |

## The remaining bugs

| Bug | Tried on | In TypeScript and the page |
|---|---|---|
| CLIENT-17 | Real nodes | A file behind a pending competitor threw `OutcomeUnknown`, and failed only after that one had executed. |
| CLIENT-31 | Real nodes, and reading | A refunded deposit and its `waitUntilFinal` returned. The refund was not late, but every request asks for finality. |
| CLIENT-81 | Real nodes | `createOrders` returned one rejection beside one open order. |
| CLIENT-87 | Real nodes | The switch of an unfunded key threw `PermissionDenied`. A raw one has the rejection in its outcome. |
| CLIENT-90 | Real nodes | A cancel-all without orders succeeded, also as a raw operation. |
| LEADS-14 | Real nodes | The operation of the page's Change dialog repriced a remainder below the minimum. `editOrder` keeps no remainder. |
| CLIENT-86, API-85 | Real nodes | WEB-123 |
| CLIENT-85, 91, 92, 95, 110 to 112 | Real and fake nodes | WEB-85, WEB-102 |
| API-21 | A fake node | WEB-124 |
| CLIENT-16, 19, 22, 94, RECORD-4, 12 | Reading | A call without a result throws, and stage `unknown` ends no CCXT call. A second node confirms a payment's no-op. WEB-97 covers the switch. |
| CLIENT-12, 23, 88, 89, 93, LEADS-4, RECORD-5, 11 | Reading | There is no command line, settlement, key proof, key lock, queue of unsigned orders or `ConfirmSubmitted`. |
| API-1 to 13, 20, 22, 23, RECORD-2, 3, 7 | Reading | The cause and the fix are in the node. |
