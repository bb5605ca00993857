# CALL-825: on an EVM chain, a killed process's orders can follow its successor's cancel-all (open)

**Found** by a model that tested CALL-824's fix. The client from before LAST-722's fix shows it too.
On geth, a process sent 7,000 transactions with 100 orders at their end, and was killed while its gateway reported a next number near 3,300. A new process's cancel-all succeeded, and the lane then reached about 7,000.
In three of four runs, 41 to 86 orders were open afterwards. With a burst of 3,300, which the gateway's number covered, none was.

**Cause,** not traced. Probably the gateway's pending number omits the transactions that it holds until their fees fit, so the cancel-all takes a number ahead of them.

**State.** Open, with no attempt at a fix and no test.
