package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOwnersSeeOpenAndVoidedBallotsAndApproveInOneRound(t *testing.T) {
	s := startTraderSession(t)
	var owners [2]string
	for index := range owners {
		key, path := s.Network.Network.OwnerKey(index), filepath.Join(t.TempDir(), "owner.key")
		require.NoError(t, keyfile.Save(path, key))
		t.Setenv(fmt.Sprint("KEY", index), path)
		owners[index] = key.Address().String()
		s.requireOutput(0, "transfer 1 KAL "+owners[index], "")
		s.requireOutput(0, "operator bond 1 --key "+path, "approve")
	}
	s.requireOutput(0, "operator status "+owners[0], "Only [0-9.]+ of the bond is approved.*operator approve "+owners[0])
	s.requireOutput(0, "operator expel --key $KEY0 "+owners[1], "Open: expulsion of "+owners[1])
	both := strings.Join(owners[:], " ")
	s.requireOutput(1, "operator approve --key $KEY0 "+both+" "+owners[0], "argument 3 repeats")
	s.requireOutput(1, "operator approve --key $KEY0 "+both+" $OTHER", "no operator has the owner")
	s.requireOutput(0, "operator approve --key $KEY0 "+both, "Open: approval.*Open: approval")
	s.requireOutput(0, "operator list", `The deadline is block 288\d\d, in 287\d\d blocks.*Yet to vote: 1 of 2 owners.\s+`+owners[1])
	s.requireOutput(0, "operator list --json", `"missing_voters":\s*\[\s*"`+owners[1])
	s.requireOutput(0, "operator status "+owners[1], "This owner has not voted")

	s.requireOutput(0, "operator approve --key $KEY1 "+both, `\n\nOpen: expulsion[^\n]*\n  A decision in block \d+ voided 1 of its ballots`)
	output := s.requireOutput(0, "operator status "+owners[0], ".*This owner's ballot was voided.*")[0]
	require.Equal(t, false, strings.Contains(output, "approv"))
	for path, expected := range map[string]string{
		"/v1/status": `"proposals":{"open_count":1,"unvoted_count":1,"voided_count":1}`,
		"/metrics":   fmt.Sprintf(`kaldera_proposal_own_ballot_voided{proposal="expel %s"} 1`, owners[1]),
	} {
		response, err := http.Get(s.Nodes()[0].URL + path)
		require.NoError(t, err)
		body := string(require.Value(io.ReadAll(response.Body)))
		require.NoError(t, response.Body.Close())
		if !strings.Contains(body, expected) {
			t.Errorf("%s lacks %s:\n%s", path, expected, body)
		}
	}

	s.requireOutput(0, "operator vote-market ASH/USD --halt --tick-size 0.01 --activation-in 4800 --key $KEY0",
		`Open: ASH/USD halted from block \d+ .*Open: ASH/USD with tick 0.010`)
	s.requireOutput(0, "operator vote-market ASH/USD --halt --key $KEY1", "Open: ASH/USD with tick.*Passed: ASH/USD halted from")
	s.requireOutput(0, "operator vote-market ASH/USD --tick-size 0.01 --key $KEY1", "Passed: ASH/USD halted from.*Passed: ASH/USD with tick")
}

func TestBondWithAnotherOperatorsKeySendsNothing(t *testing.T) {
	s := startTraderSession(t)
	network, keyPath := s.Network.Network, filepath.Join(t.TempDir(), "owner.key")
	owner := network.OwnerKey(0).Address()
	require.NoError(t, keyfile.Save(keyPath, network.OwnerKey(0)))
	buildBondCommand := func(signingKey *ledger.PrivateKey) string {
		path := filepath.Join(t.TempDir(), "proof.json")
		require.Value(launch.SaveNewJSON(path, func() (*launch.KeyProof, error) {
			return launch.NewKeyProof(network.ChainID, owner, signingKey, "127.0.0.1:1")
		}))
		return "operator bond 1 --json --key " + keyPath + " --proof " + path
	}
	s.requireOutput(0, "transfer 1 KAL "+owner.String(), "")
	s.requireOutput(1, buildBondCommand(network.SigningKey(1)), "another operator uses the key")
	s.requireOutput(0, buildBondCommand(network.SigningKey(0)), "") // The owner still has its 1 KAL.
}

func TestExpulsionOfAnUnknownOwnerCastsNoOtherBallot(t *testing.T) {
	s := startTraderSession(t)
	network, keyPath := s.Network.Network, filepath.Join(t.TempDir(), "owner.key")
	require.NoError(t, keyfile.Save(keyPath, network.OwnerKey(0)))
	s.requireOutput(1, fmt.Sprintf("operator expel --key %s %s $OTHER", keyPath, network.OwnerKey(1).Address()), "")
	require.Equal(t, false, strings.Contains(s.requireOutput(0, "operator list", ".*")[0], "expulsion of"))
}
