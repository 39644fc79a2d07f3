//go:build !linux

package load

func adviseHugePages([]byte) {}
