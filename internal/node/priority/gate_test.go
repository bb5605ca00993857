package priority

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func isOpen(gate *Gate) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Millisecond)
	defer cancel()
	return gate.Wait(ctx) == nil
}

func TestGateStaysClosedThroughBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := new(Gate)
		gate.BeginBlock()
		gate.EndBlock(true)
		require.Equal(t, false, isOpen(gate))
		gate.BeginBlock()
		time.Sleep(2 * backlogTimeout)
		require.Equal(t, false, isOpen(gate))
		gate.EndBlock(false)
		require.Equal(t, true, isOpen(gate))

		gate.BeginBlock()
		gate.EndBlock(true) // The next block never arrives.
		time.Sleep(2 * backlogTimeout)
		require.Equal(t, true, isOpen(gate))
	})
}

func TestUnbrokenBacklogIsStarvationUntilTheNodeCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer, gateway := new(Gate), &Gate{IgnoresStarvation: true}
		for index, block := range []struct{ hasBacklog, isStarved bool }{{true, false}, {true, true}, {true, true}, {false, false}, {true, false}} {
			signer.BeginBlock()
			gateway.BeginBlock()
			time.Sleep(overloadDuration / 2)
			signer.EndBlock(block.hasBacklog)
			gateway.EndBlock(block.hasBacklog)
			if signer.IsStarved() != block.isStarved || gateway.IsStarved() {
				t.Errorf("after block %d, IsStarved is %t for a signer and %t for a gateway", index, signer.IsStarved(), gateway.IsStarved())
			}
		}
	})
}

func TestOnlyRepeatedDenialIsStarvation(t *testing.T) {
	// Each letter is one probe: on time, denied the processor, or late because the process itself was busy.
	for probes, isStarved := range map[string]bool{
		"ooodooo": false, "bbbbbbbb": false, "dddd": true, "dododod": true, "ddddddddooo": true, "ddddddddoooo": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			gate, deniedProbes := new(Gate), uint8(0)
			for _, probe := range probes {
				elapsed := map[rune]time.Duration{'o': probeInterval, 'd': time.Second, 'b': time.Second}[probe]
				deniedProbes = gate.updateStarvation(deniedProbes, probeInterval, elapsed, map[rune]time.Duration{'b': elapsed}[probe])
			}
			if gate.IsStarved() != isStarved || isOpen(gate) == isStarved {
				t.Errorf("after probes %s, starved is %t", probes, gate.IsStarved())
			}
		})
	}
}

func TestRecoveryLastsInProportionToTheStarvedBacklog(t *testing.T) {
	for blockCount, expected := range map[int]time.Duration{0: 0, 2: 2 * recoveryStep, 100: recoveryDurationMax} {
		synctest.Test(t, func(t *testing.T) {
			gate := new(Gate)
			gate.BeginBlock()
			gate.EndBlock(true) // A backlog alone, as in a fork, needs no recovery.
			gate.updateStarvation(0xff, probeInterval, time.Second, 0)
			for range blockCount {
				gate.BeginBlock()
				gate.EndBlock(true)
			}
			gate.EndBlock(false)
			gate.updateStarvation(0, probeInterval, probeInterval, 0)
			startTime := time.Now()
			require.NoError(t, gate.WaitForRecovery(t.Context()))
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}
