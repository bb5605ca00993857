package proof

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const vectorsPath = "testdata/vectors.json"

var (
	shouldUpdate = flag.Bool("update", false, "rewrite "+vectorsPath)
	errorByName  = map[string]error{"": nil, "invalid": ErrInvalid, "stale": ErrStale}
)

// vectorFile is shared with the TypeScript client's tests.
type vectorFile struct {
	Genesis     *protocol.Genesis `json:"genesis"`
	GenesisHash ledger.Hash       `json:"genesis_hash"`
	// FastDescriptor and FastGenesisHash are those of Genesis with the interval of the fast profile.
	FastDescriptor  []byte      `json:"fast_descriptor"`
	FastGenesisHash ledger.Hash `json:"fast_genesis_hash"`
	Cases           []vector    `json:"cases"`
}

type vector struct {
	Name string `json:"name"`
	testCase
	Error    string    `json:"error,omitempty"`
	Expected *Balances `json:"expected,omitempty"`
}

// certifyTransactions produces a final block that holds transactions.
func (n *testNetwork) certifyTransactions(transactions ...ledger.IncludedTransaction) api.Certificate {
	certificate := api.Certificate{Block: n.Produce(transactions...)}
	for range ledger.FinalityDepth {
		certificate.Descendants = append(certificate.Descendants, require.Value(ledger.DecodeBlock(n.Produce())).EncodeHeader())
	}
	return certificate
}

func buildVectors(t testing.TB) vectorFile {
	owner := getAddress(17)
	buildChain := func(depositAmount uint64) *testNetwork {
		network := newNetwork(t, 18)
		order := protocol.PlaceOrder{ID: 1, Market: replaytest.KALCoin, Side: protocol.Sell, Price: 5_000, Quantity: 300}
		network.applyBlock(network.Produce(
			network.NewDeposit(owner, replaytest.Coin, depositAmount, ""), network.NewOperations(owner, order)))
		network.produceUntil(14)
		return network
	}
	network, forgedNetwork := buildChain(7_500), buildChain(999_999_000)
	genesis, valid, forged := network.chain.Genesis(), network.requestProof(owner), forgedNetwork.requestProof(owner)
	file := vectorFile{Genesis: genesis, GenesisHash: genesis.ComputeHash()}
	fast := *genesis
	fast.SetProfile(ledger.ProfileFast)
	file.FastDescriptor, file.FastGenesisHash = fast.DescribeNetwork().Encode(), fast.ComputeHash()
	addCase := func(name, errorName string, modify func(*testCase)) {
		added := vector{Name: name, Error: errorName, testCase: network.requestProof(owner)}
		modify(&added.testCase)
		added.Expected, _ = added.verifyBalances(NewVerifier(genesis))
		file.Cases = append(file.Cases, added)
	}
	expiryMs := int64(require.Value(ledger.DecodeHeader(valid.Certificate.Block)).TimestampMs) + AgeMax.Milliseconds()
	addCase("valid", "", func(*testCase) {})
	addCase("at the maximum age", "", func(c *testCase) { c.NowMs = expiryMs })
	addCase("above the maximum age", "stale", func(c *testCase) { c.NowMs = expiryMs + 1 })
	addCase("dated in the future", "stale", func(c *testCase) { c.NowMs = expiryMs - 2*AgeMax.Milliseconds() - 1 })
	addCase("altered balance", "invalid", func(c *testCase) { c.Proof.Leaves[1][ledger.AddressSize]++ })
	addCase("address outside the bucket", "invalid", func(c *testCase) { c.Address = getAddress(3) })
	addCase("additional leaf", "invalid", func(c *testCase) { c.Proof.Leaves = append(forged.Proof.Leaves[1:2:2], c.Proof.Leaves...) })
	addCase("altered sibling", "invalid", func(c *testCase) { c.Proof.Siblings[1][0][0]++ })
	addCase("missing sibling", "invalid", func(c *testCase) { c.Proof.Siblings[0] = c.Proof.Siblings[0][:2] })
	addCase("altered bucket index", "invalid", func(c *testCase) { c.Proof.BucketIndex++ })
	addCase("bucket index outside the tree", "invalid", func(c *testCase) { c.Proof.BucketIndex += 16 })
	addCase("altered scalars", "invalid", func(c *testCase) { c.Proof.Scalars[0]++ })
	addCase("state that custody did not publish", "invalid", func(c *testCase) { c.Proof = forged.Proof })
	addCase("one descendant", "invalid", func(c *testCase) { c.Certificate.Descendants = c.Certificate.Descendants[:1] })
	addCase("unsigned descendant", "invalid", func(c *testCase) { c.Certificate.Descendants[1][100]++ })
	addCase("orphaned block", "invalid", func(c *testCase) { c.Proof, c.Certificate.Block = forged.Proof, forged.Certificate.Block })
	addCase("orphaned block and child", "invalid", func(c *testCase) {
		c.Proof, c.Certificate.Block = forged.Proof, forged.Certificate.Block
		c.Certificate.Descendants[0] = forged.Certificate.Descendants[0]
	})
	addCase("replaced block body", "invalid", func(c *testCase) {
		block := require.Value(ledger.DecodeBlock(c.Certificate.Block))
		block.Transactions = require.Value(ledger.DecodeBlock(forged.Certificate.Block)).Transactions
		c.Proof, c.Certificate.Block = forged.Proof, block.Encode()
	})
	addCase("checkpoint sent by a trader", "invalid", func(c *testCase) {
		operation := ledger.Operation{Data: protocol.EncodeCheckpointData(forged.Proof.Checkpoint)}
		c.Proof, c.Certificate = forged.Proof, forgedNetwork.certifyTransactions(forgedNetwork.NewTransaction(owner, operation))
	})
	addCase("another genesis", "invalid", func(c *testCase) {
		other := newNetwork(t, 19)
		other.produceUntil(14)
		*c = other.requestProof(owner)
	})
	delayCheckpoint := func(delayBlocks uint64) func(*testCase) {
		return func(c *testCase) {
			delayed := buildChain(7_500)
			delayed.produceUntil(c.Proof.Checkpoint.Height + delayBlocks - 1)
			c.Certificate = delayed.certifyTransactions(require.Value(ledger.DecodeBlock(c.Certificate.Block)).Transactions...)
			c.NowMs = int64(delayed.head.TimestampMs)
		}
	}
	addCase("at the maximum delay", "", delayCheckpoint(DelayMsMax/ledger.DefaultIntervalMs))
	addCase("above the maximum delay", "stale", delayCheckpoint(DelayMsMax/ledger.DefaultIntervalMs+1))
	return file
}

func loadVectors(t testing.TB) (file vectorFile) {
	if err := json.Unmarshal(require.Value(os.ReadFile(vectorsPath)), &file); err != nil {
		t.Fatalf("%v; after a change of the genesis format, run with -update", err)
	}
	return file
}

func TestAlteredStaleAndOrphanedProofsAreRefused(t *testing.T) {
	built := buildVectors(t)
	require.Equal(t, []api.Balance{
		{Asset: "COIN", Available: "7.500", Held: "0.000", Total: "7.500"},
		{Asset: "USD", Available: "0.000", Held: "0.000", Total: "0.000"},
		{Asset: "KAL", Available: "0.717", Held: "0.300", Total: "1.017"},
	}, built.Cases[0].Expected.Balances[:3])
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(vectorsPath, append(require.Value(json.MarshalIndent(built, "", " ")), '\n'), 0o600))
	}
	for _, file := range []vectorFile{built, loadVectors(t)} {
		for _, test := range file.Cases {
			actual, err := test.verifyBalances(NewVerifier(file.Genesis))
			if !errors.Is(err, errorByName[test.Error]) {
				t.Fatalf("%s: error is %v, expected %q; after a change of the genesis format, run with -update", test.Name, err, test.Error)
			}
			require.Equal(t, test.Expected, actual)
		}
	}
}

// FuzzVerifyBalances checks that no modification of a node's answer proves other balances.
func FuzzVerifyBalances(f *testing.F) {
	file := loadVectors(f)
	verifier, valid := NewVerifier(file.Genesis), file.Cases[0]
	f.Add(require.Value(json.Marshal(valid.Proof)), valid.Certificate.Block)
	f.Fuzz(func(t *testing.T, encodedProof, block []byte) {
		input := testCase{Address: valid.Address, NowMs: valid.NowMs}
		input.Certificate = api.Certificate{Block: block, Descendants: valid.Certificate.Descendants}
		if json.Unmarshal(encodedProof, &input.Proof) != nil {
			return
		}
		if actual, err := input.verifyBalances(verifier); err == nil {
			require.Equal(t, valid.Expected, actual)
		}
	})
}
