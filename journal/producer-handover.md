# Handing over the producer key

## Problem

The genesis pinned one key, which lies on every replica and in every backup. One retired disk was a permanent exposure. About twenty places verify a header, many of them a lone
header out of order: peers' heads, shard manifests, resume reports, certificates, receipts and the audit's parallel ranges.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How does a verifier learn the key? | Each header carries all handovers, 116 bytes each. So the first key still verifies any header alone. | A list beside the chain. Every verifier would need a second source and a retry, and a forgotten one would stop at the handover. |
| When is the old key retired? | When a verifier sees a header two blocks after the handover. Before that, a resume may still lose it. | An announcement two blocks ahead, which adds a header field and has the same corner one step later. |
| What may a retired key still sign? | Only a header below the handover in height, epoch and time. The epoch keeps it from halting nodes, and the time makes its balance proofs stale. | Nothing. Receipts in flight across the handover, and all history, would fail. |
| What stops a forged receipt at an old height? | A client notes how many handovers it knew when it signed, and refuses any earlier key. | The height alone, which a forger chooses. |
| Who checks custody's threshold? | The leader, on the seats' signatures, as for every transaction of custody. | A vote in the exchange's rules. A client knows neither the seats nor the votes, so it would still trust the old key alone. |
| How does the new key reach the replicas? | The operator copies the file. | Over their TLS, which the old key can open. |
| How do replicas switch their TLS? | Each holds both keys until the handover is final, and a client names its key in ALPN. | At the handover block, which locks out a replica that lags by one block. |

A client that has never seen the handover cannot tell the old key's chain from the real one. Only a new network id helps, so the descriptor's hash with a later key is one.

## Cost

In [the run of five moved replicas](ledger-membership.md#cost), the command took 0.7 s and no call failed. The longest gap was 0.93 s, after the handover, when the replicas' links reconnect
with the new key. A power loss afterwards ended after 12 s, as without a handover. That is one run, on loopback.

## What remains

- A header has room for 15 handovers. A further one needs a new ledger.
- Blocks omit the approvals, as they omit all signatures, so the audit cannot check them.
- A retired key can still forge a receipt for a block before its handover, unless the client has the new network id or signed the transaction later.

## Independent test

A model found that only receipts used a client's stored handover. Both clients accepted a retired key's balance proof, and now refuse it. [The archive](archive.md#independent-test) had two such gaps.

A balance proof also ignored the new network id, in both clients and the CLI (HANDOVER-1). It now starts from that id's key, and `balance --verify` stores the id and the handovers that it sees.

The leader was killed during two handovers. One completed, and the other was refused without an effect. A backup from before two moves and the handover rejoined with `producer-next.key`.
A new signer, gateway and mirror started afterwards, and the statement and lookup of an old payment were right.

An earlier audit had listed 2,490 unexplained transfer slots. One late batch counts up to 500, so those were about five blocks. A repeat in `fast` had 499: one of 139 withdrawals was a block late,
when the replicas retired the old key. Its four changes of leader cost none, and neither did a run without changes.

With the id of a later producer key, `GetVerifiedBalances` used a verifier of its own. The caller's learned nothing, so `balance --verify` stored no handover after a leak. It now passes them on.

## The late block

The retirement closes every link between the replicas (HANDOVER-2). An emulated network with three replicas and a round trip of 8 ms retired the key at 84 combinations of offsets, with a commit every 250 ms.

| Version | Longest commit |
|---|---|
| Before | 1,230 ms; 8 combinations above 250 ms |
| A link that had been established dials at once, in place of after 100 ms | 1,198 ms; 2 above 250 ms |
| Also, the leader repeats a probe at once if the follower has reconnected | 188 ms |

The second was the guard against copies of a large block. It suppressed a repetition for a second, although the acknowledgement had been lost with the follower's link.
The run of five moved replicas then had no failed call among 9,655, and each of the 119 payouts took one block. Its longest gap was 0.49 s during a move, and 0.29 s after the handover. That is one run.
A reconnection still takes several round trips, so distant replicas can delay a block. Avoiding that needs the new links before the old ones close.

In an independent test, a follower was killed as the handover began. It had replaced the old key's file about 4 s after its restart, and all three replicas resumed with the new key after a SIGKILL.
