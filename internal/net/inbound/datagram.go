package inbound

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyrod/tallyrod/internal/net/datagram"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxCachedSecrets exceeds the number of clients online. A miss costs one key exchange.
	maxCachedSecrets = 1 << 18
	// maxPartialRequests bounds the requests whose fragments are arriving. A further one evicts the oldest.
	maxPartialRequests = 1024
	// maxQueuedPerWorker lets a request wait about 100 ms for its key exchange, which is less than a client's timeout.
	maxQueuedPerWorker = 1024
)

// datagramServer serves ServerOptions.DatagramRoutes. It drops what it has no capacity for, and the client repeats that.
type datagramServer struct {
	server  *Server
	socket  *datagramSocket
	nodeKey datagram.NodeKey
	secrets *lru.Cache[datagram.KeyID, datagram.Secret]
	// conn stands for all senders. As one connection, they can hold only half of the server's calls.
	conn *serverConn
}

// datagramRequest is a complete, sealed request. secret is zero until it is known.
type datagramRequest struct {
	source  datagramSource
	id      datagram.MessageID
	message []byte
	keyID   datagram.KeyID
	secret  datagram.Secret
}

// listenForDatagrams binds the UDP port with the number of the TCP port.
func (s *Server) listenForDatagrams() (err error) {
	d := &datagramServer{server: s}
	d.secrets, _ = lru.New[datagram.KeyID, datagram.Secret](maxCachedSecrets) // It fails only for a size below 1.
	if d.nodeKey, err = datagram.NewNodeKey(s.options.Key); err != nil {
		return err
	}
	if d.socket, err = listenUDP(s.Address()); err == nil {
		s.datagrams = d
	}
	return err
}

// serve returns when the socket is closed. Requests with a new key have their own queue and three
// quarters of the cores, so that a flood of them starves neither the known clients nor the connections.
func (d *datagramServer) serve(ctx context.Context) {
	d.conn = &serverConn{Conn: d.socket, id: lastConnID.Add(1), server: d.server, ctx: ctx}
	workerCount := max(1, runtime.GOMAXPROCS(0)*3/4)
	withSecret, withoutSecret := make(chan *datagramRequest, workerCount*maxQueuedPerWorker), make(chan *datagramRequest, workerCount*maxQueuedPerWorker)
	for queue, handle := range map[chan *datagramRequest]func(*datagramRequest){withSecret: d.handleRequest, withoutSecret: d.exchangeKey} {
		defer close(queue)
		for range workerCount {
			d.server.goroutines.Go(func() {
				for request := range queue {
					handle(request)
				}
			})
		}
	}
	d.readRequests(func(request *datagramRequest) {
		queue := withoutSecret
		if secret, isCached := d.secrets.Get(request.keyID); isCached {
			queue, request.secret = withSecret, secret
		}
		select {
		case queue <- request:
		default:
			d.server.overloadCount.Add(1)
		}
	})
}

// readRequests does little for each datagram, because the kernel buffers only about a hundred by default.
func (d *datagramServer) readRequests(enqueue func(*datagramRequest)) {
	partialRequests, _ := simplelru.NewLRU[datagram.MessageID, *datagram.Assembly](maxPartialRequests, nil)
	for {
		encoded, source, err := d.socket.receiveDatagram()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if id, isProbe := datagram.ParseProbe(encoded); isProbe {
			d.socket.sendDatagram(datagram.NewEcho(id), source)
		}
		fragment, isValid := datagram.ParseFragment(encoded)
		if !isValid {
			continue
		}
		assembly, found := partialRequests.Peek(fragment.ID)
		if !found {
			assembly = new(datagram.Assembly)
		}
		message := assembly.AddFragment(fragment)
		if message == nil {
			partialRequests.Add(fragment.ID, assembly)
			continue
		}
		partialRequests.Remove(fragment.ID)
		if keyID, found := datagram.GetKeyID(message); found {
			enqueue(&datagramRequest{source: source, id: fragment.ID, message: message, keyID: keyID})
		}
	}
}

func (d *datagramServer) exchangeKey(request *datagramRequest) {
	var err error
	var isCached bool // A request that was queued earlier may have had the same key.
	if request.secret, isCached = d.secrets.Peek(request.keyID); !isCached {
		d.server.keyExchangeCount.Add(1)
		request.secret, err = d.nodeKey.DeriveSecret(request.keyID)
	}
	if err == nil {
		d.secrets.Add(request.keyID, request.secret)
		d.handleRequest(request)
	}
}

func (d *datagramServer) handleRequest(sealed *datagramRequest) {
	key := datagram.NewKey(sealed.keyID, sealed.secret)
	request, err := key.OpenRequest(sealed.id, sealed.message)
	if err != nil {
		return
	}
	d.server.datagramCallCount.Add(1)
	id, source, messageBytes := sealed.id, sealed.source, len(sealed.message)
	sendResponse := func(status uint16, body []byte) {
		for _, encoded := range key.SealResponse(id, messageBytes, status, body) {
			d.socket.sendDatagram(encoded, source)
		}
	}
	if !slices.Contains(d.server.options.DatagramRoutes, request.Route) {
		sendResponse(encodeError(protocol.Errorf(protocol.CodeNotFound, "route %q takes no datagrams", request.Route)))
		return
	}
	call, err := d.server.startCall(d.conn, []byte(request.Route), len(request.Body))
	if err != nil {
		sendResponse(encodeError(err))
		return
	}
	call.Request, call.deliverResponse = request.Body, sendResponse
	if err := call.reserveRequestBytes(messageBytes); err != nil {
		call.Fail(err)
		return
	}
	call.route.handler(call)
}
