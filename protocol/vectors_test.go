package protocol_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"maps"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	vectorsPath                   = "testdata/vectors.json"
	vectorsChainID ledger.ChainID = "kaldera-vectors"
)

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorsPath)

// vector is a JSON object with the inputs and the expected outputs of one case. Integers that may
// exceed 2^53 are decimal strings.
type vector map[string]any

// TestSharedVectors pins the formats that a client must reproduce. The tests of the TypeScript
// client read the same file.
func TestSharedVectors(t *testing.T) {
	key := ledger.NewPrivateKey(ledger.Seed(ledger.ComputeDigest("test/seed", vectorsChainID)))
	actual, err := json.MarshalIndent(vector{
		"version":      1,
		"chainId":      vectorsChainID,
		"key":          buildKeyVector(t, key),
		"addresses":    buildAddressVectors(key.Address().String()),
		"amounts":      buildAmountVectors(),
		"operations":   buildOperationVectors(key.Address()),
		"conditions":   buildConditionVectors(),
		"ladders":      buildLadderVectors(),
		"transactions": buildTransactionVectors(key),
	}, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	actual = append(actual, '\n')
	if *updateVectors {
		if err := os.WriteFile(vectorsPath, actual, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	expected, err := os.ReadFile(vectorsPath)
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(string(expected), string(actual)); diff != "" {
		t.Errorf("a wire format differs from %s (-expected +actual):\n%s", vectorsPath, diff)
	}
}

func formatVectorInteger(value uint64) string { return strconv.FormatUint(value, 10) }

func buildKeyVector(t *testing.T, key *ledger.PrivateKey) vector {
	t.Helper()
	path := filepath.Join(t.TempDir(), "key.json")
	if err := keyfile.Save(path, key); err != nil {
		t.Fatal(err)
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return vector{"file": string(contents), "publicKey": key.PublicKey(), "address": key.Address()}
}

// buildAddressVectors omits the field "bytes" for text that is not an address.
func buildAddressVectors(valid string) (vectors []vector) {
	const otherPrefix = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"
	transposed := valid[:4] + valid[5:6] + valid[4:5] + valid[6:]
	texts := []string{valid, strings.ToUpper(valid), "K" + valid[1:], transposed, valid[:41], otherPrefix, "", bech32mAddress}
	for _, text := range texts {
		entry := vector{"text": text}
		if address, err := ledger.ParseAddress(text); err == nil {
			entry["bytes"] = hex.EncodeToString(address[:])
		}
		vectors = append(vectors, entry)
	}
	return vectors
}

// buildAmountVectors omits the fields "units" and "formatted" for text that is not an amount.
func buildAmountVectors() (vectors []vector) {
	appendVectors := func(decimals uint8, texts ...string) {
		for _, text := range texts {
			entry := vector{"text": text, "decimals": decimals}
			if units, err := protocol.ParseAmount(text, decimals); err == nil {
				entry["units"], entry["formatted"] = formatVectorInteger(units), protocol.FormatAmount(units, decimals)
			}
			vectors = append(vectors, entry)
		}
	}
	appendVectors(3, "0", "1.005", ".5", "5.", "007.2500", "9007199254740.993", "1152921504606846.976",
		"1152921504606846.977", "0.0001", "", ".", "-1", "+1", "1e3", "1,000", " 1", "1.2.3", "0x10", "١")
	appendVectors(0, "12", "12.0", ".0", "12.5")
	appendVectors(9, "0.000000001", "1152921504.606846976")
	return vectors
}

func buildOrderVector(order protocol.PlaceOrder) vector {
	return vector{
		"id": formatVectorInteger(order.ID), "market": order.Market, "side": order.Side.String(),
		"type": order.Type.String(), "timeInForce": order.TimeInForce.String(), "expiryHeight": order.ExpiryHeight,
		"price": formatVectorInteger(order.Price), "quantity": formatVectorInteger(order.Quantity),
	}
}

func buildOperationVectors(to ledger.Address) (vectors []vector) {
	appendVector := func(operation protocol.Operation, fields vector) {
		encoded := hex.EncodeToString(protocol.EncodeOperation(operation))
		vectors = append(vectors, vector{"operation": fields, "encoded": encoded})
	}
	orders := []protocol.PlaceOrder{
		{ID: 1, Price: 127, Quantity: 128},
		{ID: 2, Market: 5, Side: protocol.Sell, Type: protocol.MarketOrder, TimeInForce: protocol.ImmediateOrCancel, Quantity: 1},
		{ID: 1<<53 + 1, Market: 1, TimeInForce: protocol.FillOrKill, Price: 16_383, Quantity: 16_384, ExpiryHeight: 1 << 40},
		{ID: math.MaxUint64, TimeInForce: protocol.PostOnly, Price: protocol.AmountMax, Quantity: protocol.AmountMax - 1},
	}
	for _, order := range orders {
		appendVector(order, vector{"kind": "place_order", "order": buildOrderVector(order)})
	}
	stop, stopFields := orders[0], buildOrderVector(orders[0])
	stop.Type, stop.TriggerPrice, stopFields["triggerPrice"] = protocol.StopOrder, 126, "126"
	appendVector(stop, vector{"kind": "place_order", "order": maps.Clone(stopFields)})
	stop.Type, stop.StopLimitPrice, stopFields["stopLimitPrice"] = protocol.OCOOrder, 200, "200"
	appendVector(stop, vector{"kind": "place_order", "order": stopFields})
	appendVector(protocol.Swap{ID: 300, Asset: 1, Amount: 50_000, Minimum: 199, Markets: []protocol.MarketID{1, 200}},
		vector{"kind": "swap", "id": "300", "asset": 1, "amount": "50000", "minimum": "199", "markets": []int{1, 200}})
	appendVector(protocol.CancelOrder{ID: 300}, vector{"kind": "cancel_order", "id": "300"})
	appendVector(protocol.CancelAll{Market: protocol.AllMarkets},
		vector{"kind": "cancel_all", "market": protocol.AllMarkets})
	appendVector(protocol.ReplaceOrder{ID: 7, Order: orders[2]},
		vector{"kind": "replace_order", "id": "7", "order": buildOrderVector(orders[2])})
	appendVector(protocol.Withdraw{Asset: 1, Amount: 20_500, To: to, Memo: "für 口座 🔑"},
		vector{"kind": "withdraw", "asset": 1, "amount": "20500", "to": to, "memo": "für 口座 🔑"})
	appendVector(protocol.TransferToken{Asset: 2, Amount: 1, To: to},
		vector{"kind": "transfer_token", "asset": 2, "amount": "1", "to": to})
	appendVector(protocol.GrantTradeKey{Key: to, ExpiryHeight: 900},
		vector{"kind": "grant_trade_key", "key": to, "expiryHeight": 900})
	appendVector(protocol.GrantTradeKey{Key: to, ExpiryHeight: 900, FeeAllowance: 300},
		vector{"kind": "grant_trade_key", "key": to, "expiryHeight": 900, "feeAllowance": 300})
	appendVector(protocol.RevokeTradeKey{Key: to}, vector{"kind": "revoke_trade_key", "key": to})
	appendVector(protocol.Delegated{Account: to, Operation: protocol.ScheduleCancelAll{Height: 300}},
		vector{"kind": "delegated", "account": to, "operation": vector{"kind": "schedule_cancel_all", "height": 300}})
	appendVector(protocol.NoOp{Nonce: 1 << 56}, vector{"kind": "nonce", "nonce": formatVectorInteger(1 << 56)})
	return vectors
}

func buildTransactionVectors(key *ledger.PrivateKey) (vectors []vector) {
	transfer := ledger.Operation{
		Transfer: &ledger.Transfer{To: ledger.Address{1}, Coin: "COIN", Amount: 1<<53 + 1, Memo: "deposit"},
	}
	data := ledger.Operation{Data: protocol.EncodeOperation(protocol.CancelOrder{ID: 300})}
	for _, transaction := range []ledger.Transaction{
		{Lane: protocol.LaneTransfer, Operations: []ledger.Operation{transfer}},
		{Lane: protocol.LaneData, Sequence: 1 << 33, AuthorityVersion: 2, ExpiryHeight: 900, Operations: []ledger.Operation{
			data, transfer,
		}},
	} {
		transaction.Sender = key.Address()
		signed := ledger.SignTransaction(vectorsChainID, transaction, key)
		vectors = append(vectors, vector{
			"transaction":    buildTransactionVector(transaction),
			"id":             signed.ComputeID(),
			"encoded":        hex.EncodeToString(signed.Encode()),
			"payoutIdOfLast": protocol.ComputePayoutID(vectorsChainID, signed.ComputeID(), len(transaction.Operations)-1),
		})
	}
	return vectors
}

func buildTransactionVector(transaction ledger.Transaction) vector {
	var operations []vector
	for _, operation := range transaction.Operations {
		fields := vector{"kind": "data", "payload": hex.EncodeToString(operation.Data)}
		if transfer := operation.Transfer; transfer != nil {
			amount := formatVectorInteger(transfer.Amount)
			fields = vector{
				"kind": "transfer", "to": transfer.To, "coin": transfer.Coin, "amount": amount, "memo": transfer.Memo,
			}
		}
		operations = append(operations, fields)
	}
	return vector{
		"sender": transaction.Sender, "lane": transaction.Lane, "sequence": transaction.Sequence,
		"authorityVersion": transaction.AuthorityVersion, "expiryHeight": transaction.ExpiryHeight, "operations": operations,
	}
}
