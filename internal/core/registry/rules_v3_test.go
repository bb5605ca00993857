package registry

import (
	"strconv"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// version3Seeds holds seeds of the custody model with their results under rules version 3. Release c6e7c95 computed them.
var version3Seeds = []struct {
	seed                    int
	digestPrefix, violation string
}{
	{1, "a4bc9a82ad360056", ""},
	{2, "00a84af1673e4ecb", "frozen: keys were lost while a change of the suspended signers was outstanding"},
	{3, "e3aa157d9893be1a", ""},
	{4, "66197691a868867e", ""},
	{32, "98db2ab995aa5225", "key replacement blocked while a threshold vote is unconfirmed"},
	{84, "fbc7b9754cb0d1e2", "frozen: an election was confirmed by heartbeats of lost keys"},
	{113, "cdc4fd0c7a50bf7b", "frozen: a suspension relied on old heartbeats of lost keys"},
	{218, "8e09c025f693ffcd", "frozen: a suspension relied on heartbeats of replacement keys"},
	{259, "c1db6f390f43654a", "frozen: keys were lost while an election was outstanding"},
	{274, "557da808393b3c99", "endless suspensions"},
	{379, "0733fae8e541972d", "frozen: an election left a threshold only while lost keys stayed suspended, and they were reinstated"},
	{597, "cc1bdac825e78545", "frozen: a suspension relied on posts of lost keys"},
}

func TestVersion3ModelChainsKeepTheirHashes(t *testing.T) {
	for _, expected := range version3Seeds {
		t.Run(strconv.Itoa(expected.seed), func(t *testing.T) {
			t.Parallel()
			model := newCustodyModel(t, expected.seed, 3)
			require.Equal(t, expected.violation, model.runSeed())
			require.Equal(t, expected.digestPrefix, model.digest.String()[:len(expected.digestPrefix)])
		})
	}
}
