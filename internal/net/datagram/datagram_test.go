package datagram

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// exchangeKeys returns a client's key for the node with seed 1, and what the node with nodeSeed derives from it.
func exchangeKeys(t testing.TB, nodeSeed byte) (client, node *Key) {
	client, err := GenerateKey(protocol.NewKeyFromSeed([32]byte{1}).Public())
	requireNoError(t, err)
	nodeKey, err := NewNodeKey(protocol.NewKeyFromSeed([32]byte{nodeSeed}))
	requireNoError(t, err)
	secret, err := nodeKey.DeriveSecret(client.id)
	requireNoError(t, err)
	return client, NewKey(client.id, secret)
}

// assembleMessage takes the datagrams in reverse order, each twice.
func assembleMessage(t *testing.T, datagrams [][]byte) (message []byte) {
	var assembly Assembly
	for index, encoded := range slices.Backward(datagrams) {
		fragment, isValid := ParseFragment(encoded)
		assembly.AddFragment(fragment)
		if message = assembly.AddFragment(fragment); !isValid || (message != nil) != (index == 0) {
			t.Fatalf("fragment %d is valid: %t, and gives %d bytes", index, isValid, len(message))
		}
	}
	return message
}

func TestResponseIsAtMostThreeTimesItsRequest(t *testing.T) {
	client, node := exchangeKeys(t, 1)
	for _, paddingBytes := range []int{0, 640, 1130, 1140, 3000} {
		request := client.SealRequest(MessageID{}, &Request{Padding: make([]byte, paddingBytes)})
		limit, messageBytes := MaxAmplification*len(slices.Concat(request...)), len(assembleMessage(t, request))
		for size := 1; size < 2*MaxMessageBytes; size += 13 {
			sealed := node.SealResponse(MessageID{}, messageBytes, 200, make([]byte, size))
			response, err := client.OpenResponse(MessageID{}, assembleMessage(t, sealed))
			if byteCount := len(slices.Concat(sealed...)); err != nil || byteCount > limit || len(response.Body)+int(response.OmittedBytes) != size {
				t.Fatalf("a body of %d bytes takes %d with error %v; expected at most %d", size, byteCount, err, limit)
			}
		}
	}
}

func TestOnlyThePinnedNodeAnswersAndOnlyOnce(t *testing.T) {
	id := MessageID{1}
	client, node := exchangeKeys(t, 1)
	request := assembleMessage(t, client.SealRequest(id, &Request{Route: "/route", Body: []byte("private key name")}))
	if opened, err := node.OpenRequest(id, request); err != nil || string(opened.Body) != "private key name" || bytes.Contains(request, opened.Body) {
		t.Fatalf("request is %+v with error %v; expected its body, encrypted on the wire", opened, err)
	}
	response := assembleMessage(t, node.SealResponse(id, len(request), 200, nil))
	if _, err := client.OpenResponse(MessageID{2}, response); err == nil {
		t.Error("a response answers another request")
	}
	if _, err := client.OpenResponse(id, request[len(KeyID{}):]); err == nil {
		t.Error("a reflected request counts as its response")
	}
	client, impostor := exchangeKeys(t, 2)
	if _, err := client.OpenResponse(id, assembleMessage(t, impostor.SealResponse(id, len(request), 200, nil))); err == nil {
		t.Error("a node with another key can answer")
	}
}

func FuzzRequest(f *testing.F) {
	client, node := exchangeKeys(f, 1)
	valid := client.SealRequest(MessageID{}, &Request{Route: "/route"})[0]
	for _, seed := range [][]byte{nil, valid, valid[:headerBytes+1], valid[:len(valid)-1], append([]byte{1, 10, 11}, valid[3:]...), append([]byte{1, 0, 0}, valid[3:]...)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		isAccepted := false
		if fragment, isValid := ParseFragment(encoded); isValid {
			message := new(Assembly).AddFragment(fragment)
			if _, found := GetKeyID(message); found {
				_, err := node.OpenRequest(fragment.ID, message)
				isAccepted = err == nil
			}
		}
		if isAccepted != bytes.Equal(encoded, valid) {
			t.Fatalf("datagram %x is accepted: %t", encoded, isAccepted)
		}
	})
}
