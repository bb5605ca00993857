# Old reproductions under rules version 5

The testers of c6e7c95 wrote 175 black-box reproductions of its bugs. At 5461ec3, 164 passed, 7 showed their bug and 4 ended in a set-up error.
At f1e5c929, 147 passed, 5 showed their bug and 23 ended in a set-up error, which proves nothing. So a model that had written none of the redesigns adapted
a copy of each of those 23 and ran it against the same binary. The copies are not in the repository. Each result is one run on a loaded machine.

Of the 23, 19 pass, 2 show a bug that 5461ec3 has too, and 2 have lost their trigger. No case that passed at 5461ec3 shows its bug.

## Set-up errors

| Case | Cause | Adaptation | Verdict, or covering test |
|---|---|---|---|
| CLIENT-7 | A rejection before finality is now `unconfirmed`. | Accepts that code. | Pass: 5 of 10 orders executed after the fork, and all 10 were `unconfirmed`. |
| CLIENT-13 | The theft's first attempt got `sequence_conflict`, because custody sends more batches. | Repeats the theft. | Pass: the former custody account got nothing. |
| RECORD-1 (2 cases), RECORD-8 | A remote payment needs the network id. | Passes it. | Pass: 0 of 12, 12 and 48 refused transfers executed. |
| RECORD-3, RECORD-4, RECORD-7 | The same. | The same. | Pass. |
| KNOWN-1, KNOWN-2 | The same. | The same. | **Bug**, see below. |
| LEADS-8, NODE-10, LEADS-15 | Nodes' headers no longer stop a running ledger. | Stops it with a signal. | Pass: halted nodes keep their state, and abandoned headers stop nothing. |
| LEADS-2 | A genesis cannot have rules version 2. | Versions 4 and 5, with a first node of 5461ec3, which stays `syncing` instead of halting. | Pass: all four periods last at least 150 blocks. |
| OPS-14 | The export refuses a ledger of 979d1d4, and one with header version 1. | Upgrades the ledger through 5461ec3, and runs `ledger upgrade --force`. | Pass, also after a theft at 5461ec3. Halted signers announce no release, hence `--force`. |
| KNOWN-19 | 4d932fe is no longer a peer. | Uses 5461ec3. | Pass. |
| LEADS-11 (2 cases) | The snapshot's suffix is longer, and a signer never fetches the false offer. | Finds the order count, and waits until the signer signs. | Pass: the signer peaked at 96 MiB, the gateway at 672 MiB. |
| PEERS-3 (2 cases) | The append connection has pings, as at 5461ec3. | Drops the connection with the second most segments. | Pass: at most 3 s and 4 s without a block. |
| WEB-12 | A record expires by time. | Waits 610 s. | Pass: the cancel-all took 1 block. |
| WEB-1 | The held transfer now enters the mempool, so it is never "Not executed". | Repeats it only after that notice. | No trigger; it was paid once. "a payment that one tab gives up" in `web/e2e/faults.test.ts` declines it instead. |
| CUSTODY-6 | A genesis cannot have rules version 2. | Versions 4 and 5, with two signers of 5461ec3. | No trigger: the vote needs header version 2, which those signers cannot read. `TestSilentSupportersActivateNoVersion` covers later versions. |

## Cases that show their bug

All seven did at 5461ec3 too. [Known issues](../docs/known-issues.md) lists all but KNOWN-8.

| Case | Result |
|---|---|
| KNOWN-1 | Withdrawals in three fork tips took 2 blocks instead of 1. |
| KNOWN-2 | Without peer links, payouts took up to 12 blocks instead of 2. So did those of 5461ec3 on the same cores. |
| KNOWN-3 (2 cases) | 19,975 refunds took 42 blocks with slow signers and 48 with forks, instead of 40. |
| KNOWN-4 | A ledger without signers replaced a final block after all its disks were restored and rebooted. |
| KNOWN-8 | The script multiplies the 213 MiB of 1,000 connections by 30, so it [cannot see the bound](bugs/KNOWN-8-account-topic-memory.md). `TestClientThatHoldsMostStreamMemoryLosesAConnection` covers it. |
| KNOWN-21 | A reboot needs an operator while one of three replicas is down, and on a single replica without signers. |
