package service_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// executeTransactions submits transactions and waits for one block.
func (l *signedLedger) executeTransactions(transactions ...*ledger.SignedTransaction) {
	var body []byte
	for _, signed := range transactions {
		body = ledgerapi.AppendToSubmission(body, signed.Encode())
	}
	require.Equal(l.t, http.StatusOK, servicetest.RecordResponse(l.Handler(), servicetest.NewLocalRequest("POST /v1/transactions", string(body))).Code)
	time.Sleep(l.config.BlockInterval)
}

// signAsAccount signs the next transaction in lane 0 of sender.
func (l *signedLedger) signAsAccount(sender ledger.Address, operations []ledger.Operation, keys ...*ledger.PrivateKey) *ledger.SignedTransaction {
	account := l.fetchAccount(sender)
	return ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{
		Sender: sender, Sequence: account.Sequences[0], AuthorityVersion: account.AuthorityVersion, Operations: operations,
	}, keys...)
}

func (l *signedLedger) fetchAccount(address ledger.Address) ledger.Account {
	return fetchJSON[ledger.Account](l, "/v1/accounts/"+address.String())
}

// expectWitnessKeys reboots the machine, and checks whose reports the resume needs.
func (l *signedLedger) expectWitnessKeys(expected ...*ledger.PrivateKey) {
	l.t.Helper()
	l.rebootMachine()
	l.startProducer()
	var expectedKeys []ledger.PublicKey
	for _, seat := range ledgertest.NewAuthority(1, expected...).Keys {
		expectedKeys = append(expectedKeys, seat.Key)
	}
	require.Equal(l.t, expectedKeys, l.fetchStatus().MissingKeys)
}

const (
	successionDelayBlocks = 10
	successionDelayMs     = successionDelayBlocks * ledger.DefaultIntervalMs
)

// shortenSuccessionDelay restarts the replica with a delay of successionDelayBlocks.
func (l *signedLedger) shortenSuccessionDelay() {
	_ = l.stop() // Run reports the Close.
	l.config.SetSuccessionDelay(successionDelayMs)
	l.startProducer()
	time.Sleep(resumeDuration + time.Millisecond)
}

func (l *signedLedger) fetchCustody() ledger.Address {
	return fetchJSON[ledgerapi.Details](l, "/v1/details").Custody
}

func TestSpareKeyCannotTakeTheCustodyRoleFromARunningExchange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		l.shortenSuccessionDelay()
		running, spare := l.keys[0].Address(), l.spareKey.Address()
		l.executeTransactions(l.signAsAccount(spare, []ledger.Operation{{Authority: ledgertest.NewAuthority(1, l.spareKey, ledgertest.NewKey(10))}}, l.spareKey))
		require.Equal(t, 1, l.fetchAccount(spare).AuthorityVersion)
		for range successionDelayBlocks - 1 { // The longest outage after which the exchange keeps the role.
			require.Equal(t, running, l.fetchCustody())
			l.executeTransactions(l.signAsAccount(spare, ledgertest.NewData("imitated"), l.spareKey))
		}
		l.executeTransactions(l.signAsAccount(running, ledgertest.NewData("checkpoint"), l.keys...))
		for range 3 * successionDelayBlocks { // The spare key has had its one attempt.
			require.Equal(t, running, l.fetchCustody())
			time.Sleep(l.config.BlockInterval)
		}
		l.expectWitnessKeys(l.keys...)
	})
}

func TestSpareKeyCannotTakeTheCustodyRoleWithAnAuthorityFromBeforeTheLaunch(t *testing.T) {
	genesis, keys := ledgertest.NewGenesis(2)
	genesis.Accounts[1].IsPriority = true
	f := &servicetest.Fixture{Server: ledgertest.Start(t, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}), T: t, Keys: keys}
	setAuthority := func(key *ledger.PrivateKey, version uint64, authority *ledger.Authority) {
		f.SubmitTransactions(f.Client, ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{
			Sender: key.Address(), Sequence: version, AuthorityVersion: version, Operations: []ledger.Operation{{Authority: authority}},
		}, key))
		f.ProduceBlocks(1)
	}
	setAuthority(keys[1], 0, ledgertest.NewAuthority(1, keys[1]))
	setAuthority(keys[0], 0, ledgertest.NewAuthority(2, ledgertest.NewKey(10), ledgertest.NewKey(11)))
	setAuthority(keys[1], 1, ledgertest.NewAuthority(1, keys[1], ledgertest.NewKey(12)))
	require.Equal(t, keys[0].Address(), require.Value(f.Client.GetDetails(t.Context())).Custody)
}

func TestExchangeThatRefusesTransfersKeepsTheCustodyRoleWhileItPays(t *testing.T) {
	for name, testCase := range map[string]struct {
		operations []ledger.Operation
		isKept     bool
	}{
		"payouts":     {ledgertest.NewTransfers(1, servicetest.Recipient, 1), true},
		"checkpoints": {ledgertest.NewData("checkpoint"), false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := startSignedLedger(t)
				l.shortenSuccessionDelay()
				closing, authority := l.keys[0].Address(), ledgertest.NewAuthority(2, l.keys...)
				for index := range authority.Keys {
					authority.Keys[index].Owner = authority.Keys[index].Key.Address()
				}
				authority.RefusesTransfers = true
				l.executeTransactions(l.signAsAccount(closing, []ledger.Operation{{Authority: authority}}, l.keys...))
				handover := []ledger.Operation{{Authority: ledgertest.NewAuthority(2, ledgertest.NewKey(10), ledgertest.NewKey(11))}}
				l.executeTransactions(l.signAsAccount(l.spareKey.Address(), handover, l.spareKey))
				for range successionDelayBlocks {
					require.Equal(t, closing, l.fetchCustody())
					l.executeTransactions(l.signAsAccount(closing, testCase.operations, l.keys...))
				}
				require.Equal(t, testCase.isKept, l.fetchCustody() == closing)
			})
		})
	}
}

// simulateUpgrade restarts the replica on its chain as release 0.5.0 stores it: without a record under the first prefix that
// 0.5.0 does not use. The custody role must not depend on such a record, because each replica would write its own.
func (l *signedLedger) simulateUpgrade() {
	const firstUnusedPrefix = 0x11
	_ = l.stop() // Run reports the Close.
	database := require.Value(pebble.Open(filepath.Join(l.directory, datadir.ChainDirectoryName), &pebble.Options{}))
	require.NoError(l.t, errors.Join(database.Delete([]byte{firstUnusedPrefix}, pebble.Sync), database.Close()))
	l.startProducer()
	time.Sleep(resumeDuration + time.Millisecond)
}

// closeCustody makes the first custody account refuse transfers.
func (l *signedLedger) closeCustody() {
	authority := ledgertest.NewAuthority(2, l.keys...)
	for index := range authority.Keys {
		authority.Keys[index].Owner = authority.Keys[index].Key.Address()
	}
	authority.RefusesTransfers = true
	l.executeTransactions(l.signAsAccount(l.keys[0].Address(), []ledger.Operation{{Authority: authority}}, l.keys...))
}

// ROLE-800. With the role, a leaked spare key could confirm an old backup, or block a resume.
func TestClaimantFromAfterTheUpgradeGetsNoRoleByALaterClosing(t *testing.T) {
	for name, isUpgraded := range map[string]bool{"new chain": false, "upgraded chain": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := startSignedLedger(t)
				l.shortenSuccessionDelay()
				if isUpgraded {
					l.simulateUpgrade()
				}
				l.handOverSpare()
				l.closeCustody()
				payout := ledgertest.NewTransfers(1, servicetest.Recipient, ledgertest.InitialBalance)
				l.executeTransactions(l.signAsAccount(l.keys[0].Address(), payout, l.keys...))
				closed := l.fetchAccount(l.keys[0].Address())
				require.Equal(t, true, ledgersim.YieldsCustodyRole(&closed))
				time.Sleep(3 * successionDelayBlocks * l.config.BlockInterval)
				l.expectWitnessKeys(l.keys...)
			})
		})
	}
}

// closeBesideLegacyClaimant hands the spare account over before an upgrade. Then it closes and empties the first custody account.
func closeBesideLegacyClaimant(t *testing.T) (_ *signedLedger, claimantKeys []*ledger.PrivateKey) {
	l := startSignedLedger(t)
	claimantKeys = l.handOverSpare()
	l.simulateUpgrade()
	l.closeCustody()
	l.executeTransactions(l.signAsAccount(l.keys[0].Address(), ledgertest.NewTransfers(1, servicetest.Recipient, ledgertest.InitialBalance), l.keys...))
	return l, claimantKeys
}

// ROLE-811. On the chain, a leaked spare key and a successor that 0.5.0 launched early are identical.
func TestSpareKeyFromBeforeTheUpgradeHasNoSayInAResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := closeBesideLegacyClaimant(t)
		l.expectWitnessKeys(l.keys...)
	})
}

// ROLE-810. The role must follow from the blocks alone, or replicas of one chain name different accounts.
func TestRestoreKeepsTheCustodyRoleAfterAClosing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := closeBesideLegacyClaimant(t)
		expectedKeys := l.fetchAccount(l.fetchCustody()).Authority.Keys
		info, blockArchive := fetchJSON[ledger.Info](l, "/v1/info"), archive.Directory(t.TempDir())
		l.rebootMachine()
		genesisState := require.Value(os.ReadFile(filepath.Join(l.directory, datadir.GenesisStateFileName)))
		require.NoError(t, archive.SaveConstantFiles(t.Context(), blockArchive, info, genesisState, nil))
		chain := require.Value(store.OpenReadOnlyChain(vfs.Default, filepath.Join(l.directory, datadir.ChainDirectoryName)))
		writer := require.Value(archive.OpenSegmentWriter(t.Context(), blockArchive, info.ChainID, time.Hour))
		require.NoError(t, errors.Join(writer.AddBlock(t.Context(), require.Value(chain.LoadBlock(0))), writer.Flush(t.Context()), chain.Close()))
		options := service.RestoreOptions{Archives: []archive.Store{blockArchive}, BackupDirectory: l.directory, WatermarkDirectory: l.config.WatermarkDirectory}
		l.directory = createKeyDirectory(t, ledgertest.NewProducerKey())
		require.Value(service.Restore(t.Context(), l.directory, options))
		l.startProducer()
		missingKeys := l.fetchStatus().MissingKeys
		require.Equal(t, len(expectedKeys), len(missingKeys))
		for index, seat := range expectedKeys {
			require.Equal(t, seat.Key, missingKeys[index])
		}
	})
}

func TestRotatedSpareKeyDoesNotBecomeCustody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		l.shortenSuccessionDelay()
		spare := l.spareKey.Address()
		l.executeTransactions(l.signAsAccount(spare, []ledger.Operation{{Authority: ledgertest.NewAuthority(1, l.spareKey)}}, l.spareKey))
		require.Equal(t, 1, l.fetchAccount(spare).AuthorityVersion)
		time.Sleep(successionDelayBlocks * l.config.BlockInterval)
		l.expectWitnessKeys(l.keys...)
	})
}

func TestFormerCustodyCannotReturnUnlessItIsTheWitness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		l.shortenSuccessionDelay()
		former, successor := l.keys[0].Address(), l.spareKey.Address()
		signers := []*ledger.PrivateKey{ledgertest.NewKey(10), ledgertest.NewKey(11)}
		l.executeTransactions(l.signAsAccount(successor, []ledger.Operation{{Authority: ledgertest.NewAuthority(2, signers...)}}, l.spareKey))
		time.Sleep(successionDelayBlocks * l.config.BlockInterval)
		l.executeTransactions(l.signAsAccount(former, []ledger.Operation{{Authority: ledgertest.NewAuthority(3, l.keys...)}}, l.keys...))
		require.Equal(t, 1, l.fetchAccount(former).AuthorityVersion)

		transfers := ledgertest.NewTransfers(ledger.TransfersPerBlockMax, ledger.Address{0xAA}, 1)
		l.executeTransactions(l.signAsAccount(former, transfers, l.keys...), l.signAsAccount(successor, transfers, signers...))
		require.Equal(t, []uint64{1, 2}, []uint64{l.fetchAccount(former).Sequences[0], l.fetchAccount(successor).Sequences[0]})
		time.Sleep(l.config.BlockInterval)
		require.Equal(t, 2, l.fetchAccount(former).Sequences[0])
		require.Equal(t, successor, fetchJSON[ledgerapi.Details](l, "/v1/details").Custody)
		l.expectWitnessKeys(signers...)

		l.config.Witness = former
		l.expectWitnessKeys(l.keys...)
	})
}

func TestOnlyTheAccountThatWasHandedOverLastOwnsShards(t *testing.T) {
	genesis, keys := ledgertest.NewGenesis(4)
	genesis.Accounts[1].IsPriority, genesis.Accounts[3].IsPriority = true, true
	directory, config := t.TempDir(), service.Config{IsManual: true}
	config.SetSuccessionDelay(successionDelayMs)
	require.NoError(t, service.Init(directory, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}))
	f := &servicetest.Fixture{Server: ledgertest.Open(t, directory, config), T: t, Keys: keys}
	var authority *ledger.Authority
	for _, index := range []int{3, 0, 1} {
		authority = ledgertest.NewAuthority(2, ledgertest.NewKey(10+index), ledgertest.NewKey(20+index))
		f.SubmitTransactions(f.Client, ledgertest.SignOperations(keys[index], 0, 0, []ledger.Operation{{Authority: authority}}))
		f.ProduceBlocks(1 + successionDelayBlocks)
		require.Equal(t, keys[index].Address(), require.Value(f.Client.GetDetails(t.Context())).Custody)
	}
	f.SubmitLargeTransaction(0)
	update := readShardStream(t, f.Client, f.ProduceBlocks(1).Height, ledgertest.NewKey(11), 1)[0]
	require.Equal(t, []shard.OwnerID{shard.ComputeOwnerID(authority.Keys[0].Key), shard.ComputeOwnerID(authority.Keys[1].Key)}, update.Manifest.Owners)
}
