package fault

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestInjectorFollowsItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.json")
	injector := NewInjector(path, "test", slog.New(slog.DiscardHandler))
	if err := errors.Join(injector.checkLedgerReachable(), Save(path, Settings{LedgerDisconnected: true, DiskFull: true})); err != nil {
		t.Fatal(err)
	}
	ledgerErr, writeErr := injector.checkLedgerReachable(), os.WriteFile(path+".other", []byte{1}, 0o600)
	if err := errors.Join(os.Remove(path), injector.checkLedgerReachable(), Save(path, Settings{})); err != nil {
		t.Fatalf("removing the faults: %v", err)
	}
	if ledgerErr == nil || !errors.Is(writeErr, syscall.EFBIG) {
		t.Errorf("the ledger returned %v and the write %v", ledgerErr, writeErr)
	}
}

func TestClearingTheDelayEndsARunningOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector, start := NewInjector("", "test", nil), time.Now()
		injector.settings.Store(&Settings{BlockDelayMs: 4_600})
		injector.delayBlock(t.Context())
		if time.Since(start) != 4_600*time.Millisecond {
			t.Errorf("the delay took %s of virtual time, expected 4.6s", time.Since(start))
		}
		start = time.Now()
		time.AfterFunc(time.Millisecond, func() { injector.settings.Store(new(Settings)) })
		injector.delayBlock(t.Context())
		if time.Since(start) > pollInterval {
			t.Errorf("the cleared delay took %s of virtual time", time.Since(start))
		}
	})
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
