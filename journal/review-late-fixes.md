# An independent test of the backfill's memory check, the stream limit and slow links

A model that wrote none of these fixes read them and ran real processes, on a machine that was heavily loaded by other work. Each figure is from one run unless it says otherwise.

## The backfill's memory check

A small gateway restarted without its history. A mock file in its mount namespace reported the limit of a version 1 control group, so nothing enforced it.

| Limit | Before | After the correction |
|---|---|---|
| The machine's, none readable, 1,024, 512 or 320 MiB | Backfills | Backfills |
| 256 or 200 MiB | **Refused**, with 2 MiB of live heap and a peak of 125 MiB | Backfills |

The fix had caused that: its overhead of 256 MiB exceeded the whole limit. A heap of up to 32 MiB is now exempt (`TestSmallSecondStateIsAllowedInASmallControlGroup`, which fails without that).

## Stream bytes (LIMIT-12)

With 600 fills a block in `fast`, no connection ended in 30 s. The subscribers had a page's topics (200 behind a trusted proxy, 200 without its header and 90 at one address),
a connector's topics, or the trades (100 behind the proxy). The 90 pages opened within 5 s, and the request rate refused 167 of their subscriptions.

Two makers followed their own account topics:

| Quotes a second | Client | Result |
|---|---|---|
| 60,000 | One address | 33 MB/s, and no connection ended |
| 150,000, subscribed after 18 s | Loopback | 83 MB/s, about 50 ms late |
| 150,000, subscribed after 18 s | One address | 63 MB/s, 4.3 s late, and **one connection ended** within 20 s |
| 150,000, from the gateway's start | Either | Both connections ended within 15 s (two runs each). Release 0.5.0 ended the subscriptions with an error. |

The third row is the fix's cost, now listed as LIMIT-14. The last row resembles LIMIT-3; its cause was not examined.

## Slow links (NODE-401)

Four signers and three replicas carried full `standard` blocks. One signer was paused, and then had to catch up.

| Its link | Result |
|---|---|
| 100 Mbit/s | No stream counted as stalled, also without peers. After a pause of 45 s it caught up within 12 s in eight of nine runs. |
| 25 Mbit/s, a quarter of the requirement | No stall before the pause. After a pause of 21 s it stayed 4 to 11 blocks behind for the observed 54 and 90 s, with 6 and 14 switches. Without the fix it had 8 switches in 90 s, and release 0.5.0 had 5 in 54 s, with a similar lag. Without peers it caught up. |

In the ninth run the signer gave no status after the pause, and the script did not keep its exit status. The script's parent shell had exited during that pause.
Repeating that on purpose gave the same output, and showed that SIGHUP had ended the stopped process. So the test's set-up is the probable cause.

## Not tried

LEDGER-500 and LEDGER-26 were only read. So was the memory check under control groups of version 2. No real connector, page, mirror or enforced memory limit took part.
