package exchange

import (
	"encoding/binary"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// TradeKey is a ledger account that may trade for an exchange account, up to and including block ExpiryHeight.
type TradeKey struct {
	Key          ledger.Address
	ExpiryHeight uint64
	// ExpiryTimeMs, unless 0, ends the grant before the operations of the first block with that timestamp or a later one.
	ExpiryTimeMs uint64
	// FeeAllowance is what remains of protocol.GrantTradeKey.FeeAllowance. It is 0 unless the ledger is an EVM chain.
	FeeAllowance uint32
}

// Controls are an account's trade-only keys and its dead-man switch.
type Controls struct {
	TradeKeys []TradeKey
	// CancelAllHeight is the block before whose operations all orders are cancelled, or 0.
	CancelAllHeight uint64
	// CancelAllTimeMs, unless 0, makes an earlier block cancel them if it has that timestamp or a later one.
	CancelAllTimeMs uint64
}

// controlRecord is the state of an account beside its balances and orders.
type controlRecord struct {
	Controls
	controlRecordV2
}

// packedControls is a controlRecord as the controlTable stores it. The zero value is the empty record.
//
// The trade keys stay encoded, which takes 30% less memory, and makes hashing them a copy.
type packedControls struct {
	cancelAllHeight, cancelAllTimeMs uint64
	// sections is immutable, and nil without a trade key or a deferred cancel. Otherwise it is a header and three parts of
	// the record's encoding: the keys with their heights and allowances, the keys' times, and the controlRecordV2.
	sections []byte
}

// The offsets in the header of packedControls.sections.
const (
	// countAndFlagOffset has the number of keys, with timesFlag if one of them has a time, and allowancesFlag.
	countAndFlagOffset = iota
	// keysLengthOffset has the length of the keys without their allowances.
	keysLengthOffset
	timesLengthOffset
	sectionsHeaderLength
)

// timesFlag is set in the encoded count of trade keys if the record's times follow the keys. A record without a time keeps
// the encoding, and so the hash, that it had before the rules had deadlines.
const timesFlag = 0x40

// allowancesFlag is set in that count if one of the keys has a FeeAllowance. Each key's then follows the keys, in allowanceSize bytes.
const (
	allowancesFlag = 0x20
	allowanceSize  = 4
	keyCountMask   = allowancesFlag - 1
)

// sectionsCapacity bytes of the stack hold the sections of any record without a deferred cancel.
const sectionsCapacity = 416

// emptySections stands in for nil sections.
var emptySections = make([]byte, sectionsHeaderLength+1)

func (r *controlRecord) pack() packedControls {
	packed := packedControls{cancelAllHeight: r.CancelAllHeight, cancelAllTimeMs: r.CancelAllTimeMs}
	if len(r.TradeKeys) == 0 && len(r.deferred) == 0 {
		return packed
	}
	sections := make([]byte, sectionsHeaderLength, sectionsCapacity)
	for index := range r.TradeKeys {
		sections = codec.AppendUint(append(sections, r.TradeKeys[index].Key[:]...), r.TradeKeys[index].ExpiryHeight)
	}
	sections[countAndFlagOffset] = byte(len(r.TradeKeys))
	if slices.ContainsFunc(r.TradeKeys, func(key TradeKey) bool { return key.FeeAllowance != 0 }) {
		sections[countAndFlagOffset] |= allowancesFlag
		for _, key := range r.TradeKeys {
			sections = binary.BigEndian.AppendUint32(sections, key.FeeAllowance)
		}
	}
	keysEnd, hasKeyTime := len(sections), false
	for _, key := range r.TradeKeys {
		sections, hasKeyTime = codec.AppendUint(sections, key.ExpiryTimeMs), hasKeyTime || key.ExpiryTimeMs != 0
	}
	packed.sections = finishSections(sections, keysEnd, hasKeyTime, &r.controlRecordV2)
	return packed
}

func computeAllowancesLength(countAndFlag byte) int {
	if countAndFlag&allowancesFlag == 0 {
		return 0
	}
	return int(countAndFlag&keyCountMask) * allowanceSize
}

// finishSections returns a copy of sections with its whole header and with recordV2. sections has the count of keys with
// allowancesFlag, and ends with the keys' times.
func finishSections(sections []byte, keysEnd int, hasKeyTime bool, recordV2 *controlRecordV2) []byte {
	const _ = uint8(protocol.TradeKeysMax * (ledger.AddressSize + binary.MaxVarintLen64)) // Each length has one byte.
	if hasKeyTime {
		sections[countAndFlagOffset] |= timesFlag
	}
	sections[keysLengthOffset] = byte(keysEnd - sectionsHeaderLength - computeAllowancesLength(sections[countAndFlagOffset]))
	sections[timesLengthOffset] = byte(len(sections) - keysEnd)
	sections = recordV2.appendTo(sections)
	return append(make([]byte, 0, len(sections)), sections...)
}

func (p *packedControls) isEmpty() bool { return p.cancelAllHeight == 0 && p.sections == nil }

func (p *packedControls) isSwitchDue(height, timestampMs uint64) bool {
	return isReached(p.cancelAllHeight, height) || isReached(p.cancelAllTimeMs, timestampMs)
}

func (p *packedControls) splitSections() (countAndFlag byte, keys, times, recordV2 []byte) {
	sections := p.sections
	if sections == nil {
		sections = emptySections
	}
	keysEnd := sectionsHeaderLength + int(sections[keysLengthOffset]) + computeAllowancesLength(sections[countAndFlagOffset])
	timesEnd := keysEnd + int(sections[timesLengthOffset])
	return sections[countAndFlagOffset], sections[sectionsHeaderLength:keysEnd], sections[keysEnd:timesEnd], sections[timesEnd:]
}

func (p *packedControls) appendTradeKeys(tradeKeys []TradeKey) []TradeKey {
	countAndFlag, keys, times, _ := p.splitSections()
	keyReader, timeReader := codec.NewReader(keys), codec.NewReader(times)
	allowances := keys[len(keys)-computeAllowancesLength(countAndFlag):]
	for index := range int(countAndFlag & keyCountMask) {
		var key TradeKey
		keyReader.ReadFixed(key.Key[:])
		key.ExpiryHeight, key.ExpiryTimeMs = keyReader.ReadUint(), timeReader.ReadUint()
		if len(allowances) > 0 {
			key.FeeAllowance = binary.BigEndian.Uint32(allowances[index*allowanceSize:])
		}
		tradeKeys = append(tradeKeys, key)
	}
	return tradeKeys
}

func (p *packedControls) unpackV2() controlRecordV2 {
	_, _, _, recordV2 := p.splitSections()
	return readControlRecordV2(codec.NewReader(recordV2), protocol.PrimaryMarketsMax)
}

// unpack returns a record that shares no memory with p.
func (p *packedControls) unpack() controlRecord {
	record := controlRecord{Controls{CancelAllHeight: p.cancelAllHeight, CancelAllTimeMs: p.cancelAllTimeMs}, p.unpackV2()}
	if countAndFlag, _, _, _ := p.splitSections(); countAndFlag != 0 {
		record.TradeKeys = p.appendTradeKeys(make([]TradeKey, 0, protocol.TradeKeysMax))
	}
	return record
}

func (p *packedControls) appendTo(buffer []byte) []byte {
	countAndFlag, keys, times, recordV2 := p.splitSections()
	if p.cancelAllTimeMs != 0 {
		countAndFlag |= timesFlag
	}
	buffer = append(append(codec.AppendUint(buffer, p.cancelAllHeight), countAndFlag), keys...)
	if countAndFlag&timesFlag != 0 {
		buffer = append(codec.AppendUint(buffer, p.cancelAllTimeMs), times...)
	}
	return append(buffer, recordV2...)
}

// readControls is the inverse of appendTo. It copies the keys instead of encoding them again, since they can be most of a snapshot.
func readControls(reader *codec.Reader, marketCount int) packedControls {
	packed := packedControls{cancelAllHeight: reader.ReadUint()}
	countAndFlag := reader.ReadUint8()
	keyCount := countAndFlag &^ (timesFlag | allowancesFlag)
	if keyCount > protocol.TradeKeysMax {
		reader.Failf("control record has %d trade keys, the maximum is %d", keyCount, protocol.TradeKeysMax)
		return packedControls{}
	}
	sections, start := make([]byte, sectionsHeaderLength, sectionsCapacity), *reader
	for range keyCount {
		reader.ReadFixed(new(ledger.Address)[:])
		reader.ReadUint()
	}
	if countAndFlag&allowancesFlag != 0 {
		allowances := make([]byte, computeAllowancesLength(countAndFlag))
		if reader.ReadFixed(allowances); !slices.ContainsFunc(allowances, func(value byte) bool { return value != 0 }) {
			reader.Failf("control record has the flag of fee allowances, and every allowance is 0")
		}
	}
	sections = appendConsumed(sections, &start, reader)
	sections[countAndFlagOffset] = countAndFlag &^ timesFlag
	keysEnd, hasKeyTime := len(sections), false
	if countAndFlag&timesFlag == 0 {
		sections = append(sections, make([]byte, keyCount)...)
	} else {
		packed.cancelAllTimeMs = reader.ReadUint()
		start = *reader
		for range keyCount {
			hasKeyTime = reader.ReadUint() != 0 || hasKeyTime
		}
		if sections = appendConsumed(sections, &start, reader); !hasKeyTime && packed.cancelAllTimeMs == 0 {
			reader.Failf("control record has the flag of times, and every time is 0")
		}
	}
	if recordV2 := readControlRecordV2(reader, marketCount); keyCount > 0 || !recordV2.isEmpty() {
		packed.sections = finishSections(sections, keysEnd, hasKeyTime, &recordV2)
	}
	return packed
}

// appendConsumed appends the bytes that reader has read since start was copied from it.
func appendConsumed(buffer []byte, start, reader *codec.Reader) []byte {
	length := len(buffer)
	buffer = append(buffer, make([]byte, start.Len()-reader.Len())...)
	start.ReadFixed(buffer[length:])
	return buffer
}
