# Bug: each webhook delivery opened a new connection

Found by reading. `net/http` reuses a connection only after the response's body was read, and the sender closed it unread. So any receiver that answers with a body cost a handshake for each change. The sender now reads up to 64 KiB of it.

Test: `TestDeliveriesShareAConnection`.
