package main

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

const (
	immudbService     = "/immudb.schema.ImmuService/"
	immudbDatabase    = "sidebyside"
	immudbConcurrency = 512
)

// immudbSession sends the requests of immudb's VerifiedGet and VerifiedSet. It
// requires a proof and a signature in each response, but verifies neither:
// that is client CPU, which the comparison leaves out.
type immudbSession struct {
	connection *grpc.ClientConn
	id         string
	// provenTransaction is the client state from which the next response must prove consistency.
	provenTransaction atomic.Uint64
}

// openImmudb creates a database, if it is absent, that admits immudbConcurrency calls; the default one refuses the 31st.
func openImmudb(ctx context.Context, connection *grpc.ClientConn) (session, error) {
	const maxConcurrencyField, readPoolField, ifNotExistsField, transactionIDField = 13, 22, 3, 2
	s := &immudbSession{connection: connection}
	if err := s.logIn(ctx, "defaultdb"); err != nil {
		return nil, err
	}
	limit := message{}.addUint(1, immudbConcurrency)
	settings := message{}.addBytes(maxConcurrencyField, limit).addBytes(readPoolField, limit)
	request := message{}.addBytes(1, []byte(immudbDatabase)).addBytes(2, settings).addUint(ifNotExistsField, 1)
	if _, err := s.invokeMethod(ctx, "CreateDatabaseV2", request); err != nil {
		return nil, err
	}
	if _, err := s.invokeMethod(ctx, "CloseSession", message{}); err != nil {
		return nil, err
	}
	if err := s.logIn(ctx, immudbDatabase); err != nil {
		return nil, err
	}
	state, err := s.invokeMethod(ctx, "CurrentState", message{})
	s.provenTransaction.Store(state.getUint(transactionIDField))
	return s, err
}

// logIn uses the credentials of a new installation.
func (s *immudbSession) logIn(ctx context.Context, database string) error {
	request := message{}.addBytes(1, []byte("immudb")).addBytes(2, []byte("immudb")).addBytes(3, []byte(database))
	response, err := invokeMethod(ctx, s.connection, immudbService+"OpenSession", request)
	s.id = string(response.getBytes(1))
	return err
}

func (s *immudbSession) invokeMethod(ctx context.Context, method string, request message) (message, error) {
	return invokeMethod(metadata.AppendToOutgoingContext(ctx, "sessionid", s.id), s.connection, immudbService+method, request)
}

func (s *immudbSession) invokeVerifiable(ctx context.Context, method string, request message) (message, error) {
	return s.invokeMethod(ctx, method, message{}.addBytes(1, request).addUint(2, s.provenTransaction.Load()))
}

// advanceState takes a VerifiableTx and returns the ID of its transaction.
func (s *immudbSession) advanceState(verifiable message) (uint64, error) {
	const transactionField, dualProofField, signatureField, headerField, idField = 1, 2, 3, 1, 1
	if len(verifiable.getBytes(dualProofField)) == 0 || len(verifiable.getBytes(signatureField)) == 0 {
		return 0, errors.New("response has no proof or no signature; start immudb with --signingKey")
	}
	id := verifiable.getBytes(transactionField).getBytes(headerField).getUint(idField)
	storeMaximum(&s.provenTransaction, id)
	return id, nil
}

func (s *immudbSession) getValue(ctx context.Context, key string) (value []byte, revision uint64, err error) {
	const entryField, verifiableField, valueField = 1, 2, 3
	response, callErr := s.invokeVerifiable(ctx, "VerifiableGet", message{}.addBytes(1, []byte(key)))
	revision, err = s.advanceState(response.getBytes(verifiableField))
	return response.getBytes(entryField).getBytes(valueField), revision, cmp.Or(callErr, err)
}

func (s *immudbSession) putValue(ctx context.Context, key string, value []byte) (revision uint64, err error) {
	response, callErr := s.invokeVerifiable(ctx, "VerifiableSet", message{}.addBytes(1, message{}.addBytes(1, []byte(key)).addBytes(2, value)))
	revision, err = s.advanceState(response)
	return revision, cmp.Or(callErr, err)
}
