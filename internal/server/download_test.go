package server

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestDownloadsCountAgainstTheirLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, target, value := &session{cluster: c}, c.replicas[0], make([]byte, minDownloadBytes)
	client.requireWrite(target, c.makeOwnerWrite("key", 1, value))
	target.running.downloadBytes.Add(maxDownloadBytes)
	waitUntil(t, "a download is refused", func() bool {
		_, err := client.read(target, protocol.KeyQuery{Key: "key"})
		return protocol.HasCode(err, protocol.CodeOverloaded)
	})
	target.running.downloadBytes.Add(-maxDownloadBytes)
	client.requireValue(target, "key", value)
	waitUntil(t, "the downloads are released", func() bool { return target.running.downloadBytes.Load() == 0 })
}
