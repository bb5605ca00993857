package client

import (
	"bytes"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newSignedFile(t testing.TB) *TransactionFile {
	key := ledger.NewPrivateKey(ledger.Seed{})
	operations := protocol.WrapOperations(
		protocol.Withdraw{Asset: 1, Amount: 2500, To: ledger.Address{1}, Memo: "a\n2. b"},
		protocol.Vote{Parameter: protocol.BondMin, Value: 5, ActivationHeight: 9},
		protocol.PlaceOrder{Market: 99},
		protocol.MarketVote{Rules: protocol.MarketRules{IsHalted: true, TickSize: 1, LotSize: 20, OrderValueMin: 300}},
	)
	file := &TransactionFile{
		SignedTransaction: &ledger.SignedTransaction{ChainID: "test", Transaction: ledger.Transaction{
			Sender: key.Address(), Operations: append(operations, ledger.Operation{Data: []byte{0xff}}),
		}},
		Catalog: protocol.NewDefaultCatalog(),
	}
	require.ErrorContains(t, file.Sign(ledger.NewPrivateKey(ledger.Seed{1})), "the transaction's sender is")
	require.NoError(t, file.Sign(key))
	return file
}

func TestTransactionFileDescribesWhatIsSigned(t *testing.T) {
	encoded := "\ufeff" + strings.ReplaceAll(string(require.Value(newSignedFile(t).Encode())), "\n", "\r\n")
	file := require.Value(DecodeTransactionFile(strings.NewReader(encoded)))
	require.Equal(t, "Vote to set bond_min to 5 base units (unverified: 0.005 KAL) from block 9", file.DescribeOperations()[1])
	require.NoError(t, file.VerifyExchange("test", ledger.Address{}, new(protocol.NewDefaultCatalog())))
	lines := file.DescribeOperations()
	for index, expected := range []string{
		"Withdraw 2.500 USD (2500 base units) to " + ledger.Address{1}.String() + ` with memo "kaldera:withdrawal:` +
			protocol.ComputePayoutID("test", file.ComputeID(), 0).String() + ` a\n2. b"`,
		"Vote to set bond_min to 0.005 KAL (5 base units) from block 9", "unknown market",
		"KAL/COIN halted with tick 0.001 COIN (1 base units), lot 0.020 KAL (20 base units) and minimum 0.300 COIN",
		"UNKNOWN OPERATION ff",
	} {
		if !strings.Contains(lines[index], expected) {
			t.Errorf("operation %d is described as %q, expected %q", index, lines[index], expected)
		}
	}
}

func TestSignedDeadlinesAreDescribed(t *testing.T) {
	file, deadline := newSignedFile(t), protocol.NewDeadline(1_800_000_000_000, 30_000)
	order := protocol.PlaceOrder{Deadline: deadline}
	file.Transaction.Operations = protocol.WrapOperations(order, protocol.ReplaceOrder{Order: order},
		protocol.ScheduleCancelAll{Deadline: deadline}, protocol.GrantTradeKey{Deadline: deadline})
	for _, line := range file.DescribeOperations() {
		if expected := "2027-01-15T08:00:30.000Z (at most 30000 ms after its inclusion)"; !strings.Contains(line, expected) {
			t.Errorf("an operation is described as %q, expected %q in it", line, expected)
		}
	}
}

func TestOwnerOperationsAreDescribedAsSentences(t *testing.T) {
	file := newSignedFile(t)
	file.Transaction.Operations = append(protocol.WrapOperations(
		protocol.CancelOrder{}, protocol.ScheduleCancelAll{}, protocol.RevokeTradeKey{}, protocol.NoOp{}, protocol.Unbond{},
		protocol.ClaimFees{}, protocol.SetSigningKey{}, protocol.SetEndpoint{}, protocol.Approve{}, protocol.ApproveBond{Bond: 1},
		protocol.Expel{},
	), ledger.Operation{Authority: &ledger.Authority{}})
	for _, line := range file.DescribeOperations() {
		if strings.Contains(line, "{") || strings.Contains(line, "UNKNOWN") {
			t.Errorf("an operation is described as %q, expected a sentence", line)
		}
	}
}

func TestInvalidTransactionFileIsRefusedWithItsCause(t *testing.T) {
	file := newSignedFile(t)
	valid := string(require.Value(file.Encode()))
	file.Transaction.Sequence++
	for contents, expected := range map[string]string{
		string(require.Value(file.Encode())):                      "the file was altered",
		strings.Replace(valid, `"version": 1,`, "", 1):            "version",
		strings.Replace(valid, `"version": 1`, `"version": 2`, 1): "version 2 is not supported",
		strings.Replace(valid, `"decimals": 3,`, "", 1):           "decimals",
		strings.Replace(valid, `"token": 2`, `"token": 9`, 1):     "catalog",
		valid + strings.Repeat(" ", transactionFileBytesMax):      "more than",
	} {
		_, err := DecodeTransactionFile(strings.NewReader(contents))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeTransactionFile(f *testing.F) {
	unsigned := newSignedFile(f)
	unsigned.Signatures = nil
	f.Add(require.Value(unsigned.Encode()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		file, err := DecodeTransactionFile(bytes.NewReader(encoded))
		if err != nil {
			return
		}
		decoded := require.Value(DecodeTransactionFile(bytes.NewReader(require.Value(file.Encode()))))
		require.Equal(t, file.ComputeID(), decoded.ComputeID())
		require.Equal(t, file.DescribeOperations(), decoded.DescribeOperations())
	})
}

func TestVoteOnSizesLeavesAFileValid(t *testing.T) {
	file, catalog := newSignedFile(t), protocol.NewDefaultCatalog()
	catalog.Markets[0].TickSize *= 10
	require.NoError(t, file.VerifyExchange("test", ledger.Address{}, &catalog))
	catalog.Markets[0].Coin++
	require.ErrorContains(t, file.VerifyExchange("test", ledger.Address{}, &catalog), "catalog differs")
}

func TestKeyProofIsDescribedInHexadecimal(t *testing.T) {
	file := newSignedFile(t)
	file.Transaction.Operations = protocol.WrapOperations(protocol.SetSigningKey{Proof: ledger.Signature{0xff}})
	require.Equal(t, true, strings.Contains(file.DescribeOperations()[0], "proof ff00"))
}

func TestFileWhoseOperationNamesAnotherExchangeIsRefused(t *testing.T) {
	file := newSignedFile(t)
	file.Transaction.Operations = protocol.Conditions{ExchangeID: protocol.ExchangeID{7}}.Attach(file.Transaction.Operations)
	require.ErrorContains(t, file.VerifyExchange("test", ledger.Address{}, new(protocol.NewDefaultCatalog())), "operation 0 names the exchange")
}
