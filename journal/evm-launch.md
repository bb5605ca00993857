# A launch on an EVM chain, and its hazards

## The problem

Only the devnet could deploy the contract, and it held every key. All derivers had shared one geth, and one block had made one height.

**Invariant:** an operator's deriver runs only for a contract whose creation is exactly what the genesis and the operator's own release imply.

## Decisions

**The chain id is announced before the contract exists.** Key proofs and entries cover the chain id, which names the contract, whose constructor needs the entries' keys. The first transaction
of a new key has a known address, so that key plays the part of the simulator's custody key.

| Option | Result |
|---|---|
| Deploy with the coordinator's authority, and rotate to the operators | The coordinator could leave claims or substitutes behind. Not built. |
| Deploy first, and assemble against the coordinator's deriver | Both commands need the parameters that set the weights, and nothing validates the genesis before the gas is spent. Not built. |
| Assemble with the finalized block as the start, and then deploy the genesis | Built. Only the genesis changes hands, because it implies `deployment.json`. Each verifier searches up to 10,000 blocks for the creation. |

**The check compares the creation's input, and not the code.** Another constructor can return the same code with a claim in its storage. A creation before the start is refused too, because it could hide a substitute.

**`interval_ms` is always the profile's.** It is in each derived header but not in the genesis, so a measured value could have split the operators. A height must last 2 to 6 s instead.

**Only four test networks are accepted, and a launch needs both relay fees.** The contract has no audit, and EVM-3 is open. The ids are those of viem's chain definitions. The limit of 30 s on finality is a judgement: the longest lag that has run is 12 s.

The chain check samples 16 blocks with receipts, so it can miss a rare encoding. Whether Amoy or BNB Smart Chain's testnet passes it is unknown.

## Defects that the tests found

| Defect | Fix |
|---|---|
| A deriver that was catching up, or had lost its endpoint, stated its stored head as the chain's. A node 4,500 heights behind was live and not stale. | It answers 503 unless it has had the endpoint's head within 10 s. An endpoint that answers but has stopped following its chain still looks like an idle chain. |
| The Amsterdam rules raise the floor of a byte from 40 gas to 64. Every bundle and every anchor proof was invalid, so no order or heartbeat would have executed. | The gas limit allows 80. |
| A resumption that left its batch incomplete counted as failed, so all relays sent the next one. Each surplus call reverted after 2.5 million gas. | One that pays an eighth of the batch has succeeded. |
| go-ethereum encodes no receipt of a type that it lacks, so one such transaction would have stopped every deriver. Found by reading. | Any EIP-2718 type is encoded with the usual four fields, and the root decides. |

I expected the transfers to be the risk of a repricing. The contract handled those; the relay's constants did not.

## Separate operators

`TestOperatorsWithSeparateGethsLaunchAndAgree` runs the commands of [the page](../docs/evm-launch.md) on four geth 1.17.10 processes with chain id 80002 and two blocks in a height. They exchange transactions as
static peers, build blocks in turn, and replace two blocks at every seventh height. It compares the state hashes at each height, and takes about 65 s on three shared cores.

The misled node halted by itself once the majority attested another hash. Its heartbeat from the false branch can reach the true chain, where the audit rightly reports it under P5.

In one further run the operators started 9,000 blocks after the creation. The batches sealed in that gap executed, the first with an anchor beyond the window of EIP-2935, and the page's trade followed.

## Hazards

| Hazard | Tests |
|---|---|
| A payment repeats | `TestBatchesPayOnceAndRotateAcrossReorgs`, `TestWalletsTradeAndWithdrawOnceAcrossReorgs` |
| Too little authority; a rotation loses payments | `TestBatchNeedsTheThresholdOfTheCurrentSet`; the orphaned anchor is in `TestBatchesPayOnceAndRotateAcrossReorgs` |
| A deep reorg | `TestStalledFinalityPausesTheChainAndSurvivesADeepReorg` |
| An anchor expires | `TestAnchorOutlivesTheWindowOfBlockhash`, `TestRelayProvesAnAnchorThatHasLeftTheWindow`, `TestOldAnchorIsProvedAfterGasIsRepriced` |
| A recipient blocks the queue | `TestBlockedRecipientDelaysNobodyAndClaimsOnce`, `TestPayoutIsPaidOnlyOnceItsTokenHasMoved` |
| The threshold is lost | `TestOperatorsWithSeparateGethsLaunchAndAgree` stops half of the derivers for 15 heights. `TestOwnersRecoverCustodyAfterEveryKeyIsLost` |
| A theft goes unnoticed | `TestUnsealedBatchHaltsEveryNode` |
| Gas is repriced | `TestRefundStormIsPaidOnceAfterGasIsRepriced`, `TestBundleExecutesAfterGasIsRepriced` |
| Coins go to an address without a key | `TestEd25519KeyNeverActsAsAnOwner`, `TestMemoNamesOnlyEVMAddresses`, `TestCLIUsesAWallet`, `TestLaunchRefusesWhatTheOperatorsHaveNotAgreed` |
| Derivers disagree or crash | `FuzzBuildBlock`, `TestDeriversAgreeDespiteForksAndRestarts`, `TestForksAndPowerLossesLeaveTheStateOfTheCanonicalChain`, `TestOperatorsWithSeparateGethsLaunchAndAgree` |
| An endpoint lies | `TestEndpointCannotAlterARealBlock`, `TestInventedBranchMisleadsOneDeriverAndPaysNothing`, `TestOperatorsWithSeparateGethsLaunchAndAgree` |
| A relay stalls | `TestEmptyKeyLeavesTheBatchToTheNextRelay`, `TestRelayRepeatsATransactionThatWasRefusedDroppedOrOrphaned`, `TestOutbidRelayRaisesItsFeesWhileTheOthersWait`, `TestAnyRelayCompletesAnIncompleteBatchOnce` |
| Orders drain a gateway | `TestTradersReimburseRelaysAndEmptyAccountsDrainNoGateway`, `TestWalletsTradeAndWithdrawOnceAcrossReorgs` |
| The contract has a defect | `TestCustodyMatchesItsModel`, `FuzzContractAcceptsOnlyWhatTheLedgerDecodes`. It has no external audit. |

`go test ./internal/relay -run Repriced -full-size` uses the full sizes, and passed once: an anchor of 8,500 blocks, and 20,000 transfers to new holders under the Amsterdam rules. Those took 160 blocks,
because a relay sends one resumption in each, against 14 blocks in the prototype under the Osaka rules. So that repricing would break P2's deadline for the largest refunds.
