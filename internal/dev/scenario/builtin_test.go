package scenario

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestBuiltinsAreValidTraces(t *testing.T) {
	for _, builtin := range ListBuiltins() {
		builtin.Shape.Traders, builtin.Shape.Blocks, builtin.Shape.RestingOrders, builtin.Shape.OperationsPerBlock = 500, 3, 10, 10
		for _, builtin.Shape.Nodes = range []int{faultNodesMin, 100} {
			trace, err := builtin.Generate(1)
			var encoded bytes.Buffer
			if err == nil {
				err = trace.Encode(&encoded)
			}
			if err == nil {
				trace, err = workload.DecodeTrace(builtin.Name, encoded.Bytes())
			}
			if err == nil {
				_, err = buildPlan(trace)
			}
			if err != nil || !strings.Contains(encoded.String(), `"op":"expect"`) {
				t.Errorf("%s with %d nodes is invalid or expects nothing: %v", builtin.Name, builtin.Shape.Nodes, err)
			}
		}
	}
}

func TestGroupSizesAreAtTheThreshold(t *testing.T) {
	for nodeCount, expected := range map[int]int{4: 1, 10: 2, 25: 7, 100: 29} {
		b := newBuilder(workload.Shape{Nodes: nodeCount}, 1)
		if len(b.selectGroup(3)) != expected || len(b.selectBlockingGroup()) != expected+1 {
			t.Errorf("%d nodes: groups have %d nodes, expected %d", nodeCount, b.spareCount, expected)
		}
	}
}

func TestDocumentationListsEveryScenarioAndMetric(t *testing.T) {
	page, err := os.ReadFile("../../../docs/scenarios.md")
	if err != nil {
		t.Fatal(err)
	}
	requireName := func(name string) {
		if !bytes.Contains(page, []byte("`"+name+"`")) {
			t.Errorf("docs/scenarios.md does not mention %s", name)
		}
	}
	for _, builtin := range builtins {
		requireName(builtin.Name)
	}
	for name := range metrics {
		requireName(name)
	}
}

// The default signers_min is 25, which is also the node count of "scenario verify" on two cores.
func TestRotationScenariosLetOneOf25SignersLeave(t *testing.T) {
	for _, builtin := range ListBuiltins() {
		if !slices.Contains([]string{"signer-rotation", "signer-rotation-forks", "all-failures"}, builtin.Name) {
			continue
		}
		builtin.Shape.Nodes = 25
		genesis := require.Value(builtin.Generate(1)).Genesis
		require.Equal(t, 24, genesis.Parameters["signers_min"])
	}
}
