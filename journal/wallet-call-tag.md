# The tag of a wallet's call

A browser wallet may replace a transaction under the same nonce, and may change its input. The client must decide whether the finalized transaction at that nonce is its call.
Comparing `to` and `input` was wrong in both directions: it failed a paid call with a suffix (EXTERN-2), and it adopted another call with equal arguments (CHAIN-7).

| Option | Result |
|---|---|
| Adopt any replacement that has the call's log | Solves EXTERN-2, but two equal calls still report one payment. |
| Also refuse the hashes that this client has sent | Misses a second process, and a speed-up of the second call. |
| Never adopt, as Go did | True, but every speed-up would end as unknown. |
| Append 4 fixed and 8 random bytes to the input | Chosen. Contracts ignore trailing bytes, and a suffix or a wrapper keeps them. It costs at most 192 gas of calldata, or 480 at the floor price. |

The fixed bytes let the client recognize another call with equal arguments, and fail its own. If a replacement has the call's log and no tag, as when a wallet encodes the arguments again, the outcome is unknown.

A few tokens require an input of exactly the size of its arguments. If the estimate of a tagged `transfer` fails, the client sends it without a tag. An approval never has one, because any equal approval serves.
No real wallet was tested. A hardware wallet may show a tagged token transfer as a contract call.
