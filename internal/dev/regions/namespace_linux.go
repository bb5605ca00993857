package regions

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	isolatedVariable = "KALDERA_ISOLATED_NETWORK"
	deviceName       = "regions"
)

// IsolateProcess executes this program again, with the same arguments, in a new network namespace. It returns nil only there.
func IsolateProcess() error {
	if os.Getenv(isolatedVariable) != "" {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return runOnNewThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("create a network namespace, which needs root: %w", err)
		}
		return unix.Exec(executable, os.Args, append(os.Environ(), isolatedVariable+"=1"))
	})
}

// runOnNewThread calls run on a thread that no other goroutine uses afterwards, because a namespace belongs to a thread.
func runOnNewThread(run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- run()
	}()
	return <-result
}

func createNamespace() (namespace *os.File, err error) {
	err = runOnNewThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			namespace, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	})
	return namespace, err
}

// runInNamespace calls run in namespace, which the devices and processes that it creates inherit.
func runInNamespace(namespace *os.File, run func() error) error {
	return runOnNewThread(func() error {
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return run()
	})
}

// createDevice creates a TUN device with the address host in the thread's namespace. It receives the packets for all other regions.
func createDevice(host string) (*os.File, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	device := os.NewFile(uintptr(descriptor), deviceName)
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("link set lo up\nlink set %[1]s up mtu %[2]d txqueuelen %[3]d\naddress add %[4]s/16 dev %[1]s\n",
		deviceName, packetBytesMax, queuedPacketsMax, host))
	if output, err := command.CombinedOutput(); err != nil {
		return nil, errors.Join(fmt.Errorf("ip: %w: %s", err, bytes.TrimSpace(output)), device.Close())
	}
	return device, nil
}
