package transport

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
)

func FuzzDecodeUpdate(f *testing.F) {
	f.Add([]byte(`{"transactions":[{"stage":"paid","outcome":{"inclusion":{},"operations":[{"payout":{}}]}},{"stage":"refused"}]}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		update, err := decodeUpdate(line)
		if err != nil {
			return
		}
		for _, progress := range update.Transactions {
			if (progress.Stage == api.StageRefused && progress.Refusal == nil) || (progress.Outcome != nil && progress.Outcome.Inclusion == nil) {
				t.Fatalf("accepted the incomplete state %+v", progress)
			}
		}
	})
}
