package quota

import "testing"

func fillQuota(q *Quota, connection uint64, limit, sharedLimit int64) (amount int64) {
	for q.Reserve(connection, 1, limit, sharedLimit) {
		amount++
	}
	return amount
}

func TestConnectionHoldsHalfOfWhatOthersLeave(t *testing.T) {
	var q Quota
	if first, second := fillQuota(&q, 1, 1024, 1024), fillQuota(&q, 2, 1024, 1024); first != 512 || second != 256 {
		t.Fatalf("two connections hold %d and %d; expected 512 and 256", first, second)
	}
	if amount := fillQuota(&q, 3, 1024, 128); amount != 32 {
		t.Errorf("beyond sharedLimit, a third connection holds %d; expected 32", amount)
	}
	q.Release(1, 512)
	q.Release(2, 256)
	if q.Release(3, 32); len(q.amounts) > 0 || !q.Reserve(1, 1024, 1024, 128) {
		t.Errorf("an empty quota has amounts %v, or refuses the largest request", q.amounts)
	}
}

func TestSharedLimitBoundsEqualConnections(t *testing.T) {
	var q Quota
	for connection := range uint64(1024) {
		q.Reserve(connection, 4, 1024, 128)
	}
	if total := q.GetTotal(); total != 132 {
		t.Errorf("the total is %d; expected 132, one request beyond sharedLimit", total)
	}
}
