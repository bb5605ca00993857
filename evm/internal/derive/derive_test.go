package derive_test

import (
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	victim, attacker = common.Address{0x11}, common.Address{0x22}
	tradeKey         = ledger.NewPrivateKey(ledger.Seed{1})
	producerKey      = ledger.NewPrivateKey(ledger.Seed{2})
	delegatedCancel  = protocol.Delegated{Account: ledger.Address(victim), Operation: protocol.CancelOrder{ID: 1}}
)

// chain is a derived chain in memory.
type chain struct {
	evmtest.LogFactory
	t           testing.TB
	tip         derive.Tip
	sequences   map[derive.Lane]uint64
	substitutes map[ledger.Address]ledger.PublicKey
	remainders  [2]map[ledger.Address]uint64
}

func newChain(t testing.TB) *chain {
	c := &chain{LogFactory: evmtest.NewLogFactory(), t: t, sequences: map[derive.Lane]uint64{}, substitutes: map[ledger.Address]ledger.PublicKey{}}
	c.remainders = [2]map[ledger.Address]uint64{{}, {}}
	_, c.tip = derive.NewStart(c.Deployment)
	return c
}

func (c *chain) GetSequence(lane derive.Lane) uint64                      { return c.sequences[lane] }
func (c *chain) SetSequence(lane derive.Lane, sequence uint64)            { c.sequences[lane] = sequence }
func (c *chain) GetSubstitute(owner ledger.Address) ledger.PublicKey      { return c.substitutes[owner] }
func (c *chain) SetSubstitute(owner ledger.Address, key ledger.PublicKey) { c.substitutes[owner] = key }

func (c *chain) GetRemainder(sender ledger.Address, coinIndex int) uint64 {
	return c.remainders[coinIndex][sender]
}

func (c *chain) SetRemainder(sender ledger.Address, coinIndex int, remainder uint64) {
	c.remainders[coinIndex][sender] = remainder
}

func (c *chain) GetBlockHash(height uint64) (hash ledger.Hash) {
	if height >= c.Start.Height && height <= c.tip.Height {
		hash[0] = byte(height)
	}
	return hash
}

// deriveReceipts returns the transactions of the next block, as a node decodes them.
func (c *chain) deriveReceipts(receipts ...[]*types.Log) []ledger.IncludedTransaction {
	c.t.Helper()
	input := derive.Input{Origin: ledger.Hash{byte(c.tip.Height + 1)}, TimestampMs: c.tip.TimestampMs + 3000, Receipts: receipts}
	for index, entry := range slices.Concat(receipts...) {
		entry.BlockNumber, entry.Index = c.tip.Height+1, uint(index)
	}
	block, tip := derive.BuildBlock(c.Deployment, c, c.tip, input)
	decoded, err := ledger.DecodeBlock(block.Sign(c.GetChainID(), producerKey))
	require.NoError(c.t, err)
	require.Equal(c.t, c.tip.Hash, decoded.Parent)
	c.tip = tip
	return decoded.Transactions
}

func (c *chain) deriveLogs(logs ...*types.Log) []ledger.IncludedTransaction {
	c.t.Helper()
	return c.deriveReceipts(logs)
}

func (c *chain) newMemoLog(coinIndex int, sender common.Address, amount int64, memo string) *types.Log {
	return c.NewCustodyLog("MemoAttached", sender, c.Coins[coinIndex].Token, big.NewInt(amount), []byte(memo))
}

func listTransfers(transactions []ledger.IncludedTransaction) (transfers []ledger.Transfer) {
	for _, transaction := range transactions {
		for _, operation := range transaction.Operations {
			if operation.Transfer != nil {
				transfers = append(transfers, *operation.Transfer)
			}
		}
	}
	return transfers
}

func TestOnlyATransferOfAListedCoinByAWalletIsADeposit(t *testing.T) {
	c := newChain(t)
	c.Version = 1 // It drops each remainder.
	otherToken, otherRecipient, nonFungible := c.NewDepositLog(1, victim, big.NewInt(5)), c.NewDepositLog(1, victim, big.NewInt(5)), c.NewDepositLog(1, victim, big.NewInt(5))
	otherToken.Address, otherRecipient.Topics[2], nonFungible.Topics = attacker, common.Hash{1}, append(nonFungible.Topics, common.Hash{})
	forged := c.NewCustodyLog("OperationSent", victim, []byte{1})
	forged.Address = c.Coins[0].Token
	transactions := c.deriveLogs(otherToken, otherRecipient, nonFungible, forged,
		c.NewDepositLog(1, common.Address{}, big.NewInt(5)), c.NewDepositLog(1, c.Custody, big.NewInt(5)), c.NewDepositLog(0, victim, big.NewInt(1e9-1)),
		c.NewDepositLog(0, victim, big.NewInt(3e9-1)), c.NewDepositLog(0, victim, big.NewInt(3e9-1)))
	expected := ledger.Transfer{To: ledger.Address(c.Custody), Coin: "COIN", Amount: 2}
	require.Equal(t, []ledger.Transfer{expected, expected}, listTransfers(transactions))
	require.Equal(t, []uint64{11<<24 + 7, 11<<24 + 8}, []uint64{transactions[0].Sequence, transactions[1].Sequence})
	require.Equal(t, 2, len(transactions))
	require.Equal(t, [2]uint64{4, 0}, c.tip.Balances)
}

func TestRemaindersOfASendersDepositsAddUp(t *testing.T) {
	c := newChain(t)
	// One base unit of coin 0 is 1e9 units of its token.
	for _, step := range []struct {
		sender          common.Address
		units, expected int64
	}{{victim, 1.5e9, 1}, {attacker, 0.5e9, 0}, {victim, 2e9, 2}, {victim, 1.6e9, 2}, {victim, 0.9e9 - 1, 0}, {victim, 1, 1}, {attacker, 0.5e9, 1}} {
		balance := c.tip.Balances[0]
		transactions := c.deriveLogs(c.NewDepositLog(0, step.sender, big.NewInt(step.units)))
		require.Equal(t, balance+uint64(step.expected), c.tip.Balances[0])
		require.Equal(t, int(min(step.expected, 1)), len(transactions))
	}
}

func TestCustodyBalanceNeverOverflows(t *testing.T) {
	c := newChain(t)
	huge := c.NewDepositLog(1, attacker, new(big.Int).Lsh(big.NewInt(1), 255))
	transfers := listTransfers(c.deriveLogs(c.NewDepositLog(1, victim, big.NewInt(7)), huge, huge))
	require.Equal(t, []uint64{7, math.MaxUint64 - 7}, []uint64{transfers[0].Amount, transfers[1].Amount})
	require.Equal(t, 2, len(transfers))
}

func TestMemoAppliesOnlyToItsOwnDeposit(t *testing.T) {
	c := newChain(t)
	const memo = "withdraw 1 USD"
	deposit, ownMemo := c.NewDepositLog(0, victim, big.NewInt(5e9)), c.newMemoLog(0, victim, 5e9, memo)
	approval := &types.Log{Address: c.Coins[0].Token, Topics: []common.Hash{{1}, {2}, {3}}}
	require.Equal(t, memo, listTransfers(c.deriveLogs(deposit, approval, ownMemo, c.newMemoLog(0, victim, 5e9, "second")))[0].Memo)
	for name, receipts := range map[string][][]*types.Log{
		"another transaction":   {{deposit}, {ownMemo}},
		"another sender":        {{deposit, c.newMemoLog(0, attacker, 5e9, memo)}},
		"another token":         {{deposit, c.newMemoLog(1, victim, 5e9, memo)}},
		"another amount":        {{deposit, c.newMemoLog(0, victim, 5e9+1, memo)}},
		"a later empty deposit": {{deposit, c.NewDepositLog(0, attacker, new(big.Int)), c.newMemoLog(0, attacker, 0, memo)}},
		"an earlier memo":       {{ownMemo, deposit}},
	} {
		if transfers := listTransfers(c.deriveReceipts(receipts...)); len(transfers) != 1 || transfers[0].Memo != "" {
			t.Errorf("memo of %s: transfers are %+v, expected one without a memo", name, transfers)
		}
	}
}

func TestMemoNamesOnlyEVMAddresses(t *testing.T) {
	c := newChain(t)
	recipient := common.HexToAddress("0x2e988A386a799F506693793c6A5AF6B54dfAaBfB")
	converted := "deposit " + ledger.Address(recipient).String()
	catalog := protocol.NewDefaultCatalog()
	if _, err := protocol.ParseDepositMemo(&catalog, 0, derive.UnreadableMemo); err == nil {
		t.Fatalf("%q is a command, so the exchange would not refund its deposit", derive.UnreadableMemo)
	}
	for memo, expected := range map[string]string{
		"deposit " + recipient.Hex():                                        converted,
		"deposit " + strings.ToLower(recipient.Hex()):                       converted,
		"deposit " + strings.Replace(recipient.Hex(), "988", "989", 1):      derive.UnreadableMemo,
		"deposit " + tradeKey.Address().String():                            derive.UnreadableMemo,
		"WITHDRAW 1 USD TO " + strings.ToUpper(tradeKey.Address().String()): derive.UnreadableMemo,
		"deposit \xff": derive.UnreadableMemo,
		strings.Repeat(" ", ledger.MemoBytesMax+1): derive.UnreadableMemo,
	} {
		transfers := listTransfers(c.deriveLogs(c.NewDepositLog(1, victim, big.NewInt(1)), c.newMemoLog(1, victim, 1, memo)))
		require.Equal(t, expected, transfers[0].Memo)
	}
}

func TestBundleSkipsEachInvalidTransaction(t *testing.T) {
	c := newChain(t)
	for name, modify := range map[string]func(*ledger.Transaction){
		"sequence":          func(x *ledger.Transaction) { x.Sequence++ },
		"authority version": func(x *ledger.Transaction) { x.AuthorityVersion++ },
		"expiry height":     func(x *ledger.Transaction) { x.ExpiryHeight-- },
		"expiry time":       func(x *ledger.Transaction) { x.ExpiryTimeMs-- },
		"anchor":            func(x *ledger.Transaction) { x.Anchor.Hash[1]++ },
		"no operations":     func(x *ledger.Transaction) { x.Operations = nil },
		"weight": func(x *ledger.Transaction) {
			ladder := protocol.ReplaceLadder{FirstID: 1, Bids: []protocol.Quote{{Price: 2, Quantity: 1}, {Price: 1, Quantity: 1}}}
			x.Operations = slices.Repeat(protocol.WrapOperations(protocol.Delegated{Operation: ladder}), ledger.OperationsMax/2+1)
		},
	} {
		transaction := evmtest.SignOperations("", tradeKey, c.sequences[derive.Lane{Address: tradeKey.Address(), Index: protocol.LaneData}], delegatedCancel).Transaction
		transaction.ExpiryHeight, transaction.ExpiryTimeMs, transaction.Anchor = c.tip.Height+1, c.tip.TimestampMs+3000, c.tip.BlockRef
		valid, otherChain := ledger.SignTransaction(c.GetChainID(), transaction, tradeKey), ledger.SignTransaction("other", transaction, tradeKey)
		otherChain.Transaction.Operations = protocol.WrapOperations(protocol.NoOp{})
		otherSender := transaction
		otherSender.Sender[0]++
		otherSender.Operations = otherChain.Transaction.Operations
		transaction.Operations = protocol.WrapOperations(protocol.NoOp{Nonce: 1})
		modify(&transaction)
		transactions := c.deriveLogs(c.NewBundleLog(otherChain), c.NewBundleLog(ledger.SignTransaction(c.GetChainID(), otherSender, tradeKey)),
			c.NewBundleLog(ledger.SignTransaction(c.GetChainID(), transaction, tradeKey), valid, valid))
		if len(transactions) != 1 || transactions[0].ComputeID(c.GetChainID()) != valid.ComputeID() {
			t.Errorf("invalid %s: block has %+v, expected only the valid transaction", name, transactions)
		}
	}
}

func TestEd25519KeyNeverActsAsAnOwner(t *testing.T) {
	c := newChain(t)
	isIncluded := func(key *ledger.PrivateKey, operations ...ledger.Operation) bool {
		transaction := ledger.Transaction{Sender: key.Address(), Sequence: c.sequences[derive.Lane{Address: key.Address()}], Operations: operations}
		return len(c.deriveLogs(c.NewBundleLog(ledger.SignTransaction(c.GetChainID(), transaction, key)))) == 1
	}
	allowed := protocol.WrapOperations(delegatedCancel, protocol.NoOp{}, protocol.NoOp{Nonce: 7})
	if !isIncluded(tradeKey, allowed...) {
		t.Fatal("a trade key's operations are skipped")
	}
	// Every kind byte covers the operations of later releases too.
	for kind := range 256 {
		operation := ledger.Operation{Data: []byte{protocol.OperationFormatVersion, byte(kind), 1, 1}}
		isAllowed := slices.ContainsFunc(allowed, func(other ledger.Operation) bool { return other.Data[1] == byte(kind) })
		require.Equal(t, isAllowed, isIncluded(tradeKey, allowed[0], operation))
	}
	require.Equal(t, []bool{true, false}, []bool{
		isIncluded(c.Signers.Keys[0], protocol.WrapOperations(protocol.Heartbeat{})...),
		isIncluded(tradeKey, protocol.WrapOperations(protocol.Withdraw{Amount: 1, To: tradeKey.Address()})...),
	})
	// A bundled transfer would be a deposit without coins, and a bundled substitute one that the contract lacks.
	for _, key := range []*ledger.PrivateKey{tradeKey, c.Signers.Keys[0]} {
		for _, operation := range []ledger.Operation{
			{Transfer: &ledger.Transfer{To: ledger.Address(c.Custody), Coin: "USD", Amount: 1}}, {Authority: c.Signers.Authority},
			{Substitute: ledger.NewSetSubstituteKey(c.GetChainID(), ledger.Address(c.Custody), key.Address(), key)},
		} {
			if isIncluded(key, operation) {
				t.Errorf("operation of kind %d by %s is included", operation.Kind(), key)
			}
		}
	}
}

func TestLimitsSkipOperationsButNoDepositBatchOrSubstitute(t *testing.T) {
	t.Parallel()
	checkLimits(t, 1, derive.OperationBytesMax)
	checkLimits(t, 2, derive.OperationBytesMax-3*8<<10) // The rest is reserved for the three seats.
}

func checkLimits(t *testing.T, version uint64, publicBytes int) {
	c := newChain(t)
	c.Version = version
	filler := slices.Repeat([]*types.Log{c.NewCustodyLog("OperationSent", attacker, make([]byte, ledger.DataBytesMax))}, 1100)
	filler = append(filler, slices.Repeat([]*types.Log{c.NewCustodyLog("OperationSent", attacker, []byte{})}, 100)...)
	late := []*types.Log{
		c.NewBundleLog(evmtest.SignOperations(c.GetChainID(), tradeKey, 0, delegatedCancel)),
		c.NewDepositLog(1, victim, big.NewInt(9)), c.newMemoLog(1, victim, 9, "deposit "+attacker.Hex()),
		c.NewBatchLog(0, ledger.Operation{Data: []byte{1}}), c.NewSubstituteLog(ledger.Address(victim), c.Signers.Keys[0].PublicKey()),
	}
	transactions, sizeBytes := c.deriveReceipts(filler, late), 0
	for index := range transactions[:len(transactions)-3] {
		require.Equal(t, ledger.Address(attacker), transactions[index].Sender)
		sizeBytes += derive.ComputeCost(&transactions[index].Transaction)
	}
	if sizeBytes > publicBytes || sizeBytes < publicBytes-100 {
		t.Fatalf("operations have %d bytes, expected just under %d", sizeBytes, publicBytes)
	}
	require.Equal(t, []ledger.Transfer{{To: ledger.Address(c.Custody), Coin: "USD", Amount: 9, Memo: derive.UnreadableMemo}}, listTransfers(transactions))
	require.Equal(t, 1, c.tip.Sequence)

	// Invalid signatures cost as much as valid ones. The budget starts anew in the next height.
	forged, valid := evmtest.SignOperations(c.GetChainID(), ledger.NewEVMPrivateKey(ledger.Seed{3}), 0, protocol.NoOp{}), late[0]
	forged.Signatures[0].Signature = ledger.Signature{}
	forgeries := slices.Repeat([]*types.Log{c.NewBundleLog(forged)}, derive.SignaturesMax)
	require.Equal(t, 0, len(c.deriveReceipts(forgeries, []*types.Log{valid})))
	require.Equal(t, 1, len(c.deriveReceipts(forgeries[1:], []*types.Log{valid})))
}

// Each of these logs costs under 2,000 gas, and declares the weight of 510 operations.
func TestDeclaredWeightCrowdsOutNoSingleOperation(t *testing.T) {
	c := newChain(t)
	heavy := slices.Concat(protocol.EncodeOperation(protocol.ReplaceLadder{})[:2], []byte{math.MaxUint8, math.MaxUint8})
	filler := slices.Repeat([]*types.Log{c.NewCustodyLog("OperationSent", attacker, heavy)}, 200)
	for weight := range byte(math.MaxUint8) { // They take the remainder of the budget.
		filler = append(filler, c.NewCustodyLog("OperationSent", attacker, append(heavy[:2:2], math.MaxUint8-weight, 0)))
	}
	signer := c.Signers.Keys[0]
	transactions := c.deriveReceipts(filler, []*types.Log{
		c.NewCustodyLog("OperationSent", victim, protocol.EncodeOperation(protocol.Withdraw{Amount: 1, To: ledger.Address(victim)})),
		c.NewBundleLog(evmtest.SignOperations(c.GetChainID(), tradeKey, 0, delegatedCancel),
			evmtest.SignOperations(c.GetChainID(), signer, 0, protocol.Heartbeat{}, protocol.NoOp{}, protocol.NoOp{}, protocol.NoOp{}, protocol.NoOp{})),
	})
	var senders []ledger.Address
	weight := 0
	for _, transaction := range transactions {
		senders, weight = append(senders, transaction.Sender), weight+ledger.SumWeights(transaction.Operations)
	}
	require.Equal(t, []ledger.Address{ledger.Address(attacker), ledger.Address(victim), tradeKey.Address(), signer.Address()}, slices.Compact(senders))
	if weightMax := derive.OperationBytesMax / ledger.OperationBytesMin; weight > weightMax {
		t.Fatalf("block has weight %d, expected at most %d", weight, weightMax)
	}
}

func TestForgedSignaturesOfOneBundleCrowdOutNoOtherBundle(t *testing.T) {
	c := newChain(t)
	forged := evmtest.SignOperations(c.GetChainID(), c.Signers.Keys[0], 0, protocol.NoOp{})
	forged.Signatures[0].Signature = ledger.Signature{}
	forgeries := c.NewBundleLog(slices.Repeat([]*ledger.SignedTransaction{forged}, derive.SignaturesMax)...)
	require.Equal(t, 1, len(c.deriveLogs(forgeries, c.NewBundleLog(evmtest.SignOperations(c.GetChainID(), tradeKey, 0, delegatedCancel)))))
}

func FuzzVerifySignatureAgreesWithTheLedger(f *testing.F) {
	digest, order := ledger.Hash{7}, crypto.S256().Params().N
	for seed := range byte(4) {
		signature := ledger.NewEVMPrivateKey(ledger.Seed{seed}).Sign(digest)
		for _, edge := range []*big.Int{new(big.Int), big.NewInt(1), order, new(big.Int).Rsh(order, 1), new(big.Int).Add(new(big.Int).Rsh(order, 1), big.NewInt(1))} {
			f.Add(signature[:32], common.BigToHash(edge).Bytes())
			f.Add(common.BigToHash(edge).Bytes(), signature[32:])
		}
		f.Add(signature[:32], signature[32:])
	}
	f.Fuzz(func(t *testing.T, r, parityAndS []byte) {
		signature := ledger.Signature(slices.Concat(common.BytesToHash(r).Bytes(), common.BytesToHash(parityAndS).Bytes()))
		recovered, _ := ledger.RecoverEVMKey(digest, signature)
		for _, key := range []ledger.PublicKey{ledger.NewEVMPublicKey(recovered.Address()), ledger.NewEVMPublicKey(ledger.Address{})} {
			require.Equal(t, key.Verify(digest, signature), derive.VerifySignature(digest, ledger.KeySignature{Key: key, Signature: signature}))
		}
	})
}

func TestLargestPossibleBlockDecodes(t *testing.T) {
	t.Parallel()
	c := newChain(t)
	c.Coins[1].Symbol = strings.Repeat("U", ledger.CoinBytesMax)
	c.sequences[derive.Lane{Address: ledger.Address(attacker)}] = 1 << 34
	deposit := []*types.Log{c.NewDepositLog(1, attacker, big.NewInt(1<<45)), c.newMemoLog(1, attacker, 1<<45, "\xff")}
	receipts := slices.Concat(
		[][]*types.Log{slices.Repeat([]*types.Log{c.NewCustodyLog("OperationSent", attacker, make([]byte, 2000))}, 2200)},
		[][]*types.Log{slices.Repeat([]*types.Log{c.NewBatchLog(0, ledger.Operation{Data: make([]byte, ledger.DataBytesMax)})}, 2100)},
		[][]*types.Log{slices.Repeat([]*types.Log{c.NewSubstituteLog(ledger.Address(attacker), tradeKey.PublicKey())}, 21_000)},
		slices.Repeat([][]*types.Log{deposit}, 201_000))
	require.Equal(t, 200_000, len(listTransfers(c.deriveReceipts(receipts...))))
}

func TestUndecodableBatchShowsItsTransfersAndMatchesNoSealedOne(t *testing.T) {
	c := newChain(t)
	c.deriveLogs(c.NewDepositLog(1, victim, big.NewInt(9)))
	next := evmtest.NewSignerSet(5, 1).Authority
	stolen := ledger.Transfer{To: ledger.Address(attacker), Coin: "USD", Amount: 7}
	hidden := stolen
	hidden.Memo = "\xff"
	transactions := c.deriveLogs(c.NewBatchLog(0, ledger.Operation{Authority: next}, ledger.Operation{Data: []byte{1}}, ledger.Operation{Transfer: &hidden}))
	require.Equal(t, []ledger.IncludedTransaction{{Signers: ledger.SignerBitmap{3}, Transaction: ledger.Transaction{
		Sender: ledger.Address(c.Custody), Operations: []ledger.Operation{{Authority: next}, {Transfer: &stolen}, {Data: []byte(derive.UndecodableData)}},
	}}}, transactions)
	require.Equal(t, [2]uint64{0, 2}, c.tip.Balances)
	require.Equal(t, next, c.tip.Keys.Authority)
}

func TestSubstituteEndsWhenItIsSeatedOrItsSeatLeaves(t *testing.T) {
	c := newChain(t)
	seats, joiner := c.Signers.Authority.Keys, evmtest.NewSignerSet(7, 1).Authority.Keys[0]
	newKey := func(index byte) ledger.PublicKey { return ledger.NewEVMPublicKey(ledger.Address{index}) }
	c.deriveLogs(c.NewSubstituteLog(seats[0].Owner, newKey(1)), c.NewSubstituteLog(seats[1].Owner, newKey(2)),
		c.NewSubstituteLog(seats[2].Owner, newKey(3)), c.NewSubstituteLog(joiner.Owner, newKey(4)))
	require.Equal(t, ledger.Substitutes{seats[0].Owner: newKey(1), seats[1].Owner: newKey(2), seats[2].Owner: newKey(3)}, c.tip.Keys.Substitutes)
	require.Equal(t, c.tip.Height, c.tip.KeysHeight)

	next := &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: newKey(1), Weight: 1, Owner: seats[0].Owner}, seats[1], joiner}}
	c.deriveLogs(c.NewBatchLog(0, ledger.Operation{Authority: next}))
	require.Equal(t, ledger.Substitutes{seats[1].Owner: newKey(2), joiner.Owner: newKey(4)}, c.tip.Keys.Substitutes)
	c.deriveLogs(c.NewBatchLog(1, ledger.Operation{Authority: c.Signers.Authority}))
	require.Equal(t, ledger.Substitutes{seats[1].Owner: newKey(2)}, c.tip.Keys.Substitutes)
}

func listSampleLogs(c *chain) []*types.Log {
	transfer := ledger.Operation{Transfer: &ledger.Transfer{To: ledger.Address(victim), Coin: "USD", Amount: 3, Memo: "m"}}
	return []*types.Log{
		c.NewDepositLog(1, victim, big.NewInt(9)), c.newMemoLog(1, victim, 9, "deposit "+attacker.Hex()),
		c.NewCustodyLog("OperationSent", victim, protocol.EncodeOperation(protocol.Unbond{})),
		c.NewBundleLog(evmtest.SignOperations(c.GetChainID(), tradeKey, 0, delegatedCancel)),
		c.NewSubstituteLog(c.Authority.Keys[0].Owner, c.Signers.Keys[1].PublicKey()),
		c.NewBatchLog(0, ledger.Operation{Authority: evmtest.NewSignerSet(1, 2).Authority}, transfer),
	}
}

// checkModifiedLog derives the samples with other data in one of them.
func checkModifiedLog(t *testing.T, c *chain, samples []*types.Log, index int, data []byte) {
	modified := *samples[index]
	modified.Data = data
	clear(c.sequences)
	clear(c.substitutes)
	_, c.tip = derive.NewStart(c.Deployment)
	var depositSum, batchCount uint64
	for _, transaction := range c.deriveLogs(slices.Concat(samples[:index], []*types.Log{&modified}, samples[index+1:])...) {
		if transaction.Sender == ledger.Address(c.Custody) {
			batchCount++
		} else if transfer := transaction.Operations[0].Transfer; transfer != nil {
			depositSum += transfer.Amount
		}
	}
	if (index != 0 && depositSum != 9) || (index != len(samples)-1 && batchCount != 1) || batchCount != c.tip.Sequence {
		t.Fatalf("data %x in log %d leaves deposits of %d and %d batches", data, index, depositSum, batchCount)
	}
}

func TestNoCorruptionOfALogStopsDerivation(t *testing.T) {
	t.Parallel()
	c := newChain(t)
	samples := listSampleLogs(c)
	for index, sample := range samples {
		for offset := range sample.Data {
			checkModifiedLog(t, c, samples, index, sample.Data[:offset])
			for _, replacement := range []byte{sample.Data[offset] + 1, 0xff} {
				checkModifiedLog(t, c, samples, index, slices.Concat(sample.Data[:offset], []byte{replacement}, sample.Data[offset+1:]))
			}
		}
	}
}

func FuzzBuildBlock(f *testing.F) {
	samples := listSampleLogs(newChain(f))
	for index, sample := range samples {
		f.Add(uint8(index), sample.Data)
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		checkModifiedLog(t, newChain(t), samples, int(index)%len(samples), data)
	})
}
