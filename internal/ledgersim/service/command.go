package service

import (
	"encoding/json"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const commandFormatVersion = 1

// command is one entry of the Raft log: an extension of the chain, or a new list of holds. It carries
// signed blocks and not their inputs, because only the leader has the mempool.
type command struct {
	Branch          [][]byte         `json:"-"`
	CompetingBranch [][]byte         `json:"-"`
	Fork            *ledgerapi.Fork  `json:"fork,omitempty"`
	Holds           []ledgerapi.Hold `json:"holds,omitempty"`
}

func listEncodings(blocks []*ledgersim.Block) (encodings [][]byte) {
	for _, block := range blocks {
		encodings = append(encodings, block.Encoded)
	}
	return encodings
}

// wrapBlocks is the inverse of listEncodings.
func wrapBlocks(chainID ledger.ChainID, encodings [][]byte) (blocks []*ledgersim.Block, _ error) {
	for _, encoded := range encodings {
		block, err := ledgersim.WrapBlock(chainID, encoded)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

func encodeCommand(source command) []byte {
	fields, _ := json.Marshal(source) // No field can fail to encode.
	encoded := codec.AppendBytes([]byte{commandFormatVersion}, fields)
	for _, blocks := range [][][]byte{source.Branch, source.CompetingBranch} {
		encoded = codec.AppendCount(encoded, len(blocks))
		for _, block := range blocks {
			encoded = codec.AppendBytes(encoded, block)
		}
	}
	return encoded
}

// decodeCommand returns a command whose blocks alias encoded.
func decodeCommand(encoded []byte) (decoded command, err error) {
	reader := codec.NewReader(encoded)
	reader.ReadVersion("ledger command", commandFormatVersion)
	fields := reader.ReadBytes("fields", len(encoded))
	for _, blocks := range []*[][]byte{&decoded.Branch, &decoded.CompetingBranch} {
		for range reader.ReadCount("blocks", ledger.FinalityDepth+1) {
			*blocks = append(*blocks, reader.ReadBytes("block", ledgerapi.EncodedBlockBytesMax))
		}
	}
	if err := reader.Finish(); err != nil {
		return decoded, err
	}
	err = json.Unmarshal(fields, &decoded)
	return decoded, err
}
