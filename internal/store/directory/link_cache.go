package directory

import (
	"cmp"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A search caches every linkCacheInterval-th position that it passes, from step minCachedSteps on or if its key has cached ones.
	linkCacheInterval = 16
	minCachedSteps    = 128
	maxCachedKeys     = 1024
	maxCachedLinks    = 2048
)

// versionLinks are the links of a key when it had version.
type versionLinks struct {
	links
	version uint64
}

// linkCache keeps positions in the histories of keys with many versions, so that only the first search for an old version is long.
type linkCache struct {
	mutex sync.Mutex
	// positions of a key ascend by version.
	positions *simplelru.LRU[protocol.Hash, []versionLinks]
}

func newLinkCache() *linkCache {
	positions, _ := simplelru.NewLRU[protocol.Hash, []versionLinks](maxCachedKeys, nil) // The capacity is positive.
	return &linkCache{positions: positions}
}

func compareVersion(position versionLinks, version uint64) int {
	return cmp.Compare(position.version, version)
}

// findPosition returns the earliest cached position of a key from version on, or else latest. hasKey says that the key has any.
func (c *linkCache) findPosition(keyHash protocol.Hash, version uint64, latest versionLinks) (position versionLinks, hasKey bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	positions, hasKey := c.positions.Get(keyHash)
	if index, _ := slices.BinarySearchFunc(positions, version, compareVersion); index < len(positions) && positions[index].version < latest.version {
		return positions[index], true
	}
	return latest, hasKey
}

// addPosition drops every second position of a key that has too many.
func (c *linkCache) addPosition(keyHash protocol.Hash, position versionLinks) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	positions, _ := c.positions.Get(keyHash)
	if len(positions) == maxCachedLinks {
		for index := range maxCachedLinks / 2 {
			positions[index] = positions[2*index]
		}
		positions = positions[:maxCachedLinks/2]
	}
	if index, found := slices.BinarySearchFunc(positions, position.version, compareVersion); !found {
		positions = slices.Insert(positions, index, position)
	}
	c.positions.Add(keyHash, positions)
}
