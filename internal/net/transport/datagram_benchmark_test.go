package transport

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
)

// BenchmarkFirstCall times the first call of a new client, on both sides together.
func BenchmarkFirstCall(b *testing.B) {
	server := startDatagramServer(b, "127.0.0.1:0", inbound.ServerOptions{DatagramRoutes: testDatagramRoutes})
	for name, options := range map[string]ClientOptions{"datagram": new(testPath).newOptions(time.Second), "https": {}} {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					client, err := NewClient(server.Endpoint(), options)
					if err == nil {
						_, err = callRoute(client, "/zeros", []byte{0, 0, 4, 0})
						client.Close()
					}
					if err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
