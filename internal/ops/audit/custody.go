package audit

import (
	"bytes"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// batchSummary describes a custody transaction that the replay sealed.
type batchSummary struct {
	SealedHeight  uint64
	TransferCount int
}

// outstandingBatch is a sealed batch that the ledger has not executed.
type outstandingBatch struct {
	ID      ledger.Hash
	Summary batchSummary
	// IsPostValid has an entry for each key that has posted a signature of the batch.
	IsPostValid map[ledger.PublicKey]bool
}

// custodyAccount is the custody account as the ledger's blocks show it.
type custodyAccount struct {
	Balances         amounts
	AuthorityVersion uint64
	// Authorities holds the authority of each retained block, by version.
	Authorities map[uint64]*ledger.Authority
	// Sets holds the set that is in force, and then that of each sealed rotation.
	Sets []*signerSet
	// Outstanding is in order of sequence.
	Outstanding []outstandingBatch
	// UnpostedOwners lists the signers without a post in a block that missed a batch, since the last block that executed all batches.
	UnpostedOwners []ledger.Address
}

func newCustodyAccount(genesis *protocol.Genesis) custodyAccount {
	// CheckCustodyAccount compares this authority with the ledger's.
	authority := &registry.NewGenesisSet(genesis).Authority
	custody := custodyAccount{
		Authorities:      map[uint64]*ledger.Authority{genesis.Custody.AuthorityVersion: authority},
		AuthorityVersion: genesis.Custody.AuthorityVersion,
		Sets:             []*signerSet{newGenesisSet(genesis)},
	}
	copy(custody.Balances[:], genesis.ComputeSupplies())
	return custody
}

func (c *custodyAccount) getAuthority() *ledger.Authority { return c.Authorities[c.AuthorityVersion] }

func (c *custodyAccount) getActiveSet() *signerSet { return c.Sets[0] }

func (c *custodyAccount) getNewestSet() *signerSet { return c.Sets[len(c.Sets)-1] }

// computeCollateral returns the least collateral of the sets that control custody now or later.
func (c *custodyAccount) computeCollateral() uint64 {
	collateral := c.getActiveSet().computeCollateral()
	for _, set := range c.Sets[1:] {
		collateral = min(collateral, set.computeCollateral())
	}
	return collateral
}

func (c *custodyAccount) countOutstandingTransfers() (count int) {
	for _, batch := range c.Outstanding {
		count += batch.Summary.TransferCount
	}
	return count
}

func (a *Auditor) recordSealedBatches(batches []*payout.Batch) {
	head := a.getHead()
	head.WaitingCount = a.Custody.countOutstandingTransfers()
	if len(a.Custody.Outstanding) > 0 {
		head.NextBatch = a.Custody.Outstanding[0].Summary
		head.PostedWeight = a.Custody.Outstanding[0].sumPostedWeight(a.Custody.getAuthority(), a.getRegistry().Substitutes())
	}
	for _, batch := range batches {
		if batch.IsRotation() {
			a.recordSealedRotation(batch.Transaction.Operations[0].Authority)
		}
		for _, sealed := range batch.Payouts {
			if record := a.Payouts.byID[sealed.ID]; record != nil && record.SealedHeight == 0 {
				record.SealedHeight = head.Height
			} else {
				a.addViolation(PromiseCustody, "payout %s was sealed, but it is not owed or was sealed before", sealed.ID)
			}
		}
		a.Custody.Outstanding = append(a.Custody.Outstanding,
			outstandingBatch{ID: batch.ID, Summary: batchSummary{head.Height, len(batch.Payouts)}})
	}
	if a.getRegistry().AwaitsConfirmation() {
		a.recordTransfersInFlight()
	}
}

func (a *Auditor) recordSealedRotation(authority *ledger.Authority) {
	previous, next := a.Custody.getNewestSet(), a.buildSignerSet(authority)
	a.checkAuthority(authority, next)
	if a.getRules().hasGuarantees {
		a.checkControl(previous, next)
		a.checkSeats(previous, next)
	}
	a.Custody.Sets = append(a.Custody.Sets, next)
	a.recordTransfersInFlight()
}

// recordTransfersInFlight counts the old set's unpaid transfers while a rotation is due or being sealed.
func (a *Auditor) recordTransfersInFlight() {
	inFlightMax := &a.Evidence.P6.TransfersInFlightAtRotationMax
	*inFlightMax = max(*inFlightMax, a.Custody.countOutstandingTransfers())
}

// auditCustodyTransaction checks P4 and books the transaction, authorized or not.
func (a *Auditor) auditCustodyTransaction(transaction *ledger.IncludedTransaction) {
	id := transaction.ComputeID(a.genesis.ChainID)
	a.checkSignedWeight(id, transaction)
	isSealed := len(a.Custody.Outstanding) > 0 && a.Custody.Outstanding[0].ID == id
	if isSealed {
		a.checkAnchor(id, transaction, a.Custody.Outstanding[0].Summary.SealedHeight)
		a.Custody.Outstanding = a.Custody.Outstanding[1:]
	} else {
		a.addViolation(PromiseCustody, "custody transaction %s with sequence %d is not the next sealed batch",
			id, transaction.Sequence)
	}
	a.startBatch(&transaction.Transaction)
	for _, operation := range transaction.Operations {
		switch operation.Kind() {
		case ledger.KindTransfer:
			a.acceptTransfer(a.auditPayment(operation.Transfer))
		case ledger.KindSetAuthority:
			a.Custody.AuthorityVersion++
			a.Custody.Authorities[a.Custody.AuthorityVersion] = operation.Authority
			a.getHead().IsRotation = true
			if isSealed {
				a.Custody.Sets = a.Custody.Sets[1:]
				a.checkStake() // The new set controls whatever the block pays after this transaction.
			}
		}
	}
}

// checkAnchor checks that a batch names the block that sealed it, and vouches only for the state of that block's parent.
func (a *Auditor) checkAnchor(id ledger.Hash, transaction *ledger.IncludedTransaction, sealedHeight uint64) {
	if transaction.Anchor != (ledger.BlockRef{Height: sealedHeight, Hash: a.findBlock(sealedHeight).Checkpoint.BlockHash}) {
		a.addViolation(PromiseCustody, "custody transaction %s is not anchored to block %d, which sealed it", id, sealedHeight)
	}
	expected := a.findBlock(sealedHeight - 1).Checkpoint
	for _, operation := range a.checkOutcomeCommitment(id, transaction.Operations, sealedHeight) {
		if operation.Kind() != ledger.KindData {
			continue
		}
		a.Evidence.P4.CheckpointCount++
		if !bytes.Equal(operation.Data, protocol.EncodeCheckpointData(expected)) {
			a.addViolation(PromiseCustody, "custody transaction %s publishes other data than the state hash %s of block %d",
				id, expected.StateHash, expected.Height)
		}
	}
}

func (a *Auditor) checkSignedWeight(id ledger.Hash, transaction *ledger.IncludedTransaction) {
	authority := a.Custody.getAuthority()
	weight, threshold := authority.SumWeight(transaction.Signers), authority.Threshold
	if weight < threshold || transaction.AuthorityVersion != a.Custody.AuthorityVersion {
		a.addViolation(PromiseCustody,
			"custody transaction %s has weight %d under authority version %d, expected at least %d under version %d",
			id, weight, transaction.AuthorityVersion, threshold, a.Custody.AuthorityVersion)
	}
	evidence, ratio := &a.Evidence.P4, float64(weight)/float64(threshold)
	evidence.CustodyTransactionCount++
	if evidence.CustodyTransactionCount == 1 || ratio < evidence.WeightToThresholdRatioMin {
		evidence.WeightToThresholdRatioMin = ratio
	}
}

// CheckCustodyAccount compares the ledger's own record of the custody account with what the genesis
// and the blocks imply. account.Height must be that of a retained block.
func (a *Auditor) CheckCustodyAccount(account ledger.Account) {
	block := a.findBlock(account.Height)
	if block == nil {
		panic("audit: CheckCustodyAccount needs an account at an audited height")
	}
	if account.Authority == nil || !account.Authority.Equal(a.Custody.Authorities[block.AuthorityVersion]) {
		a.Log.addViolation(PromiseCustody, account.Height, "the ledger's authority for custody is not the signer set")
	}
	if account.Height == a.getHead().Height && !a.hasTheft() {
		a.checkSubstitutes(account)
	}
	for asset := range protocol.AssetID(len(a.genesis.Assets)) {
		actual := account.Balances[a.genesis.Assets[asset].Symbol]
		if a.genesis.IsCoin(asset) && actual != block.CustodyBalances[asset] {
			a.Log.addViolation(PromiseDeposits, account.Height, "the ledger reports %s in custody, expected %s",
				a.formatAmount(asset, actual), a.formatAmount(asset, block.CustodyBalances[asset]))
		}
	}
}

// checkSubstitutes checks that the ledger accepts every substitute of a seat on which the nodes rely.
func (a *Auditor) checkSubstitutes(account ledger.Account) {
	for _, seat := range a.Custody.getAuthority().Keys {
		if expected, isSet := a.getRegistry().Substitutes()[seat.Owner]; isSet && account.Substitutes[seat.Owner] != expected {
			a.addViolation(PromiseCustody, "the ledger has substitute key %s for owner %s, expected %s",
				account.Substitutes[seat.Owner], seat.Owner, expected)
		}
	}
}
