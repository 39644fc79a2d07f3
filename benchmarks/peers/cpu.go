package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// processGroups maps a name to process IDs. It implements flag.Value.
type processGroups map[string][]int

func (g processGroups) String() string { return fmt.Sprint(map[string][]int(g)) }

func (g processGroups) Set(text string) error {
	name, list, _ := strings.Cut(text, "=")
	for field := range strings.SplitSeq(list, ",") {
		pid, err := strconv.Atoi(field)
		if err != nil {
			return fmt.Errorf("process ID is %q; expected GROUP=PID,PID", field)
		}
		g[name] = append(g[name], pid)
	}
	return nil
}

// usage is the duration of a load, and the user and system seconds of each group during it.
type usage struct {
	elapsed    time.Duration
	cpuSeconds map[string]float64
}

func (g processGroups) measureUsage(work func() error) (*usage, error) {
	seconds, start := map[string]float64{}, time.Now()
	if err := g.addCPUSeconds(seconds, -1); err != nil {
		return nil, err
	}
	if err := work(); err != nil {
		return nil, err
	}
	return &usage{time.Since(start), seconds}, g.addCPUSeconds(seconds, 1)
}

func (g processGroups) addCPUSeconds(seconds map[string]float64, sign float64) error {
	for name, pids := range g {
		for _, pid := range pids {
			process, err := procfs.NewProc(pid)
			if err != nil {
				return fmt.Errorf("-pids %s: %w", name, err)
			}
			stat, err := process.Stat()
			if err != nil {
				return fmt.Errorf("-pids %s: %w", name, err)
			}
			seconds[name] += sign * stat.CPUTime()
		}
	}
	return nil
}
