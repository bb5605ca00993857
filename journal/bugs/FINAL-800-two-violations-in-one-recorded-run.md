# FINAL-800: one recorded run of `standard` failed two checks

- **Found by:** `SEED=3088117069 tools/promisecheck/run-local standard` at 9085a5a7, on 12 cores, while two other runs used the machine's other cores. Every other check that the run covered passed.
- **`G7-full-blocks`:** Block 54 paid no payout and left 3, and block 55 paid 3 and left 57, with a threshold signing. The recorder's own timer was up to 79 ms late.
  Runs on four saturated cores missed G7 before this round's last fixes too, so a lack of processor time is likely, but not shown.
- **`restart`:** A restarted node was live at the head, block 260. A fork of depth 2 followed, and one status named block 259 with `stale` set. The next named block 261, 130 ms later.
  The check is meant to excuse a fork's replacement blocks, and did not excuse this one. So it may be the check that is wrong; that was not established, and the check is unchanged.
- **State:** Open, with no fix and no test.
