# CALL-825: on an EVM chain, a killed process's orders can follow its successor's cancel-all (open)

**Found** by a model that tested CALL-824's fix. The client from before LAST-722's fix shows it too.
On geth, a process sent 7,000 transactions with 100 orders at their end, and was killed. A new process's cancel-all succeeded, and the lane then reached about 7,000.
In four of five runs, 23 to 86 orders were open afterwards. With a burst of 3,300, which the gateway's number covered, none was.

**Cause.** A gateway postpones the transactions beyond an account's window of unpaid fees, and relays them as blocks widen it, also after their client has gone.
`AdvancePendingSequences` counts only those that the deriver has admitted. At one kill, the gateway held 6,539 transactions, of which at most 2,054 were included, and reported 3,958 as the next number.
The cancel-all takes the number of a postponed transaction. If it wins that number, the later ones execute after it. Otherwise it fails with a consumed number.
The burst need not be large: a new account's window is 64, and a gateway that held 509 of its transactions reported 67.

**Failed attempt.** The gateway also counted postponed transactions in `pending_sequences`. It then reported 3,831 while the lane was at 67, and the window needed five more heights to get there.
In both runs, the TypeScript cancel-all ended as unconfirmed after 6 s, with "its sequence number is far above the lane's next one". The two other gateways reported 460 then, so the true number looks like the false one of [LAST-722](LAST-722-long-gap-ends-a-cancel.md).
Without the change, a cancel-all after an equally early kill, with 694 transactions held, succeeded. The change is not kept.

**Options that were only read.**
- Counting them also needs a client that waits at such a gap. But the gateway can still refuse a postponed transaction for its fee, and nobody could fill thousands of such numbers.
- Dropping a client's postponed transactions when it disconnects breaks the API's promise that a node resubmits after the request has ended.
- Neither helps if the new process uses another gateway.

**Bound.** [bots.md](../../docs/bots.md) allows a crashed process's orders to execute for 8 blocks. In the traced run, the lane had ended 3 heights after the kill. Under rules version 6, the placement deadline rejects later orders.

**Test.** `TestExpectedFailurePendingSequenceFollowsPostponedTransactions` shows the cause.
