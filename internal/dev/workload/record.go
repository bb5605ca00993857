package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// unknownID stands for an asset, a market, a side or a time in force that does not exist.
	unknownID     = 0xfe
	unknownSymbol = "UNKNOWN"
)

// record is the JSON form of a Line. A nil pointer is an absent field.
type record struct {
	Block        uint64             `json:"block"`
	Op           string             `json:"op"`
	Trader       *int               `json:"trader,omitzero"`
	Node         *int               `json:"node,omitzero"`
	ID           jsontext.Value     `json:"id,omitzero"`
	Asset        *string            `json:"asset,omitzero"`
	Token        *string            `json:"token,omitzero"`
	Prices       *map[string]Amount `json:"prices,omitzero"`
	Market       *string            `json:"market,omitzero"`
	Side         *string            `json:"side,omitzero"`
	Amount       *Amount            `json:"amount,omitzero"`
	Price        *Amount            `json:"price,omitzero"`
	Quantity     *Amount            `json:"quantity,omitzero"`
	TriggerPrice *Amount            `json:"trigger_price,omitzero"`
	Markets      *[]string          `json:"markets,omitzero"`
	Minimum      *Amount            `json:"minimum,omitzero"`
	TimeInForce  *string            `json:"time_in_force,omitzero"`
	Memo         *string            `json:"memo,omitzero"`
	DelayMs      *uint64            `json:"delay_ms,omitzero"`
	Nodes        *[]int             `json:"nodes,omitzero"`
	Sides        *[][]int           `json:"sides,omitzero"`
	Depth        *int               `json:"depth,omitzero"`
	Count        *int               `json:"count,omitzero"`
	Metric       *string            `json:"metric,omitzero"`
	Mode         string             `json:"mode,omitzero"`
	FromBlock    uint64             `json:"from_block,omitzero"`
	Min          *uint64            `json:"min,omitzero"`
	Max          *uint64            `json:"max,omitzero"`
	// Note is a comment for readers.
	Note jsontext.Value `json:"note,omitzero"`
}

// fieldReader reads the fields that op requires, and collects those that are absent and those that op does not take.
type fieldReader struct {
	op                  Op
	missing, unexpected field
}

func readField[T any](reader *fieldReader, name field, value *T) (result T) {
	switch {
	case !reader.op.has(name):
		if value != nil {
			reader.unexpected |= name
		}
	case value == nil:
		reader.missing |= name
	default:
		result = *value
	}
	return result
}

func readSymbol[T ~uint8](reader *fieldReader, name field, symbol *string, parse func(string) (T, error)) T {
	if !reader.op.has(name) {
		return 0
	}
	id, err := parse(strings.TrimSpace(readField(reader, name, symbol)))
	if err != nil {
		return unknownID
	}
	return id
}

// decodeLine also adds the symbols of a list_token line to s.
func (s *Symbols) decodeLine(encoded []byte) (Line, error) {
	var r record
	if err := json.Unmarshal(encoded, &r, decodeOptions); err != nil {
		if name, found := peekOp(encoded); found {
			_, opErr := parseOp(name)
			err = cmp.Or(opErr, err)
		}
		return Line{}, err
	}
	op, err := parseOp(r.Op)
	if err != nil {
		return Line{}, err
	}
	reader := &fieldReader{op: op}
	line := Line{
		Block:       r.Block,
		Op:          op,
		Trader:      readField(reader, fieldTrader, r.Trader),
		Node:        readField(reader, fieldNode, r.Node),
		Asset:       readSymbol(reader, fieldAsset, r.Asset, s.catalog.FindAsset),
		Market:      readSymbol(reader, fieldMarket, r.Market, s.findMarket),
		Side:        readSymbol(reader, fieldSide, r.Side, protocol.ParseSide),
		TimeInForce: readSymbol(reader, fieldTimeInForce, r.TimeInForce, protocol.ParseTimeInForce),
		Amount:      uint64(readField(reader, fieldAmount, r.Amount)),
		Price:       uint64(readField(reader, fieldPrice, r.Price)),
		Quantity:    uint64(readField(reader, fieldQuantity, r.Quantity)),
		Memo:        readField(reader, fieldMemo, r.Memo),
	}
	r.readStopAndSwap(s, reader, &line)
	token, prices := readField(reader, fieldToken, r.Token), readField(reader, fieldPrices, r.Prices)
	if op.IsControl() {
		line.Control = &Control{
			Nodes:   readField(reader, fieldNodes, r.Nodes),
			Sides:   readField(reader, fieldSides, r.Sides),
			Depth:   readField(reader, fieldDepth, r.Depth),
			DelayMs: readField(reader, fieldDelayMs, r.DelayMs),
			Count:   readField(reader, fieldCount, r.Count),
			Metric:  readField(reader, fieldMetric, r.Metric),
			Mode:    r.Mode, FromBlock: r.FromBlock, Min: r.Min, Max: r.Max,
		}
	}
	if reader.missing != 0 {
		return Line{}, fmt.Errorf("op %s requires the field %q", op, reader.missing.getFirstName())
	}
	// A heal may repeat the sides of the partition that it ends.
	if reader.unexpected != 0 && (op != OpHeal || reader.unexpected != fieldSides) {
		return Line{}, fmt.Errorf("op %s does not take the field %q", op, reader.unexpected.getFirstName())
	}
	if op.has(fieldID) {
		line.ID, err = parseID(strings.Trim(string(r.ID), `"`))
		if err != nil {
			return Line{}, err
		}
	}
	if op == OpListToken {
		if line.Listing, err = s.parseListing(token, line.Amount, prices); err != nil {
			return Line{}, err
		}
		s.AddListing(line.Listing)
	}
	return line, line.validate()
}

func (r *record) readStopAndSwap(s *Symbols, reader *fieldReader, line *Line) {
	if r.TriggerPrice != nil && line.Op == OpOrder {
		line.Type, line.TriggerPrice = protocol.StopOrder, uint64(*r.TriggerPrice)
	} else if r.TriggerPrice != nil {
		reader.unexpected |= fieldTriggerPrice
	}
	symbols, minimum := readField(reader, fieldMarkets, r.Markets), readField(reader, fieldMinimum, r.Minimum)
	if line.Op != OpSwap {
		return
	}
	line.Swap = &SwapTerms{Minimum: uint64(minimum)}
	for _, symbol := range symbols[:min(len(symbols), protocol.SwapMarketsMax+1)] { // A longer route is malformed too.
		line.Swap.Markets = append(line.Swap.Markets, readSymbol(reader, fieldMarkets, &symbol, s.findMarket))
	}
}

func (f field) getFirstName() string { return fieldNames[bits.TrailingZeros32(uint32(f))] }

// parseID accepts any signed or unsigned 64-bit integer. A negative id is its two's complement.
func parseID(text string) (uint64, error) {
	if id, err := strconv.ParseUint(text, 10, 64); err == nil {
		return id, nil
	}
	id, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf(`field "id" is %.40q, expected a 64-bit integer`, text)
	}
	return uint64(id), nil
}

func (l *Line) validate() error {
	if l.Block < 1 || l.Block > HeightMax {
		return fmt.Errorf(`field "block" is missing or %d, expected 1 to %d`, l.Block, HeightMax)
	}
	if l.Control == nil {
		return validateNodes(l.Node)
	}
	switch {
	case l.Op == OpFork && (l.Depth < 1 || l.Depth > ledger.FinalityDepth):
		return fmt.Errorf("depth is %d, expected 1 to %d", l.Depth, ledger.FinalityDepth)
	case l.Count < 0:
		return fmt.Errorf("count is %d, expected at least 0", l.Count)
	case l.DelayMs > DelayMsMax:
		return fmt.Errorf("delay_ms is %d, the maximum is %d", l.DelayMs, DelayMsMax)
	case l.Op == OpExpect && l.Min == nil && l.Max == nil:
		return errors.New(`op expect requires the field "min" or "max"`)
	case l.FromBlock > l.Block:
		return fmt.Errorf("from_block %d is above block %d", l.FromBlock, l.Block)
	}
	return validateNodes(append(slices.Concat(l.Sides...), l.Nodes...)...)
}

func validateNodes(nodes ...int) error {
	for _, node := range nodes {
		if node < 0 || node >= NodesMax {
			return fmt.Errorf("node index is %d, expected 0 to %d", node, NodesMax-1)
		}
	}
	return nil
}

func writeField[T any](op Op, name field, value T) *T {
	if !op.has(name) {
		return nil
	}
	return new(value)
}

// newRecord also adds the symbols of a list_token line to s.
func (s *Symbols) newRecord(line *Line) record {
	op := line.Op
	r := record{
		Block:       line.Block,
		Op:          op.String(),
		Trader:      writeField(op, fieldTrader, line.Trader),
		Node:        writeField(op, fieldNode, line.Node),
		Asset:       writeField(op, fieldAsset, s.formatAsset(line.Asset)),
		Market:      writeField(op, fieldMarket, s.FormatMarket(line.Market)),
		Side:        writeField(op, fieldSide, line.Side.String()),
		Amount:      writeField(op, fieldAmount, Amount(line.Amount)),
		Price:       writeField(op, fieldPrice, Amount(line.Price)),
		Quantity:    writeField(op, fieldQuantity, Amount(line.Quantity)),
		TimeInForce: writeField(op, fieldTimeInForce, line.TimeInForce.String()),
		Memo:        writeField(op, fieldMemo, line.Memo),
	}
	if op.has(fieldID) {
		r.ID = strconv.AppendUint(nil, line.ID, 10)
	}
	if line.Type == protocol.StopOrder {
		r.TriggerPrice = new(Amount(line.TriggerPrice))
	}
	if line.Listing != nil {
		r.Token, r.Prices = &line.Listing.Symbol, new(line.Listing.formatPrices())
		s.AddListing(line.Listing)
	}
	if line.Swap != nil {
		r.Markets, r.Minimum = new([]string{}), new(Amount(line.Swap.Minimum))
		for _, market := range line.Swap.Markets {
			*r.Markets = append(*r.Markets, s.FormatMarket(market))
		}
	}
	if line.Control != nil {
		r.Nodes = writeField(op, fieldNodes, line.Nodes)
		r.Sides = writeField(op, fieldSides, line.Sides)
		r.Depth = writeField(op, fieldDepth, line.Depth)
		r.DelayMs = writeField(op, fieldDelayMs, line.DelayMs)
		r.Count = writeField(op, fieldCount, line.Count)
		r.Metric = writeField(op, fieldMetric, line.Metric)
		r.Mode, r.FromBlock, r.Min, r.Max = line.Mode, line.FromBlock, line.Min, line.Max
	}
	return r
}
