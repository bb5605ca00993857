package httpapi

import (
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

// ClassBudgets has a separate Budget for each class of clients, so that no client can evict one of another class.
type ClassBudgets map[egress.Class]*httpserve.Budget

// NewClassBudgets gives each class a budget of capacity bytes.
func NewClassBudgets(capacity int) ClassBudgets {
	return ClassBudgets{
		egress.ClassSigner: httpserve.NewBudget(capacity),
		egress.ClassListed: httpserve.NewBudget(capacity),
		egress.ClassPublic: httpserve.NewBudget(capacity),
	}
}
