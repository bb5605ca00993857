package proof

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var producerKey = ledger.NewPrivateKey(ledger.Seed{1})

func newReceiptNetwork() *protocol.Network {
	return &protocol.Network{
		ChainID: "kaldera-receipts", ProducerKey: producerKey.PublicKey(), CustodyAddress: ledger.Address{0xCC},
		StartHeight: 1, GenesisHash: ledger.Hash{9}, Catalog: protocol.NewDefaultCatalog(),
	}
}

// scriptedChain signs whatever blocks and outcomes a test names, so that its vectors do not depend on the rules.
type scriptedChain struct {
	t       testing.TB
	network *protocol.Network
	// blocks is indexed by height.
	blocks []scriptedBlock
	branch uint64
}

type scriptedBlock struct {
	*ledger.Block
	failures    []protocol.Failure
	link, chain ledger.Hash
}

func newScriptedChain(t testing.TB) *scriptedChain {
	return &scriptedChain{t: t, network: newReceiptNetwork(), blocks: []scriptedBlock{{Block: new(ledger.Block)}}}
}

// forkAfter returns a chain that shares the blocks up to height.
func (c *scriptedChain) forkAfter(height uint64) *scriptedChain {
	return &scriptedChain{t: c.t, network: c.network, blocks: slices.Clone(c.blocks[:height+1]), branch: c.branch + 1}
}

func (c *scriptedChain) addBlock(failures []protocol.Failure, transactions ...ledger.Transaction) (height uint64) {
	return c.addBlockWithInterval(ledger.DefaultIntervalMs, failures, transactions...)
}

func (c *scriptedChain) addBlockWithInterval(intervalMs uint64, failures []protocol.Failure, transactions ...ledger.Transaction) uint64 {
	chainID, height := c.network.ChainID, uint64(len(c.blocks))
	parent := c.blocks[height-1]
	added := scriptedBlock{failures: failures, Block: &ledger.Block{Header: ledger.Header{
		Height: height, Parent: parent.ComputeHash(chainID), TimestampMs: 1_800_000_000_000 + 3000*height, Branch: c.branch, IntervalMs: intervalMs,
	}}}
	for _, transaction := range transactions {
		added.Transactions = append(added.Transactions, ledger.IncludedTransaction{Transaction: transaction, Signers: ledger.SignerBitmap{1}})
	}
	if c.network.EVM != nil {
		added.Origin = ledger.Hash{byte(height)}
	}
	added.Sign(chainID, producerKey)
	added.link = protocol.ComputeOutcomeLink(chainID, added.ComputeContentHash(chainID, added.ComputeHash(chainID)), len(transactions), failures)
	added.chain = protocol.ExtendOutcomeChain(chainID, parent.chain, added.link)
	c.blocks = append(c.blocks, added)
	return height
}

func (c *scriptedChain) addEmptyBlocks(count int) {
	for range count {
		c.addBlock(nil)
	}
}

func (c *scriptedChain) newCommitment(height uint64) ledger.Operation {
	return ledger.Operation{Data: protocol.EncodeOutcomeData(protocol.OutcomeCommitment{Height: height, Chain: c.blocks[height].chain})}
}

func (c *scriptedChain) newPayment(kind protocol.PayoutKind, cause ledger.Transaction, operationIndex int, text string) ledger.Operation {
	id := protocol.ComputePayoutID(c.network.ChainID, cause.ComputeID(c.network.ChainID), operationIndex)
	return newTransfer(cause.Sender, 2_500, protocol.PayoutMemo{Kind: kind, ID: id, Text: text}.String())
}

func (c *scriptedChain) listHeaders(height uint64, count int) (headers [][]byte) {
	for _, block := range c.blocks[height:][:count] {
		headers = append(headers, block.EncodeHeader())
	}
	return headers
}

func (c *scriptedChain) proveIncluded(height uint64, transactionIndex int) api.InclusionProof {
	leaf, path := require.Value(ledger.OpenBodyTree(c.blocks[height].Encode())).BuildPath(transactionIndex)
	return api.InclusionProof{Headers: c.listHeaders(height, 1), Leaf: leaf, Path: path}
}

func (c *scriptedChain) proveFinal(height uint64, transactionIndex int) *api.InclusionProof {
	claim := c.proveIncluded(height, transactionIndex)
	claim.Headers = c.listHeaders(height, 1+ledger.FinalityDepth)
	return &claim
}

func (c *scriptedChain) proveOutcome(height uint64, pageIndex int, committedHeight uint64, batch api.InclusionProof) *api.OutcomeProof {
	pages := protocol.EncodeOutcomePages(len(c.blocks[height].Transactions), c.blocks[height].failures)
	claim := &api.OutcomeProof{
		Page: pages[pageIndex], Path: ledger.BuildMerklePath(protocol.HashOutcomePages(pages), pageIndex),
		Previous: c.blocks[height-1].chain, Links: []ledger.Hash{}, Batch: batch,
	}
	for _, block := range c.blocks[height+1 : committedHeight+1] {
		claim.Links = append(claim.Links, block.link)
	}
	return claim
}

func newTransfer(to ledger.Address, amount uint64, memo string) ledger.Operation {
	return ledger.Operation{Transfer: &ledger.Transfer{To: to, Coin: "COIN", Amount: amount, Memo: memo}}
}

func newTransaction(sender ledger.Address, sequence uint64, operations ...ledger.Operation) ledger.Transaction {
	return ledger.Transaction{Sender: sender, Sequence: sequence, Operations: operations}
}

// newFillers returns count transactions of a stranger, with payloads of payloadBytes.
func newFillers(count, payloadBytes int) (fillers []ledger.Transaction) {
	for sequence := range uint64(count) {
		fillers = append(fillers, newTransaction(ledger.Address{0xFF}, sequence, ledger.Operation{Data: make([]byte, payloadBytes)}))
	}
	return fillers
}
