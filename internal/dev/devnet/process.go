package devnet

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	shutdownTimeout = 5 * time.Second
	logTailBytes    = 400

	// watchdogScript kills its process group when its standard input closes. It ignores the SIGHUP
	// that the kernel sends to an orphaned group with a paused member.
	watchdogScript = `trap '' HUP INT TERM; read -r line; kill -s KILL 0`
)

// processGroup holds child processes that cannot outlive this process. Its leader is a watchdog
// that reads a pipe from this process, and the kernel closes that pipe even after a SIGKILL.
type processGroup struct {
	watchdog *exec.Cmd
	pipe     io.Closer
}

func startProcessGroup() (*processGroup, error) {
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start watchdog: %w", err)
	}
	return &processGroup{watchdog: watchdog, pipe: pipe}, nil
}

// Close kills the processes that remain in the group.
func (g *processGroup) Close() error {
	err := g.pipe.Close()
	_ = g.watchdog.Wait() // It always ends by its own SIGKILL.
	return err
}

// process is a child process whose output goes to a log file.
type process struct {
	name    string
	logPath string
	command *exec.Cmd
	// exited is closed once the process has been reaped.
	exited chan struct{}
	// isStopping is set before this package ends the process.
	isStopping atomic.Bool
}

// startProcess runs command in the group. It calls onCrash if the process ends without being asked to.
func (g *processGroup) startProcess(at location, name, logPath string, command *exec.Cmd, onCrash func(error)) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.watchdog.Process.Pid}
	if err := at.startCommand(command); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	p := &process{name: name, logPath: logPath, command: command, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		_ = command.Wait() // describeExit reads the result from ProcessState.
		if !p.isStopping.Load() {
			onCrash(p.describeExit())
		}
	}()
	return p, nil
}

// isRunning is false for a nil process.
func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) sendSignal(signal syscall.Signal) {
	if p.isRunning() {
		_ = p.command.Process.Signal(signal) // It fails only if the process has just exited.
	}
}

// pause stops a process that is not paused. It waits, because on a busy machine threads keep running after the
// signal is sent.
func (p *process) pause() {
	if p.isRunning() {
		p.sendSignal(syscall.SIGSTOP)
		_, _ = syscall.Wait4(p.command.Process.Pid, nil, syscall.WUNTRACED, nil) // It fails only if the process has just exited.
	}
}

// stop sends signal and waits for the exit, which SIGKILL forces after shutdownTimeout.
func (p *process) stop(signal syscall.Signal) {
	if !p.isRunning() {
		return
	}
	p.isStopping.Store(true)
	p.sendSignal(signal)
	p.sendSignal(syscall.SIGCONT)
	timer := time.AfterFunc(shutdownTimeout, func() { p.sendSignal(syscall.SIGKILL) })
	defer timer.Stop()
	<-p.exited
}

// describeExit returns an error with the exit status and the end of the log of a reaped process.
func (p *process) describeExit() error {
	output, _ := os.ReadFile(p.logPath) // An unreadable log leaves only the excerpt empty.
	tail := bytes.TrimSpace(output[max(0, len(output)-logTailBytes):])
	return fmt.Errorf("%s ended with %s; %s ends with %q", p.name, p.command.ProcessState, p.logPath, tail)
}
