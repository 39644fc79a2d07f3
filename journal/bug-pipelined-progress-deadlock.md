# A stall of the servers could deadlock a Go client

Found by a load run with 2,500 independent clients, in which all servers were paused for 3 s. 49 calls had not returned three minutes later. No release has this bug.

## Cause

A goroutine dump showed two locks taken in both orders. The connection pool reported a pipelined request's progress under its own lock, and the callback takes the call's lock.
The new second attempts on silent nodes close idle connections under the call's lock.

## Fix

The pool notifies the waiting call, which reports its progress on its own goroutine. That costs one channel for each call that finds no idle connection.

## Test

`TestProgressOfAPipelinedCallIsReportedOutsideThePoolLock`.
