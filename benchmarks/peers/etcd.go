package main

import (
	"context"

	"google.golang.org/grpc"
)

// etcdSession calls the KV service. A Range is linearizable by default.
type etcdSession struct{ connection *grpc.ClientConn }

func openEtcd(_ context.Context, connection *grpc.ClientConn) (session, error) {
	return etcdSession{connection}, nil
}

func (s etcdSession) getValue(ctx context.Context, key string) (value []byte, revision uint64, err error) {
	const kvsField, modRevisionField, valueField = 2, 3, 5
	response, err := invokeMethod(ctx, s.connection, "/etcdserverpb.KV/Range", message{}.addBytes(1, []byte(key)))
	record := response.getBytes(kvsField)
	return record.getBytes(valueField), record.getUint(modRevisionField), err
}

func (s etcdSession) putValue(ctx context.Context, key string, value []byte) (revision uint64, err error) {
	const headerField, revisionField = 1, 3
	response, err := invokeMethod(ctx, s.connection, "/etcdserverpb.KV/Put", message{}.addBytes(1, []byte(key)).addBytes(2, value))
	return response.getBytes(headerField).getUint(revisionField), err
}
