package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// OperationFormatVersion is the first byte of an encoded Operation.
const OperationFormatVersion = 1

// The lanes that Kaldera's software uses. The exchange accepts an operation from any lane.
const (
	// LaneTransfer carries transfers, which may wait for the transfer cap, and custody's batches.
	LaneTransfer uint8 = iota
	// LaneData carries the operations of traders and of operators' owner keys.
	LaneData
	// LaneNode carries the operations that a node sends with its signing key.
	LaneNode
	// LaneSignatures carries PostSignatures, so that a post never waits for a heartbeat.
	LaneSignatures
)

// LaneKeyRotation carries a trader's key rotation. No trader's program uses LaneNode otherwise, so none takes its sequence number.
const LaneKeyRotation = LaneNode

// Operation is an instruction to the exchange, carried by one ledger data operation. Its sender is
// the sender of the ledger transaction. The implementations are value types of this package.
type Operation interface {
	// appendTo appends the kind byte and the fields.
	appendTo(buffer []byte) []byte
}

// The kind bytes are part of the wire format.
const (
	kindPlaceOrder        = 1
	kindCancelOrder       = 2
	kindCancelAll         = 3
	kindReplaceOrder      = 4
	kindWithdraw          = 5
	kindTransferToken     = 6
	kindNoOp              = 7
	kindGrantTradeKey     = 8
	kindRevokeTradeKey    = 9
	kindScheduleCancelAll = 10
	kindDelegated         = 11
	kindNonce             = 12
	kindDeadline          = 13
	kindAmendOrder        = 14
	kindReplaceLadder     = 15
	kindBond              = 16
	kindUnbond            = 17
	kindSetSigningKey     = 18
	kindApprove           = 19
	kindVote              = 20
	kindClaimFees         = 21
	kindExpel             = 22
	kindMarketVote        = 23
	kindApproveBond       = 24
	kindListingVote       = 25
	kindDelistingVote     = 26
	kindIssueToken        = 27
	kindHeartbeat         = 32
	kindSetEndpoint       = 33
	kindPriceFeed         = 34
	kindAnnounceSupport   = 35
	kindPostSignatures    = 36
	kindSetCrossRates     = 37
	kindSetLocation       = 38
	kindListedPriceFeed   = 39
	kindSwap              = 40
	kindGrantWithFees     = 41
)

// EncodeOperation returns the payload of the ledger data operation that carries operation.
func EncodeOperation(operation Operation) []byte {
	return operation.appendTo(append(make([]byte, 0, 48), OperationFormatVersion))
}

// WrapOperations returns one ledger data operation for each of operations.
func WrapOperations(operations ...Operation) []ledger.Operation {
	wrapped := make([]ledger.Operation, len(operations))
	for index, operation := range operations {
		wrapped[index].Data = EncodeOperation(operation)
	}
	return wrapped
}

// DecodeOperation decodes the result of EncodeOperation. It checks the syntax; the state machine
// checks the values. It drops any Conditions.
func DecodeOperation(payload []byte) (Operation, error) {
	operation, _, err := DecodeWithConditions(payload)
	return operation, err
}

func readOperation(reader *codec.Reader) Operation {
	kind := reader.ReadUint8()
	if kind == kindDelegated {
		return Delegated{Account: readAddress(reader), Operation: readFields(reader, reader.ReadUint8())}
	}
	if kind == kindSetCrossRates { // Within Delegated it stays malformed, as in the releases that lack it.
		return SetCrossRates{Rates: ReadCrossRates(reader)}
	}
	return readFields(reader, kind)
}

// readFields reads an operation of any kind but Delegated and SetCrossRates, which therefore cannot nest.
func readFields(reader *codec.Reader, kind uint8) Operation {
	switch kind {
	case kindPlaceOrder:
		return readPlaceOrder(reader, Deadline{})
	case kindCancelOrder:
		return CancelOrder{ID: reader.ReadUint()}
	case kindCancelAll:
		return CancelAll{Market: MarketID(reader.ReadUint8())}
	case kindReplaceOrder:
		return ReplaceOrder{ID: reader.ReadUint(), Order: readPlaceOrder(reader, Deadline{})}
	case kindAmendOrder:
		return readAmendment(reader, Deadline{})
	case kindReplaceLadder:
		return readLadder(reader)
	case kindSwap:
		return readSwap(reader)
	case kindWithdraw:
		return readWithdraw(reader)
	case kindTransferToken:
		return readTransferToken(reader)
	case kindNoOp:
		return NoOp{}
	case kindNonce:
		return readNonce(reader)
	case kindGrantTradeKey, kindGrantWithFees:
		return readGrant(reader, kind, Deadline{})
	case kindRevokeTradeKey:
		return RevokeTradeKey{Key: readAddress(reader)}
	case kindScheduleCancelAll:
		return ScheduleCancelAll{Height: reader.ReadUint()}
	case kindDeadline:
		return readDeadlineOperation(reader)
	default:
		return readOperatorFields(reader, kind)
	}
}

// readOperatorFields is readFields for the kinds that are not a trader's.
func readOperatorFields(reader *codec.Reader, kind uint8) Operation {
	switch kind {
	case kindBond:
		return Bond{Amount: reader.ReadUint()}
	case kindUnbond:
		return Unbond{}
	case kindSetSigningKey:
		return readSetSigningKey(reader)
	case kindApprove:
		return readApprove(reader)
	case kindVote:
		return Vote{Parameter: Parameter(reader.ReadUint8()), Value: reader.ReadUint(), ActivationHeight: reader.ReadUint()}
	case kindClaimFees:
		return ClaimFees{}
	case kindApproveBond:
		return ApproveBond{Owner: readAddress(reader), Bond: reader.ReadUint()}
	case kindExpel:
		return Expel{Owner: readAddress(reader), Revoke: reader.ReadBool()}
	default:
		return readMarketOrNodeFields(reader, kind)
	}
}

// readMarketOrNodeFields is readFields for the operations that govern markets, and those that nodes send.
func readMarketOrNodeFields(reader *codec.Reader, kind uint8) Operation {
	switch kind {
	case kindMarketVote:
		return MarketVote{Market: MarketID(reader.ReadUint8()), Rules: ReadMarketRules(reader), ActivationHeight: reader.ReadUint()}
	case kindListingVote:
		return ReadListingVote(reader)
	case kindDelistingVote:
		return DelistingVote{Market: MarketID(reader.ReadUint8()), ActivationHeight: reader.ReadUint()}
	case kindIssueToken:
		return IssueToken{Asset: AssetID(reader.ReadUint8()), Amount: reader.ReadUint()}
	case kindListedPriceFeed:
		return ListedPriceFeed{Prices: ReadMarketPrices(reader)}
	case kindHeartbeat:
		return readHeartbeat(reader)
	case kindSetEndpoint:
		return SetEndpoint{Endpoint: reader.ReadString("endpoint", EndpointBytesMax)}
	case kindSetLocation:
		return SetLocation{ReadLocation(reader)}
	case kindPriceFeed:
		return PriceFeed{Prices: reader.ReadUints("prices", PrimaryMarketsMax)}
	case kindAnnounceSupport:
		return AnnounceSupport{RulesVersion: reader.ReadUint()}
	case kindPostSignatures:
		return readPostSignatures(reader)
	default:
		reader.Failf("operation kind %d is unknown", kind)
		return nil
	}
}
