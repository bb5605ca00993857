package devnet

import "github.com/kaldera-market/kaldera/ledger"

const manifestVersion = 1

// Manifest is the content of devnet.json, which tells other programs how to reach a cluster.
type Manifest struct {
	Version        int            `json:"version"`
	NetworkID      ledger.Hash    `json:"network_id"`
	LedgerURL      string         `json:"ledger_url"`
	LedgerPID      int            `json:"ledger_pid"`
	CustodyAddress ledger.Address `json:"custody_address"`
	// LedgerReplicas lists the running replicas. LedgerPID is that of the last.
	LedgerReplicas []ManifestNode `json:"ledger_replicas"`
	// Nodes lists the nodes that have been started.
	Nodes   []ManifestNode   `json:"nodes"`
	Traders []ledger.Address `json:"traders"`
	// EVM is nil on the simulated ledger.
	EVM *ManifestEVM `json:"evm,omitempty"`
}

// ManifestNode describes a node or a ledger replica, and its latest process.
type ManifestNode struct {
	Index     int    `json:"index"`
	APIURL    string `json:"api_url"`
	PID       int    `json:"pid"`
	Directory string `json:"directory"`
}

// SaveManifest writes devnet.json for a started cluster.
func (c *Cluster) SaveManifest() (*Manifest, error) {
	manifest := &Manifest{
		Version: manifestVersion, NetworkID: c.NetworkID, LedgerURL: c.LedgerURL(),
		CustodyAddress: c.Network.Custody, Traders: c.Network.Traders, Nodes: c.listManifestNodes(),
	}
	for _, replica := range c.listRunningReplicas() {
		manifest.LedgerPID = replica.process.command.Process.Pid
		manifest.LedgerReplicas = append(manifest.LedgerReplicas, ManifestNode{
			Index: replica.index, APIURL: replica.formatURL(replica.port), PID: manifest.LedgerPID, Directory: replica.directory,
		})
	}
	return manifest, c.directory.saveJSON(ManifestFileName, manifest)
}

func (c *Cluster) listManifestNodes() (nodes []ManifestNode) {
	for _, node := range c.nodes {
		if node.HasStarted() {
			nodes = append(nodes, ManifestNode{Index: node.Index, APIURL: node.URL, PID: node.process.command.Process.Pid, Directory: node.joinPath()})
		}
	}
	return nodes
}
