package client

import (
	"context"
	"fmt"
	"time"
)

// checkLogStatus returns once the Network knows the final status of the log, unless this session has checked it within an epoch.
func (c *Client) checkLogStatus(ctx context.Context) error {
	c.mutex.Lock()
	isChecked := c.closed || c.options.ContinueAfterViolation || time.Since(c.statusCheckedAt) < c.network.genesis.Ledger.EpochDuration()
	c.mutex.Unlock()
	if isChecked {
		return nil
	}
	validatorCtx, cancel := context.WithTimeout(ctx, ledgerTimeout/2)
	defer cancel()
	if _, err := c.network.startRefresh().wait(validatorCtx); err != nil {
		if _, err := c.network.GetProgress(ctx); err != nil {
			return fmt.Errorf("check the status of the log: %w", err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statusCheckedAt = time.Now()
	return nil
}
