package routing

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	testTimeout = 10 * time.Second
	// statusSilent makes a server read requests and never answer, and statusKilled makes it close its connections.
	statusSilent, statusKilled = -1, -2
	// statusBusy makes it refuse with testRetryAfter.
	statusBusy, testRetryAfter = -3, 500 * time.Millisecond
	chunkBytes                 = 4 << 10
)

// testNetwork is a client's link to HTTP servers on in-memory connections, in virtual time.
type testNetwork struct {
	*Balancer
	t        *testing.T
	affinity Affinity
	// replicas is in the client's order of preference.
	replicas    []*testReplica
	outageCount atomic.Int64
	// handshakeCount counts the dials that were not abandoned in their first round trip, in which only TCP connects.
	handshakeCount atomic.Int64

	mutex sync.Mutex
	link  link
}

type link struct {
	// Each round trip takes up to a fifth longer than roundTrip.
	roundTrip, timePerByte time.Duration
	random                 *rand.Rand
	responseBytes          int
	// isPipelined lets the round trips of one connection overlap. Its responses are empty.
	isPipelined bool
}

type testReplica struct {
	status, connectionCount, requestCount atomic.Int64
}

func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	defer func(original time.Time) { processStart = original }(processStart)
	synctest.Test(t, func(t *testing.T) {
		processStart = time.Now().Add(-time.Hour)
		test(t)
	})
}

func runOnNetwork(t *testing.T, replicaCount int, roundTrip time.Duration, test func(*testNetwork)) {
	runOnLink(t, replicaCount, link{roundTrip: roundTrip}, test)
}

func runOnLink(t *testing.T, replicaCount int, initial link, test func(*testNetwork)) {
	initial.random = rand.New(rand.NewPCG(1, 1))
	runInVirtualTime(t, func(t *testing.T) {
		n := &testNetwork{t: t, link: initial}
		replicas, nodes := map[*Node]*testReplica{}, make([]*Node, replicaCount)
		defer time.Sleep(time.Hour) // The servers' goroutines end.
		for index := range nodes {
			replica := new(testReplica)
			replica.status.Store(http.StatusOK)
			client, err := transport.NewClient(protocol.Endpoint{URL: fmt.Sprint("http://127.0.0.1:", index+1)}, transport.ClientOptions{
				Dial: func(ctx context.Context, _ string) (net.Conn, error) { return n.connect(ctx, replica) }, PrefersOneConnection: initial.isPipelined, HasDialBudget: true,
			})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			nodes[index] = NewNode(client)
			replicas[nodes[index]] = replica
		}
		for _, node := range OrderNodes(nodes, 0) {
			n.replicas = append(n.replicas, replicas[node])
		}
		n.Balancer = NewBalancer(nodes, BalancerOptions{RoundTrip: new(RoundTrip), CheckConfiguration: func() error { return nil }, OnOutage: func(<-chan struct{}) { n.outageCount.Add(1) }})
		test(n)
	})
}

func (n *testNetwork) changeLink(change func(*link)) link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(&n.link)
	return n.link
}

func (n *testNetwork) sleepRoundTrip() link { return n.awaitRoundTrip(context.Background()) }

func (n *testNetwork) awaitRoundTrip(ctx context.Context) link {
	var jitter time.Duration
	current := n.changeLink(func(l *link) { jitter = time.Duration(l.random.Int64N(int64(l.roundTrip / 5))) })
	_ = wait.Sleep(ctx, current.roundTrip+jitter)
	return current
}

func (n *testNetwork) connect(ctx context.Context, replica *testReplica) (net.Conn, error) {
	replica.connectionCount.Add(1)
	for index := range handshakeRoundTrips {
		if n.awaitRoundTrip(ctx); replica.status.Load() == statusKilled || ctx.Err() != nil {
			return nil, net.ErrClosed
		} else if index == 0 {
			n.handshakeCount.Add(1)
		}
	}
	client, server := net.Pipe()
	if n.changeLink(func(*link) {}).isPipelined {
		go n.servePipeline(replica, server)
	} else {
		go n.serveConnection(replica, server)
	}
	return client, nil
}

func writeBusyResponse(connection net.Conn) {
	body := framing.EncodeRefusal("busy", testRetryAfter)
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 429 Status\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func (n *testNetwork) servePipeline(replica *testReplica, connection net.Conn) {
	defer connection.Close()
	for reader := bufio.NewReader(connection); ; replica.requestCount.Add(1) {
		if _, err := http.ReadRequest(reader); err != nil {
			return
		}
		go func() {
			if n.sleepRoundTrip(); replica.status.Load() == statusBusy {
				writeBusyResponse(connection)
				return
			}
			_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
		}()
	}
}

func (n *testNetwork) serveConnection(replica *testReplica, connection net.Conn) {
	defer connection.Close()
	for reader := bufio.NewReader(connection); ; {
		request, err := http.ReadRequest(reader)
		if err != nil || replica.status.Load() == statusKilled {
			return
		}
		replica.requestCount.Add(1)
		for count := int64(chunkBytes); count == chunkBytes; time.Sleep(time.Duration(count) * n.changeLink(func(*link) {}).timePerByte) {
			count, _ = io.CopyN(io.Discard, request.Body, chunkBytes)
		}
		current, status := n.sleepRoundTrip(), replica.status.Load()
		if status == statusSilent {
			continue
		}
		if status == statusBusy {
			writeBusyResponse(connection)
			continue
		}
		_, err = fmt.Fprintf(connection, "HTTP/1.1 %d Status\r\nContent-Length: %d\r\n\r\n", status, current.responseBytes)
		for chunk := range slices.Chunk(make([]byte, current.responseBytes), chunkBytes) {
			if err == nil {
				time.Sleep(chunkBytes * current.timePerByte)
				_, err = connection.Write(chunk)
			}
		}
	}
}

func (n *testNetwork) sendRequest(request Request) (time.Duration, error) {
	ctx, cancel := WithDefaultTimeout(n.t.Context(), testTimeout)
	defer cancel()
	startedAt := time.Now()
	request.Route, request.Affinity = protocol.RouteRead, &n.affinity
	_, err := n.Call(ctx, request)
	return time.Since(startedAt), err
}

// read makes count reads, one a second, and returns the duration of the slowest.
func (n *testNetwork) read(count int) (maxDuration time.Duration) {
	n.t.Helper()
	for range count {
		duration, err := n.sendRequest(Request{})
		if maxDuration = max(maxDuration, duration); err != nil {
			n.t.Fatal(err)
		}
		time.Sleep(time.Second)
	}
	return maxDuration
}

func (n *testNetwork) countTraffic() (connectionCount, requestCount int64) {
	for _, replica := range n.replicas {
		connectionCount, requestCount = connectionCount+replica.connectionCount.Load(), requestCount+replica.requestCount.Load()
	}
	return connectionCount, requestCount
}

func (n *testNetwork) expectTraffic(expectedConnections, expectedRequests int64) {
	n.t.Helper()
	if connectionCount, requestCount := n.countTraffic(); connectionCount != expectedConnections || requestCount != expectedRequests {
		n.t.Errorf("round trip %v: %d connections carried %d requests; expected %d and %d", n.link.roundTrip, connectionCount, requestCount, expectedConnections, expectedRequests)
	}
}
