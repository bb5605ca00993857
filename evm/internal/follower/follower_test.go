package follower_test

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/follower"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// deriver is a follower with its own key and disk.
type deriver struct {
	*store.Store
	t        *testing.T
	disk     *vfs.MemFS
	key      *ledger.PrivateKey
	follower *follower.Follower
}

func newDeriver(t *testing.T, custody *evmtest.Custody, index int) *deriver {
	d := &deriver{t: t, disk: vfs.NewCrashableMem(), key: ledger.NewPrivateKey(evmtest.DeriveSeed("producer", index))}
	d.Store = require.Value(store.Open(d.disk, "store", custody.Deployment, d.key))
	d.follower = follower.New(custody.Client, d.Store)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d
}

// restart loses everything that is not synced.
func (d *deriver) restart(endpoint follower.Endpoint) {
	d.disk = d.disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(d.t, d.Close())
	d.Store = require.Value(store.Open(d.disk, "store", d.Deployment, d.key))
	d.follower = follower.New(endpoint, d.Store)
}

func (d *deriver) catchUp() error {
	for {
		if isExtended, err := d.follower.ExtendChain(d.t.Context()); !isExtended {
			return err
		}
	}
}

func (d *deriver) getHeight() uint64 {
	head, _ := d.GetHead()
	return head.Height
}

// listBlocks returns the chain without the producer's signatures.
func (d *deriver) listBlocks() (blocks []*ledger.Block) {
	require.NoError(d.t, d.Read(func(view *store.View) {
		for height := d.Deployment.Start.Height; height <= view.Head.Height; height++ {
			require.Value(ledger.VerifyHeader(view.GetBlock(height), d.Deployment.GetChainID(), d.key.PublicKey()))
			block := require.Value(ledger.DecodeBlock(view.GetBlock(height)))
			block.Signature = ledger.Signature{}
			blocks = append(blocks, block)
		}
	}))
	return blocks
}

func (d *deriver) listHashes() (hashes []string) {
	require.NoError(d.t, d.Read(func(view *store.View) {
		for height := d.Deployment.Start.Height; height <= view.Head.Height; height++ {
			hashes = append(hashes, view.GetBlockHash(height).String())
		}
	}))
	return hashes
}

func (d *deriver) listTransactions() (transactions []ledger.IncludedTransaction) {
	for _, block := range d.listBlocks() {
		transactions = append(transactions, block.Transactions...)
	}
	return transactions
}

func deployCustody(t *testing.T, blocksPerHeight uint64) *evmtest.Custody {
	custody := evmtest.StartChain(t).DeployCustody(evmtest.NewSignerSet(0, 4), blocksPerHeight)
	custody.MintCoins(custody.Wallets[1].Address, 1e12)
	return custody
}

func signDeposit(custody *evmtest.Custody, amount uint64) *types.Transaction {
	coin := &custody.Coins[evmtest.StableCoin]
	return custody.SignCall(custody.Wallets[1], coin.Token, coin.EncodeTransfer(custody.Custody, amount))
}

func TestEveryCallOfTheContractDerivesToItsTransaction(t *testing.T) {
	t.Parallel()
	c := deployCustody(t, 1)
	sender, custody, coin := c.Wallets[1], ledger.Address(c.Custody), &c.Coins[evmtest.PlainCoin]
	tradeKey, substitute := ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewEVMPrivateKey(ledger.Seed{2})
	grant := protocol.EncodeOperation(protocol.GrantTradeKey{Key: tradeKey.Address(), ExpiryHeight: 99})
	bundled := evmtest.SignOperations(c.GetChainID(), tradeKey, 0, protocol.NoOp{})
	naming := ledger.NewSetSubstituteKey(c.GetChainID(), custody, ledger.Address(sender.Address), substitute)
	batch := c.SealBatch(c.NewPayouts(evmtest.PlainCoin, 0, 2, 3)...)
	c.MineTransactions(signDeposit(c, 5),
		c.SignCall(sender, coin.Token, contracts.PlainToken.EncodeCall("approve", c.Custody, coin.ScaleAmount(7))),
		c.SignCall(sender, c.Custody, contracts.Custody.EncodeCall("depositWithMemo", coin.Token, coin.ScaleAmount(7), []byte("cancel all"))))
	c.MineCall(sender, c.Custody, contracts.Custody.EncodeCall("sendOperation", grant))
	c.MineCall(sender, c.Custody, contracts.EncodeSubstituteCall(naming))
	c.MineCall(sender, c.Custody, contracts.Custody.EncodeCall("postBundle", contracts.AppendToBundle(nil, bundled)))
	c.MineCall(sender, c.Custody, batch.EncodeCall(c.Signers.Keys[1:]...))

	var expected []ledger.IncludedTransaction
	// The Approval log precedes the second deposit's.
	firstNumber := c.Head().Number.Uint64() - 4
	sequences := []uint64{firstNumber << 24, firstNumber<<24 + 2, (firstNumber + 1) << 24, (firstNumber + 2) << 24}
	for index, operation := range []ledger.Operation{
		{Transfer: &ledger.Transfer{To: custody, Coin: "USD", Amount: 5}}, {Transfer: &ledger.Transfer{To: custody, Coin: "COIN", Amount: 7, Memo: "cancel all"}},
		{Data: grant}, {Substitute: naming},
	} {
		transaction := ledger.Transaction{Sender: ledger.Address(sender.Address), Sequence: sequences[index], Operations: []ledger.Operation{operation}}
		expected = append(expected, ledger.IncludedTransaction{Transaction: transaction, Signers: ledger.SignerBitmap{1}})
	}
	newReport := func(blockOffset, logIndex uint64, report protocol.PaymentReport) ledger.IncludedTransaction {
		transaction := protocol.NewReportTransaction(ledger.ComputeEVMSequence(firstNumber+blockOffset, logIndex), report)
		return ledger.IncludedTransaction{Transaction: transaction, Signers: ledger.SignerBitmap{1}}
	}
	relayed := protocol.RelayReport{Relay: ledger.Address(sender.Address), TransactionCount: 1}
	expected = append(expected, ledger.IncludedTransaction{Transaction: bundled.Transaction, Signers: ledger.SignerBitmap{1}}, newReport(3, 0, relayed),
		ledger.IncludedTransaction{Transaction: batch.Transaction, Signers: ledger.SignerBitmap{0b1110}}, newReport(4, 1, relayed),
		newReport(4, 4, protocol.TransferReport{EndIndex: 2}))
	d := newDeriver(t, c, 0)
	require.NoError(t, d.catchUp())
	require.Equal(t, expected, d.listTransactions())
	head, _ := d.GetHead()
	require.Equal(t, [2]uint64{c.LoadBalance(0, custody), c.LoadBalance(1, custody)}, head.Balances)
}

func TestDeriversAgreeDespiteForksAndRestarts(t *testing.T) {
	t.Parallel()
	for _, blocksPerHeight := range []uint64{1, 3} {
		c := deployCustody(t, blocksPerHeight)
		c.FinalityLag = 3 * blocksPerHeight
		random := rand.New(rand.NewPCG(blocksPerHeight, 0))
		derivers := []*deriver{newDeriver(t, c, 0), newDeriver(t, c, 1), newDeriver(t, c, 2)}
		// mined holds the deposits of each block that is not finalized.
		var mined [][]*types.Transaction
		var depositSum, rollbackCount uint64
		for range 45 * blocksPerHeight {
			var deposits []*types.Transaction
			if depth := 1 + random.IntN(int(c.FinalityLag)); random.Uint64N(3*blocksPerHeight) == 0 && depth <= len(mined) {
				require.NoError(t, c.RemoveBlocks(t.Context(), uint64(depth)))
				deposits, mined = slices.Concat(mined[len(mined)-depth:]...), mined[:len(mined)-depth]
			}
			coin, amount := &c.Coins[evmtest.StableCoin], 1+random.Uint64N(1000)
			deposits = append(deposits, require.Value(c.Wallets[1].SignCall(t.Context(), &coin.Token, 100_000, coin.EncodeTransfer(c.Custody, amount))))
			c.MineTransactions(deposits...)
			mined, depositSum = append(mined, deposits), depositSum+amount
			mined = mined[max(0, len(mined)-int(c.FinalityLag)):]
			// The first deriver sees every fork, the second some, and the third none.
			for index, d := range derivers[:1+random.IntN(2)] {
				if index == 1 {
					d.restart(c.Client)
				}
				before := d.listHashes()
				require.NoError(t, d.catchUp())
				after := d.listHashes()
				finalCount := max(1, len(before)-ledger.FinalityDepth)
				require.Equal(t, before[:finalCount], after[:finalCount])
				if before[len(before)-1] != after[len(before)-1] {
					rollbackCount++
				}
			}
		}
		c.MineEmptyBlocks(int(2 * c.FinalityLag))
		for _, d := range derivers {
			require.NoError(t, d.catchUp())
			require.Equal(t, derivers[0].listBlocks(), d.listBlocks())
			head, _ := d.GetHead()
			require.Equal(t, depositSum, head.Balances[evmtest.StableCoin])
		}
		if rollbackCount == 0 {
			t.Fatalf("no deriver replaced a block with %d blocks in a height", blocksPerHeight)
		}
	}
}

func TestStalledFinalityPausesTheChainAndSurvivesADeepReorg(t *testing.T) {
	t.Parallel()
	c := deployCustody(t, 1)
	finalizedNumber := c.Head().Number.Uint64() - c.FinalityLag
	c.FinalityLag = 1000
	deposit := signDeposit(c, 5)
	c.MineTransactions(deposit)
	c.MineEmptyBlocks(5)
	d := newDeriver(t, c, 0)
	require.NoError(t, d.catchUp())
	require.Equal(t, finalizedNumber+ledger.FinalityDepth, d.getHeight())
	require.Equal(t, 0, len(d.listTransactions()))

	c.ReplaceBlocks(6)
	c.FinalityLag = 0
	c.MineTransactions(deposit)
	require.NoError(t, d.catchUp())
	blocks := d.listBlocks()
	require.Equal(t, ledger.Hash(c.Head().Hash()), blocks[len(blocks)-1].Origin)
	require.Equal(t, blocks[len(blocks)-1].Transactions, d.listTransactions())
	require.Equal(t, 1, len(d.listTransactions()))
}

// faultyEndpoint changes the answers of geth.
type faultyEndpoint struct {
	follower.Endpoint
	modifyReceipts func([]*types.Receipt) []*types.Receipt
	// modifyHeader gets the requested number, or nil for a request by hash.
	modifyHeader func(number *big.Int, header *types.Header)
}

func (e faultyEndpoint) BlockReceipts(ctx context.Context, block rpc.BlockNumberOrHash) ([]*types.Receipt, error) {
	receipts, err := e.Endpoint.BlockReceipts(ctx, block)
	if e.modifyReceipts != nil && err == nil {
		receipts = e.modifyReceipts(receipts)
	}
	return receipts, err
}

func (e faultyEndpoint) HeaderByNumber(ctx context.Context, number *big.Int) (*types.Header, error) {
	header, err := e.Endpoint.HeaderByNumber(ctx, number)
	if e.modifyHeader != nil && err == nil {
		e.modifyHeader(number, header)
	}
	return header, err
}

func (e faultyEndpoint) HeaderByHash(ctx context.Context, hash common.Hash) (*types.Header, error) {
	header, err := e.Endpoint.HeaderByHash(ctx, hash)
	if e.modifyHeader != nil && err == nil {
		e.modifyHeader(nil, header)
	}
	return header, err
}

func TestEndpointCannotAlterARealBlock(t *testing.T) {
	t.Parallel()
	c := deployCustody(t, 1)
	d := newDeriver(t, c, 0)
	require.NoError(t, d.catchUp())
	c.MineTransactions(signDeposit(c, 5), signDeposit(c, 6))
	c.MineEmptyBlocks(2)
	modifyFirst := func(modify func(*types.Receipt)) faultyEndpoint {
		return faultyEndpoint{modifyReceipts: func(receipts []*types.Receipt) []*types.Receipt { modify(receipts[0]); return receipts }}
	}
	modifyTag := func(tag rpc.BlockNumber, modify func(*types.Header)) faultyEndpoint {
		return faultyEndpoint{modifyHeader: func(number *big.Int, header *types.Header) {
			if number != nil && number.Int64() == tag.Int64() {
				modify(header)
			}
		}}
	}
	for name, fault := range map[string]struct {
		endpoint faultyEndpoint
		expected string
	}{
		"omitted receipt":    {faultyEndpoint{modifyReceipts: func(r []*types.Receipt) []*types.Receipt { return r[1:] }}, "have root"},
		"no receipts":        {faultyEndpoint{modifyReceipts: func([]*types.Receipt) []*types.Receipt { return nil }}, "have root"},
		"reordered receipts": {faultyEndpoint{modifyReceipts: func(r []*types.Receipt) []*types.Receipt { return []*types.Receipt{r[1], r[0]} }}, "have root"},
		"null receipt":       {faultyEndpoint{modifyReceipts: func(r []*types.Receipt) []*types.Receipt { return append(r, nil) }}, "is null"},
		"null log":           {modifyFirst(func(r *types.Receipt) { r.Logs = append(r.Logs, nil) }), "is null"},
		"omitted log":        {modifyFirst(func(r *types.Receipt) { r.Logs = nil }), "have root"},
		"repeated log":       {modifyFirst(func(r *types.Receipt) { r.Logs = append(r.Logs, r.Logs...) }), "have root"},
		"larger amount":      {modifyFirst(func(r *types.Receipt) { r.Logs[0].Data[20]++ }), "have root"},
		"unknown type":       {modifyFirst(func(r *types.Receipt) { r.Type = 0x7e }), "have root"},
		"replaced root": {faultyEndpoint{modifyHeader: func(number *big.Int, header *types.Header) {
			if number == nil {
				header.ReceiptHash = types.EmptyReceiptsHash
			}
		}}, "expected hash"},
		"other finalized block": {modifyTag(rpc.FinalizedBlockNumber, func(h *types.Header) { h.Extra = []byte{1} }), "does not descend from the finalized block"},
		"huge number":           {modifyTag(rpc.LatestBlockNumber, func(h *types.Header) { h.Number.Lsh(h.Number, 64) }), "has the number"},
	} {
		fault.endpoint.Endpoint = c.Client
		d.restart(fault.endpoint)
		t.Log(name)
		require.ErrorContains(t, d.catchUp(), fault.expected)
		require.Equal(t, 0, len(d.listTransactions()))
	}
	d.restart(c.Client)
	require.NoError(t, d.catchUp())
	require.Equal(t, 2, len(d.listTransactions()))
}

// inventedChain is an endpoint whose branch has consistent hashes, and a false deposit in each block.
type inventedChain struct {
	follower.Endpoint
	headers []*types.Header
	receipt *types.Receipt
}

func (c inventedChain) BlockReceipts(context.Context, rpc.BlockNumberOrHash) ([]*types.Receipt, error) {
	return []*types.Receipt{c.receipt}, nil
}

func (c inventedChain) HeaderByNumber(context.Context, *big.Int) (*types.Header, error) {
	return c.headers[len(c.headers)-1], nil
}

func (c inventedChain) HeaderByHash(ctx context.Context, hash common.Hash) (*types.Header, error) {
	if index := slices.IndexFunc(c.headers, func(header *types.Header) bool { return header.Hash() == hash }); index >= 0 {
		return c.headers[index], nil
	}
	return c.Endpoint.HeaderByHash(ctx, hash)
}

func TestInventedBranchMisleadsOneDeriverAndPaysNothing(t *testing.T) {
	t.Parallel()
	c := deployCustody(t, 1)
	c.MineTransactions(signDeposit(c, 5))
	d := newDeriver(t, c, 0)
	require.NoError(t, d.catchUp())
	falseDeposit := evmtest.LogFactory{Deployment: c.Deployment}.NewDepositLog(evmtest.StableCoin, common.Address{1}, big.NewInt(1000))
	invented := inventedChain{Endpoint: c.Client, headers: []*types.Header{c.Head()}, receipt: &types.Receipt{Logs: []*types.Log{falseDeposit}}}
	for index := range 3 {
		parent := invented.headers[index]
		invented.headers = append(invented.headers, &types.Header{
			ParentHash: parent.Hash(), Number: new(big.Int).Add(parent.Number, common.Big1),
			ReceiptHash: types.DeriveSha(types.Receipts{invented.receipt}, trie.NewStackTrie(nil)),
		})
	}
	d.restart(invented)
	require.NoError(t, d.catchUp())
	misled, _ := d.GetHead()
	require.Equal(t, 3005, misled.Balances[evmtest.StableCoin])

	// Even a threshold of misled signers cannot pay from that branch.
	c.MineEmptyBlocks(6)
	batch := c.SealBatch(c.NewPayouts(evmtest.StableCoin, 0, 1, 5)...)
	batch.Anchor = misled.BlockRef
	require.Equal(t, types.ReceiptStatusFailed, c.MineTransactions(c.SignCall(c.Wallets[1], c.Custody, batch.EncodeCall()))[0].Status)

	d.restart(c.Client)
	if err := d.catchUp(); !errors.Is(err, follower.ErrFinalConflict) || d.getHeight() != misled.Height {
		t.Fatalf("error is %v at height %d, expected a conflict at %d", err, d.getHeight(), misled.Height)
	}
}
