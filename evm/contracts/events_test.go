package contracts_test

import (
	"bytes"
	"maps"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/contracts"
)

func FuzzDecodeLog(f *testing.F) {
	const topicsMax = 4
	eventIDs := []common.Hash{contracts.PlainToken.ABI.Events["Transfer"].ID}
	for _, name := range slices.Sorted(maps.Keys(contracts.Custody.ABI.Events)) {
		eventIDs = append(eventIDs, contracts.Custody.ABI.Events[name].ID)
	}
	for eventIndex := range eventIDs {
		for topicCount := range uint8(topicsMax) {
			for _, wordCount := range []int{0, 1, 5} {
				f.Add(uint8(eventIndex), topicCount, bytes.Repeat(common.Hash{31: common.HashLength}.Bytes(), wordCount))
			}
		}
	}
	f.Fuzz(func(t *testing.T, eventIndex, topicCount uint8, data []byte) {
		topics := [topicsMax]common.Hash{eventIDs[int(eventIndex)%len(eventIDs)]}
		entry := &types.Log{Topics: topics[:topicCount%(topicsMax+1)], Data: data}
		if transfer, isTransfer := contracts.DecodeTransferLog(entry); isTransfer && !bytes.Equal(common.BigToHash(transfer.Amount).Bytes(), data) {
			t.Errorf("amount is %v, expected 0x%x", transfer.Amount, data)
		}
		event := contracts.DecodeCustodyLog(entry)
		if event == nil {
			return
		}
		// The deriver dereferences each integer of a decoded event.
		for field, value := range reflect.ValueOf(event).Elem().Fields() {
			if field.Type == reflect.TypeFor[*big.Int]() && value.IsNil() {
				t.Errorf("%s of %T is nil", field.Name, event)
			}
		}
	})
}
