package audit

import (
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// sealedBatch is a custody transaction that the replay sealed.
type sealedBatch struct {
	id            ledger.Hash
	sealedHeight  uint64
	transferCount int
}

// custodyAccount is the custody account as the ledger's blocks show it.
type custodyAccount struct {
	balances         amounts
	authority        *ledger.Authority
	authorityVersion uint64
	// pendingSet belongs to the sealed rotation, or is nil.
	activeSet, pendingSet *signerSet
	// outstanding lists the batches that are sealed but not executed, oldest first.
	outstanding []sealedBatch
}

func newCustodyAccount(genesis *protocol.Genesis) custodyAccount {
	// CheckCustodyAccount compares this authority with the ledger's.
	authority := &registry.NewGenesisSet(genesis).Authority
	custody := custodyAccount{
		authority: authority, authorityVersion: genesis.Custody.AuthorityVersion, activeSet: new(signerSet),
	}
	for _, operator := range genesis.Operators {
		custody.activeSet.owners = append(custody.activeSet.owners, operator.Owner)
		custody.activeSet.bonds = append(custody.activeSet.bonds, operator.Bond)
	}
	copy(custody.balances[:], genesis.ComputeSupplies())
	return custody
}

func (c *custodyAccount) computeCollateral() uint64 {
	if c.pendingSet == nil {
		return c.activeSet.computeCollateral()
	}
	return min(c.activeSet.computeCollateral(), c.pendingSet.computeCollateral())
}

func (c *custodyAccount) countOutstandingTransfers() (count int) {
	for _, batch := range c.outstanding {
		count += batch.transferCount
	}
	return count
}

func (a *Auditor) recordSealedBatches(batches []*payout.Batch) {
	head := a.getHead()
	if head.WaitingCount = a.custody.countOutstandingTransfers(); len(a.custody.outstanding) > 0 {
		head.nextBatch = a.custody.outstanding[0]
	}
	for _, batch := range batches {
		if batch.IsRotation() {
			a.custody.pendingSet = a.buildSignerSet(batch.Transaction.Operations[0].Authority)
			a.recordTransfersInFlight()
		}
		for _, sealed := range batch.Payouts {
			if record := a.payouts.byID[sealed.ID]; record != nil && record.SealedHeight == 0 {
				record.SealedHeight = head.Height
			} else {
				a.addViolation(PromiseCustody, "payout %s was sealed, but it is not owed or was sealed before", sealed.ID)
			}
		}
		a.custody.outstanding = append(a.custody.outstanding, sealedBatch{batch.ID, head.Height, len(batch.Payouts)})
	}
	if a.chain.State().Signers().AwaitsConfirmation() {
		a.recordTransfersInFlight()
	}
}

// recordTransfersInFlight counts the old set's unpaid transfers while a rotation is due or being sealed.
func (a *Auditor) recordTransfersInFlight() {
	inFlightMax := &a.evidence.P6.TransfersInFlightAtRotationMax
	*inFlightMax = max(*inFlightMax, a.custody.countOutstandingTransfers())
}

// auditCustodyTransaction checks P4 and books the transaction, authorized or not.
func (a *Auditor) auditCustodyTransaction(transaction *ledger.IncludedTransaction) {
	id := transaction.ComputeID(a.genesis.ChainID)
	a.checkSignedWeight(id, transaction)
	isSealed := len(a.custody.outstanding) > 0 && a.custody.outstanding[0].id == id
	if isSealed {
		sealing := a.findBlock(a.custody.outstanding[0].sealedHeight).checkpoint
		if transaction.Anchor != (ledger.BlockRef{Height: sealing.Height, Hash: sealing.BlockHash}) {
			a.addViolation(PromiseCustody, "custody transaction %s is not anchored to block %d, which sealed it",
				id, sealing.Height)
		}
		a.custody.outstanding = a.custody.outstanding[1:]
	} else {
		a.addViolation(PromiseCustody, "custody transaction %s with sequence %d is not the next sealed batch",
			id, transaction.Sequence)
	}
	for _, operation := range transaction.Operations {
		switch operation.Kind() {
		case ledger.KindTransfer:
			a.auditPayment(operation.Transfer)
		case ledger.KindSetAuthority:
			a.custody.authority = operation.Authority
			a.custody.authorityVersion++
			a.getHead().IsRotation = true
			if isSealed {
				a.custody.activeSet, a.custody.pendingSet = a.custody.pendingSet, nil
			}
		}
	}
}

func (a *Auditor) checkSignedWeight(id ledger.Hash, transaction *ledger.IncludedTransaction) {
	weight, threshold := a.custody.authority.SumWeight(transaction.Signers), a.custody.authority.Threshold
	if weight < threshold || transaction.AuthorityVersion != a.custody.authorityVersion {
		a.addViolation(PromiseCustody,
			"custody transaction %s has weight %d under authority version %d, expected at least %d under version %d",
			id, weight, transaction.AuthorityVersion, threshold, a.custody.authorityVersion)
	}
	evidence, ratio := &a.evidence.P4, float64(weight)/float64(threshold)
	evidence.CustodyTransactionCount++
	if evidence.CustodyTransactionCount == 1 || ratio < evidence.WeightToThresholdRatioMin {
		evidence.WeightToThresholdRatioMin = ratio
	}
}

// CheckCustodyAccount compares the ledger's own record of the custody account with what the genesis
// and the blocks imply. account.Height must be the start block or an applied one.
func (a *Auditor) CheckCustodyAccount(account ledger.Account) {
	block := a.findBlock(account.Height)
	if block == nil {
		panic("audit: CheckCustodyAccount needs an account at an audited height")
	}
	if account.Authority == nil || !account.Authority.Equal(block.authority) {
		a.log.addViolation(PromiseCustody, account.Height, "the ledger's authority for custody is not the signer set")
	}
	for asset := range protocol.AssetID(len(a.genesis.Assets)) {
		actual := account.Balances[a.genesis.Assets[asset].Symbol]
		if a.genesis.IsCoin(asset) && actual != block.custodyBalances[asset] {
			a.log.addViolation(PromiseDeposits, account.Height, "the ledger reports %s in custody, expected %s",
				a.formatAmount(asset, actual), a.formatAmount(asset, block.custodyBalances[asset]))
		}
	}
}
