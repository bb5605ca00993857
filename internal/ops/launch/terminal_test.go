package launch_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/cli"
	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// portPrefixVariable holds the digits that replace the leading 8 of each port in the docs.
	portPrefixVariable = "WALKTHROUGH_PORT_PREFIX"
	nodeCountMax       = 5
	stepDelay          = 80 * time.Millisecond
	hangTimeout        = 5 * time.Minute
)

func TestMain(m *testing.M) {
	if prefix := os.Getenv(portPrefixVariable); prefix != "" {
		os.Exit(ports(prefix).runCommand(os.Args[1:]))
	}
	m.Run()
}

// ports relocates the ports of the docs, which may be in use on this machine.
type ports string

func (p ports) getLedgerURL() string        { return "http://127.0.0.1:" + string(p) + "600" }
func (p ports) getNodeURL(index int) string { return fmt.Sprintf("http://127.0.0.1:%s70%d", p, index) }

// claimPorts reserves each port as a devnet does, by a UDP socket with the same number.
func claimPorts(t *testing.T) ports {
	isFree := func(address string) bool {
		claim, err := net.ListenPacket("udp", address)
		if err != nil {
			return false
		}
		t.Cleanup(func() { _ = claim.Close() })
		listener, err := net.Listen("tcp", address)
		return err == nil && listener.Close() == nil
	}
	for _, offset := range rand.Perm(22) {
		prefix := fmt.Sprint(10 + offset)
		areFree := isFree("127.0.0.1:" + prefix + "600")
		for index := range nodeCountMax {
			areFree = areFree && isFree(fmt.Sprintf("127.0.0.1:%s70%d", prefix, index)) &&
				isFree(fmt.Sprintf("127.0.0.1:%s90%d", prefix, index))
		}
		if areFree {
			return ports(prefix)
		}
	}
	t.Fatal("no range of ports is free")
	return ""
}

// runCommand is the kaldera of the walkthrough. It differs in two ways: the default ledger URL has a
// relocated port, and the ledger produces blocks only while a command reports that it is waiting.
func (p ports) runCommand(arguments []string) int {
	var stderr io.Writer = os.Stderr
	switch name := strings.Join(arguments[:2], " "); name {
	case "ledger run":
		arguments = append(arguments, "--manual", "--step-gap-max=14s", "--block-interval=400ms", "--listen",
			strings.TrimPrefix(p.getLedgerURL(), "http://"))
	case "node run":
	default:
		if slices.Contains([]string{"node init", "genesis assemble", "genesis export", "genesis verify", "genesis create-accounts"}, name) {
			arguments = append(arguments, "--ledger", p.getLedgerURL())
			p.waitForLedger()
		}
		stderr = io.MultiWriter(stderr, triggerWriter(sync.OnceFunc(func() {
			go func() {
				for p.stepLedger(context.Background()) == nil {
					time.Sleep(stepDelay)
				}
			}()
		})))
	}
	return cli.Run(arguments, os.Stdout, stderr)
}

type triggerWriter func()

func (trigger triggerWriter) Write(text []byte) (int, error) {
	trigger()
	return len(text), nil
}

func (p ports) newLedgerClient() *ledgerhttp.Client {
	base, _ := ledgerhttp.NewClient(p.getLedgerURL()) // The URL is well-formed.
	return base
}

func (p ports) newNodeClient(index int) *client.Client {
	nodes, _ := client.New(p.getNodeURL(index)) // The URL is well-formed.
	return nodes
}

func (p ports) waitForLedger() {
	for base := p.newLedgerClient(); ; time.Sleep(stepDelay) {
		if _, err := base.GetInfo(context.Background()); err == nil {
			return
		}
	}
}

// stepLedger produces a block and waits until each running node has applied it.
func (p ports) stepLedger(ctx context.Context) error {
	head, err := p.newLedgerClient().Step(ctx)
	for index := 0; index < nodeCountMax && err == nil; index++ {
		for nodes := p.newNodeClient(index); ; wait.Sleep(ctx, stepDelay/8) {
			if status, err := nodes.GetStatus(ctx); err != nil || status.Height >= head.Height || status.Halt != nil {
				break
			}
		}
	}
	return err
}

// terminal is one shell in an empty directory, in which the test types the commands of the docs.
type terminal struct {
	ports
	t         *testing.T
	directory string
	input     io.Writer
	// completions receives one byte after each script, and ends when the shell exits.
	completions *os.File
}

func openTerminal(t *testing.T) *terminal {
	term := &terminal{ports: claimPorts(t), t: t, directory: t.TempDir()}
	binaryDirectory := t.TempDir()
	transcript := require.Value(os.Create(filepath.Join(binaryDirectory, "transcript")))
	term.check(os.Symlink(clitest.GetExecutable(t), filepath.Join(binaryDirectory, "kaldera")))
	shell := exec.Command("bash", "-ex")
	shell.Dir, shell.Stderr, shell.SysProcAttr = term.directory, transcript, &syscall.SysProcAttr{Setpgid: true}
	shell.Env = []string{
		"PATH=" + binaryDirectory + ":" + os.Getenv("PATH"), "HOME=" + term.directory,
		"GORACE=atexit_sleep_ms=0 halt_on_error=1",
		portPrefixVariable + "=" + string(term.ports), "KALDERA_NODE=" + term.getNodeURL(0), "GOMAXPROCS=2",
	}
	term.input, term.completions = require.Value(shell.StdinPipe()), require.Value(shell.StdoutPipe()).(*os.File)
	term.check(shell.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // The group is empty if the shell has exited.
		_ = shell.Wait()
		term.check(transcript.Close())
		if t.Failed() {
			t.Logf("%s", require.Value(os.ReadFile(transcript.Name())))
		}
	})
	// If the test's process dies, the shell reads the end of its input and stops the nodes.
	term.runScript(`trap 'kill $(jobs -p)' EXIT`)
	return term
}

func (term *terminal) check(err error) {
	term.t.Helper()
	if err != nil {
		term.t.Fatal(err)
	}
}

func (term *terminal) runScript(script string) {
	term.t.Helper()
	script = strings.ReplaceAll(script, "127.0.0.1:8", "127.0.0.1:"+string(term.ports))
	require.Value(fmt.Fprintf(term.input, "{\n%s\n} >&2 </dev/null; echo\n", script))
	term.check(term.completions.SetReadDeadline(time.Now().Add(hangTimeout)))
	if _, err := term.completions.Read(make([]byte, 1)); err != nil {
		term.t.Fatalf("a command failed or hung: %v", err)
	}
}

var codeBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

func (term *terminal) followPage(name string) {
	for _, match := range codeBlockPattern.FindAllSubmatch(
		require.Value(os.ReadFile(filepath.Join("../../../docs", name))), -1) {
		term.runScript(activationDelayPattern.ReplaceAllString(string(match[1]), "--activation-in 80"))
	}
}

// activationDelayPattern matches the voting periods of hours, whose blocks a test cannot produce.
var activationDelayPattern = regexp.MustCompile(`--activation-in \w+`)

func (term *terminal) loadKey(path string) *ledger.PrivateKey {
	return require.Value(keyfile.Load(filepath.Join(term.directory, path)))
}
