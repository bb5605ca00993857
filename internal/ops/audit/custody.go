package audit

import (
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// sealedBatch is a custody transaction that the replay sealed.
type sealedBatch struct {
	ID            ledger.Hash
	SealedHeight  uint64
	TransferCount int
}

// custodyAccount is the custody account as the ledger's blocks show it.
type custodyAccount struct {
	Balances         amounts
	AuthorityVersion uint64
	// Authorities holds the authority of each retained block, by version.
	Authorities map[uint64]*ledger.Authority
	// PendingSet belongs to the sealed rotation, or is nil.
	ActiveSet, PendingSet *signerSet
	// Outstanding lists the batches that are sealed but not executed, oldest first.
	Outstanding []sealedBatch
}

func newCustodyAccount(genesis *protocol.Genesis) custodyAccount {
	// CheckCustodyAccount compares this authority with the ledger's.
	authority := &registry.NewGenesisSet(genesis).Authority
	custody := custodyAccount{
		Authorities:      map[uint64]*ledger.Authority{genesis.Custody.AuthorityVersion: authority},
		AuthorityVersion: genesis.Custody.AuthorityVersion,
		ActiveSet:        new(signerSet),
	}
	for _, operator := range genesis.Operators {
		custody.ActiveSet.Owners = append(custody.ActiveSet.Owners, operator.Owner)
		custody.ActiveSet.Bonds = append(custody.ActiveSet.Bonds, operator.Bond)
	}
	copy(custody.Balances[:], genesis.ComputeSupplies())
	return custody
}

func (c *custodyAccount) getAuthority() *ledger.Authority { return c.Authorities[c.AuthorityVersion] }

func (c *custodyAccount) computeCollateral() uint64 {
	if c.PendingSet == nil {
		return c.ActiveSet.computeCollateral()
	}
	return min(c.ActiveSet.computeCollateral(), c.PendingSet.computeCollateral())
}

func (c *custodyAccount) countOutstandingTransfers() (count int) {
	for _, batch := range c.Outstanding {
		count += batch.TransferCount
	}
	return count
}

func (a *Auditor) recordSealedBatches(batches []*payout.Batch) {
	head := a.getHead()
	head.WaitingCount = a.Custody.countOutstandingTransfers()
	if len(a.Custody.Outstanding) > 0 {
		head.NextBatch = a.Custody.Outstanding[0]
	}
	for _, batch := range batches {
		if batch.IsRotation() {
			a.Custody.PendingSet = a.buildSignerSet(batch.Transaction.Operations[0].Authority)
			a.recordTransfersInFlight()
		}
		for _, sealed := range batch.Payouts {
			if record := a.Payouts.byID[sealed.ID]; record != nil && record.SealedHeight == 0 {
				record.SealedHeight = head.Height
			} else {
				a.addViolation(PromiseCustody, "payout %s was sealed, but it is not owed or was sealed before", sealed.ID)
			}
		}
		a.Custody.Outstanding = append(a.Custody.Outstanding, sealedBatch{batch.ID, head.Height, len(batch.Payouts)})
	}
	if a.chain.State().Signers().AwaitsConfirmation() {
		a.recordTransfersInFlight()
	}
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
		sealing := a.findBlock(a.Custody.Outstanding[0].SealedHeight).Checkpoint
		if transaction.Anchor != (ledger.BlockRef{Height: sealing.Height, Hash: sealing.BlockHash}) {
			a.addViolation(PromiseCustody, "custody transaction %s is not anchored to block %d, which sealed it",
				id, sealing.Height)
		}
		a.Custody.Outstanding = a.Custody.Outstanding[1:]
	} else {
		a.addViolation(PromiseCustody, "custody transaction %s with sequence %d is not the next sealed batch",
			id, transaction.Sequence)
	}
	for _, operation := range transaction.Operations {
		switch operation.Kind() {
		case ledger.KindTransfer:
			a.auditPayment(operation.Transfer)
		case ledger.KindSetAuthority:
			a.Custody.AuthorityVersion++
			a.Custody.Authorities[a.Custody.AuthorityVersion] = operation.Authority
			a.getHead().IsRotation = true
			if isSealed {
				a.Custody.ActiveSet, a.Custody.PendingSet = a.Custody.PendingSet, nil
			}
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
	for asset := range protocol.AssetID(len(a.genesis.Assets)) {
		actual := account.Balances[a.genesis.Assets[asset].Symbol]
		if a.genesis.IsCoin(asset) && actual != block.CustodyBalances[asset] {
			a.Log.addViolation(PromiseDeposits, account.Height, "the ledger reports %s in custody, expected %s",
				a.formatAmount(asset, actual), a.formatAmount(asset, block.CustodyBalances[asset]))
		}
	}
}
