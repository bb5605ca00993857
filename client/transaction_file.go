package client

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/strictjson"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	transactionFileVersion = 1
	// transactionFileBytesMax holds the largest ledger transaction in base64, and the largest catalog.
	transactionFileBytesMax = 2 * ledger.TransactionBytesMax
)

// TransactionFile carries a transaction to a machine without a network, and its signature back.
type TransactionFile struct {
	*ledger.SignedTransaction
	// Catalog and CustodyAddress name the exchange for which the transaction was built. No signature covers them,
	// so DescribeOperations relies on them only after VerifyExchange.
	Catalog        protocol.Catalog
	CustodyAddress ledger.Address

	isVerified bool
}

// ErrOtherExchange means that a transaction file was altered, or built for another exchange, such as the one
// before a relaunch. It also means that the exchange was relaunched after a Trader had connected.
var ErrOtherExchange = nodepool.ErrOtherExchange

// VerifyExchange returns ErrOtherExchange unless f was built for the exchange with these trusted values.
// It drops the listings that catalog lacks, so DescribeOperations names those by their ids.
func (f *TransactionFile) VerifyExchange(chainID ledger.ChainID, custody ledger.Address, catalog *protocol.Catalog) error {
	switch {
	case f.ChainID != chainID:
		return fmt.Errorf("%w: its chain id is %q, expected %q", ErrOtherExchange, f.ChainID, chainID)
	case f.CustodyAddress != custody:
		return fmt.Errorf("%w: its custody address is %s, expected %s", ErrOtherExchange, f.CustodyAddress, custody)
	}
	for index, operation := range f.Transaction.Operations {
		_, conditions, _ := protocol.DecodeWithConditions(operation.Data) // A malformed operation has none.
		if id := conditions.ExchangeID; !id.IsZero() && id != protocol.ComputeExchangeID(custody) {
			return fmt.Errorf("%w: operation %d names the exchange %x, expected %x", ErrOtherExchange, index, id, protocol.ComputeExchangeID(custody))
		}
	}
	common := f.Catalog.Truncate(min(len(f.Catalog.Assets), len(catalog.Assets)), min(len(f.Catalog.Markets), len(catalog.Markets)))
	if !catalog.Extends(&common) || f.Catalog.CountPrimaryAssets() != catalog.CountPrimaryAssets() || f.Catalog.CountPrimaryMarkets() != catalog.CountPrimaryMarkets() {
		return fmt.Errorf("%w: its catalog differs", ErrOtherExchange)
	}
	f.Catalog, f.isVerified = common, true
	return nil
}

// encodedTransactionFile is the JSON form. It has no readable copy of the operations, which could differ from
// the bytes that are signed.
type encodedTransactionFile struct {
	Version        int              `json:"version"`
	Transaction    []byte           `json:"transaction"`
	CustodyAddress ledger.Address   `json:"custody_address"`
	Catalog        protocol.Catalog `json:"catalog"`
}

// Encode returns the JSON form of f.
func (f *TransactionFile) Encode() ([]byte, error) {
	encoded, err := json.MarshalIndent(encodedTransactionFile{
		Version: transactionFileVersion, Transaction: f.SignedTransaction.Encode(),
		CustodyAddress: f.CustodyAddress, Catalog: f.Catalog,
	}, "", "  ")
	return append(encoded, '\n'), err
}

// DecodeTransactionFile reads the result of Encode and verifies the signatures that it has.
func DecodeTransactionFile(input io.Reader) (*TransactionFile, error) {
	text, err := fileio.ReadBoundedText(input, transactionFileBytesMax)
	if err != nil {
		return nil, err
	}
	var encoded encodedTransactionFile
	if err := strictjson.Decode(text, &encoded); err != nil {
		return nil, err
	}
	if encoded.Version != transactionFileVersion {
		return nil, fmt.Errorf("version %d is not supported, expected %d", encoded.Version, transactionFileVersion)
	}
	if err := encoded.Catalog.Validate(); err != nil {
		return nil, fmt.Errorf("catalog: %w", err)
	}
	signed, err := ledger.DecodeSignedTransaction(encoded.Transaction)
	if err != nil {
		return nil, err
	}
	id := signed.ComputeID()
	for _, signature := range signed.Signatures {
		if !signature.Key.Verify(id, signature.Signature) {
			return nil, fmt.Errorf("the signature of %s is invalid; the file was altered", signature.Key.Address())
		}
	}
	return &TransactionFile{SignedTransaction: signed, Catalog: encoded.Catalog, CustodyAddress: encoded.CustodyAddress}, nil
}

// Sign sets the signature of key, which must be the sender's. It performs no I/O.
func (f *TransactionFile) Sign(key *ledger.PrivateKey) error {
	if key.Address() != f.Transaction.Sender {
		return fmt.Errorf("the key has address %s, but the transaction's sender is %s", key.Address(), f.Transaction.Sender)
	}
	f.SignedTransaction = ledger.SignTransaction(f.ChainID, f.Transaction, key)
	return nil
}
