package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSubstituteThatTheLedgerLacksIsReported(t *testing.T) {
	f, owner, key := newFixture(t), replaytest.OwnerKey(0).Address(), replaytest.SigningKey(9)
	f.produceBlock(f.NewTransaction(owner, ledger.Operation{
		Substitute: ledger.NewSetSubstituteKey(f.genesis.ChainID, f.genesis.Custody.Address, owner, key),
	}))
	account := ledger.Account{Height: f.Height(), Authority: f.Custody.getAuthority(), Substitutes: ledger.Substitutes{owner: key.PublicKey()}}
	f.CheckCustodyAccount(account)
	f.expectViolations(Conditions{})
	account.Substitutes = nil
	f.CheckCustodyAccount(account)
	f.expectViolations(Conditions{}, "P4 the ledger has substitute key")
}
