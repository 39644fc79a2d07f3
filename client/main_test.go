package client_test

import (
	"flag"
	"fmt"
	"runtime"
	"testing"
)

// minParallelTests raises the default of -parallel, because these tests wait for timeouts and use little CPU time.
const minParallelTests = 16

func TestMain(m *testing.M) {
	must(0, flag.Set("test.parallel", fmt.Sprint(max(minParallelTests, runtime.GOMAXPROCS(0)))))
	m.Run()
}
