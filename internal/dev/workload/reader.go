package workload

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

const (
	genesisOp    = "genesis"
	lineBytesMax = 1 << 20
)

var decodeOptions = json.JoinOptions(json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true))

// genesisRecord is the JSON form of a Genesis.
type genesisRecord struct {
	Op string `json:"op"`
	Genesis
	Note jsontext.Value `json:"note,omitzero"`
}

// LoadTrace reads the genesis of the trace file at path. Each iteration of the result's Blocks
// streams the file again, so only one block is in memory. Errors name the line.
func LoadTrace(path string) (*Trace, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("load trace: %w", err)
	}
	if info.Mode().IsRegular() {
		return openTrace(path, func() (io.ReadCloser, error) { return os.Open(path) })
	}
	// A pipe can be read only once.
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load trace: %w", err)
	}
	return DecodeTrace(path, encoded)
}

// DecodeTrace is LoadTrace for a trace in memory. Errors start with name.
func DecodeTrace(name string, encoded []byte) (*Trace, error) {
	return openTrace(name, func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(encoded)), nil })
}

func openTrace(name string, open func() (io.ReadCloser, error)) (*Trace, error) {
	// read decodes the genesis and then, unless yield is nil, the blocks.
	read := func(yield func(Block, error) bool) (Genesis, error) {
		input, err := open()
		if err != nil {
			return Genesis{}, fmt.Errorf("load trace: %w", err)
		}
		defer input.Close()
		reader := newLineReader(input)
		genesis, err := reader.readGenesis()
		if err == nil && yield != nil {
			err = reader.readBlocks(yield)
		}
		if err != nil {
			return Genesis{}, fmt.Errorf("%s, line %d: %w", name, reader.lineNumber, err)
		}
		return genesis, nil
	}
	genesis, err := read(nil)
	if err != nil {
		return nil, err
	}
	return &Trace{Genesis: genesis, Blocks: func(yield func(Block, error) bool) {
		if _, err := read(yield); err != nil {
			yield(Block{}, err)
		}
	}}, nil
}

type lineReader struct {
	scanner    *bufio.Scanner
	lineNumber int
	symbols    *Symbols
}

func newLineReader(input io.Reader) *lineReader {
	scanner := bufio.NewScanner(fileio.DecodeText(bufio.NewReaderSize(input, 256<<10)))
	scanner.Buffer(nil, lineBytesMax)
	return &lineReader{scanner: scanner}
}

// readLine returns the next line that is not blank, or io.EOF.
func (r *lineReader) readLine() ([]byte, error) {
	for r.lineNumber++; r.scanner.Scan(); r.lineNumber++ {
		if line := bytes.TrimSpace(r.scanner.Bytes()); len(line) > 0 {
			return line, nil
		}
	}
	switch err := r.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, fmt.Errorf("line exceeds %d bytes", lineBytesMax)
	case err != nil:
		return nil, err
	}
	return nil, io.EOF
}

func (r *lineReader) readGenesis() (Genesis, error) {
	encoded, err := r.readLine()
	if errors.Is(err, io.EOF) {
		return Genesis{}, errors.New("trace is empty, expected a genesis line")
	} else if err != nil {
		return Genesis{}, err
	}
	var first struct {
		genesisRecord
		TraderCount *int `json:"traders"` // An absent or null count must not read as 0.
	}
	if op, found := peekOp(encoded); found && !strings.EqualFold(op, genesisOp) {
		return Genesis{}, fmt.Errorf("op of the first line is %.40q, expected %q", op, genesisOp)
	}
	if err := json.Unmarshal(encoded, &first, decodeOptions); err != nil {
		return Genesis{}, fmt.Errorf("expected the genesis as one JSON object on one line: %w", err)
	}
	if first.TraderCount == nil {
		return Genesis{}, errors.New("traders is missing")
	}
	first.Traders = *first.TraderCount
	resolved, err := first.resolveRules()
	r.symbols = NewSymbols(&resolved.catalog)
	return first.Genesis, err
}

// peekOp returns the op of any JSON object. A wrong op explains a line better than its unknown fields do.
func peekOp(encoded []byte) (op string, found bool) {
	var line struct {
		Op string `json:"op,case:ignore"`
	}
	err := json.Unmarshal(encoded, &line)
	return line.Op, err == nil
}

func (r *lineReader) readBlocks(yield func(Block, error) bool) error {
	block := Block{Height: 1}
	for {
		encoded, err := r.readLine()
		if errors.Is(err, io.EOF) {
			if len(block.Lines) > 0 {
				yield(block, nil)
			}
			return nil
		} else if err != nil {
			return err
		}
		line, err := r.symbols.decodeLine(encoded)
		if err != nil {
			return err
		}
		if line.Block < block.Height {
			return fmt.Errorf("block %d follows block %d, expected ascending order", line.Block, block.Height)
		}
		for block.Height < line.Block {
			if !yield(block, nil) {
				return nil
			}
			block = Block{Height: block.Height + 1, Lines: make([]Line, 0, len(block.Lines))}
		}
		if len(block.Lines) == LinesPerBlockMax {
			return fmt.Errorf("block %d has more than %d lines", block.Height, LinesPerBlockMax)
		}
		block.Lines = append(block.Lines, line)
	}
}
