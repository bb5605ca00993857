package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/protocol"
)

// stateHeader starts a saved state. Its version must change with the fields of books or with any check,
// because a resumed audit does not check the earlier blocks again.
const stateHeader = "kaldera audit state 2\n"

type savedState struct {
	Books    books
	Snapshot []byte
}

// declarations is what the user has declared about the blocks up to LastHeight.
type declarations struct {
	LastHeight       uint64
	WaitsForFinality bool
	Outages          []HeightRange
}

func (c *Conditions) selectDeclarations(lastHeight uint64) declarations {
	selected := declarations{LastHeight: lastHeight, WaitsForFinality: c.WaitsForFinality}
	for _, outage := range c.Outages {
		if outage.First <= lastHeight {
			selected.Outages = append(selected.Outages, HeightRange{outage.First, min(outage.Last, lastHeight)})
		}
	}
	return selected
}

// checkDeclarations fails if conditions would change the judgment of blocks that are already compacted.
func (a *Auditor) checkDeclarations(conditions Conditions) error {
	saved, current := a.Declared, conditions.selectDeclarations(a.Declared.LastHeight)
	if saved.LastHeight == 0 ||
		(saved.WaitsForFinality == current.WaitsForFinality && slices.Equal(saved.Outages, current.Outages)) {
		return nil
	}
	return fmt.Errorf("the blocks up to %d were audited with --waits-for-finality=%t and the outages %v, not %t and %v",
		saved.LastHeight, saved.WaitsForFinality, saved.Outages, current.WaitsForFinality, current.Outages)
}

// encodeState writes the input of decodeState: the header, the state, and the SHA-256 of both.
func (a *Auditor) encodeState(output io.Writer) error {
	checksum := sha256.New()
	content := io.MultiWriter(output, checksum)
	if _, err := io.WriteString(content, stateHeader); err != nil {
		return err
	}
	if err := gob.NewEncoder(content).Encode(savedState{a.books, a.chain.State().EncodeSnapshot()}); err != nil {
		return err
	}
	_, err := output.Write(checksum.Sum(nil))
	return err
}

// decodeState returns the auditor that encodeState wrote. The checksum detects corruption, not forgery.
func decodeState(genesis *protocol.Genesis, encoded []byte) (*Auditor, error) {
	content := encoded[:max(0, len(encoded)-sha256.Size)]
	body, hasHeader := bytes.CutPrefix(content, []byte(stateHeader))
	if !hasHeader {
		return nil, errors.New("the file is not an audit state of this software version")
	}
	if sha256.Sum256(content) != [sha256.Size]byte(encoded[len(content):]) {
		return nil, errors.New("the checksum does not match, so the file is truncated or corrupt")
	}
	saved := savedState{Books: newEmptyBooks(&genesis.Catalog)}
	if err := gob.NewDecoder(bytes.NewReader(body)).Decode(&saved); err != nil {
		return nil, err
	}
	chain, err := replay.Restore(genesis, saved.Snapshot)
	if err != nil {
		return nil, err
	}
	for owner, account := range saved.Books.Balances.Accounts {
		account.owner = owner
	}
	for _, record := range saved.Books.Payouts.Records {
		saved.Books.Payouts.byID[record.ID] = record
	}
	return &Auditor{genesis: genesis, chain: chain, books: saved.Books}, nil
}
