package faulty

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
)

// ShardMode is a faulty behaviour in block delivery. In each, the node still announces its status and signs.
type ShardMode string

// The shard modes.
const (
	CorrectShards  ShardMode = ""
	WithheldShards ShardMode = "withheld_shards"
	WrongShards    ShardMode = "wrong_shards"
	ReplayedShards ShardMode = "replayed_shards"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *ShardMode) UnmarshalText(text []byte) error {
	modes := []ShardMode{CorrectShards, WithheldShards, WrongShards, ReplayedShards}
	if *m = ShardMode(text); !slices.Contains(modes, *m) {
		return fmt.Errorf("shard mode is %q, expected one of %q", text, modes)
	}
	return nil
}

// FilterShards returns what a node in mode sends instead of the payload of a delivery.Message.
func FilterShards(mode ShardMode, payload []byte) [][]byte {
	switch {
	case mode == CorrectShards || !delivery.HasBlockData(payload):
		return [][]byte{payload}
	case mode == WrongShards:
		corrupted := slices.Clone(payload)
		corrupted[len(corrupted)-1] ^= 1
		return [][]byte{corrupted}
	case mode == ReplayedShards:
		return [][]byte{payload, payload, payload}
	default:
		return nil
	}
}
