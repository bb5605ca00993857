package contracts

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/ledger"
)

// The logs of Custody from which the ledger derives, without their indexed fields.
type (
	// BatchAccepted precedes the transfers of an executed custody transaction.
	BatchAccepted struct {
		SignerBitmap *big.Int
		Transaction  []byte
	}
	// BatchRelayed follows BatchAccepted, with its indexed field.
	BatchRelayed struct{ Relay common.Address }
	// TransfersProcessed follows the transfers from FirstIndex to EndIndex-1 of one call.
	TransfersProcessed struct{ Sequence, FirstIndex, EndIndex *big.Int }
	// PaymentRefused precedes the TransfersProcessed of its call.
	PaymentRefused struct{ Amount, Sequence, Index *big.Int }
	// PaymentClaimed is the log of claimPayment, with its indexed fields.
	PaymentClaimed struct {
		Token, Recipient           common.Address
		Amount, Sequence, EndIndex *big.Int
	}
	// SubstituteNamed is the log of setSubstituteKey.
	SubstituteNamed struct {
		Owner, Key     common.Address
		ProofR, ProofS [32]byte
	}
	// BundlePosted is the log of postBundle, with its indexed field.
	BundlePosted struct {
		Poster common.Address
		Bundle []byte
	}
	// OperationSent is the log of sendOperation.
	OperationSent struct {
		Sender    common.Address
		Operation []byte
	}
	// MemoAttached follows the Transfer of depositWithMemo.
	MemoAttached struct {
		Sender, Token common.Address
		Amount        *big.Int
		Memo          []byte
	}
)

// Transfer is the log of an ERC-20 token.
type Transfer struct {
	From, To common.Address
	Amount   *big.Int
}

// DecodeCustodyLog returns a pointer to one of the types above, or nil for any other or a malformed log.
func DecodeCustodyLog(entry *types.Log) any {
	if len(entry.Topics) == 0 {
		return nil
	}
	event, err := Custody.ABI.EventByID(entry.Topics[0])
	if err != nil {
		return nil
	}
	var decoded any
	switch event.Name {
	case "BatchAccepted":
		decoded = new(BatchAccepted)
	case "BatchRelayed":
		if len(entry.Topics) != 2 {
			return nil
		}
		return &BatchRelayed{Relay: common.BytesToAddress(entry.Topics[1][:])}
	case "TransfersProcessed":
		decoded = new(TransfersProcessed)
	case "PaymentRefused":
		decoded = new(PaymentRefused)
	case "PaymentClaimed":
		if len(entry.Topics) != 3 {
			return nil
		}
		decoded = &PaymentClaimed{Token: common.BytesToAddress(entry.Topics[1][:]), Recipient: common.BytesToAddress(entry.Topics[2][:])}
	case "SubstituteNamed":
		decoded = new(SubstituteNamed)
	case "BundlePosted":
		if len(entry.Topics) != 2 {
			return nil
		}
		decoded = &BundlePosted{Poster: common.BytesToAddress(entry.Topics[1][:])}
	case "OperationSent":
		decoded = new(OperationSent)
	case "MemoAttached":
		decoded = new(MemoAttached)
	default:
		return nil
	}
	if Custody.ABI.UnpackIntoInterface(decoded, event.Name, entry.Data) != nil {
		return nil
	}
	return decoded
}

// DecodeTransferLog reports whether entry is an ERC-20 Transfer, and decodes it.
func DecodeTransferLog(entry *types.Log) (transfer Transfer, isTransfer bool) {
	if len(entry.Topics) != 3 || entry.Topics[0] != PlainToken.ABI.Events["Transfer"].ID || len(entry.Data) != common.HashLength {
		return Transfer{}, false
	}
	return Transfer{
		From: common.BytesToAddress(entry.Topics[1][:]), To: common.BytesToAddress(entry.Topics[2][:]),
		Amount: new(big.Int).SetBytes(entry.Data),
	}, true
}

// ConvertSigners returns the ledger's form of b.SignerBitmap.
func (b *BatchAccepted) ConvertSigners() (signers ledger.SignerBitmap) {
	for index := range ledger.AuthorityKeysMax {
		if b.SignerBitmap.Bit(index) == 1 {
			signers.Add(index)
		}
	}
	return signers
}
