package client

import "time"

// GetViolation returns why the client fails closed, or would without ContinueAfterViolation. It is empty if the client knows no violation.
func (c *Client) GetViolation() (reason string) {
	c.updateSession(func(time.Duration) { reason = c.session.GetViolation() })
	return reason
}
