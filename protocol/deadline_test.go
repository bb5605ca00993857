package protocol_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestDeadlineEncoding(t *testing.T) {
	operation := protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(1_800_000_000_000, 30_000)}
	require.Equal(t, "010db08af3c2b134b0ea010a00", hex.EncodeToString(protocol.EncodeOperation(operation)))
}

func TestMalformedDeadlineIsRefused(t *testing.T) {
	for name, payload := range map[string]string{
		"time 0":                "010d00010a00",
		"duration 0":            "010d01000a00",
		"time above maximum":    "010d8080808080808010010a00",
		"cancel":                "010d01010207",
		"two deadlines":         "010d01010d01010a00",
		"outside of delegation": "010d01010b" + strings.Repeat("00", ledger.AddressSize) + "0a00",
	} {
		if operation, err := protocol.DecodeOperation(require.Value(hex.DecodeString(payload))); err == nil {
			t.Errorf("%s: decoded %#v, expected an error", name, operation)
		}
	}
}
