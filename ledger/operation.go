package ledger

import "github.com/kaldera-market/kaldera/codec"

// OperationKind is the first byte of an encoded Operation.
type OperationKind uint8

// The operations of the base ledger.
const (
	KindTransfer OperationKind = iota + 1
	KindData
	KindSetAuthority
	KindSetSubstituteKey
)

// Transfer moves Amount base units of Coin from the transaction's sender to To.
type Transfer struct {
	To     Address
	Coin   string
	Amount uint64
	Memo   string
}

// Operation is a transfer if Transfer is set, a change of the sender's authority if Authority is set, a change of its
// substitute key if Substitute is set, and otherwise a data operation, whose payload the ledger orders but does not interpret.
type Operation struct {
	Transfer   *Transfer
	Authority  *Authority
	Substitute *SetSubstituteKey
	Data       []byte
}

// Kind returns which operation o is.
func (o *Operation) Kind() OperationKind {
	switch {
	case o.Transfer != nil:
		return KindTransfer
	case o.Authority != nil:
		return KindSetAuthority
	case o.Substitute != nil:
		return KindSetSubstituteKey
	default:
		return KindData
	}
}

// requiresHeaderV2 reports whether a block of header version 1 cannot hold o.
func (o *Operation) requiresHeaderV2() bool { return o.Substitute != nil || o.Authority.HasOwners() }

func (o *Operation) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(o.Kind()))
	switch o.Kind() {
	case KindTransfer:
		buffer = append(buffer, o.Transfer.To[:]...)
		buffer = codec.AppendBytes(buffer, o.Transfer.Coin)
		buffer = codec.AppendUint(buffer, o.Transfer.Amount)
		return codec.AppendBytes(buffer, o.Transfer.Memo)
	case KindSetAuthority:
		return o.Authority.AppendTo(buffer)
	case KindSetSubstituteKey:
		return o.Substitute.appendTo(buffer)
	default:
		return codec.AppendBytes(buffer, o.Data)
	}
}

func (o *Operation) readFrom(reader *codec.Reader) {
	switch kind := OperationKind(reader.ReadUint8()); kind {
	case KindTransfer:
		o.Transfer = new(Transfer)
		reader.ReadFixed(o.Transfer.To[:])
		o.Transfer.Coin = reader.ReadString("coin", CoinBytesMax)
		o.Transfer.Amount = reader.ReadUint()
		o.Transfer.Memo = reader.ReadString("memo", MemoBytesMax)
	case KindSetAuthority:
		o.Authority = ReadAuthority(reader)
	case KindSetSubstituteKey:
		o.Substitute = readSetSubstituteKey(reader)
	case KindData:
		o.Data = reader.ReadBytes("data", DataBytesMax)
	default:
		reader.Failf("operation kind %d is unknown", kind)
	}
}

// operationArena allocates the operation slices of many transactions from shared chunks.
type operationArena struct {
	chunkLength int
	free        []Operation
}

func (a *operationArena) allocate(count int) []Operation {
	if count > len(a.free) {
		a.free = make([]Operation, max(count, a.chunkLength))
	}
	operations := a.free[:count:count]
	a.free = a.free[count:]
	return operations
}
