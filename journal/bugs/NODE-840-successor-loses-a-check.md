# NODE-840: a ledger endpoint that took over between two checks had too little time

- **Found by:** CI, in which `TestFollowerKeepsUpIfAnyStreamIsFastEnough` failed once. It failed in 2 of 1,600 repeats.
- **How it showed:** After a stream had closed, a follower left the next endpoint although that answered after 1.4 s. It made five switches instead of three, and lost no block.
- **Cause:** An endpoint may be idle for four checks, 0.5 s apart. The first check after a switch counted, however recent the switch was, so the successor had as little as 1.5 s instead of 2.
  The test's stream closes at the instant of a check, so the order of two timers decided.
- **Fix:** The check that notices a switch does not count, unless the previous check caused that switch.
- **Cost:** If a stream closes and the next endpoint is stalled too, the follower leaves that one 0.5 s later.
- **Test:** A new case of that test closes the stream 1 ms before a check, and failed 20 of 20 runs without the fix. With it, both cases passed 4,800 runs. The old case is unchanged.
- **Independent test:** A model ran one signer behind its own proxies 32 times, and found no regression. The old binary left an endpoint that answered after 1.75 s in 2 of 3 runs, and the new one in none.
- **Open, also before the fix:** After a stall and a closed stream within one interval, the third endpoint gets 1.35 to 1.55 s. After a stream that never connected, the reconnect delay leaves 1.8 s. Neither has a test.
