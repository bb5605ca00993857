package devnet

import "syscall"

// ReplicaProcess controls the process of one ledger replica.
type ReplicaProcess struct{ process *process }

// ListReplicaProcesses returns the replicas that are running.
func (c *Cluster) ListReplicaProcesses() (processes []ReplicaProcess) {
	for _, replica := range c.listRunningReplicas() {
		processes = append(processes, ReplicaProcess{replica.process})
	}
	return processes
}

// Pause sends SIGSTOP.
func (r ReplicaProcess) Pause() { r.process.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (r ReplicaProcess) Resume() { r.process.sendSignal(syscall.SIGCONT) }

// GetPID returns the process id.
func (r ReplicaProcess) GetPID() int { return r.process.command.Process.Pid }
