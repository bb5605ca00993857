package evmwallet

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	transferTopic   = evmrpc.ComputeTopic("Transfer(address,address,uint256)")
	memoTopic       = evmrpc.ComputeTopic("MemoAttached(address,address,uint256,bytes)")
	operationTopic  = evmrpc.ComputeTopic("OperationSent(address,bytes)")
	substituteTopic = evmrpc.ComputeTopic("SubstituteNamed(address,address,bytes32,bytes32)")
)

// Call is the content of an EVM transaction.
type Call struct {
	To    ledger.Address
	Input []byte
}

// Contract is the custody contract of a network, and its tokens.
type Contract struct {
	Network  *protocol.Network
	Endpoint *evmrpc.Client
}

func (c Contract) findCoin(symbol string) (ledger.EVMCoin, error) {
	coin, found := c.Network.EVM.FindCoin(symbol)
	if !found {
		return coin, fmt.Errorf("%.20q is no coin of the custody contract", symbol)
	}
	return coin, nil
}

func scaleAmount(coin ledger.EVMCoin, amount uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(amount), new(big.Int).SetUint64(coin.Scale))
}

// convertAmount returns base units of the ledger, rounded down and at most math.MaxUint64.
func convertAmount(coin ledger.EVMCoin, amount *big.Int) uint64 {
	if quotient := new(big.Int).Div(amount, new(big.Int).SetUint64(coin.Scale)); quotient.IsUint64() {
		return quotient.Uint64()
	}
	return math.MaxUint64
}

func (c Contract) readNumber(ctx context.Context, call Call, tag string) (*big.Int, error) {
	output, err := c.Endpoint.CallContract(ctx, call.To, call.Input, tag)
	if err == nil && len(output) != wordSize {
		err = fmt.Errorf("contract %s returned %d bytes, expected %d", call.To.FormatEVM(), len(output), wordSize)
	}
	return new(big.Int).SetBytes(output), err
}

// GetClaimable returns the base units of the payments of coinSymbol to recipient that the token has refused, and nobody has claimed.
func (c Contract) GetClaimable(ctx context.Context, coinSymbol string, recipient ledger.Address) (uint64, error) {
	coin, err := c.findCoin(coinSymbol)
	if err != nil {
		return 0, err
	}
	input := encodeCall("claimable(address,address)", encodeAddress(coin.Token), encodeAddress(recipient))
	amount, err := c.readNumber(ctx, Call{c.Network.CustodyAddress, input}, evmrpc.TagLatest)
	return convertAmount(coin, amount), err
}

// BuildClaim returns the call that pays recipient its claimable amount of coinSymbol.
func (c Contract) BuildClaim(coinSymbol string, recipient ledger.Address) (Call, error) {
	coin, err := c.findCoin(coinSymbol)
	return Call{c.Network.CustodyAddress, encodeCall("claimPayment(address,address)", encodeAddress(coin.Token), encodeAddress(recipient))}, err
}

// BuildCalls returns the calls with which sender executes operation. All but the last are approvals, which move nothing.
// A transfer's memo has its addresses in the 0x form.
func (c Contract) BuildCalls(ctx context.Context, sender ledger.Address, operation ledger.Operation) ([]Call, error) {
	custody := c.Network.CustodyAddress
	switch operation.Kind() {
	case ledger.KindData:
		return []Call{{custody, encodeCallWithBytes("sendOperation(bytes)", operation.Data)}}, nil
	case ledger.KindTransfer:
		return c.buildTransfer(ctx, sender, operation.Transfer)
	}
	substitute := operation.Substitute
	if substitute == nil || substitute.Account != custody {
		return nil, fmt.Errorf("a wallet cannot send an operation of kind %v for another account than custody", operation.Kind())
	}
	key, proof := encodeAddress(substitute.Key.Address()), substitute.Proof
	return []Call{{custody, encodeCall("setSubstituteKey(address,bytes32,bytes32)", key, word(proof[:wordSize]), word(proof[wordSize:]))}}, nil
}

func (c Contract) buildTransfer(ctx context.Context, sender ledger.Address, transfer *ledger.Transfer) (calls []Call, err error) {
	coin, err := c.findCoin(transfer.Coin)
	custody, amount := c.Network.CustodyAddress, scaleAmount(coin, transfer.Amount)
	switch {
	case err != nil:
		return nil, err
	case transfer.Memo == "":
		return []Call{{coin.Token, encodeCall("transfer(address,uint256)", encodeAddress(transfer.To), encodeNumber(amount))}}, nil
	case transfer.To != custody:
		return nil, fmt.Errorf("the transfer to %s has a memo, which only a deposit can have on an EVM chain", transfer.To.FormatEVM())
	}
	allowance, err := c.readNumber(ctx, Call{coin.Token, encodeCall("allowance(address,address)", encodeAddress(sender), encodeAddress(custody))}, evmrpc.TagLatest)
	if err != nil {
		return nil, err
	}
	if allowance.Cmp(amount) < 0 {
		if allowance.Sign() > 0 { // Some tokens refuse to change a nonzero allowance to another.
			calls = append(calls, Call{coin.Token, encodeCall("approve(address,uint256)", encodeAddress(custody), word{})})
		}
		calls = append(calls, Call{coin.Token, encodeCall("approve(address,uint256)", encodeAddress(custody), encodeNumber(amount))})
	}
	input := encodeCallWithBytes("depositWithMemo(address,uint256,bytes)", []byte(transfer.Memo), encodeAddress(coin.Token), encodeNumber(amount))
	return append(calls, Call{custody, input}), nil
}

// Effect is what one EVM transaction has done. At most one of its fields is set.
type Effect struct {
	// Derived is the ledger's transaction of a deposit or an operation.
	Derived *ledger.Transaction
	// Transfer is a payment between wallets, or that of a claim.
	Transfer *ledger.Transfer
	// HasNamedSubstitute is set by setSubstituteKey.
	HasNamedSubstitute bool
}

// DecodeEffect reads the logs of a transaction that sender has built with BuildCalls or BuildClaim.
func (c Contract) DecodeEffect(sender ledger.Address, receipt *evmrpc.Receipt) (effect Effect, err error) {
	custody := c.Network.CustodyAddress
	derive := func(entry *evmrpc.Log, operation ledger.Operation) Effect {
		sequence := ledger.ComputeEVMSequence(uint64(receipt.BlockNumber), uint64(entry.Index))
		return Effect{Derived: &ledger.Transaction{Sender: sender, Lane: protocol.LaneTransfer, Sequence: sequence, Operations: []ledger.Operation{operation}}}
	}
	for index := range receipt.Logs {
		entry := &receipt.Logs[index]
		isEvent := func(topic evmrpc.Hash) bool {
			return entry.Address == custody && slices.Equal(entry.Topics, []evmrpc.Hash{topic})
		}
		var content []byte
		switch transfer := c.decodeTransfer(entry); {
		case transfer != nil && transfer.To == custody:
			effect = derive(entry, ledger.Operation{Transfer: transfer})
		case transfer != nil:
			effect = Effect{Transfer: transfer}
		case isEvent(substituteTopic):
			effect = Effect{HasNamedSubstitute: true}
		case isEvent(operationTopic):
			content, err = decodeTrailingBytes(entry.Data, 1)
			effect = derive(entry, ledger.Operation{Data: content})
		case isEvent(memoTopic) && effect.Derived != nil && effect.Derived.Operations[0].Transfer != nil:
			if content, err = decodeTrailingBytes(entry.Data, 3); err == nil {
				effect.Derived.Operations[0].Transfer.Memo, err = ledger.ConvertEVMMemo(string(content))
			}
		}
		if err != nil {
			return Effect{}, fmt.Errorf("log %d of transaction %s: %w", entry.Index, receipt.TransactionHash, err)
		}
	}
	return effect, nil
}

// decodeTransfer returns nil unless entry is a transfer of a coin.
func (c Contract) decodeTransfer(entry *evmrpc.Log) *ledger.Transfer {
	for _, coin := range c.Network.EVM.Coins {
		if entry.Address == coin.Token && len(entry.Topics) == 3 && entry.Topics[0] == transferTopic && len(entry.Data) == wordSize {
			recipient := ledger.Address(entry.Topics[2][wordSize-ledger.AddressSize:])
			return &ledger.Transfer{To: recipient, Coin: coin.Symbol, Amount: convertAmount(coin, new(big.Int).SetBytes(entry.Data))}
		}
	}
	return nil
}
