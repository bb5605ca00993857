package derive

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The limits of one height. The first logs get the budgets, so exhausting OperationBytesMax or SignaturesMax must cost about
// as much gas as filling the chain's blocks. Otherwise anyone could cheaply censor every withdrawal and cancel.
const (
	// OperationBytesMax is the budget of bundled transactions, wallets' operations and memos. Those beyond it are skipped.
	OperationBytesMax = ledger.DefaultBlockBytesMax
	// SignaturesMax is the budget of signatures, valid or not.
	SignaturesMax = 20_000
	// paidWeight is that of the largest heartbeat. Even the shortest log pays the gas for its cost in bytes.
	paidWeight = 5
	// unpaidBytesMax is the budget of the cost that exceeds both a transaction's length and paidWeight. A few bytes can declare
	// any weight, so this budget is cheap to exhaust, and only large transactions without ComputePadding depend on it.
	unpaidBytesMax = OperationBytesMax / 2

	// The logs that move coins or keys have budgets that take over 400 million gas to exhaust, which no chain sells in a
	// height. With OperationBytesMax, they keep a block below ledger.BlockBytesMax and ledger.OperationsPerBlockMax even
	// if a token or an endpoint invents logs.
	batchBytesMax      = 6 << 20
	batchCountMax      = 2_000
	depositCountMax    = 200_000
	substituteCountMax = 20_000
	reportBytesMax     = 3 << 19

	// includedBytes exceeds a transaction's length prefix and signer bitmap.
	includedBytes = 20
)

// singleSigner is the bitmap of an account without an authority.
var singleSigner = ledger.SignerBitmap{1}

// Input is what the EVM chain holds for one height.
type Input struct {
	// Origin and TimestampMs are those of the height's last EVM block.
	Origin      ledger.Hash
	TimestampMs uint64
	// Receipts holds the logs of each EVM transaction, in order. Of a log's derived fields, only BlockNumber and Index count.
	Receipts [][]*types.Log
}

// IsRelevant reports whether BuildBlock can depend on entry.
func IsRelevant(deployed *deployment.Deployment, entry *types.Log) bool {
	_, _, isIncoming := decodeIncomingTransfer(deployed, entry)
	return isIncoming || entry.Address == deployed.Custody
}

type builder struct {
	*deployment.Deployment
	chainID ledger.ChainID
	custody ledger.Address
	tables  Tables
	tip     Tip
	block   ledger.Block
	// lastDeposit is the latest transfer into custody of the current EVM transaction, unless a memo has used it.
	lastDeposit *deposit
	// refusedIndexes holds the refusals since the latest TransfersProcessed of the current EVM transaction.
	refusedIndexes []int
	// logSequence is the sequence number of a wallet's transaction that derives from the current log.
	logSequence uint64
	// hasKeyChange is set by any log that may have changed tip.Keys.
	hasKeyChange bool
	reserves     seatReserves
	// The rest counts toward the limits.
	operationBytes, unpaidBytes, signatureCount, batchBytes, batchCount, depositCount, substituteCount, reportBytes int
}

// BuildBlock returns the unsigned child of parent and the state after it, and applies it to tables.
func BuildBlock(deployed *deployment.Deployment, tables Tables, parent Tip, input Input) (*ledger.Block, Tip) {
	b := &builder{Deployment: deployed, chainID: deployed.GetChainID(), custody: ledger.Address(deployed.Custody), tables: tables, tip: parent}
	b.tip.Height, b.tip.Hash, b.tip.TimestampMs = parent.Height+1, input.Origin, max(parent.TimestampMs, input.TimestampMs)
	b.block.Header = ledger.Header{
		Height: b.tip.Height, Parent: parent.Hash, Origin: input.Origin, TimestampMs: b.tip.TimestampMs, IntervalMs: deployed.IntervalMs,
	}
	if seatCount := len(parent.Keys.Authority.Keys); deployed.HasReserves() {
		b.reserves, b.operationBytes = seatReserves{parent.Keys, make([]int, seatCount)}, seatCount*seatReserveBytes
	}
	for _, logs := range input.Receipts {
		b.lastDeposit, b.refusedIndexes = nil, nil
		for _, entry := range logs {
			b.applyLog(entry)
		}
	}
	if b.hasKeyChange {
		b.tip.Keys.Substitutes = b.listSubstitutes()
		if b.tip.AuthorityVersion != parent.AuthorityVersion || !maps.Equal(b.tip.Keys.Substitutes, parent.Keys.Substitutes) {
			b.tip.KeysHeight = b.tip.Height
		}
	}
	return &b.block, b.tip
}

func (b *builder) applyLog(entry *types.Log) {
	b.logSequence = ledger.ComputeEVMSequence(entry.BlockNumber, uint64(entry.Index))
	if coinIndex, transfer, isIncoming := decodeIncomingTransfer(b.Deployment, entry); isIncoming {
		b.applyDeposit(coinIndex, transfer)
	}
	if entry.Address != b.Custody {
		return
	}
	switch event := contracts.DecodeCustodyLog(entry).(type) {
	case *contracts.MemoAttached:
		b.applyMemo(event)
	case *contracts.OperationSent:
		b.applyWalletOperation(ledger.Address(event.Sender), event.Operation)
	case *contracts.BundlePosted:
		previousCount := len(b.block.Transactions)
		b.applyBundle(event.Bundle)
		b.includeRelayReport(event.Poster, len(b.block.Transactions)-previousCount)
	case *contracts.SubstituteNamed:
		b.applySubstitute(event)
	case *contracts.BatchAccepted:
		b.applyBatch(event)
	case *contracts.BatchRelayed:
		if count := len(b.block.Transactions); count > 0 && b.block.Transactions[count-1].Sender == b.custody {
			b.includeRelayReport(event.Relay, 1)
		}
	case *contracts.PaymentRefused:
		b.applyRefusal(event)
	case *contracts.TransfersProcessed:
		b.applyTransfers(event)
	case *contracts.PaymentClaimed:
		b.applyClaim(event)
	}
}

func (b *builder) includeTransaction(transaction ledger.Transaction) {
	b.block.Transactions = append(b.block.Transactions, ledger.IncludedTransaction{Transaction: transaction, Signers: singleSigner})
}

// newWalletTransaction returns the transaction of an operation that the EVM has authenticated. The EVM's nonce already
// prevents a replay, so the sequence number only makes the id unique, and no lane consumes it.
func (b *builder) newWalletTransaction(sender ledger.Address, operation ledger.Operation) ledger.Transaction {
	return ledger.Transaction{Sender: sender, Lane: protocol.LaneTransfer, Sequence: b.logSequence, Operations: []ledger.Operation{operation}}
}

// isWallet reports whether address can be the sender of a deposit or an operation. Nodes take any transaction of
// custody for a batch.
func (b *builder) isWallet(address ledger.Address) bool {
	return !address.IsZero() && address != b.custody
}

func (b *builder) applyWalletOperation(sender ledger.Address, payload []byte) {
	if !b.isWallet(sender) || len(payload) > ledger.DataBytesMax {
		return
	}
	transaction := b.newWalletTransaction(sender, ledger.Operation{Data: payload})
	if protocol.SumWeights(transaction.Operations) <= ledger.OperationsMax && b.reserveOperations(&transaction, new(0)) {
		b.includeTransaction(transaction)
	}
}

// reserveOperations adds the cost of transaction to the budgets and returns true, unless it would exceed one. It takes
// what it can from paddingBytes, the unused zeros at the end of the transaction's bundle.
func (b *builder) reserveOperations(transaction *ledger.Transaction, paddingBytes *int) bool {
	cost, unpaidCost := ComputeCost(transaction), ComputePadding(transaction)
	if unpaidCost <= *paddingBytes {
		*paddingBytes, unpaidCost = *paddingBytes-unpaidCost, 0
	}
	return b.operationBytes+cost-unpaidCost <= OperationBytesMax && reserveBudget(&b.unpaidBytes, unpaidCost, unpaidBytesMax) &&
		reserveBudget(&b.operationBytes, cost-unpaidCost, OperationBytesMax)
}

// canReserveOperations returns the result of reserveOperations, and changes nothing.
func (b *builder) canReserveOperations(transaction *ledger.Transaction, paddingBytes int) bool {
	budgets := builder{operationBytes: b.operationBytes, unpaidBytes: b.unpaidBytes}
	return budgets.reserveOperations(transaction, &paddingBytes)
}

// ComputePadding returns the part of transaction's cost that its own length does not pay for. A bundle that ends with as many
// zeros pays gas for it, and so does not depend on the cheap budget of unpaidBytesMax.
func ComputePadding(transaction *ledger.Transaction) int {
	return max(0, ComputeCost(transaction)-max(countBytes(transaction), paidWeight*ledger.OperationBytesMin))
}

func (b *builder) applySubstitute(event *contracts.SubstituteNamed) {
	owner := ledger.Address(event.Owner)
	if !b.isWallet(owner) || !reserveBudget(&b.substituteCount, 1, substituteCountMax) {
		return
	}
	operation := &ledger.SetSubstituteKey{
		Account: b.custody, Key: ledger.NewEVMPublicKey(ledger.Address(event.Key)), Proof: ledger.Signature(slices.Concat(event.ProofR[:], event.ProofS[:])),
	}
	b.includeTransaction(b.newWalletTransaction(owner, ledger.Operation{Substitute: operation}))
	b.tables.SetSubstitute(owner, operation.Key)
	b.hasKeyChange = true
}

func (b *builder) listSubstitutes() (substitutes ledger.Substitutes) {
	for _, seat := range b.tip.Keys.Authority.Keys {
		if key := b.tables.GetSubstitute(seat.Owner); !key.IsZero() {
			if substitutes == nil {
				substitutes = ledger.Substitutes{}
			}
			substitutes[seat.Owner] = key
		}
	}
	return substitutes
}

// ComputeCost returns the bytes that transaction counts toward a budget. As on the simulated ledger, each unit of
// weight counts at least ledger.OperationBytesMin, which bounds the nodes' work.
func ComputeCost(transaction *ledger.Transaction) int {
	return max(countBytes(transaction), ledger.OperationBytesMin*protocol.SumWeights(transaction.Operations))
}

func countBytes(transaction *ledger.Transaction) int {
	return len(transaction.AppendTo(nil)) + includedBytes
}

// reserveBudget adds cost to used and returns true, unless the sum would exceed limit.
func reserveBudget(used *int, cost, limit int) bool {
	if *used+cost > limit {
		return false
	}
	*used += cost
	return true
}
