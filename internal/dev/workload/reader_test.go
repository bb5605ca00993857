package workload

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/kaldera-market/kaldera/protocol"
)

const (
	genesisLine = `{"op":"genesis","traders":3,"balances":{"COIN":"1000","KAL":"50"},"bonds":["5000","7000"],"prices":{"KAL/COIN":"4"}}` +
		"\n"
	sampleTrace = genesisLine + `{"block":1,"op":"deposit","trader":0,"asset":"USD","amount":"1.005"}
{"block":1,"op":"raw_deposit","trader":1,"asset":"COIN","amount":"2","memo":" Buy <1> \"KAL\"\n"}
{"block":3,"op":"order","trader":2,"id":9007199254740993,"market":"ORE/USD","side":"sell","price":"0.5","quantity":"3","time_in_force":"FOK"}
{"block":3,"op":"slow","nodes":[0,1],"delay_ms":0}
{"block":4,"op":"partition","sides":[[0],[1]]}
`
)

func collectBlocks(trace *Trace) (blocks []Block, err error) {
	for block, err := range trace.Blocks {
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

func decodeBlocks(text string) ([]Block, error) {
	trace, err := DecodeTrace("trace", []byte(text))
	if err != nil {
		return nil, err
	}
	return collectBlocks(trace)
}

func TestReaderYieldsEveryHeight(t *testing.T) {
	expected := []Block{
		{Height: 1, Lines: []Line{
			{Block: 1, Op: OpDeposit, Asset: 1, Amount: 1_005},
			{Block: 1, Op: OpRawDeposit, Trader: 1, Amount: 2_000, Memo: " Buy <1> \"KAL\"\n"},
		}},
		{Height: 2},
		{Height: 3, Lines: []Line{
			{Block: 3, Op: OpOrder, Trader: 2, ID: 1<<53 +
				1, Market: 3, Side: protocol.Sell, Price: 500, Quantity: 3_000, TimeInForce: protocol.FillOrKill},
			{Block: 3, Op: OpSlow, Control: &Control{Nodes: []int{0, 1}}},
		}},
		{Height: 4, Lines: []Line{{Block: 4, Op: OpPartition, Control: &Control{Sides: [][]int{{0}, {1}}}}}},
	}
	for name, text := range map[string]string{
		"clean":            sampleTrace,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(sampleTrace, "}\n", "}\r\n"),
		"blank lines":      "\n" + strings.ReplaceAll(sampleTrace, "}\n", "} \n\n"),
		"no final newline": strings.TrimSpace(sampleTrace),
		"letter case": strings.NewReplacer("ORE/USD", "ore/usd", "sell", "SELL", `"slow"`, `"Slow"`).Replace(
			sampleTrace),
		"unquoted amount": strings.Replace(sampleTrace, `"1.005"`, "1.005", 1),
		"extra field":     strings.Replace(sampleTrace, `"block":3,`, `"block":3,"note":{"a":1},`, 1),
	} {
		actual, err := decodeBlocks(text)
		if diff := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); err != nil || diff != "" {
			t.Errorf("%s: error %v, difference:\n%s", name, err, diff)
		}
	}
}

func TestReaderKeepsInvalidOperations(t *testing.T) {
	blocks, err := decodeBlocks(genesisLine +
		`{"block":1,"op":"order","trader":9,"id":-1,"market":"X/Y","side":"hold","price":"-4","quantity":"0.0001","time_in_force":"DAY"}
{"block":1,"op":"withdraw","trader":0,"asset":"EUR","amount":"99999999999999999999999"}`)
	if err != nil {
		t.Fatal(err)
	}
	expected := []Line{
		{Block: 1, Op: OpOrder, Trader: 9, ID: 1<<64 - 1, Market: unknownID, Side: unknownID, TimeInForce: unknownID, Price: invalidAmount, Quantity: invalidAmount},
		{Block: 1, Op: OpWithdraw, Asset: unknownID, Amount: invalidAmount},
	}
	if diff := cmp.Diff(expected, blocks[0].Lines); diff != "" {
		t.Error(diff)
	}
}

func TestReaderErrorsNameTheLine(t *testing.T) {
	const heal = `{"block":2,"op":"heal"}` + "\n"
	for text, expected := range map[string]string{
		"":                                "line 1: trace is empty",
		heal:                              `line 1: op of the first line is "heal"`,
		`{"op":"genesis"}`:                "line 1: traders is missing",
		`{"op":"genesis","traders":null}`: "line 1: traders is missing",
		`{"op":"genesis","traders":1}`:    "line 1: bonds has 0 entries",
		genesisLine + "\n" + heal + "{":   "line 4: jsontext: unexpected EOF",
		genesisLine + genesisLine:         `line 2: op "genesis" is unknown`,
		genesisLine + `{"op":"heal"}`:     `line 2: field "block" is missing`,

		`{"op":"genesis","traders":1,"bonds":["0.0001"]}`:                           "line 1: bond of node 0 must be",
		`{"op":"genesis","traders":1,"bonds":["1"],"balances":{"EUR":"1"}}`:         `asset "EUR" is unknown`,
		`{"op":"genesis","traders":1,"bonds":["1"],"parameters":{"signers_min":0}}`: "parameter signers_min is 0",
		genesisLine + heal +
			`{"block":1,"op":"heal"}`: "line 3: block 1 follows block 2",
		genesisLine + `{"block":1,"op":"withdraw","asset":"USD","amount":"1"}`:             `requires the field "trader"`,
		genesisLine + `{"block":1,"op":"cancel","trader":0}`:                               `line 2: field "id"`,
		genesisLine + `{"block":1,"op":"deposit","trader":0,"asset":"USD","amount":"1,5"}`: `"1,5" is not a decimal number`,
		genesisLine + `{"block":5,"op":"fork","depth":3}`:                                  "line 2: depth is 3",
		genesisLine + `{"block":5,"op":"kill","nodes":[-1]}`:                               "line 2: node index is -1",
		genesisLine +
			`{"block":5,"op":"expect","metric":"signer_count"}`: `requires the field "min" or "max"`,
		genesisLine + `{"block":99999999999,"op":"heal"}`:              "expected 1 to 10000000",
		genesisLine + strings.Repeat("x", lineBytesMax+1):              "line 2: line exceeds",
		genesisLine + `{"note":` + strings.Repeat("[", lineBytesMax/2): "line 2: ",
	} {
		if _, err := decodeBlocks(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.200q: error is %.200v, expected %q", text, err, expected)
		}
	}
}

func TestFileRoundTrip(t *testing.T) {
	generated := GenerateTrading(newSmallShape(), 3)
	var encoded bytes.Buffer
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	if err := errors.Join(generated.Encode(&encoded), os.WriteFile(path, encoded.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadTrace(path)
	if err != nil {
		t.Fatal(err)
	}
	for pass := range 2 {
		var again bytes.Buffer
		if err := loaded.Encode(&again); err != nil || !bytes.Equal(again.Bytes(), encoded.Bytes()) {
			t.Errorf("pass %d over the file gives another trace (error %v)", pass, err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := collectBlocks(loaded.WithContext(ctx)); !errors.Is(err, context.Canceled) {
		t.Errorf("error after cancellation is %v", err)
	}
}

func TestWithLinesInsertsAndExtends(t *testing.T) {
	trace, err := DecodeTrace("trace", []byte(sampleTrace))
	if err != nil {
		t.Fatal(err)
	}
	blocks, err := collectBlocks(trace.WithLines([]Line{{Block: 6, Op: OpUnbond}, {Block: 1, Op: OpBond}}))
	if err != nil || len(blocks) != 6 || len(blocks[0].Lines) != 3 ||
		blocks[0].Lines[0].Op != OpBond || blocks[5].Lines[0].Op != OpUnbond {
		t.Errorf("blocks are %+v, error %v", blocks, err)
	}
}

func FuzzDecodeLine(f *testing.F) {
	for line := range strings.Lines(sampleTrace) {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = DecodeTrace("fuzz", []byte(text)) // As a genesis line it must not panic either.
		line, err := NewSymbols(&catalog).decodeLine([]byte(text))
		if err != nil {
			return
		}
		line.Block = 1
		if line.Control != nil {
			line.FromBlock = 0
		}
		empty, _ := DecodeTrace("fuzz", []byte(genesisLine))
		var encoded strings.Builder
		if err := empty.WithLines([]Line{line}).Encode(&encoded); err != nil {
			t.Fatal(err)
		}
		blocks, err := decodeBlocks(encoded.String())
		if err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff([]Line{line}, blocks[0].Lines, cmpopts.EquateEmpty()); diff != "" {
			t.Error(diff)
		}
	})
}

func BenchmarkDecodeLine(b *testing.B) {
	encoded := []byte(strings.Split(sampleTrace, "\n")[3])
	for b.Loop() {
		if _, err := NewSymbols(&catalog).decodeLine(encoded); err != nil {
			b.Fatal(err)
		}
	}
}
