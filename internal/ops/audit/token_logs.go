package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
)

// tokenLogBlocksMax is the longest range of one request for logs.
const tokenLogBlocksMax = 500

var transferTopic = evmrpc.ComputeTopic("Transfer(address,address,uint256)")

// tokenTransfer identifies the transfers of one coin between custody and one wallet, in one direction and one height.
type tokenTransfer struct {
	Height    uint64
	Coin      string
	Wallet    ledger.Address
	IsDeposit bool
}

// recordTokenTransfer notes that the tokens' logs must show amount base units in the block under audit.
func (a *Auditor) recordTokenTransfer(transfer tokenTransfer, amount uint64) {
	if a.tokenTransfers != nil {
		transfer.Height = a.getHead().Height
		a.tokenTransfers[transfer] += amount
	}
}

// tokenLogCheck compares the audited deposits and payments with the tokens' own logs, so that it trusts no deriver
// with them. A nil one compares nothing.
type tokenLogCheck struct {
	*Auditor
	endpoint *evmrpc.Client
	// checkedHeight is the last height that has been compared.
	checkedHeight uint64
}

// connectEVM accepts the deriver's key, and ends the audit at a block that the endpoint has finalized.
func (n *networkAudit) connectEVM(ctx context.Context) error {
	switch {
	case n.Genesis.EVM == nil:
		return nil
	case n.EVMEndpoint == nil:
		return errors.New("the audit of an EVM chain needs --evm-rpc URL, an endpoint of your choice that supplies the tokens' logs")
	}
	if err := n.EVMEndpoint.CheckChain(ctx, n.Genesis.ChainID); err != nil {
		return err
	}
	finalized, err := n.EVMEndpoint.GetTaggedHeader(ctx, evmrpc.TagFinalized)
	if err != nil {
		return err
	}
	n.Genesis = n.Genesis.WithDeriverKey(n.details.ProducerKey)
	n.finalHeight = max(n.Genesis.Start.Height, min(n.finalHeight, uint64(finalized.Number)/n.Genesis.EVM.BlocksPerHeight))
	return nil
}

// newTokenLogCheck covers the blocks that auditor applies from now on.
func newTokenLogCheck(auditor *Auditor, endpoint *evmrpc.Client) *tokenLogCheck {
	auditor.tokenTransfers = map[tokenTransfer]uint64{}
	return &tokenLogCheck{auditor, endpoint, auditor.getHead().Height}
}

// isDue reports whether the unchecked heights fill a request.
func (c *tokenLogCheck) isDue() bool {
	return c != nil && (c.getHead().Height-c.checkedHeight+1)*c.genesis.EVM.BlocksPerHeight > tokenLogBlocksMax
}

// compareLogs checks the heights up to the head, which the endpoint must have finalized.
func (c *tokenLogCheck) compareLogs(ctx context.Context) error {
	if c == nil || c.getHead().Height == c.checkedHeight {
		return nil
	}
	head := c.getHead()
	firstNumber, _ := c.genesis.EVM.GetBlockRange(c.checkedHeight + 1)
	_, lastNumber := c.genesis.EVM.GetBlockRange(head.Height)
	var header *evmrpc.Header
	err := c.endpoint.Retry(ctx, func() (err error) {
		header, err = c.endpoint.GetHeader(ctx, lastNumber)
		return err
	})
	if err != nil {
		return err
	}
	if ledger.Hash(header.Hash) != head.Checkpoint.BlockHash {
		return fmt.Errorf("the EVM endpoint has block %d with hash %s, but the deriver has %s: one of them is on a false branch", lastNumber, header.Hash, head.Checkpoint.BlockHash)
	}
	logged, err := c.readLogs(ctx, firstNumber, lastNumber)
	if err != nil {
		return err
	}
	c.reportDifferences(logged)
	c.checkedHeight = head.Height
	return nil
}

// loggedSum sums the logs of one tokenTransfer.
type loggedSum struct {
	amount   uint64
	logCount int
	// remainder is the token's units beyond amount, if the deriver carries them. It is below scale.
	remainder, scale uint64
}

type loggedTransfers map[tokenTransfer]loggedSum

// carryRemainders returns logged with the base units that earlier remainders complete, and the new values of c.Remainders.
func (c *tokenLogCheck) carryRemainders(logged loggedTransfers) (expected loggedTransfers, remainders map[tokenTransfer]uint64) {
	expected, remainders = maps.Clone(logged), map[tokenTransfer]uint64{}
	for _, transfer := range slices.SortedFunc(maps.Keys(logged), func(a, b tokenTransfer) int { return cmp.Compare(a.Height, b.Height) }) {
		sum, sender := logged[transfer], tokenTransfer{Coin: transfer.Coin, Wallet: transfer.Wallet}
		if sum.remainder == 0 {
			continue
		}
		remainder, found := remainders[sender]
		if !found {
			remainder = c.Remainders[sender]
		}
		if missingUnits := sum.scale - remainder; sum.remainder >= missingUnits {
			sum.amount, remainder = sum.amount+1, sum.remainder-missingUnits
		} else {
			remainder += sum.remainder
		}
		expected[transfer], remainders[sender] = sum, remainder
	}
	return expected, remainders
}

func (c *tokenLogCheck) readLogs(ctx context.Context, firstNumber, lastNumber uint64) (loggedTransfers, error) {
	custody := evmrpc.ConvertAddressToTopic(c.genesis.Custody.Address)
	directions := [][][]evmrpc.Hash{{{transferTopic}, {custody}}, {{transferTopic}, nil, {custody}}}
	var filters []evmrpc.LogFilter
	for _, coin := range c.genesis.EVM.Coins {
		for _, topics := range directions {
			filters = append(filters, evmrpc.LogFilter{Contract: coin.Token, Topics: topics})
		}
	}
	lists, err := c.endpoint.ListFilteredLogs(ctx, firstNumber, lastNumber, filters...)
	logged := loggedTransfers{}
	for index, logs := range lists {
		for _, entry := range logs {
			c.addLog(logged, c.genesis.EVM.Coins[index/len(directions)], entry)
		}
	}
	return logged, err
}

// addLog omits a mint, a transfer from custody to itself and a remainder that the deriver drops, none of which is a deposit.
func (c *tokenLogCheck) addLog(logged loggedTransfers, coin ledger.EVMCoin, entry evmrpc.Log) {
	if len(entry.Topics) != 3 {
		return
	}
	sender, recipient := entry.Topics[1].ConvertToAddress(), entry.Topics[2].ConvertToAddress()
	transfer := tokenTransfer{Height: c.genesis.EVM.ComputeHeight(uint64(entry.BlockNumber)), Coin: coin.Symbol, Wallet: recipient}
	if recipient == c.genesis.Custody.Address {
		transfer.Wallet, transfer.IsDeposit = sender, true
	}
	sum, units := logged[transfer], new(big.Int).SetBytes(entry.Data)
	amount, remainder := units.DivMod(units.Add(units, new(big.Int).SetUint64(sum.remainder)), new(big.Int).SetUint64(coin.Scale), new(big.Int))
	if !transfer.IsDeposit || !c.genesis.Parameters.GetRules().DerivesWithReserves {
		remainder.SetUint64(0)
	}
	if sender != recipient && !sender.IsZero() && (amount.Sign() > 0 || remainder.Sign() > 0) {
		logged[transfer] = loggedSum{sum.amount + amount.Uint64(), sum.logCount + 1, remainder.Uint64(), coin.Scale}
	}
}

func (c *tokenLogCheck) listDifferences(logged loggedTransfers) []tokenTransfer {
	transfers := slices.AppendSeq(slices.Collect(maps.Keys(logged)), maps.Keys(c.tokenTransfers))
	transfers = slices.DeleteFunc(transfers, func(transfer tokenTransfer) bool { return c.tokenTransfers[transfer] == logged[transfer].amount })
	slices.SortFunc(transfers, func(a, b tokenTransfer) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	return slices.Compact(transfers)
}

// reportDifferences consumes c.tokenTransfers and the remainders of logged.
func (c *tokenLogCheck) reportDifferences(logged loggedTransfers) {
	defer clear(c.tokenTransfers)
	logged, remainders := c.carryRemainders(logged)
	for sender, remainder := range remainders {
		setOrDelete(c.Remainders, sender, remainder)
	}
	for _, sum := range logged {
		c.Evidence.P4.TokenLogCount += sum.logCount
	}
	for _, transfer := range c.listDifferences(logged) {
		promise, direction := PromiseCustody, "to"
		if transfer.IsDeposit {
			promise, direction = PromiseDeposits, "from"
		}
		c.Log.addViolation(promise, transfer.Height, "the token's logs show %d base units of %s %s %s, expected %d",
			logged[transfer].amount, transfer.Coin, direction, transfer.Wallet.FormatEVM(), c.tokenTransfers[transfer])
	}
}
