package launch

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// signEntry returns an entry of bob that key has signed, even if NewEntry would refuse key.
func signEntry(key *ledger.PrivateKey) *Entry {
	proof := require.Value(NewKeyProof(testChainID, bob, replaytest.SigningKey(1), "127.0.0.1:8901"))
	entry := &Entry{KeyProof: *proof, Custody: custodyKey.Address(), Bond: "5000", OwnerKey: key.PublicKey()}
	entry.Signature = key.Sign(entry.computeDigest())
	return entry
}

// rotateOwnerKey returns the key that has replaced key in the ledger's head.
func (f *launchFixture) rotateOwnerKey(key *ledger.PrivateKey) *ledger.PrivateKey {
	successor, account := keyfile.GenerateSuccessor(key.Address()), require.Value(f.Client.GetAccount(f.t.Context(), key.Address()))
	results := require.Value(f.Client.SubmitTransactions(f.t.Context(), ledger.SignTransaction(testChainID, ledger.Transaction{
		Sender: key.Address(), Sequence: account.PendingSequences[0], AuthorityVersion: account.AuthorityVersion,
		Operations: []ledger.Operation{{Authority: &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: successor.PublicKey(), Weight: 1}}}}},
	}, key)))
	require.Equal(f.t, ledger.SubmitAccepted, results[0].Code)
	require.Value(f.Step())
	return successor
}

func TestOnlyTheKeyThatControlsTheOwnerAtTheLaunchCanSignItsEntry(t *testing.T) {
	f, originalKey := newLaunchFixture(t), replaytest.TraderKey(1)
	expectRefusal := func(key *ledger.PrivateKey) {
		t.Helper()
		f.options.Entries[1] = signEntry(key)
		_, err := f.assemble()
		require.ErrorContains(t, err, "does not control")
		require.Equal(t, false, require.Value(f.Client.GetAccount(t.Context(), custodyKey.Address())).Exists)
	}
	expectRefusal(keyfile.GenerateSuccessor(bob))
	successor := f.rotateOwnerKey(originalKey)
	expectRefusal(originalKey)

	proof := signEntry(successor).KeyProof
	f.options.Entries[1] = require.Value(NewEntry(&proof, custodyKey.Address(), "5000", successor))
	genesis := require.Value(f.assemble()).Genesis

	f.rotateOwnerKey(successor)
	require.Value(Verify(t.Context(), f.Client, genesis, f.options.Entries))
	_, err := Verify(t.Context(), f.Client, genesis, []*Entry{signEntry(originalKey)})
	require.ErrorContains(t, err, "does not control")
}

func TestNewEntryRefusesTheKeyOfAnotherAccount(t *testing.T) {
	_, err := NewEntry(&newTestEntry(t, 0).KeyProof, custodyKey.Address(), "5000", replaytest.OwnerKey(1))
	require.ErrorContains(t, err, "but the owner key has address")
}

func TestEntryOnAnEVMChainNeedsTheKeyOfItsOwnersAddress(t *testing.T) {
	entry := signEntry(replaytest.TraderKey(0))
	entry.KeyProof = *require.Value(NewKeyProof(ledger.FormatEVMChainID(1, custodyKey.Address()), bob, replaytest.SigningKey(1), entry.Endpoint))
	require.ErrorContains(t, entry.Validate(), "but the owner key has address")
}
