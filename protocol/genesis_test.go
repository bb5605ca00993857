package protocol_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func encodeSampleGenesis(t testing.TB, modify func(*protocol.Genesis)) []byte {
	t.Helper()
	genesis := &protocol.Genesis{
		Version: protocol.GenesisFormatVersion, ChainID: "test", ProducerKey: ledger.PublicKey{1},
		Start: ledger.BlockRef{Hash: ledger.Hash{2}}, Custody: protocol.Custody{Address: ledger.Address{3}},
		Catalog: protocol.NewDefaultCatalog(), Parameters: protocol.NewDefaultParameters(),
		Operators: []protocol.GenesisOperator{
			{Owner: ledger.Address{4}, SigningKey: ledger.PublicKey{5}, Bond: 1_000_000},
		},
		Allocations: []protocol.Allocation{{Owner: ledger.Address{6}, Balances: []uint64{0, 0, 7, 8, 9}}},
	}
	genesis.Parameters[protocol.SignersMin] = 1
	modify(genesis)
	encoded, err := json.Marshal(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestDecodeGenesisNamesTheInvalidField(t *testing.T) {
	for expected, modify := range map[string]func(*protocol.Genesis){
		"version 2":               func(g *protocol.Genesis) { g.Version = 2 },
		"bond_asset 0":            func(g *protocol.Genesis) { g.BondAsset = 0 },
		`symbol "KAL"`:            func(g *protocol.Genesis) { g.Assets[3].Symbol = "KAL" },
		"coin COIN has no market": func(g *protocol.Genesis) { g.Markets = g.Markets[1:] },
		"market 5 (token 9":       func(g *protocol.Genesis) { g.Markets[5].Token = 9 },
		"KAL/USD: tick_size":      func(g *protocol.Genesis) { g.Markets[1].TickSize = 0 },
		"threshold_basis_points":  func(g *protocol.Genesis) { g.Parameters[protocol.ThresholdBasisPoints] = 0 },
		"operators has 0 entries": func(g *protocol.Genesis) { g.Operators = nil },
		"already in use":          func(g *protocol.Genesis) { g.Operators = append(g.Operators, g.Operators[0]) },
		"bond 1 is below":         func(g *protocol.Genesis) { g.Operators[0].Bond = 1 },
		"port above 65535":        func(g *protocol.Genesis) { g.Operators[0].Endpoint = "localhost:70000" },
		"is duplicated":           func(g *protocol.Genesis) { g.Allocations = append(g.Allocations, g.Allocations[0]) },
		"has 1 balances":          func(g *protocol.Genesis) { g.Allocations[0].Balances = []uint64{1} },
		"the custody address":     func(g *protocol.Genesis) { g.Allocations[0].Owner = g.Custody.Address },
		"supply of KAL":           func(g *protocol.Genesis) { g.Allocations[0].Balances[2] = 1<<64 - 1 },
	} {
		if _, err := protocol.DecodeGenesis(encodeSampleGenesis(t, modify)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestDecodeGenesisRefusesAmbiguousJSON(t *testing.T) {
	valid := string(encodeSampleGenesis(t, func(*protocol.Genesis) {}))
	for expected, encoded := range map[string]string{
		"duplicate":       `{"allocations":[],` + valid[1:],
		"unknown":         `{"allocation":[],` + valid[1:],
		"after top-level": valid + "{}",
	} {
		if _, err := protocol.DecodeGenesis([]byte(encoded)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestDecodeGenesisNamesAnOmittedField(t *testing.T) {
	valid := string(encodeSampleGenesis(t, func(*protocol.Genesis) {}))
	for _, field := range []string{"decimals", "height", "sequence", "token", "bond_asset", "notice_blocks"} {
		encoded := regexp.MustCompile(`"`+field+`":\w+,`).ReplaceAllString(valid, "")
		_, err := protocol.DecodeGenesis([]byte(encoded))
		require.ErrorContains(t, err, field)
		require.ErrorContains(t, err, "is missing")
	}
}

func TestVersion1GenesisHasOnlyItsOwnParameters(t *testing.T) {
	encoded := string(encodeSampleGenesis(t, func(g *protocol.Genesis) { g.Parameters[protocol.RulesVersion] = 1 }))
	genesis := require.Value(protocol.DecodeGenesis([]byte(encoded)))
	for parameter, expected := range map[protocol.Parameter]uint64{
		protocol.SuspensionBasisPoints: 1_000, protocol.NoticeBlocks: 28_800, protocol.AdmissionBasisPoints: 1_000,
		protocol.FreezeBlocks: 1_200, protocol.WeightMax: 0,
	} {
		require.Equal(t, expected, genesis.Parameters[parameter])
	}
	_, err := protocol.DecodeGenesis([]byte(strings.Replace(encoded, `"bond_min"`, `"notice_blocks":1,"bond_min"`, 1)))
	require.ErrorContains(t, err, `"notice_blocks" is unknown in rules version 1`)
}

func TestOnlyAVersion1GenesisMayHoldBech32mAddresses(t *testing.T) {
	const bech32mAddress = "kal1fnztqq8za6jtfxzkr4lt76dznvwtfgxlv3us4u"
	for version, isAccepted := range map[uint64]bool{1: true, 2: false} {
		encoded := string(encodeSampleGenesis(t, func(g *protocol.Genesis) { g.Parameters[protocol.RulesVersion] = version }))
		_, err := protocol.DecodeGenesis([]byte(strings.Replace(encoded, ledger.Address{6}.String(), bech32mAddress, 1)))
		require.Equal(t, isAccepted, err == nil)
	}
}

func TestGenesisHashCoversEverySection(t *testing.T) {
	hashes := make(map[ledger.Hash]bool)
	for index, modify := range []func(*protocol.Genesis){
		func(*protocol.Genesis) {},
		func(g *protocol.Genesis) { g.ChainID = "other" },
		func(g *protocol.Genesis) { g.ProducerKey[1]++ },
		func(g *protocol.Genesis) { g.Start.Height++ },
		func(g *protocol.Genesis) { g.Custody.Sequence++ },
		func(g *protocol.Genesis) { g.Assets[0].WithdrawalMin++ },
		func(g *protocol.Genesis) { g.Markets[5].InitialPrice++ },
		func(g *protocol.Genesis) { g.Parameters[protocol.FeedFreshBlocks]++ },
		func(g *protocol.Genesis) { g.Operators[0].Bond++ },
		func(g *protocol.Genesis) { g.Allocations[0].Balances[4]++ },
	} {
		genesis, err := protocol.DecodeGenesis(encodeSampleGenesis(t, modify))
		if err != nil {
			t.Fatal(err)
		}
		if hashes[genesis.ComputeHash()] {
			t.Errorf("change %d does not change the hash", index)
		}
		hashes[genesis.ComputeHash()] = true
	}
}

func FuzzDecodeGenesis(f *testing.F) {
	f.Add(encodeSampleGenesis(f, func(*protocol.Genesis) {}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		genesis, err := protocol.DecodeGenesis(encoded)
		if err != nil {
			return
		}
		again, err := protocol.DecodeGenesis(encodeSampleGenesis(t, func(g *protocol.Genesis) { *g = *genesis }))
		if err != nil || again.ComputeHash() != genesis.ComputeHash() {
			t.Fatalf("%q changes its hash in a round trip; error %v", encoded, err)
		}
	})
}
