package server

import "testing"

func TestDefaultSizesFollowTheMemory(t *testing.T) {
	for memoryBytes, expected := range map[uint64][2]int64{0: {128 << 20, 512 << 20}, 12 << 30: {384 << 20, 2 << 30}, 1 << 40: {1 << 30, 6 << 30}} {
		var config Config
		if config.setDefaultSizes(memoryBytes); [2]int64{config.RaftLogBytes, int64(config.CacheBytes)} != expected {
			t.Errorf("with %d bytes of memory, raft_log_bytes is %d and cache_bytes %d; expected %d", memoryBytes, config.RaftLogBytes, config.CacheBytes, expected)
		}
	}
	configured := Config{RaftLogBytes: 1, CacheBytes: 2}
	if configured.setDefaultSizes(1 << 40); configured.RaftLogBytes != 1 || configured.CacheBytes != 2 {
		t.Errorf("the configured sizes became %d and %d", configured.RaftLogBytes, configured.CacheBytes)
	}
}
