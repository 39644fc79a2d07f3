package main

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
)

// message is an encoded protocol buffer. The driver needs few fields, so it has no generated code.
type message []byte

func (m message) addBytes(field protowire.Number, value []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

func (m message) addUint(field protowire.Number, value uint64) message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), value)
}

// findField returns the encoded value of field, or nil if it is absent or m is malformed.
func (m message) findField(field protowire.Number) []byte {
	for len(m) > 0 {
		number, _, length := protowire.ConsumeField(m)
		if length < 0 {
			return nil
		}
		if number == field {
			return m[protowire.SizeTag(number):length]
		}
		m = m[length:]
	}
	return nil
}

// getBytes returns a bytes or message field, which is empty if it is absent.
func (m message) getBytes(field protowire.Number) message {
	value, _ := protowire.ConsumeBytes(m.findField(field))
	return value
}

// getUint returns an integer field, which is 0 if it is absent.
func (m message) getUint(field protowire.Number) uint64 {
	value, _ := protowire.ConsumeVarint(m.findField(field))
	return value
}

// messageCodec passes encoded messages through gRPC.
type messageCodec struct{}

func (messageCodec) Name() string                      { return "proto" }
func (messageCodec) Marshal(value any) ([]byte, error) { return value.(message), nil }

func (messageCodec) Unmarshal(data []byte, target any) error {
	*target.(*message) = slices.Clone(data)
	return nil
}

func invokeMethod(ctx context.Context, connection *grpc.ClientConn, method string, request message) (response message, err error) {
	err = connection.Invoke(ctx, method, request, &response, grpc.ForceCodec(messageCodec{}))
	return response, err
}
