package geth

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

// blockRecord is one line of the block log: a new head, and the block that it finalizes.
type blockRecord struct {
	Payload       *engine.ExecutableData `json:"payload"`
	Requests      []hexutil.Bytes        `json:"requests"`
	FinalizedHash common.Hash            `json:"finalized_hash"`
}

// appendRecord returns once record is on disk.
func appendRecord(path string, record *blockRecord) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(record), file.Sync(), file.Close())
}

// OpenBlockLog imports the blocks of the log at path that geth has lost, and logs each later block before geth sees it.
// geth syncs no block, because on a real chain it gets them again from its consensus client.
func (c *Consensus) OpenBlockLog(ctx context.Context, path string) error {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	lines, records, err := c.selectRecords(ctx, content)
	for _, record := range records {
		if err == nil {
			err = c.importBlock(ctx, record)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// A block that geth has found on its disk needs no record any more.
	c.logPath = path
	return fileio.Save(path, bytes.Join(lines, nil), 0o600)
}

// selectRecords returns the last record, which has the fork choice, after those of its ancestors whose state geth lacks.
// It leaves out the orphans, which geth deletes by itself.
func (c *Consensus) selectRecords(ctx context.Context, content []byte) (lines [][]byte, records []*blockRecord, err error) {
	all := bytes.SplitAfter(content, []byte("\n"))
	// A last line without a newline is from an interrupted write, whose block geth has never seen.
	for index, line := range slices.Backward(all[:len(all)-1]) {
		record := new(blockRecord)
		if err := json.Unmarshal(line, record); err != nil || record.Payload == nil {
			return nil, nil, errors.Join(fmt.Errorf("line %d is not a block", index+1), err)
		}
		if len(records) > 0 && record.Payload.BlockHash != records[0].Payload.ParentHash {
			continue
		}
		lines, records = slices.Insert(lines, 0, line), slices.Insert(records, 0, record)
		// geth writes a block before its state. Any other failure only selects more records.
		if _, err := c.BalanceAtHash(ctx, common.Address{}, record.Payload.ParentHash); err == nil {
			break
		}
	}
	return lines, records, nil
}
