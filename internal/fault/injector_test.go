package fault

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
)

func TestInjectorFollowsItsFile(t *testing.T) {
	path, changeCount := filepath.Join(t.TempDir(), "faults.json"), 0
	injector := NewInjector(path, slog.New(slog.DiscardHandler), func() { changeCount++ })
	if err := errors.Join(injector.CheckLedgerReachable(), Save(path, Settings{LedgerCutOff: true, DiskFull: true})); err != nil {
		t.Fatal(err)
	}
	ledgerErr, writeErr := injector.CheckLedgerReachable(), os.WriteFile(path+".other", []byte{1}, 0o600)
	if err := errors.Join(os.Remove(path), injector.CheckLedgerReachable(), Save(path, Settings{})); err != nil {
		t.Fatalf("removing the faults: %v", err)
	}
	if injector.ReloadSettings(); ledgerErr == nil || !errors.Is(writeErr, syscall.EFBIG) || changeCount != 2 {
		t.Errorf("the ledger returned %v and the write %v, with %d changes", ledgerErr, writeErr, changeCount)
	}
}

func FuzzDecodeSettings(f *testing.F) {
	f.Add([]byte(`{"version":1,"block_delay_ms":4500,"silent":true}`))
	f.Add([]byte(`{"version":2,"silent":true}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if settings, err := decodeSettings(encoded); err != nil && !reflect.DeepEqual(settings, Settings{}) {
			t.Fatalf("an invalid file sets the faults %+v", settings)
		}
	})
}
