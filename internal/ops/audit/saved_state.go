package audit

import (
	"bytes"
	"cmp"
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
const stateHeader = "kaldera audit state 5\n"

// earlierStateHeaders start a state of 4d932fe or c6e7c95, one of 5461ec3, and one of 699c950e.
var earlierStateHeaders = []string{"kaldera audit state 2\n", "kaldera audit state 3\n", "kaldera audit state 4\n"}

// errOutdatedState means that other checks judged a state's blocks. All of a state derives from the ledger, so a replay migrates it.
var errOutdatedState = errors.New("the audit state is from an earlier release")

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

// verifyState checks the header and the checksum in constant memory, and leaves input just after the header.
func verifyState(input io.ReadSeeker) (header string, err error) {
	prefix, err := io.ReadAll(io.LimitReader(input, int64(len(stateHeader))))
	if err != nil {
		return "", err
	}
	if header = string(prefix); header != stateHeader && !slices.Contains(earlierStateHeaders, header) {
		return "", errors.New("the file is not an audit state of this or an earlier software version")
	}
	size, err := input.Seek(0, io.SeekEnd)
	if err != nil {
		return "", err
	}
	checksum := sha256.New()
	_, seekErr := input.Seek(0, io.SeekStart)
	_, copyErr := io.CopyN(checksum, input, max(0, size-sha256.Size))
	savedChecksum, readErr := io.ReadAll(io.LimitReader(input, sha256.Size))
	if err := errors.Join(seekErr, copyErr, readErr); err != nil {
		return "", err
	}
	if !bytes.Equal(checksum.Sum(nil), savedChecksum) {
		return "", errors.New("the checksum does not match, so the file is truncated or corrupt")
	}
	_, err = input.Seek(int64(len(header)), io.SeekStart)
	return header, err
}

// checkOutdatedState returns errOutdatedState if input holds a state of genesis, and otherwise another error.
func checkOutdatedState(genesis *protocol.Genesis, input io.Reader) error {
	var saved struct{ Snapshot []byte }
	if err := gob.NewDecoder(input).Decode(&saved); err != nil {
		return err
	}
	_, err := replay.Restore(genesis, saved.Snapshot)
	return cmp.Or(err, errOutdatedState)
}

// decodeState returns the auditor that encodeState wrote. The checksum detects corruption, not forgery.
func decodeState(genesis *protocol.Genesis, input io.ReadSeeker) (*Auditor, error) {
	header, err := verifyState(input)
	if err != nil {
		return nil, err
	}
	if header != stateHeader {
		return nil, checkOutdatedState(genesis, input)
	}
	saved := savedState{Books: newEmptyBooks()}
	if err := gob.NewDecoder(input).Decode(&saved); err != nil {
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
