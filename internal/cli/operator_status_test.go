package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOperatorListShowsATheftAndFalseHashes(t *testing.T) {
	signers := &api.Signers{
		Theft: &api.Theft{Inclusion: api.Inclusion{Height: 9, Final: true}, Signers: []ledger.Address{{1}}},
		Operators: []api.Operator{
			{Health: "healthy", SignedTheft: true}, {Health: "silent", HashAgreement: api.HashDiffers}, {Health: "diverged", HashAgreement: api.HashDiffers},
		},
	}
	var output strings.Builder
	printGovernance(&output, &admin.Governance{Signers: signers})
	if expected := `(?s)^.*block 9 \(final\) is a theft from custody.* signed_theft .* silent,diverged .* diverged `; !regexp.MustCompile(expected).MatchString(output.String()) {
		t.Fatalf("the output does not match %s:\n%s", expected, &output)
	}
}
