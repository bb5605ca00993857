package ledgersim_test

import (
	"math"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestInvalidGenesisIsRejected(t *testing.T) {
	for expected, modify := range map[string]func(*ledgersim.Genesis){
		"version 3":         func(g *ledgersim.Genesis) { g.Version = 3 },
		"chain id":          func(g *ledgersim.Genesis) { g.ChainID = "two words" },
		"EVM chain":         func(g *ledgersim.Genesis) { g.ChainID = ledger.FormatEVMChainID(1, ledger.Address{1}) },
		"the genesis names": func(g *ledgersim.Genesis) { g.ProducerKey[0] ^= 1 },
		"0 coins":           func(g *ledgersim.Genesis) { g.Coins = nil },
		"is duplicated":     func(g *ledgersim.Genesis) { g.Coins = append(g.Coins, g.Coins[0]) },
		"10 decimals":       func(g *ledgersim.Genesis) { g.Coins[0].Decimals = 10 },
		"listed twice":      func(g *ledgersim.Genesis) { g.Accounts[1].Address = g.Accounts[0].Address },
		"2 balances":        func(g *ledgersim.Genesis) { g.Accounts[0].Balances = []uint64{1, 2} },
		"overflows":         func(g *ledgersim.Genesis) { g.Accounts[0].Balances[0] = math.MaxUint64 },
		"0 keys":            func(g *ledgersim.Genesis) { g.Accounts[0].Authority = new(ledger.Authority) },
	} {
		genesis, _ := ledgertest.NewGenesis(2)
		modify(genesis)
		_, err := ledgersim.New(genesis, ledgertest.NewProducerKey(), ledgersim.Options{})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}

func TestBlockZeroCommitsToTheGenesis(t *testing.T) {
	for version, pinnedHash := range map[uint64]string{
		1: "c51c795e65a1110722f64c1233d0b37bfdf409b113e602beaf6e49ff77fa3d71",
		2: "d5cd277d9d95504ba947b5f98339a14cdb22767551a0568e3ae73848ba6397b5",
	} {
		genesis, _ := ledgertest.NewGenesis(2)
		genesis.Version = version
		head := require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), ledgersim.Options{})).Head()
		if genesis.ComputeBlockRef() != head || head.Hash.String() != pinnedHash {
			t.Errorf("block 0 is %v and ComputeBlockRef is %v, expected hash %s", head, genesis.ComputeBlockRef(), pinnedHash)
		}
		genesis.Accounts[1].IsPriority = true
		if genesis.ComputeBlockRef() == head {
			t.Error("a change of priority kept the hash")
		}
	}
}

func FuzzDecodeSnapshot(f *testing.F) {
	source := newFixture(f, 3, ledgersim.Options{})
	source.expectAccepted(signOperations(source.keys[0], 0, 0, newAuthorityChange(2, source.keys...)))
	for range ledger.FinalityDepth + 1 {
		source.ProduceBlock(0)
	}
	f.Add(source.EncodeSnapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		decoded, err := ledgersim.DecodeSnapshot(snapshot, ledgertest.NewProducerKey(), ledgersim.Options{})
		if err != nil {
			return
		}
		again, err := ledgersim.DecodeSnapshot(decoded.EncodeSnapshot(), ledgertest.NewProducerKey(), ledgersim.Options{})
		if err != nil || again.Head() != decoded.Head() {
			t.Errorf("a decoded snapshot does not survive a round trip: %v", err)
		}
	})
}
