package controller_test

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// This is the expected failure of KNOWN-25.
func TestNoKeyOrVoteReplacesThirtyPercentOfSeatsWithoutTheirOwners(t *testing.T) {
	n := newWarmNetwork(t, 10)
	// The key that created custody, the owners' keys, and the remaining and new signing keys.
	keys := []*ledger.PrivateKey{workload.DeriveKey(n.Seed, workload.RoleCustody, 0)}
	for index, node := range n.nodes {
		if index < 3 {
			// The exchange's operation alone names no substitute.
			key := n.DeriveReplacementKey(&workload.Line{Block: 2, Node: index})
			n.submitOperations(n.OwnerKey(index), append(protocol.WrapOperations(protocol.NewSetSigningKey(n.ChainID, n.OwnerKey(index).Address(), key)),
				ledger.Operation{Transfer: &ledger.Transfer{To: key.Address(), Coin: "COIN", Amount: 1}}))
			node.config.Keys = []*ledger.PrivateKey{key}
			n.restartNodes(node)
		} else {
			// Every other owner adds a second key, and gains no weight.
			substitute := n.DeriveReplacementKey(&workload.Line{Block: 2, Node: index})
			n.nameSubstitute(index, substitute)
			keys = append(keys, substitute)
		}
		n.submitOperations(n.OwnerKey(index), protocol.WrapOperations(protocol.Expel{Owner: n.OwnerKey(0).Address()}))
		keys = append(keys, n.OwnerKey(index), node.config.Keys[0])
	}
	n.sealWithdrawals(1)
	firstHeight := n.ledger.Head().Height
	n.produceBlocks(40)
	n.requireSettlementState(api.SettlementStalled)
	require.Equal(t, 0, n.countPayouts(firstHeight))

	custody := n.ledger.GetAccount(n.Custody)
	transfer := ledger.Transaction{
		Sender: n.Custody, Sequence: custody.Sequences[protocol.LaneTransfer], AuthorityVersion: custody.AuthorityVersion,
		Operations: []ledger.Operation{{Transfer: &ledger.Transfer{To: n.Traders[0], Coin: "COIN", Amount: 1}}},
	}
	for _, signers := range [][]*ledger.PrivateKey{keys[:1], keys} {
		require.Equal(t, ledger.SubmitUnauthorized, n.ledger.Submit(ledger.SignTransaction(n.ChainID, transfer, signers...))[0].Code)
	}
}

func TestCustodyFreezesAfterAnHourByDefault(t *testing.T) {
	require.Equal(t, time.Hour, time.Duration(protocol.NewDefaultParameters()[protocol.FreezeBlocks])*devnet.GetBlockInterval(ledger.ProfileStandard))
}
