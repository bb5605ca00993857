package history

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWriteMarkersDetectEveryLostRange(t *testing.T) {
	const savedCount = 6
	stored, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer stored.Close()
	for lostStart := uint64(1); lostStart <= savedCount; lostStart++ {
		for lostEnd := lostStart; lostEnd <= savedCount; lostEnd++ {
			batch := stored.NewIndexedBatch()
			for count := uint64(1); count <= savedCount; count++ {
				if count < lostStart || count >= lostEnd {
					err = errors.Join(err, advanceWriteMarker(batch, count))
				}
			}
			if actual := verifyWriteMarkers(batch, savedCount); (actual != nil) != (lostStart < lostEnd) {
				t.Errorf("without batches [%d, %d) the error is %v", lostStart, lostEnd, actual)
			}
			if err := errors.Join(err, batch.Close()); err != nil {
				t.Fatal(err)
			}
		}
	}
}
