package regions

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// Network is the running emulation of a Topology. This process reaches every region without delay.
type Network struct {
	*Topology
	router     router
	namespaces []*os.File
	stopRouter context.CancelFunc
}

// Start creates the regions. It adds a device and a route to this process's network namespace, so call IsolateProcess first.
func Start(topology *Topology) (*Network, error) {
	ctx, cancel := context.WithCancel(context.Background())
	n := &Network{Topology: topology, router: router{topology: topology}, stopRouter: cancel}
	if err := n.createDevices(); err != nil {
		return nil, errors.Join(fmt.Errorf("create the regions, which needs root and the ip command: %w", err), n.Close())
	}
	n.router.start(ctx)
	return n, nil
}

func (n *Network) createDevices() error {
	addDevice := func() error {
		device, err := createDevice(FormatHost(len(n.router.devices)))
		if err == nil {
			n.router.devices = append(n.router.devices, device)
		}
		return err
	}
	for range n.Names {
		namespace, err := createNamespace()
		if err != nil {
			return err
		}
		n.namespaces = append(n.namespaces, namespace)
		if err := runInNamespace(namespace, addDevice); err != nil {
			return err
		}
	}
	return addDevice()
}

// StartCommand starts command in region.
func (n *Network) StartCommand(region int, command *exec.Cmd) error {
	return runInNamespace(n.namespaces[region], command.Start)
}

// CutOff drops the packets between region and the other regions, until Heal.
func (n *Network) CutOff(region int) { n.router.cutOffRegions.Or(1 << region) }

// Heal connects all regions again.
func (n *Network) Heal() { n.router.cutOffRegions.Store(0) }

// Close deletes the regions once their processes have ended.
func (n *Network) Close() (err error) {
	n.stopRouter()
	for _, device := range n.router.devices {
		err = errors.Join(err, device.Close())
	}
	for _, namespace := range n.namespaces {
		err = errors.Join(err, namespace.Close())
	}
	return err
}
