//go:build !linux

package regions

import (
	"errors"
	"os"
)

var errUnsupported = errors.New("emulated regions need Linux")

// IsolateProcess needs Linux.
func IsolateProcess() error { return errUnsupported }

func createNamespace() (*os.File, error) { return nil, errUnsupported }

func runInNamespace(*os.File, func() error) error { return errUnsupported }

func createDevice(string) (*os.File, error) { return nil, errUnsupported }
