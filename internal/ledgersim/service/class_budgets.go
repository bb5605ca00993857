package service

import (
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

// classBudgets has a separate Budget for each class of clients, so that no client can evict one of another class.
type classBudgets map[egress.Class]*httpserve.Budget

func newClassBudgets(capacity int) classBudgets {
	return classBudgets{
		egress.ClassSigner: httpserve.NewBudget(capacity),
		egress.ClassListed: httpserve.NewBudget(capacity),
		egress.ClassPublic: httpserve.NewBudget(capacity),
	}
}
