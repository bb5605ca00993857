package service_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestIndexWithAFlippedBitInAnyFileIsRebuilt(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "OPTIONS-*", "*.log"} {
		for _, offsetPercent := range []int{2, 50, 98} {
			t.Run(fmt.Sprint(pattern, offsetPercent), func(t *testing.T) {
				f := servicetest.NewFixture(t, 2, service.Config{})
				payments := f.SignPayments(2)
				for index, payment := range payments {
					f.RestartServer() // Opening the index moves its log into a table.
					f.SubmitTransactions(f.Client, payment)
					f.ProduceBlocks(5)
					f.ExpectStatus(payment, ledgerapi.StateFinal, uint64(1+5*index))
				}
				require.NoError(t, f.Close())
				path := slices.Max(require.Value(filepath.Glob(filepath.Join(f.Directory, "index", pattern))))
				content := require.Value(os.ReadFile(path))
				content[len(content)*offsetPercent/100] ^= 1
				require.NoError(t, os.WriteFile(path, content, 0o600))

				f.RestartServer()
				waittest.WaitUntil(t, "the index answers", func() bool {
					_, err := f.Client.GetTransactionStatus(t.Context(), payments[0].ComputeID())
					return err == nil
				})
				f.ExpectStatus(payments[0], ledgerapi.StateFinal, 1)
			})
		}
	}
}

func TestManifestMayHaveAByteOrderMarkButNoMissingField(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	path := filepath.Join(f.Directory, "ledger.json")
	text := "\uFEFF" + string(require.Value(os.ReadFile(path)))
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	f.RestartServer()
	require.NoError(t, f.Close())
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(text, `"has_faucet": true,`, "", 1)), 0o600))
	_, err := service.Open(t.Context(), f.Directory, f.Config)
	require.ErrorContains(t, err, "has_faucet")
}

// damageFiles replaces each file that matches pattern by the result of change, or removes it if change is nil.
func damageFiles(t *testing.T, pattern string, change func([]byte) []byte) {
	paths := require.Value(filepath.Glob(pattern))
	require.Equal(t, true, len(paths) > 0)
	for _, path := range paths {
		if change == nil {
			require.NoError(t, os.Remove(path))
		} else {
			require.NoError(t, os.WriteFile(path, change(require.Value(os.ReadFile(path))), 0o600))
		}
	}
}

func flipLastBit(content []byte) []byte {
	content[len(content)-1] ^= 1
	return content
}

func TestIndexWithoutItsManifestMarkerIsRebuilt(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	payment := f.SignPayments(1)[0]
	f.SubmitTransactions(f.Client, payment)
	f.ProduceBlocks(5)
	f.ExpectStatus(payment, ledgerapi.StateFinal, 1)
	f.RestartServer()
	f.ProduceBlocks(5)
	f.ExpectStatus(payment, ledgerapi.StateFinal, 1)
	require.NoError(t, f.Close())
	damageFiles(t, filepath.Join(f.Directory, "index", "marker.manifest.*"), nil)
	f.RestartServer()
	f.ExpectStatus(payment, ledgerapi.StateFinal, 1)
}

func TestCorruptReplicaRejoinsAHealthyMajority(t *testing.T) {
	clearStart := func(content []byte) []byte { return append(make([]byte, 64), content[64:]...) }
	truncate := func(content []byte) []byte { return content[:len(content)/2] }
	for name, change := range map[string]func([]byte) []byte{
		"chain/00*.sst": truncate, "raft/00*.sst": truncate, "chain/marker.format-version.*": nil, "raft/marker.format-version.*": nil,
		"chain/MANIFEST-*": flipLastBit, "chain/marker.manifest.*": nil, "chain/*.sst": clearStart, "chain/0*.sst": nil, "raft/*.sst": clearStart,
	} {
		t.Run(name, func(t *testing.T) {
			f := startReplicas(t, 3, service.Config{})
			_, followers := f.waitForRoles()
			damaged := followers[0]
			require.Value(f.Servers[damaged].Client.Step(t.Context()))
			f.Stop(damaged)
			f.Start(damaged) // Opening a database moves its log into a table.
			f.waitForRoles()
			f.ProduceBlocks(5)
			expected := f.FetchHeads(0, 1, 2, 3, 4, 5, 6)
			f.Stop(damaged)
			damageFiles(t, filepath.Join(f.Directories[damaged], name), change)
			f.Start(damaged)
			f.waitForRoles()
			f.useReplica(damaged)
			require.Equal(t, expected, f.FetchHeads(0, 1, 2, 3, 4, 5, 6))
		})
	}
}

func misspellCoin(content []byte) []byte {
	return []byte(strings.Replace(string(content), `"`+ledgertest.Coin+`"`, `"COIO"`, 1))
}

func TestDamagedManifestIsCopiedFromAnotherReplica(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{"valid JSON": misspellCoin, "invalid JSON": func(content []byte) []byte { return content[1:] }} {
		t.Run(name, func(t *testing.T) {
			f := startReplicas(t, 3, service.Config{})
			f.waitForRoles()
			f.Stop(1)
			path := filepath.Join(f.Directories[1], "ledger.json")
			expected := string(require.Value(os.ReadFile(path)))
			damageFiles(t, path, change)
			f.Start(1)
			f.waitForRoles()
			require.Equal(t, expected, string(require.Value(os.ReadFile(path))))
		})
	}
}

func TestManifestOfAnEarlierReleaseGetsAChecksumThatStopsASingleReplica(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	path := filepath.Join(f.Directory, "ledger.json")
	damageFiles(t, path, func(content []byte) []byte {
		return regexp.MustCompile(`,\s*"checksum": "\w+"`).ReplaceAll(content, nil)
	})
	f.RestartServer()
	require.NoError(t, f.Close())
	damageFiles(t, path, misspellCoin)
	_, err := service.Open(t.Context(), f.Directory, f.Config)
	require.ErrorContains(t, err, "checksum")
}

func TestReplicaWithDamagedConstantFilesCopiesThemAll(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	f.Stop(0)
	for _, name := range []string{"ledger.json", "faucet.key", "instance"} {
		require.NoError(t, os.WriteFile(filepath.Join(f.Directories[0], name), []byte("damaged"), 0o600))
	}
	f.Start(0)
	f.waitForRoles()
	readKey := func(index int) []byte {
		return require.Value(os.ReadFile(filepath.Join(f.Directories[index], "faucet.key")))
	}
	require.Equal(t, readKey(1), readKey(0))
}

func TestReplicaReplacesItsOnlyDamagedFile(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	for _, name := range []string{"faucet.key", "attachment"} {
		f.Stop(0)
		path := filepath.Join(f.Directories[0], name)
		expected := require.Value(os.ReadFile(path))
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		f.Start(0)
		f.waitForRoles()
		require.Equal(t, expected, require.Value(os.ReadFile(path)))
	}
}

func TestDamagedInstanceFileHidesNoWatermark(t *testing.T) {
	for _, change := range []func([]byte) []byte{flipLastBit, nil} {
		f, backup := newBackedUpFixture(t)
		damageFiles(t, filepath.Join(f.Directory, "instance"), change)
		f.RestartServer()
		f.ProduceBlocks(1)
		f.Directory = backup
		damageFiles(t, filepath.Join(backup, "instance"), change)
		require.ErrorContains(t, recoverDirectory(f, service.RecoverOptions{}), "has published")
	}
}

func TestManifestOfAnEarlierReleaseAdoptsTheInstanceFile(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	f.ProduceBlocks(1)
	damageFiles(t, filepath.Join(f.Directory, "ledger.json"), func(content []byte) []byte {
		return regexp.MustCompile(`,\s*"(instance_id|\w*checksum)": "[^"]*"`).ReplaceAll(content, nil)
	})
	f.RestartServer()
	damageFiles(t, filepath.Join(f.Directory, "instance"), flipLastBit)
	f.RestartServer()
	require.Equal(t, "attached", string(require.Value(f.Client.GetAttachment(t.Context()))))
}

func TestDamagedAttachmentIsNotServed(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	damageFiles(t, filepath.Join(f.Directory, "attachment"), flipLastBit)
	f.RestartServer()
	_, err := f.Client.GetAttachment(t.Context())
	require.ErrorContains(t, err, "damaged")
}

func TestRecoveryRefusesADamagedBlockThatNoStartReads(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	for sequence := range uint64(12) {
		f.SubmitLargeTransaction(sequence)
		f.ProduceBlocks(1)
	}
	f.ProduceBlocks(300)
	f.RestartServer() // Opening a database moves its log into a table.
	require.NoError(t, f.Close())
	damageFiles(t, slices.Max(require.Value(filepath.Glob(filepath.Join(f.Directory, "chain", "*.sst")))), func(content []byte) []byte {
		content[len(content)/2] ^= 1
		return content
	})
	require.ErrorContains(t, recoverDirectory(f, service.RecoverOptions{}), "the chain is damaged")
}
