package render

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/protocol"
)

func TestEveryReasonHasExplanation(t *testing.T) {
	for reason := protocol.ReasonNone + 1; !strings.HasPrefix(reason.String(), "unknown("); reason++ {
		if ExplainReason(reason).Explanation == "" {
			t.Errorf("reason %s has no entry in reasonExplanations", reason)
		}
	}
}
