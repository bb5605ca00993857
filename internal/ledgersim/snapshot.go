package ledgersim

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const snapshotFormatVersion = 1

// EncodeSnapshot returns the last final block and the accounts after it. No fork can invalidate it.
func (l *Ledger) EncodeSnapshot() []byte {
	for _, record := range slices.Backward(l.undoRecords) {
		l.state.revertBlock(record)
	}
	final := l.blocks[len(l.blocks)-1-len(l.undoRecords)]
	snapshot := l.state.appendTo(codec.AppendBytes([]byte{snapshotFormatVersion}, final.Encoded))
	for _, record := range l.undoRecords {
		for _, executed := range record.entries {
			l.state.executeEntry(executed)
		}
	}
	return snapshot
}

// DecodeSnapshot returns a ledger with an empty mempool whose head is the snapshot's block.
func DecodeSnapshot(snapshot []byte, producer *ledger.PrivateKey, options Options) (*Ledger, error) {
	final, decoded, err := decodeSnapshotParts(snapshot)
	if err != nil {
		return nil, err
	}
	return newLedger(decoded, final, producer, options), nil
}

func decodeSnapshotParts(snapshot []byte) (final *Block, _ *state, _ error) {
	reader := codec.NewReader(snapshot)
	reader.ReadVersion("ledger snapshot", snapshotFormatVersion)
	encodedBlock := slices.Clone(reader.ReadBytes("block", len(snapshot)))
	decoded := readState(reader)
	if err := reader.Finish(); err != nil {
		return nil, nil, fmt.Errorf("decode ledger snapshot: %w", err)
	}
	final, err := WrapBlock(decoded.chainID, encodedBlock)
	if err != nil {
		return nil, nil, fmt.Errorf("decode ledger snapshot: %w", err)
	}
	return final, decoded, nil
}

// ReplayBlock executes a block that was signed with this ledger's producer key, in place of any blocks
// from its height on. It empties the mempool and ends a split. After an error the Ledger is unusable.
func (l *Ledger) ReplayBlock(encoded []byte) error {
	block, transactions, err := VerifyBlock(l.state.chainID, l.producerKeys, encoded)
	if err != nil {
		return err
	}
	l.mempool = newMempool()
	l.split = split{}
	if replacedCount := l.Head().Height + 1 - block.Height; replacedCount <= uint64(len(l.undoRecords)) {
		l.revertBlocks(int(replacedCount))
	}
	if head := l.Head(); block.Parent != head.Hash {
		return fmt.Errorf("block %d is not a child of block %d with hash %s", block.Height, head.Height, head.Hash)
	}
	if parentVersion := l.getHeadBlock().Version(); block.Version() < parentVersion {
		return fmt.Errorf("block %d has header version %d, but its parent has version %d", block.Height, block.Version(), parentVersion)
	}
	if err := checkHandovers(l.getHeadBlock(), block); err != nil {
		return err
	}
	record := &undoRecord{accountCountBefore: len(l.state.accounts)}
	for index, included := range transactions {
		replayed, err := newEntry(l.state.chainID, l.state.coins, l.options.Profile, &included.Transaction)
		if err != nil {
			return fmt.Errorf("block %d, transaction %d: %w", block.Height, index, err)
		}
		senderIndex, exists := l.state.indexes[replayed.Sender]
		if !exists || l.state.accounts[senderIndex].sequences[replayed.Lane] != replayed.Sequence {
			return fmt.Errorf("block %d, transaction %d: sequence %d is not next for %s",
				block.Height, index, replayed.Sequence, replayed.Sender)
		}
		replayed.senderIndex, replayed.admittedHeight = senderIndex, block.Height
		replayed.Signers, replayed.authority = included.Signers, l.state.accounts[senderIndex].authority
		replayed.inferSubstitutes(l.state)
		l.state.executeEntry(replayed)
		record.entries = append(record.entries, replayed)
	}
	l.appendBlock(block, record)
	return nil
}

func (s *state) appendTo(buffer []byte) []byte {
	const typicalAccountBytes = 40
	buffer = codec.AppendCount(codec.AppendBytes(buffer, s.chainID), len(s.coins))
	for _, coin := range s.coins {
		buffer = append(codec.AppendBytes(buffer, coin.Symbol), coin.Decimals)
	}
	buffer = slices.Grow(codec.AppendCount(buffer, len(s.accounts)), typicalAccountBytes*len(s.accounts))
	for index := range s.accounts {
		stored := &s.accounts[index]
		buffer = codec.AppendBool(append(buffer, stored.address[:]...), stored.isListed)
		buffer = codec.AppendUints(codec.AppendUints(buffer, stored.balances[:len(s.coins)]), stored.sequences[:])
		buffer = codec.AppendBool(codec.AppendUint(buffer, stored.authorityVersion), stored.authority != nil)
		if stored.authority != nil {
			buffer = stored.authority.AppendTo(buffer)
		}
	}
	return s.appendSubstitutes(buffer)
}

func readState(reader *codec.Reader) *state {
	chainID := ledger.ChainID(reader.ReadString("chain id", ledger.ChainIDBytesMax))
	coins := make([]ledger.Coin, reader.ReadCount("coins", CoinsMax))
	for index := range coins {
		coins[index] = ledger.Coin{Symbol: reader.ReadString("coin", ledger.CoinBytesMax), Decimals: reader.ReadUint8()}
	}
	accountCount := reader.ReadCount("accounts", reader.Len()/ledger.AddressSize)
	decoded := newState(chainID, coins, accountCount)
	for index := 0; index < accountCount && reader.Err() == nil; index++ {
		var address ledger.Address
		reader.ReadFixed(address[:])
		if decoded.ensureAccount(address) != index {
			reader.Failf("account %s is listed twice", address)
			break
		}
		stored := &decoded.accounts[index]
		stored.isListed = reader.ReadBool()
		copy(stored.balances[:], reader.ReadUints("balances", len(coins)))
		copy(stored.sequences[:], reader.ReadUints("sequences", ledger.LaneCount))
		stored.authorityVersion = reader.ReadUint()
		if reader.ReadBool() {
			stored.authority = ledger.ReadAuthority(reader)
		}
	}
	decoded.readSubstitutes(reader)
	return decoded
}
