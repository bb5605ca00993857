package stream

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestMessageKeepsTheAddressFormOfItsTopic(t *testing.T) {
	owner, other := ledger.Address{0xab}, ledger.Address{0xcd}
	for _, text := range []string{owner.String(), owner.FormatEVM()} {
		parsed := require.Value(parseTopic(ledger.FormatEVMChainID(1337, ledger.Address{1}), nil, api.TopicAccountPrefix+text))
		actual := parsed.formatAccounts([]byte(owner.String() + " " + other.String()))
		require.Equal(t, []string{text, other.FormatEVM()}, strings.Fields(string(actual)))
	}
}
