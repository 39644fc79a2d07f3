package main

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// keyProgress draws one bar for each stage of a command, if standard error is a terminal. The zero value is ready.
type keyProgress struct {
	stage string
	bar   *progressbar.ProgressBar
}

// setCount shows doneCount of keyCount keys. A keyCount of -1 is unknown.
func (p *keyProgress) setCount(stage string, doneCount, keyCount int64) {
	if stage != p.stage {
		p.finish()
		p.stage, p.bar = stage, progressbar.NewOptions64(keyCount, progressbar.OptionSetDescription(stage), progressbar.OptionSetWriter(os.Stderr),
			progressbar.OptionSetVisibility(keyCount != 0 && term.IsTerminal(int(os.Stderr.Fd()))), progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionClearOnFinish(), progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("keys"))
	}
	_ = p.bar.Set64(doneCount)
}

// finish erases the bar.
func (p *keyProgress) finish() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
	*p = keyProgress{}
}
