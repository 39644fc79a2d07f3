package server

import "testing"

func fillQuota(q *quota, connection uint64, limit, sharedLimit int64) (amount int64) {
	for q.reserve(connection, 1, limit, sharedLimit) {
		amount++
	}
	return amount
}

func TestConnectionHoldsHalfOfWhatOthersLeave(t *testing.T) {
	var q quota
	if first, second := fillQuota(&q, 1, 1024, 1024), fillQuota(&q, 2, 1024, 1024); first != 512 || second != 256 {
		t.Fatalf("two connections hold %d and %d; expected 512 and 256", first, second)
	}
	if amount := fillQuota(&q, 3, 1024, 128); amount != 32 {
		t.Errorf("beyond sharedLimit, a third connection holds %d; expected 32", amount)
	}
	q.release(1, 512)
	q.release(2, 256)
	if q.release(3, 32); len(q.amounts) > 0 || !q.reserve(1, 1024, 1024, 128) {
		t.Errorf("an empty quota has amounts %v, or refuses the largest request", q.amounts)
	}
}

func TestSharedLimitBoundsEqualConnections(t *testing.T) {
	var q quota
	for connection := range uint64(1024) {
		q.reserve(connection, 4, 1024, 128)
	}
	if total := q.getTotal(); total != 132 {
		t.Errorf("the total is %d; expected 132, one request beyond sharedLimit", total)
	}
}
