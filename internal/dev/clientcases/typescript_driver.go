package clientcases

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// typeScriptDriver is one client in the process of web/e2e/case-driver.ts. Its JSON form is a request to that process.
type typeScriptDriver struct {
	clientOptions
	ClientID string `json:"clientId"`
	// OwnerSecret is a seed, or on geth the wallet's secret. SignerSeed differs from it if the client has a trade-only key.
	OwnerSecret []byte  `json:"ownerSecret"`
	SignerSeed  []byte  `json:"signerSeed"`
	Request     request `json:"request"`
	url         string
}

// startTypeScriptDriver returns the URL of a process that ends with its standard input.
func startTypeScriptDriver(t *testing.T) string {
	moduleDirectory := require.Value(exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/kaldera-market/kaldera").Output())
	command := exec.Command("node", "e2e/run-module.js", "e2e/case-driver.ts")
	command.Dir, command.Stderr = filepath.Join(strings.TrimSpace(string(moduleDirectory)), "web"), os.Stderr
	input, output := require.Value(command.StdinPipe()), require.Value(command.StdoutPipe())
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSpace(line)
}

func newTypeScriptDriver(url string, options clientOptions) typeScriptDriver {
	ownerSecret, signerSeed := options.ownerKey.Seed(), options.getSigner().Seed()
	return typeScriptDriver{clientOptions: options, ClientID: rand.Text(), OwnerSecret: ownerSecret[:], SignerSeed: signerSeed[:], url: url}
}

func (d typeScriptDriver) Call(ctx context.Context, sent request) (returned ending) {
	d.Request = sent
	body := bytes.NewReader(require.Value(json.Marshal(d)))
	response, err := http.DefaultClient.Do(require.Value(http.NewRequestWithContext(ctx, http.MethodPost, d.url, body)))
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&returned)
	}
	if err != nil {
		return ending{"driver_error", err.Error()}
	}
	return returned
}

func (d typeScriptDriver) Close() { d.Call(context.Background(), request{Kind: "close"}) }
