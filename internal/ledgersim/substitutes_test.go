package ledgersim_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// seatFixture is a ledger whose account 0 has three seats and a threshold of two. owners[3] has no seat.
type seatFixture struct {
	*fixture
	custody                       ledger.Address
	owners, seatKeys, substitutes []*ledger.PrivateKey
}

func newSeatFixture(t *testing.T, options ledgersim.Options) *seatFixture {
	f := &seatFixture{fixture: newFixture(t, 20, options)}
	f.custody, f.owners, f.seatKeys, f.substitutes = f.keys[0].Address(), f.keys[1:5], f.keys[5:9], f.keys[9:13]
	f.execute(f.signAsAccountZero(ledger.Transaction{Operations: f.newRotation(f.seatKeys[:3]...)}, f.keys[0]))
	return f
}

// newRotation gives owners[i] a seat with keys[i], unless that is nil.
func (f *seatFixture) newRotation(keys ...*ledger.PrivateKey) []ledger.Operation {
	authority := &ledger.Authority{Threshold: 2}
	for index, key := range keys {
		if key != nil {
			authority.Keys = append(authority.Keys, ledger.WeightedKey{Key: key.PublicKey(), Weight: 1, Owner: f.owners[index].Address()})
		}
	}
	slices.SortFunc(authority.Keys, func(a, b ledger.WeightedKey) int { return a.Key.Compare(b.Key) })
	return []ledger.Operation{{Authority: authority}}
}

func (f *seatFixture) execute(transactions ...*ledger.SignedTransaction) *ledger.Block {
	f.t.Helper()
	f.expectAccepted(transactions...)
	return f.expectNextBlock(transactions...)
}

func (f *seatFixture) signAsOwner(index int, operations ...ledger.Operation) *ledger.SignedTransaction {
	return signOperations(f.owners[index], 0, f.GetAccount(f.owners[index].Address()).PendingSequences[0], operations)
}

func (f *seatFixture) newSubstitution(index int, key *ledger.PrivateKey) ledger.Operation {
	return ledger.Operation{Substitute: ledger.NewSetSubstituteKey(ledgertest.ChainID, f.custody, f.owners[index].Address(), key)}
}

func (f *seatFixture) setSubstitutes(indexes ...int) {
	f.t.Helper()
	for _, index := range indexes {
		f.execute(f.signAsOwner(index, f.newSubstitution(index, f.substitutes[index])))
	}
}

// signNextBatch signs custody's first unexecuted transaction. Without operations, it is a transfer.
func (f *seatFixture) signNextBatch(operations []ledger.Operation, signers ...*ledger.PrivateKey) *ledger.SignedTransaction {
	account := f.GetAccount(f.custody)
	return f.signAsAccountZero(
		ledger.Transaction{Sequence: account.Sequences[0], AuthorityVersion: account.AuthorityVersion, Operations: operations}, signers...)
}

func (f *seatFixture) expectSubstitutes(indexes ...int) {
	f.t.Helper()
	var expected ledger.Substitutes
	if len(indexes) > 0 {
		expected = ledger.Substitutes{}
	}
	for _, index := range indexes {
		expected[f.owners[index].Address()] = f.substitutes[index].PublicKey()
	}
	require.Equal(f.t, expected, f.GetAccount(f.custody).Substitutes)
}

func (f *seatFixture) expectSeats(block *ledger.Block, ownerIndexes ...int) {
	f.t.Helper()
	var expected ledger.SignerBitmap
	for _, ownerIndex := range ownerIndexes {
		index, _ := f.GetAccount(f.custody).Authority.FindOwner(f.owners[ownerIndex].Address())
		expected.Add(index)
	}
	require.Equal(f.t, expected, block.Transactions[0].Signers)
}

func TestSubstituteSignsForItsSeatWhichCountsOnce(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	f.expectCode(ledger.SubmitUnauthorized, f.signNextBatch(nil, f.substitutes[0], f.substitutes[2]))
	f.setSubstitutes(0, 2, 3)
	f.expectSubstitutes(0, 2)
	f.expectCode(ledger.SubmitUnauthorized,
		f.signNextBatch(nil, f.seatKeys[0], f.substitutes[0]),
		f.signNextBatch(nil, f.substitutes[0], f.substitutes[0]),
		f.signNextBatch(nil, f.substitutes[0], f.substitutes[3]),
		f.signNextBatch(nil, f.substitutes[0], f.owners[1]))
	f.expectSeats(f.execute(f.signNextBatch(nil, f.substitutes[0], f.substitutes[1], f.substitutes[2])), 0, 2)
	f.expectSeats(f.execute(f.signNextBatch(nil, f.seatKeys[1], f.substitutes[2])), 1, 2)
	f.expectSeats(f.execute(f.signNextBatch(nil, f.seatKeys[0], f.seatKeys[2])), 0, 2)
}

func TestSubstituteIsNonzeroAndProvesPossession(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	f.expectCode(ledger.SubmitMalformed,
		f.signAsOwner(0, ledger.Operation{Substitute: &ledger.SetSubstituteKey{Account: f.custody}}),
		f.signAsOwner(0, f.newSubstitution(0, f.substitutes[0]), f.newSubstitution(0, f.substitutes[1])),
		f.signAsOwner(0, f.newSubstitution(0, f.substitutes[0]), newAuthorityChange(1, f.keys[15])[0]))
	// Anyone can sign for the identity point: R is the base point, and S is 1.
	smallOrder := &ledger.SetSubstituteKey{Account: f.custody, Key: ledger.PublicKey{1}}
	copy(smallOrder.Proof[:], append(append([]byte{0x58}, slices.Repeat([]byte{0x66}, 31)...), 1))
	f.expectCode(ledger.SubmitUnauthorized,
		f.signAsOwner(0, f.newSubstitution(1, f.seatKeys[1])),
		f.signAsOwner(0, ledger.Operation{Substitute: ledger.NewSetSubstituteKey("other", f.custody, f.owners[0].Address(), f.substitutes[0])}),
		f.signAsOwner(0, ledger.Operation{Substitute: smallOrder}))
}

func TestSubstituteCannotHideTheSeatThatHasItsKey(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	f.execute(f.signAsOwner(0, f.newSubstitution(0, f.seatKeys[1])), f.signAsOwner(2, f.newSubstitution(2, f.seatKeys[1])))
	f.expectCode(ledger.SubmitUnauthorized, f.signNextBatch(nil, f.seatKeys[1]))
	f.expectSeats(f.execute(f.signNextBatch(nil, f.seatKeys[1], f.seatKeys[0])), 0, 1)
}

func TestSubstituteCountsOnlyInTheAccountThatItNames(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	f.setSubstitutes(0, 1)
	other := f.keys[15]
	f.execute(signOperations(other, 0, 0, f.newRotation(f.substitutes[0], f.seatKeys[1], f.seatKeys[2])))
	f.expectSubstitutes(0, 1)
	transfer := ledger.Transaction{Sender: other.Address(), Sequence: 1, AuthorityVersion: 1, Operations: newTransfers(1, recipient, 1)}
	f.expectCode(ledger.SubmitUnauthorized, ledger.SignTransaction(ledgertest.ChainID, transfer, f.substitutes[:2]...))
}

func TestSubstitutesSignUnderAPendingAuthority(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	f.setSubstitutes(0, 1, 3)
	rotation := f.signNextBatch(f.newRotation(f.keys[15], nil, f.seatKeys[2], f.seatKeys[3]), f.substitutes[:2]...)
	f.expectAccepted(rotation)
	successor := ledger.Transaction{Sequence: 2, AuthorityVersion: 2}
	f.expectCode(ledger.SubmitUnauthorized, f.signAsAccountZero(successor, f.substitutes[:2]...))
	batch := f.signAsAccountZero(successor, f.substitutes[0], f.substitutes[3])
	f.expectAccepted(batch)
	f.expectNextBlock(rotation, batch)
	f.expectSubstitutes(0, 3)
}

func TestSubstituteEndsOnceSeatedOrItsSeatLeaves(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	f.setSubstitutes(0, 1, 2)
	f.execute(f.signNextBatch(f.newRotation(f.substitutes[0], nil, f.seatKeys[2]), f.substitutes[:2]...))
	f.expectSubstitutes(2)
	f.execute(f.signNextBatch(f.newRotation(f.seatKeys[:3]...), f.substitutes[0], f.substitutes[2]))
	f.expectSubstitutes(2)
	f.expectCode(ledger.SubmitUnauthorized, f.signNextBatch(nil, f.substitutes[:3]...))
}

func TestSubstituteEndsWithItsOwnersAuthority(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	f.setSubstitutes(0, 1)
	require.NoError(t, f.SetHold(f.custody, true))
	batch := f.signNextBatch(nil, f.substitutes[:2]...)
	f.expectAccepted(batch, f.signAsOwner(0, newAuthorityChange(1, f.keys[15])...))
	changed := f.ProduceBlock(0).AuthorityAccounts
	f.expectSubstitutes(1)
	index := slices.IndexFunc(changed, func(account ledger.Account) bool { return account.Address == f.custody })
	require.Equal(t, f.GetAccount(f.custody).Substitutes, changed[index].Substitutes)

	require.NoError(t, f.SetHold(f.custody, false))
	f.expectNextBlock()
	f.expectCode(ledger.SubmitUnauthorized, batch)
}

func TestChangedSubstituteRemovesOnlyItsOwnWeightFromAPendingTransaction(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	f.setSubstitutes(0, 1, 2)
	require.NoError(t, f.SetHold(f.custody, true))
	// Owner 0 submits first, with a threshold that depends on it.
	batch := f.signNextBatch(nil, f.substitutes[:2]...)
	f.expectAccepted(batch)
	forged := f.signNextBatch(nil, f.seatKeys[0])
	forged.Signatures[0].Signature[0]++
	f.expectCode(ledger.SubmitUnauthorized, forged)
	f.expectCode(ledger.SubmitAlreadyPending, f.signNextBatch(nil, f.substitutes[1:3]...))
	f.execute(f.signAsOwner(0, f.newSubstitution(0, f.keys[15])))

	require.NoError(t, f.SetHold(f.custody, false))
	f.expectSeats(f.expectNextBlock(batch), 1, 2)
}

func TestSubstitutesSurviveSnapshotsAndReplayAndRevertInForks(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	f.setSubstitutes(0, 1)
	f.ProduceBlock(0)
	head, _ := f.GetBlock(f.Head().Height)
	anchored := f.signAsOwner(0, f.newSubstitution(0, f.keys[15])).Transaction
	f.expectAccepted(f.signAsOwner(2, f.newSubstitution(2, f.substitutes[2])))
	parent := f.ProduceBlock(0)

	restored := require.Value(ledgersim.DecodeSnapshot(f.EncodeSnapshot(), ledgertest.NewProducerKey(), ledgersim.Options{}))
	if actual := restored.GetAccount(f.custody).Substitutes; len(actual) != 2 {
		t.Fatalf("the snapshot has the substitutes %v, expected the 2 final ones", actual)
	}
	require.NoError(t, restored.ReplayBlock(head.Encoded))
	require.NoError(t, restored.ReplayBlock(parent.Encoded))
	require.Equal(t, f.GetAccount(f.custody), restored.GetAccount(f.custody))

	anchored.Anchor = parent.Ref()
	f.execute(ledger.SignTransaction(ledgertest.ChainID, anchored, f.owners[0]))
	batch := f.signNextBatch(nil, f.keys[15], f.seatKeys[1])
	f.expectAccepted(batch)
	_, _, err := f.Fork(2, ledgerapi.ForkReorder, 0)
	require.NoError(t, err)
	f.expectSubstitutes(0, 1, 2)
	f.expectBalance(recipient, 0)
}

func TestForkOfReplayedBlocksJudgesTheSubstitutesAgain(t *testing.T) {
	for name, isNamingExcluded := range map[string]bool{"kept": false, "excluded": true} {
		t.Run(name, func(t *testing.T) {
			f := newSeatFixture(t, ledgersim.Options{})
			naming := f.execute(f.signAsOwner(0, f.newSubstitution(0, f.substitutes[0])))
			payment := f.execute(f.signNextBatch(nil, f.substitutes[0], f.seatKeys[1]))
			sequence := f.GetAccount(f.custody).Sequences[0]
			restored := require.Value(ledgersim.DecodeSnapshot(f.EncodeSnapshot(), ledgertest.NewProducerKey(), ledgersim.Options{}))
			for _, height := range []uint64{naming.Height, payment.Height} {
				block, _ := f.GetBlock(height)
				require.NoError(t, restored.ReplayBlock(block.Encoded))
			}
			require.NoError(t, restored.SetHold(f.owners[0].Address(), isNamingExcluded))
			_, _, err := restored.Fork(2, ledgerapi.ForkReorder, 0)
			require.NoError(t, err)
			account := restored.GetAccount(f.custody)
			require.Equal(t, isNamingExcluded, len(account.Substitutes) == 0)
			require.Equal(t, isNamingExcluded, account.Sequences[0] < sequence)
		})
	}
}

func TestAuthorityNeedsDistinctOwnersForAllKeysOrNone(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	for _, changeOwners := range []func(seats []ledger.WeightedKey){
		func(seats []ledger.WeightedKey) { seats[1].Owner = ledger.Address{} },
		func(seats []ledger.WeightedKey) { seats[1].Owner = seats[0].Owner },
	} {
		rotation := f.newRotation(f.seatKeys...)
		changeOwners(rotation[0].Authority.Keys)
		f.expectCode(ledger.SubmitMalformed, f.signNextBatch(rotation, f.seatKeys[:2]...))
	}
}

func TestFillerExcludesNeitherAnOwnerNorItsSubstitute(t *testing.T) {
	const blockBytes = 512 << 10
	f := newSeatFixture(t, ledgersim.Options{BlockBytesMax: blockBytes})
	filler, owner, substitute := f.keys[4], ledgertest.NewKey(100), ledgertest.NewKey(101)
	f.owners = []*ledger.PrivateKey{owner, f.owners[1], f.owners[2]}
	f.execute(f.signNextBatch(slices.Concat(newTransfers(1, owner.Address(), 1), newTransfers(1, substitute.Address(), 1),
		f.newRotation(f.seatKeys[:3]...)), f.seatKeys[:2]...))
	expectIncluded := func(signed *ledger.SignedTransaction) {
		t.Helper()
		for range 2 * blockBytes / ledger.DataBytesMax {
			f.expectAccepted(signOperations(filler, 0, f.GetAccount(filler.Address()).PendingSequences[0], newFiller(ledger.DataBytesMax)))
		}
		f.expectAccepted(signed)
		f.ProduceBlock(0)
		require.Equal(t, 1, f.GetAccount(signed.Transaction.Sender).Sequences[0])
	}
	// Both transactions are larger than a small sender's share, and than the rest of a full block.
	padding := newPayloads(2, ledger.DataBytesMax)
	expectIncluded(f.signAsOwner(0, append(padding, f.newSubstitution(0, substitute))...))
	expectIncluded(signOperations(substitute, 0, 0, padding))
}

// Nodes may not know owner 0's substitute, so it must not take the signature from the seat on which they rely.
func TestSharedSubstituteSignsForEverySeatThatHasNamedIt(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	shared := f.substitutes[0]
	f.execute(f.signAsOwner(0, f.newSubstitution(0, shared)), f.signAsOwner(1, f.newSubstitution(1, shared)))
	f.expectSeats(f.execute(f.signNextBatch(nil, f.seatKeys[0], shared)), 0, 1)
	f.expectSeats(f.execute(f.signNextBatch(nil, f.seatKeys[1], shared)), 0, 1)
}

// Older and richer accounts ask for every transfer slot or for every byte, and the other seats' keys for the whole reserve.
func TestFillersCannotExcludeASubstitutionThatCreatesTheKeysAccount(t *testing.T) {
	for name, filling := range map[string][]ledger.Operation{"transfer slots": newTransfers(1, recipient, 1), "bytes": newPayloads(1, 100)} {
		t.Run(name, func(t *testing.T) {
			f := newSeatFixture(t, ledgersim.Options{BlockBytesMax: 512 << 10})
			var fillers []*ledger.PrivateKey
			var funding []ledger.Operation
			for index := range ledger.TransfersPerBlockMax {
				fillers = append(fillers, ledgertest.NewKey(1_000+index))
				funding = append(funding, newTransfers(1, fillers[index].Address(), 100)...)
			}
			f.execute(f.signNextBatch(funding, f.seatKeys[:2]...))
			owner, substitute := ledgertest.NewKey(100), ledgertest.NewKey(101)
			f.owners = []*ledger.PrivateKey{owner, f.owners[1], f.owners[2]}
			f.execute(f.signNextBatch(append(newTransfers(1, owner.Address(), 1), f.newRotation(f.seatKeys[:3]...)...), f.seatKeys[:2]...))
			f.setSubstitutes(1, 2)

			submitCopies := func(keys []*ledger.PrivateKey, count uint64, operations []ledger.Operation) {
				for _, key := range keys {
					for sequence := range count {
						f.expectAccepted(signOperations(key, 0, sequence, operations))
					}
				}
			}
			submitCopies(slices.Concat(f.seatKeys[1:3], f.substitutes[1:3]), 8, newFiller(2<<10))
			submitCopies(f.keys[15:16], 128, newFiller(ledger.DataBytesMax))
			submitCopies(fillers, 3, filling)
			f.expectAccepted(f.signAsOwner(0, append(newTransfers(1, substitute.Address(), 1), f.newSubstitution(0, substitute))...))
			f.ProduceBlock(0)
			require.Equal(t, substitute.PublicKey(), f.GetAccount(f.custody).Substitutes[owner.Address()])
		})
	}
}
