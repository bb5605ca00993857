package history

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Write markers detect the loss of writes that precede surviving ones. Pebble takes a damaged last
// record of its MANIFEST for a torn write and opens without that record's table, while its log still
// holds a manifest that lists the table's blocks as saved.
//
// The batch of the nth saved block sets marker n. The first also sets marker 0, and each later one
// deletes marker n-1. An intact database therefore has two markers. Losing the oldest batches removes
// marker 0, and losing later ones leaves a third.

func encodeWriteMarker(savedCount uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{writeMarkerPrefix}, savedCount)
}

func advanceWriteMarker(batch *pebble.Batch, savedCount uint64) error {
	if err := batch.Set(encodeWriteMarker(savedCount), nil, nil); err != nil {
		return err
	}
	if savedCount == 1 {
		return batch.Set(encodeWriteMarker(0), nil, nil)
	}
	return batch.Delete(encodeWriteMarker(savedCount-1), nil)
}

func verifyWriteMarkers(stored pebble.Reader, savedCount uint64) error {
	markers, err := stored.NewIter(&pebble.IterOptions{
		LowerBound: []byte{writeMarkerPrefix}, UpperBound: []byte{writeMarkerPrefix + 1},
	})
	if err != nil {
		return err
	}
	var markerCount uint64
	for markers.First(); markers.Valid(); markers.Next() {
		markerCount++
	}
	if expected := 2 * min(savedCount, 1); markerCount != expected {
		err = fmt.Errorf("the database has lost writes: it has %d write markers, expected %d", markerCount, expected)
	}
	return errors.Join(err, markers.Close())
}
