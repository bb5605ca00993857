package connect_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/cli/clitest"
)

func TestMain(m *testing.M) { clitest.RunMain(m) }
