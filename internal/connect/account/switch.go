package account

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/client"
)

const (
	// RenewalsPerPeriod is how often an active bot's dead-man switch is renewed within its period.
	RenewalsPerPeriod = 4
	// intervalsPerPeriodMin lets a renewal reach a block before the next one starts.
	intervalsPerPeriodMin = 2 * RenewalsPerPeriod
)

// RecordActivity notes a sign that the bot is running.
func (a *Account) RecordActivity() {
	if a.hasOrdered.Load() {
		a.activity.Send()
	}
}

func (a *Account) checkSwitchPeriod(ctx context.Context) error {
	period := a.options.CancelAfter
	if period == 0 {
		return nil
	}
	if periodMin := max(time.Second, intervalsPerPeriodMin*time.Duration(a.trader.Network().BlockIntervalMs)*time.Millisecond); period < periodMin {
		return fmt.Errorf("the period of the dead-man switch is %s, expected 0 or at least %s", period, periodMin)
	}
	if _, err := a.trader.ResolvePeriod(ctx, client.Period{Duration: period}); err != nil {
		return fmt.Errorf("dead-man switch: %w", err)
	}
	return nil
}

// renewSwitch renews the dead-man switch after each sign of the bot, at most RenewalsPerPeriod times a period.
func (a *Account) renewSwitch(ctx context.Context) {
	period := a.options.CancelAfter
	for period > 0 && a.activity.Receive(ctx) && a.waitUntilFenced(ctx) == nil {
		// The client goes on delivering a renewal after its call has timed out.
		renewalCtx, cancel := context.WithTimeout(ctx, period/RenewalsPerPeriod)
		_, err := a.trader.CancelAllAfterPeriod(renewalCtx, client.Period{Duration: period})
		if _, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err); err != nil && !isUnconfirmed && ctx.Err() == nil {
			a.logger.Warn("renewing the dead-man switch failed", "error", err)
		}
		<-renewalCtx.Done()
		cancel()
	}
}
